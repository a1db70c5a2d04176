# A call that waits lets other threads run, and heeds Ctrl-C. Timeouts are in seconds, and may be `math.inf`.
# Every object may be shared between threads, and goes on working in a forked child.
# Where an `int` is asked for, a `bool` raises `TypeError`.

from collections.abc import Iterable, Sequence
from os import PathLike
from typing import final

from tessel.errors import Error
from tessel.values import Credits, Order, Transfer

__all__ = ["Chain", "Client", "Deposits", "Payer", "Receipt", "Wallet"]

@final
class Chain:
    """A genesis, which is all that a client trusts."""

    @staticmethod
    def load(path: str | PathLike[str], *, checked_id: str | None = None) -> Chain:
        """Checks every validator's key, which takes a second or two among 1,200.

        `checked_id` skips that. Take it from `id` after a full check of your own, and never from a node.
        """

    @property
    def id(self) -> str: ...
    @property
    def first_cursor(self) -> str:
        """Follows deposits from the genesis on, which may need an archive among the nodes."""

    def verify(self, receipt: str, *, to: str, amount: int, tag: int | None = None) -> Receipt:
        """Checks offline that a receipt's JSON is true, and is for exactly this payment. Otherwise raises `Invalid`.

        Note its `transfer.id`, to count it once.
        """

@final
class Receipt:
    """A verified proof that a transfer is final."""

    @property
    def transfer(self) -> Transfer: ...
    @property
    def height(self) -> int: ...
    def json(self) -> str:
        """What `Chain.verify` and `tessel verify` check, with only the genesis."""

@final
class Wallet:
    """A key. Its files are those of `tessel wallet`."""

    @staticmethod
    def load(path: str | PathLike[str], *, password: str | None = None) -> Wallet:
        """Refuses a file that other users can open, unless its mode is 0440."""

    @staticmethod
    def create(path: str | PathLike[str], *, password: str | None = None) -> Wallet:
        """Makes a new key, in a file that only you can read. It never replaces a file."""

    @staticmethod
    def from_seed(seed: bytes) -> Wallet:
        """From the 32 bytes of an Ed25519 seed, which a plain key file holds in hex."""

    @staticmethod
    def dev(number: int) -> Wallet:
        """A devnet's wallet. Anyone can derive its key, so it is refused on other chains."""

    @property
    def address(self) -> str: ...
    def sign(
        self, chain: Chain, *, to: str, amount: int, fee: int, nonce: int, last_valid_slot: int, tag: int | None = None
    ) -> str:
        """Signs a transfer offline. The JSON is for `POST /v1/transfers`."""

@final
class Client:
    """Calls one node after another until it has a verified answer. List nodes that different people run."""

    def __new__(cls, chain: Chain, urls: Sequence[str]) -> Client: ...
    def balance(self, address: str, *, timeout: float = 120.0) -> int:
        """The proved balance, or 0 if the nodes say that the address was never paid."""

    def cursor_now(self, *, timeout: float = 120.0) -> str:
        """Follows deposits from a recent block on. Save it before you hand a new address out."""

    def deposits(self, address: str, cursor: str, *, own: Sequence[str] = ..., timeout: float = 120.0) -> Deposits:
        """Every final block after `cursor`, once and in order. `own` are your other wallets' addresses."""

@final
class Deposits:
    """Never ends. It raises `Unavailable` after `timeout` with no block. After that or Ctrl-C it can be read on.

    A fork brings credits with no transfers, whose cursor stops every later reader, and then `Forked`.
    """

    def __iter__(self) -> Deposits: ...
    def __next__(self) -> Credits: ...

@final
class Payer:
    """Pays one account's numbered orders. Any number of payers may do so at once, with only the key in common."""

    def __new__(
        cls, client: Client, wallet: Wallet, *, account: str | None = None, max_fee: int | None = None
    ) -> Payer:
        """Give `account` if the wallet is its spending key.

        `max_fee` is the most to burn for one order. The default is ten times the fee for paying a new account.
        """

    @property
    def account(self) -> str: ...
    def enable_orders(self, *, timeout: float = 120.0) -> Receipt:
        """Has the account take orders, as `tessel account set --orders` does. It needs the account's own key."""

    def pay(self, number: int, to: str, amount: int, tag: int | None = None, *, timeout: float = 120.0) -> Receipt:
        """Pays an order unless it is paid already, and returns its receipt either way. `to` may carry the tag."""

    def pay_all(self, orders: Iterable[Order], *, timeout: float = 120.0) -> list[Receipt | Error]:
        """Pays thousands at once, and returns each one's receipt or exception in the same order. It raises `Forked`.

        Nothing is sent if any is malformed. Each has `timeout` once its turn has come.
        """

    def cancel(self, number: int, *, timeout: float = 120.0) -> Receipt:
        """Returns the proof that the order will never be paid, or raises `Conflict` if it was paid first."""
