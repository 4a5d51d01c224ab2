"""Video sources, frame schedules and calibration."""
