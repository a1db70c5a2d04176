"""The catalogue. Each file of this folder registers its own stories."""

from importlib import import_module
from pkgutil import iter_modules

from harness.stage import STORIES

__all__ = ["STORIES"]

for module in iter_modules(__path__):
    import_module(f"stories.{module.name}")
