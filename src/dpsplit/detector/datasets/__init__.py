"""Labelled data sets in the YOLO and COCO formats."""
