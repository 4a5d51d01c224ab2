"""Sources of frames: synthetic scenes, video, and labelled data sets."""
