"""Clients that make evidence themselves, true and false, to hand it in."""

import json
from hashlib import pbkdf2_hmac
from itertools import product

from blspy import G2Element, PopSchemeMPL, PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

import formats as f

ROUTE = "/v1/evidence"


async def certificates(clients, node):
    """Those of a node's whole feed."""
    blocks = []
    while page := (await clients.call(node, f"/v1/feed?after={len(blocks)}&wait_ms=0")).get("blocks"):
        blocks += page
    links = [block["finality"]["header"]["parent_certificate"] for block in blocks[1:]]
    return links + [each for block in blocks for each in (block["justification"], block["finality"]["certificate"])]


def evidence(genesis, charges):
    chain = f.chain_id(genesis).hex()
    epoch = {"epoch": {"number": 0, "origin": chain}} if genesis["version"] > 3 else {}
    return {"kind": "evidence", "version": genesis["version"], "chain": chain, **epoch, "charges": charges}


def charge(clients, culprits, kind, first, second):
    offence = {"kind": kind, "first": first, "second": second}
    return evidence(clients.network.genesis, [{"culprits": culprits, "offence": offence}])


def accuse(clients, first, second):
    both = int.from_bytes(bytes.fromhex(first["signers"]), "little")
    both &= int.from_bytes(bytes.fromhex(second["signers"]), "little")
    culprits = [number for number in range(both.bit_length()) if both >> number & 1]
    return charge(clients, culprits, "votes", first, second)


async def compare(clients, one, other):
    """True evidence of the fork between two nodes, and files that only look like it."""
    ours, theirs = await certificates(clients, one), await certificates(clients, other)
    first, second = next((a, b) for a, b in product(ours, theirs) if f.conflict(a["vote"], b["vote"]))
    true = accuse(clients, first, second)
    return true, [
        true | {"chain": "11" * 32},
        true | {"charges": [true["charges"][0] | {"culprits": [*range(7)]}]},
        accuse(clients, first, first),
        accuse(clients, ours[0], ours[1]),
        accuse(clients, first, second | {"signature": first["signature"]}),
        accuse(clients, first, second | {"signers": "7f"}),
        accuse(clients, first, first | {"vote": second["vote"]}),
    ]


class Offender:
    """Signs whatever it likes with a validator's key, from an EIP-2335 keystore that has no password."""

    def __init__(self, clients, name):
        node = clients.network.nodes[name]
        crypto = json.loads((node.home / "validator.key").read_text())["crypto"]
        kdf, cipher = crypto["kdf"]["params"], crypto["cipher"]
        secret = pbkdf2_hmac("sha256", b"", bytes.fromhex(kdf["salt"]), kdf["c"])[:16]
        aes = Cipher(algorithms.AES(secret), modes.CTR(bytes.fromhex(cipher["params"]["iv"]))).decryptor()
        self.key = PrivateKey.from_bytes(aes.update(bytes.fromhex(cipher["message"])))
        self.clients, self.number = clients, node.number

    def sign(self, statement):
        message = f.counted(b"tessel/statement") + bytes.fromhex(self.clients.chain) + statement
        return bytes(PopSchemeMPL.sign(self.key, message)).hex()

    def proposals(self, header, **changes):
        """Evidence that it proposed this header, and the same with these changes."""
        headers = [header | {"proposer": self.number} | each for each in ({}, changes)]
        signed = [{"header": h, "signature": self.sign(b"\1" + f.checkpoint(f.checkpoint_of(h)))} for h in headers]
        return charge(self.clients, [self.number], "proposals", *signed)

    def votes(self, *votes):
        signers = f.uint(1, 1 << self.number).hex()
        signed = [{"vote": vote, "signers": signers, "signature": self.sign(b"\0" + f.vote(vote))} for vote in votes]
        return accuse(self.clients, *signed)


async def lone_offences(clients):
    """True evidence against v0, v1 and v2, and files whose signatures are as good, but whose rounds make no offence."""
    header = (await clients.call("v3", "/v1/blocks/3"))["finality"]["header"]
    proposer, doubler, surrounder = (Offender(clients, name) for name in ("v0", "v1", "v2"))

    def point(round, byte="11"):
        return {"round": round, "hash": byte * 32}

    def finalize(*target):
        return {"kind": "finalize", "target": point(*target)}

    def justify(source, target):
        return {"kind": "justify", "source": point(source), "target": point(target)}

    true = [
        proposer.proposals(header, beat=header["beat"] + 100),
        doubler.votes(finalize(4), finalize(4, "22")),
        surrounder.votes(finalize(5), justify(4, 6)),
    ]
    false = [
        proposer.proposals(header, round=header["round"] + 1),
        doubler.votes(finalize(4), finalize(5, "22")),
        surrounder.votes(finalize(5), justify(5, 7)),
    ]
    return true, false


def forged_fork(clients, round: int = 4):
    """Two finalize certificates for one round, by the keys of all validators. They sign for the origin `clients.chain`."""
    names = clients.network.validators
    offenders, signers = [Offender(clients, name) for name in names], f.uint(1, 2 ** len(names) - 1).hex()

    def certificate(byte):
        vote = {"kind": "finalize", "target": {"round": round, "hash": byte * 32}}
        shares = [G2Element.from_bytes(bytes.fromhex(each.sign(b"\0" + f.vote(vote)))) for each in offenders]
        return {"vote": vote, "signers": signers, "signature": bytes(PopSchemeMPL.aggregate(shares)).hex()}

    return accuse(clients, certificate("11"), certificate("22"))
