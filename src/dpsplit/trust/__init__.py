"""The certificate authority, enrolment and key rotation."""
