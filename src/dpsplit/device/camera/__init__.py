"""The camera's process: it holds the frames, does the pixel work and delivers the results."""
