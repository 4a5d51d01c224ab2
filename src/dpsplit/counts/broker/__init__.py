"""The MQTT broker: stock Mosquitto, with the deployment's certificates and revocations."""
