"""The catalogue. Each file registers its own stories."""

from harness.stage import STORIES
from stories import clients, disks, exchanges, hostile, outages

__all__ = ["STORIES", "clients", "disks", "exchanges", "hostile", "outages"]
