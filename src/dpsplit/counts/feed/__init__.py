"""The feed service: counts, the state of every camera, alerts and incidents."""
