"""Plain values. Addresses, ids and cursors are strings, and amounts are whole units."""

from typing import NamedTuple


class Order(NamedTuple):
    """A payment that the chain makes at most once for its account and `number`, which is below 2**63."""

    number: int
    to: str
    amount: int
    tag: int | None = None


class Transfer(NamedTuple):
    id: str
    sender: str
    to: str
    amount: int
    fee: int
    tag: int | None
    order: int | None
    """Its number, if it is an order. A validator's wage is none."""


class Credits(NamedTuple):
    """One final block's payments to an address. Save the credits and the cursor in one transaction."""

    height: int
    deposits: list[Transfer]
    internal: list[Transfer]
    """What the address itself, or one of your other wallets, has paid."""
    cursor: str
