"""A client for Tessel that takes no node's word. README.md has the guide, and `_native.pyi` documents each call."""

from tessel._native import Chain, Client, Deposits, Payer, Receipt, Wallet
from tessel.errors import Conflict, Error, Forked, Invalid, Refused, Unavailable
from tessel.values import Credits, Order, Transfer

__all__ = [
    "Chain",
    "Client",
    "Conflict",
    "Credits",
    "Deposits",
    "Error",
    "Forked",
    "Invalid",
    "Order",
    "Payer",
    "Receipt",
    "Refused",
    "Transfer",
    "Unavailable",
    "Wallet",
]
