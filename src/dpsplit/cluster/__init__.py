"""Certificates, initialisation and the process launcher of a cluster."""
