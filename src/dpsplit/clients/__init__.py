"""The clients that several roles share: of the feed service, the model registry, the accountants and MQTT."""
