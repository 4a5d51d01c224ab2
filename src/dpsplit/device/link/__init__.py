"""The link's process: it holds the sockets, the timers, the budget and the noise, and never a pixel."""
