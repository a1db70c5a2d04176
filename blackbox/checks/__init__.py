"""Judges records. Each check takes a Record, and yields every breach that it finds."""
