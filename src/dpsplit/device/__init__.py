"""The software on a camera: the only role that holds clean frames and features."""
