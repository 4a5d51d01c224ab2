"""The clients of the feed services and of the MQTT broker."""
