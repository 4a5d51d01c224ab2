"""The cameras and links of `camera_latency`. Nothing here imports the product."""
