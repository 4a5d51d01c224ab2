"""Hourly sums in Parquet files, which are derived from the stored minutes and outlast them."""
