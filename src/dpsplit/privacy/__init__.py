"""The privacy guarantee: accounting arithmetic, noise, sensitivity and both mechanisms. No I/O."""
