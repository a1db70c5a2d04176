"""E14 of docs/protocol/seats.md, as far as a feed shows it. It shows neither the roll call nor whose a seat is."""

from collections.abc import Container, Iterator

import formats as f
from proofs import Verifier

# That of every chain until its operators approve another, which no story does.
SHARE = 50
NUMBERS_PER_EPOCH = 2048
LAST_SLOT = 2**32 - 1


def wage_flaws(epoch: Verifier, header: dict, unsettled: int, accounts: Container, wages: list[list]) -> Iterator[str]:
    """`wages` are rows of a record's transfers. `unsettled` is all that was burned since wages were last paid."""
    _, payees, amounts, fees, nonces, lasts = zip(*wages, strict=True)
    seats = [nonce - f.FIRST_ORDER - NUMBERS_PER_EPOCH * epoch.number for nonce in nonces]
    if epoch.rules < 9 or f.role_of(header) != "closing":
        yield "wages, and none are due in it"
    if len(set(amounts)) > 1:
        yield "wages that differ"
    if not 0 < max(amounts) <= unsettled * SHARE // 100 // len(epoch.keys):
        yield f"a wage of {max(amounts)}, out of {unsettled}"
    if seats != sorted(set(seats) & epoch.keys.keys()):
        yield "a seat twice, out of order, or with no member"
    if len(set(payees)) < len(payees):
        yield "an owner twice"
    if any(f.escrow(epoch.id, f.address_of(payee)) not in accounts for payee in payees):
        yield "a wage to an account that has never owned a seat"
    if any(fees) or set(lasts) != {LAST_SLOT}:
        yield "a wage with a fee or a last slot"
