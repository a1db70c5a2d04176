# An hour without finality
