"""The bytes that are hashed and signed, as docs/protocol/formats.md gives them."""

from functools import cache
from hashlib import sha256

from bech32m import codecs
from nacl.bindings import crypto_core_ed25519_is_valid_point
from nacl.signing import SigningKey

# SLOT_BYTES is that of version 3, whose genesis names none.
SLOT_BYTES, BLOCK_BYTES, HEADER_BYTES = 2_000_000, 2_000_000, 2_000
# The nonces of an account's first change of settings, and of its order 0.
FIRST_CHANGE, FIRST_ORDER = 1 << 62, 1 << 63


def uint(size, value):
    return int(value).to_bytes(size, "little")


def counted(data):
    return uint(4, len(data)) + data


def listed(encode, items):
    return uint(4, len(items)) + b"".join(map(encode, items))


def optional(encode, value):
    return b"\0" if value is None else b"\1" + encode(value)


def digest(domain, value):
    return sha256(counted(domain.encode()) + value).digest()


def address(key):
    return codecs.bech32_encode("tsl", bytes(codecs.convertbits(key, 8, 5)), codecs.Encoding.BECH32M)


@cache
def key_of(text):
    _, data, _ = codecs.bech32_decode(text)
    return bytes(codecs.convertbits(data, 5, 8, False))


def is_weak(text):
    """Whether an address is a key of low order, by its y coordinate."""
    p, order_8 = 2**255 - 19, 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
    return int.from_bytes(key_of(text), "little") % 2**255 % p in (0, 1, p - 1, order_8, p - order_8)


def is_proper(network_key):
    """Whether an X25519 key is canonical and of prime order, judged by the same point on Ed25519."""
    p, u = 2**255 - 19, int.from_bytes(bytes.fromhex(network_key), "little")
    return u < p - 1 and crypto_core_ed25519_is_valid_point(uint(32, (u - 1) * pow(u + 1, -1, p) % p))


class Wallet:
    """Development wallet `number`, with the counter of nonces that its owner keeps."""

    def __init__(self, number):
        self.key = SigningKey(digest("tessel/dev-wallet", uint(4, number)))
        self.address = address(bytes(self.key.verify_key))
        self.nonce = 0

    def sign(self, transfer, is_spending_key: bool = False):
        id = bytes.fromhex(transfer_id(transfer))
        message = id if int(transfer["nonce"]) < FIRST_CHANGE else digest("tessel/numbered", id)
        signed = {"transfer": transfer, "signature": self.key.sign(message).signature.hex()}
        return signed | ({"signer": self.address} if is_spending_key else {})


# Wages come from here.
MINT = address(bytes(32))


@cache
def address_of(account: int | str) -> str:
    """That of a development wallet. An account with no key is known by its address already."""
    return account if isinstance(account, str) else Wallet(account).address


def escrow(chain: str, owner: str) -> str:
    return address(digest("tessel/escrow", bytes.fromhex(chain) + key_of(owner)))


def transfer_id(t):
    parties = bytes.fromhex(t["chain"]) + key_of(t["from"]) + key_of(t["to"])
    numbers = uint(8, t["amount"]) + uint(8, t["fee"]) + uint(8, t["nonce"]) + uint(4, t["last_valid_slot"])
    return digest("tessel/transfer", parties + numbers + optional(lambda tag: uint(8, tag), t.get("tag"))).hex()


def account(a):
    return key_of(a["address"]) + uint(8, a["balance"]) + uint(8, a["nonce"])


def settings(s: dict | None) -> bytes:
    """What an account's leaf holds after the account."""
    if s is None:
        return b""
    p = s["policy"]
    policy = uint(1, p["takes_orders"]) + optional(lambda slot: uint(4, slot), p.get("tags_from"))
    counts = b"".join(uint(8, s[name]) for name in ("changes", "orders", "fees", "pieces"))
    return policy + optional(key_of, p.get("spending_key")) + counts + bytes.fromhex(s["used"])


def terms_of(t: dict) -> tuple[str, str, str | None]:
    """Two signings of an order that agree on these make the same payment."""
    return t["to"], t["amount"], t.get("tag")


def state(s):
    return bytes.fromhex(s["root"]) + uint(4, s["accounts"]) + uint(8, s["burned"])


def validator(v: dict) -> bytes:
    return counted(v["name"].encode()) + bytes.fromhex(v["vote_key"] + v["proof_of_possession"] + v["network_key"])


def chain_id(g):
    head = uint(4, g["version"]) + counted(g["name"].encode()) + uint(8, g["start"]) + uint(4, g["slot_ms"])
    head += uint(1, g["blocks_per_slot"]) + uint(8, g["fees"]["least"]) + uint(8, g["fees"]["opening"])
    head += uint(8, g["supply"]) + state(g["state"]) + listed(validator, g["validators"])
    added = ((4, "rules"), (4, "slot_bytes"), (4, "epoch_slots"), (8, "deposit"), (2, "seats"))
    return digest("tessel/genesis", head + b"".join(uint(size, g[name]) for size, name in added if g["version"] == 4))


def terms_hash(t: dict) -> str:
    p = t["parameters"] | t["parameters"]["fees"]
    sizes = {"rules": 4, "blocks_per_slot": 1, "slot_bytes": 4, "least": 8, "opening": 8}
    sizes |= {"epoch_slots": 4, "deposit": 8, "seats": 2}
    head = uint(4, t["epoch"]) + bytes.fromhex(t["previous_origin"] + t["blocks"])
    seats = listed(lambda number: uint(2, number), t["left"])
    seats += listed(lambda seat: uint(2, seat["number"]) + validator(seat["validator"]), t["seated"])
    return digest("tessel/terms", head + b"".join(uint(size, p[name]) for name, size in sizes.items()) + seats).hex()


class Calendar:
    def __init__(self, blocks_per_slot: int, slot_bytes: int | None = None) -> None:
        self.beats = blocks_per_slot
        self.slot_bytes = slot_bytes or SLOT_BYTES
        self.genesis_beat = blocks_per_slot - 1

    def slot(self, beat):
        return beat // self.beats

    def closed_slot(self, beat):
        """The last slot that has no later beat. The genesis has closed slot 0."""
        return max(0, self.slot(beat + 1) - 1)

    def recount(self, beat: int, old: "Calendar") -> int:
        """What an origin's beat counts as in the epoch that it begins."""
        return -(-(beat + 1) * self.beats // old.beats) - 1

    def room(self, parent_beat, beat):
        """The most bytes in a body."""
        shares = min(beat - parent_beat, beat % self.beats + 1)
        return min(shares * (self.slot_bytes // self.beats), BLOCK_BYTES) - HEADER_BYTES


def checkpoint(c):
    return uint(4, c["round"]) + bytes.fromhex(c["hash"])


def vote(v):
    if v["kind"] == "justify":
        return b"\0" + checkpoint(v["source"]) + checkpoint(v["target"])
    return b"\1" + checkpoint(v["target"])


def certificate(c):
    return vote(c["vote"]) + counted(bytes.fromhex(c["signers"])) + bytes.fromhex(c["signature"])


def extension(e: dict) -> bytes:
    role = uint(1, ("plain", "closing", "trailing").index(e["role"]["kind"])) + bytes.fromhex(
        e["role"].get("terms", "")
    )
    heard = optional(lambda bitmap: counted(bytes.fromhex(bitmap)), e.get("heard"))
    return (
        uint(4, e["epoch"]) + bytes.fromhex(e["registry"]) + role + heard + optional(bytes.fromhex, e.get("reserved"))
    )


def version_of(header: dict) -> int:
    return 4 if header.get("extension") else 3


def epoch_of(header: dict) -> int:
    return header["extension"]["epoch"] if header.get("extension") else 0


def role_of(header: dict) -> str:
    return header["extension"]["role"]["kind"] if header.get("extension") else "plain"


def checkpoint_of(h):
    fields = [
        uint(4, h["round"]) + uint(4, h["beat"]) + uint(4, h["height"]) + uint(2, h["proposer"]),
        checkpoint(h["parent"]) + optional(certificate, h.get("parent_certificate")),
        bytes.fromhex(h["body"]["root"]) + uint(4, h["body"]["bytes"]),
        uint(4, h["transfers"]) + bytes.fromhex(h["transfers_root"]) + state(h["state"]),
    ]
    domain, start = (
        ("tessel/header4", bytes(4) + extension(h["extension"])) if h.get("extension") else ("tessel/header", b"")
    )
    return {"round": h["round"], "hash": digest(domain, start + b"".join(fields)).hex()}


def link_of(header):
    return {"kind": "justify", "source": header["parent"], "target": checkpoint_of(header)}


def leaf(content):
    return sha256(b"\0" + content).digest()


def parent(left, right):
    return sha256(b"\1" + left + right).digest()


def root(contents):
    level = [leaf(content) for content in contents] or [bytes(32)]
    while len(level) > 1:
        pairs = [level[i : i + 2] for i in range(0, len(level), 2)]
        level = [parent(*pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return level[0].hex()


def climb(content, index, count, path):
    """The root that a path leads to, or None if it is not a path for that position."""
    if index >= count:
        return None
    node, siblings = leaf(content), [bytes.fromhex(sibling) for sibling in path]
    while count > 1:
        if index % 2 or index + 1 < count:
            if not siblings:
                return None
            node = parent(siblings.pop(0), node) if index % 2 else parent(node, siblings.pop(0))
        index, count = index // 2, (count + 1) // 2
    return None if siblings else node.hex()


def conflict(a, b):
    """S5: whether two votes are a double vote or a surround vote."""

    def numbers(v):
        target = 2 * v["target"]["round"]
        return (2 * v["source"]["round"], target) if v["kind"] == "justify" else (target, target + 1)

    (a1, a2), (b1, b2) = numbers(a), numbers(b)
    return a != b and (a2 == b2 or (a1 < b1 and a2 > b2) or (b1 < a1 and b2 > a2))
