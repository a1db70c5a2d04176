"""Every story of this folder. Each file registers its own."""

import disks
import exchanges
import hostile
from plots import STORIES, play

__all__ = ["STORIES", "disks", "exchanges", "hostile", "play"]
