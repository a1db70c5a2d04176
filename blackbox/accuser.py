"""An exchange that has read the feeds of two branches. It makes the evidence itself, and hands it in."""

from itertools import product

import formats as f

ROUTE = "/v1/evidence"


async def certificates(clients, node):
    """Those of a node's whole feed."""
    blocks = []
    while page := (await clients.call(node, f"/v1/feed?after={len(blocks)}&wait_ms=0")).get("blocks"):
        blocks += page
    links = [block["finality"]["header"]["parent_certificate"] for block in blocks[1:]]
    return links + [each for block in blocks for each in (block["justification"], block["finality"]["certificate"])]


def accuse(clients, first, second):
    both = int.from_bytes(bytes.fromhex(first["signers"]), "little")
    both &= int.from_bytes(bytes.fromhex(second["signers"]), "little")
    culprits = [number for number in range(both.bit_length()) if both >> number & 1]
    charge = {"culprits": culprits, "offence": {"kind": "votes", "first": first, "second": second}}
    return {"version": 2, "chain": clients.chain, "charges": [charge]}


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
