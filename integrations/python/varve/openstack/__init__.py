"""Drivers for Cinder, os-brick and Nova. Each module imports only the service that loads it."""

# The driver_volume_type of a connection.
PROTOCOL = "varve"
