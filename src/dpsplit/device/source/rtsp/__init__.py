"""An RTSP client for H.264 and H.265 over TCP or TLS. Only `client` does I/O.

FFmpeg's client returns a frame only when the next one begins. This one returns it with its last packet.
"""
