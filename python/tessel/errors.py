"""What a call can raise, besides `ValueError`, `TypeError` and `OverflowError` for an argument, and `OSError` for a file."""

from tessel.values import Transfer


class Error(Exception):
    """The base of Tessel's exceptions. After any but `Conflict`, an order may still be paid."""


class Invalid(Error):
    """A genesis, receipt or cursor is false, of another chain, or not what was expected."""


class Unavailable(Error):
    """No node gave a verified answer in time. What was sent may still be paid, and it is safe to call again."""


class Refused(Error):
    """The nodes refuse the request, as for lack of funds. That is only their word, so an order may still be paid."""

    code: str
    """The reason, as the HTTP API names it, such as `insufficient_funds`."""


class Conflict(Error):
    """It is proved that the order's number was used for something else: other terms, a cancellation, or the payment
    that was to be cancelled.
    """

    paid: Transfer
    """What was paid under that number. A cancellation pays 0 to the account itself."""


class Forked(Error):
    """Two conflicting histories are final. Stop crediting and paying."""

    evidence: str | None
    """JSON for `tessel verify`, if a node could show who signed both."""
