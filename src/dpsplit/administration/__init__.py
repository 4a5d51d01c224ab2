"""The clients through which operators, monitors and other roles read and change a running fleet."""
