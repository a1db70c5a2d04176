"""The one spelling in JSON of each type in docs/protocol/formats.md. A shape says whether a value is so spelled."""

import re
from collections.abc import Callable
from functools import cache

import formats as f


def number(bits):
    return lambda value: type(value) is int and 0 <= value < 1 << bits


def string(pattern):
    matches = re.compile(pattern, re.DOTALL).fullmatch
    return lambda value: isinstance(value, str) and bool(matches(value))


def hexadecimal(size):
    return string(f"[0-9a-f]{{{2 * size}}}")


def optional(shape):
    return lambda value: value is None or shape(value)


def listed(shape):
    return lambda value: isinstance(value, list) and all(map(shape, value))


def fields(**shapes):
    """A field that is left out is null, which only an optional one may be."""
    return lambda value: (
        isinstance(value, dict)
        and value.keys() <= shapes.keys()
        and all(shape(value.get(name)) for name, shape in shapes.items())
    )


def tagged(kind, **shapes):
    return fields(kind=lambda value: value == kind, **shapes)


def either(*shapes):
    return lambda value: any(shape(value) for shape in shapes)


U8, U16, U32, TIME = map(number, (8, 16, 32, 53))
HASH, SIGNATURE, BYTES, DIGITS = (
    hexadecimal(32),
    hexadecimal(96),
    string("([0-9a-f]{2})*"),
    string("0|[1-9][0-9]{0,19}"),
)
TEXT = string("[^\ud800-\udfff]*")


def u64(value):
    return DIGITS(value) and int(value) < 1 << 64


def exactly(wanted: int) -> Callable[[object], bool]:
    return lambda value: U32(value) and value == wanted


def version(value):
    return U32(value) and value in (3, 4)


@cache
def spells_a_key(text):
    try:
        key = f.key_of(text)
    except (ValueError, TypeError):
        return False
    return len(key) == 32 and f.address(key) == text


def address(value):
    return isinstance(value, str) and spells_a_key(value)


TRANSFER = fields(
    chain=HASH, to=address, amount=u64, fee=u64, nonce=u64, last_valid_slot=U32, tag=optional(u64), **{"from": address}
)
STATE = fields(root=HASH, accounts=U32, burned=u64)
VALIDATOR = fields(name=TEXT, vote_key=hexadecimal(48), proof_of_possession=SIGNATURE, network_key=HASH)
FEES = fields(least=u64, opening=u64)
FOUNDING = dict(  # noqa: C408
    name=TEXT,
    start=TIME,
    slot_ms=U32,
    blocks_per_slot=U8,
    fees=FEES,
    supply=u64,
    state=STATE,
    validators=listed(VALIDATOR),
)
CHANGING = {"slot_bytes": U32, "epoch_slots": U32, "deposit": u64, "seats": U16}
GENESIS = either(
    fields(version=exactly(3), **FOUNDING),
    fields(
        version=exactly(4),
        rules=exactly(4),
        slot_bytes=U32,
        epoch_slots=exactly(0),
        deposit=string("0"),
        seats=exactly(0),
        **FOUNDING,
    ),
    fields(version=exactly(4), rules=either(*map(exactly, (5, 6, 7, 8, 9))), **CHANGING, **FOUNDING),
)
CHECKPOINT = fields(round=U32, hash=HASH)
VOTE = either(tagged("justify", source=CHECKPOINT, target=CHECKPOINT), tagged("finalize", target=CHECKPOINT))
CERTIFICATE = fields(vote=VOTE, signers=BYTES, signature=SIGNATURE)
ROLE = either(tagged("plain"), tagged("closing", terms=HASH), tagged("trailing"))
HEADER = fields(
    extension=optional(fields(epoch=U32, registry=HASH, role=ROLE, heard=optional(BYTES), reserved=optional(HASH))),
    round=U32,
    beat=U32,
    height=U32,
    proposer=U16,
    parent=CHECKPOINT,
    parent_certificate=optional(CERTIFICATE),
    body=fields(root=HASH, bytes=U32),
    transfers=U32,
    transfers_root=HASH,
    state=STATE,
)
FINALITY = fields(header=HEADER, descendants=listed(HEADER), certificate=CERTIFICATE)
TERMS = fields(
    epoch=U32,
    previous_origin=HASH,
    blocks=HASH,
    parameters=fields(rules=U32, blocks_per_slot=U8, fees=FEES, **CHANGING),
    left=listed(U16),
    seated=listed(fields(number=U16, validator=VALIDATOR)),
)
HANDOVER = fields(finality=FINALITY, terms=TERMS)
RECEIPT = tagged("receipt", version=version, transfer=TRANSFER, index=U32, path=listed(HASH), finality=FINALITY)
ACCOUNT = fields(address=address, balance=u64, nonce=u64)
POLICY = fields(takes_orders=lambda value: type(value) is bool, tags_from=optional(U32), spending_key=optional(address))
SETTINGS = optional(fields(policy=POLICY, changes=u64, orders=u64, fees=u64, pieces=u64, used=HASH))
BALANCE = tagged(
    "balance", version=version, account=ACCOUNT, settings=SETTINGS, number=U32, path=listed(HASH), finality=FINALITY
)
REASON = either(tagged("expired", sender=BALANCE), tagged("replaced", rival=RECEIPT))
FAILURE = tagged("failure", version=version, id=HASH, transfer=TRANSFER, reason=REASON)
BLOCK = tagged("block", version=version, finality=FINALITY, justification=CERTIFICATE, transfers=listed(TRANSFER))
FEED = tagged("feed", blocks=listed(BLOCK))
PROPOSAL = fields(header=HEADER, signature=SIGNATURE)
OFFENCE = either(
    tagged("votes", first=CERTIFICATE, second=CERTIFICATE), tagged("proposals", first=PROPOSAL, second=PROPOSAL)
)
EVIDENCE = tagged(
    "evidence",
    version=version,
    chain=HASH,
    epoch=optional(fields(number=U32, origin=HASH)),
    charges=listed(fields(culprits=listed(U16), offence=OFFENCE)),
)
