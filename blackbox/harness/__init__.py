"""Founds chains of real processes, harms them, and records what their clients are told. It judges nothing."""
