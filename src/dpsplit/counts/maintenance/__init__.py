"""An operator's work on stored counts: backups, hourly files and the handover of partitions."""
