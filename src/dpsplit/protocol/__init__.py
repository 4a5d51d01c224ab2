"""What every role shares: messages, errors, credentials, configuration and the transports."""
