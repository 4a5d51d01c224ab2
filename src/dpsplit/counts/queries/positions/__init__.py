"""The vehicles' positions, which give the counts of their cameras a map cell."""
