"""Clients that aim at one rule each. Like the others, they only record. `expect` labels what the documents require."""

import asyncio
import json
import random
import re
import time

import formats as f
from harness.clients import STREAM, VALIDATORS

SUBMIT = "/v1/transfers?wait_ms=0"
FIELD_PRIME, ORDER_8_Y = 2**255 - 19, 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
WEAK_YS = 0, 1, FIELD_PRIME - 1, FIELD_PRIME, FIELD_PRIME + 1, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y
WEAK_ADDRESSES = [f.address(f.uint(32, y | sign << 255)) for y in WEAK_YS for sign in (0, 1)]
# R is the identity and s is 0. ZIP 215 accepts that for any message under any key of low order.
ANYONES_SIGNATURE = (f.uint(32, 1) + bytes(32)).hex()

# Each turns the text of a transfer or a proof into a spelling that docs/protocol/formats.md forbids.
MISSPELLINGS = {
    "a leading zero": (r'"amount": "', '"amount": "0'),
    "a plus sign": (r'"amount": "', '"amount": "+'),
    "a number for a string": (r'"fee": "(\d+)"', r'"fee": \1'),
    "a string for a number": (r'"last_valid_slot": (\d+)', r'"last_valid_slot": "\1"'),
    "a fraction": (r'("last_valid_slot": \d+)', r"\1.0"),
    "an exponent": (r'("last_valid_slot": \d+)', r"\1e0"),
    "upper-case hex": (r'(?<="signature": ")\w+', lambda found: found[0].upper()),
    "an upper-case address": (r"tsl1\w+", lambda found: found[0].upper()),
    "a repeated field": (r'("fee": "\d+")', r"\1, \1"),
    "an unlisted field": (r'("fee": "\d+")', r'\1, "memo": null'),
    "an unlisted field at the top": (r"^\{", '{"memo": null, '),
    "an array for an object": (r'(?<="transfer": )\{.*?\}', lambda found: json.dumps([*json.loads(found[0]).values()])),
}


def misspelt(value):
    return {name: re.sub(*rule, json.dumps(value), count=1) for name, rule in MISSPELLINGS.items()}


def freely_spelt(value):
    """Uses all that is free: white space, the order of fields, and escapes."""
    return json.dumps(value, indent="\t", sort_keys=True).replace('"tsl1', '"\\u0074sl1')


def unpayable(c, wallet):
    """Transfers that no block may hold now, each with the code that docs/use/api.md gives it."""
    least, opening = (int(c.network.genesis["fees"][name]) for name in ("least", "opening"))
    nobody = f.Wallet(2**31).address

    def sign(**fields):
        return c.sign(wallet, nonce="0", **fields)

    yield "fee_too_low", sign(fee=str(least - 1))
    yield "fee_too_low", sign(fee=str(least - 1), to=wallet.address, amount="0")
    yield "opening_fee_missing", sign(fee=str(least + opening - 1), to=nobody)
    yield "opening_fee_missing", sign(to=nobody, amount="0")
    yield "overflow", sign(amount=str(2**64 - 1))
    yield "wrong_chain", sign(chain="11" * 32)
    yield "bad_signature", sign() | {"signature": ANYONES_SIGNATURE}
    for address in WEAK_ADDRESSES:
        yield "weak_address", sign(to=address, fee=str(least + opening))
        yield "weak_address", {"transfer": sign()["transfer"] | {"from": address}, "signature": ANYONES_SIGNATURE}


async def break_rules(c):
    """Without end, sends each forbidden transfer by each route, and then what is just allowed."""
    wallet = c.spare.pop()
    while True:
        for name, text in misspelt(c.sign(wallet, nonce="0")).items():
            await c.call(c.any_node(), SUBMIT, text, bad=True, expect=["malformed"], case=name)
        codes, transfers = zip(*unpayable(c, wallet))
        for code, signed in zip(codes, transfers):
            await c.call(c.any_node(), SUBMIT, signed, bad=True, expect=[code], case=code)
        for path in "/v1/transfers/batch?wait_ms=0", STREAM:
            await c.call(c.any_node(), path, {"transfers": transfers}, forbidden=True, expect=codes, case=path)
        c.orders.add(asyncio.create_task(mend_the_fee(c)))
        await asyncio.sleep(1)


async def mend_the_fee(c):
    """Is refused for want of the opening fee, and signs again with the same nonce and exactly both fees."""
    wallet, to = c.spare.pop(), next(c.newcomers).address
    short = c.sign(wallet, nonce="0", to=to)
    await c.call(c.any_node(), SUBMIT, short, expect=["opening_fee_missing"], case="opening_fee_missing")
    mended = c.sign(wallet, nonce="0", to=to, fee=c.both_fees)
    await c.call(c.any_node(), SUBMIT, freely_spelt(mended), expect=[None], case="a free spelling")
    await c.settle(mended)


async def verify_misspelt(c):
    """Gives `tessel verify` one receipt in every spelling."""
    net, signed = c.network, random.choice(c.paid)
    receipt = (await c.call("follower", SUBMIT, signed))["receipt"]
    for case, text in (misspelt(receipt) | {"a free spelling": freely_spelt(receipt)}).items():
        file = net.folder / "spelling.json"
        file.write_text(text)
        code = (await asyncio.to_thread(net.attempt, "verify", file, "--genesis", net.genesis_file)).returncode
        c.note("verified", case=case, allowed=case not in MISSPELLINGS, code=code)


async def replace_by_fee(c):
    while True:
        c.orders |= {asyncio.create_task(job(c)) for job in (outbid_behind_a_gap, hurry)}
        await asyncio.sleep(0.5)


async def outbid_behind_a_gap(c):
    """Gives every validator a transfer and its cancellation, in either order, before either can be paid."""
    wallet, start = c.spare.pop(), time.time()
    gap, cheap = c.sign(wallet), c.sign(wallet, fee="100")
    dear = c.sign(wallet, nonce="1", fee="110", to=wallet.address, amount="0")
    held = []
    for node in VALIDATORS:
        held += [(await c.call(node, SUBMIT, each)).get("status") for each in random.sample([cheap, dear], 2)]
    await asyncio.gather(c.settle(gap), c.settle(cheap, rival=dear), c.settle(dear, rival=cheap))
    if set(held) == {"pending"}:
        c.note("outbid", cheap=f.transfer_id(cheap["transfer"]), dear=f.transfer_id(dear["transfer"]), since=start)


async def hurry(c):
    """Raises the fee of a transfer that may be in a block already. Either may win."""
    wallet = c.hot_wallet()
    cheap = c.sign(wallet, fee="100")
    dear = wallet.sign(cheap["transfer"] | {"fee": "110"})
    await asyncio.gather(c.settle(cheap, rival=dear), c.settle(dear, rival=cheap, after=random.uniform(0, 1)))


async def flood(c, nodes, batches):
    """Batches of 1,000 transfers that are each sent once. Nobody waits for their receipts, which the feed stands in for."""
    wallets = [c.spare.pop() for _ in range(500)]
    for _ in range(batches):
        transfers = [c.sign(wallet) for wallet in wallets * 2]
        await c.call(random.choice(nodes), "/v1/transfers/batch?wait_ms=0", {"transfers": transfers}, flood=True)


async def chase(c, node):
    """Asks for the status the moment that a node shows a new block, whatever its phase."""
    height = 0
    while True:
        answer = await c.call(node, f"/v1/feed?after={height}&limit=1&wait_ms=1000")
        status = await c.call(node, "/v1/status", chasing=bool(answer.get("blocks")))
        height = status.get("height", height)
        if not answer.get("blocks"):
            await asyncio.sleep(0.01)


async def await_receipts(c, node):
    """Asks for the status the moment that a node gives a receipt. One that catches up holds the request until it has."""
    while True:
        signed = c.sign(c.hot_wallet())
        c.orders.add(asyncio.create_task(c.settle(signed, after=1)))
        while "receipt" not in (answer := await c.call(node, "/v1/transfers?wait_ms=8000", signed)):
            if answer.get("code") == "history_unavailable":
                break
            await asyncio.sleep(0.05)
        await c.call(node, "/v1/status", chasing="receipt" in answer)


async def supervise(c, node):
    while True:
        await c.call(node, "/ready")
        await asyncio.sleep(1)


async def ask_about_the_past(c, node, paid, height):
    """Goes on asking a node about transfers that were paid before a checkpoint, and for the blocks before that."""

    async def ask(signed, old):
        await c.call(node, f"/v1/blocks/{old}", old_height=old)
        await c.call(node, "/v1/failures", {"transfer": signed["transfer"]}, paid=True)
        await c.call(node, SUBMIT, signed, paid=True)

    while True:
        await asyncio.gather(*[ask(random.choice(paid), random.randrange(1, height)) for _ in range(3)])
        await asyncio.sleep(0.1)
