"""A firm pays by order, requires tags and replaces its spending key, as docs/protocol/formats.md allows."""

import asyncio
import json
import time
from collections import Counter

import formats as f
from harness.cluster import BALANCE
from harness.crowd_stage import CrowdStage
from harness.stage import RETURN_S, story
from stories.seats import followed

# Wallets that the crowd does not have.
FIRM, OLD_KEY, NEW_KEY, THIEF = (f.Wallet(1000 + number) for number in range(4))
ORDERS, WORKERS, BATCH = 3000, 4, 50
# The thief's orders are numbered from here.
FIRST_THEFT = 1 << 40


def transfer(s: CrowdStage, payer: f.Wallet, payee: f.Wallet, nonce: int, amount: int, **more: str) -> dict:
    parties = {"chain": s.crowd.chain, "from": payer.address, "to": payee.address}
    return parties | {"amount": str(amount), "fee": "1", "nonce": str(nonce), "last_valid_slot": 1 << 30} | more


def order(s: CrowdStage, number: int, fee: int = 1) -> dict:
    return transfer(s, FIRM, s.crowd.wallets[number % 100], f.FIRST_ORDER + number, 1 + number, fee=str(fee))


async def submit(s: CrowdStage, node: str, signed: list[dict], wait_ms: int = 4000) -> list[dict]:
    """An answer for each, which is empty if the node gave none."""
    _, answer = await s.crowd.call(node, f"/v1/transfers/batch?wait_ms={wait_ms}", json.dumps({"transfers": signed}))
    return answer.get("transfers", [{}] * len(signed))


async def change(s: CrowdStage, number: int, key: f.Wallet, fee: int) -> dict:
    """It takes orders, and requires tags. Returns the receipt."""
    signed = FIRM.sign(transfer(s, FIRM, key, f.FIRST_CHANGE + number, 0, fee=str(fee), tag="3"))

    async def receipt() -> dict | None:
        return (await submit(s, s.crowd.any_node(), [signed]))[0].get("receipt")

    return await s.reach(receipt, RETURN_S, "the change of settings is final")


async def work(s: CrowdStage, worker: int, numbers: list[int], keys: list[f.Wallet]) -> list[dict]:
    """Pays all these orders with the latest key, and with a fee of its own. It shares nothing with other workers."""
    receipts, left, deadline = [], s.rng.sample(numbers, len(numbers)), time.time() + 3 * RETURN_S
    while left and time.time() < deadline:
        batch, left = left[:BATCH], left[BATCH:]
        signed = [keys[-1].sign(order(s, number, 1 + worker), is_spending_key=True) for number in batch]
        for number, answer in zip(batch, await submit(s, s.crowd.any_node(), signed), strict=True):
            if receipt := answer.get("receipt"):
                s.expect(f.terms_of(receipt["transfer"]) == f.terms_of(order(s, number)), f"order {number}: {answer}")
                receipts.append(receipt)
            else:
                s.expect(answer.get("code") not in ("nonce_used", "history_unavailable"), f"order {number}: {answer}")
                left.append(number)
        await asyncio.sleep(0.05)
    s.expect(not left, f"worker {worker} has {len(left)} orders left")
    return receipts


async def steal(s: CrowdStage, words: Counter[str], accepted: list[int]) -> None:
    """With the old key, at every node, and without waiting for any to be final."""
    for first in range(FIRST_THEFT, 2 * FIRST_THEFT, 10):
        numbers = range(first, first + 10)
        thefts = (transfer(s, FIRM, THIEF, f.FIRST_ORDER + number, 9, fee="50") for number in numbers)
        signed = [OLD_KEY.sign(theft, is_spending_key=True) for theft in thefts]
        for number, answer in zip(numbers, await submit(s, s.crowd.any_node(), signed, 0), strict=True):
            words[answer.get("code") or answer.get("status", "nothing")] += 1
            accepted += [number] * (answer.get("status") == "pending")
        await asyncio.sleep(0.02)


async def whole_feed(s: CrowdStage) -> list[dict]:
    blocks, end = list[dict](), s.height()
    while len(blocks) < end:
        blocks += (await s.get("v0", f"/v1/feed?after={len(blocks)}"))["blocks"]
    return blocks


@story(cores=3)
async def orders(s: CrowdStage) -> None:
    """Workers pay the same orders under load. The key is replaced while a thief spends with it, and all nodes are killed."""
    s.net.names_newest_rules = False
    await s.open(rate=500, extras=0, size=4, slot_ms=2000, followers=False, idle_wallets=4)
    await change(s, 0, OLD_KEY, fee=3000)
    keys, words, accepted, numbers = [OLD_KEY], Counter[str](), list[int](), list(range(ORDERS))
    thief = asyncio.create_task(steal(s, words, accepted))
    workers = asyncio.gather(*(work(s, worker, numbers, keys) for worker in range(WORKERS)))
    await asyncio.sleep(6)
    began = time.time()
    replacement = await change(s, 1, NEW_KEY, fee=1)
    s.remark(f"the key was replaced in {time.time() - began:.2f} s")
    keys.append(NEW_KEY)
    await asyncio.sleep(4)
    s.net.restart(*s.all)
    await s.recover("all were killed")
    receipts = [receipt for own in await workers for receipt in own]
    thief.cancel()

    untagged = THIEF.sign(transfer(s, THIEF, FIRM, 0, 5))
    other_terms = NEW_KEY.sign(order(s, 7) | {"amount": "1"}, is_spending_key=True)
    for node in s.all:
        refused, rival = await submit(s, node, [untagged, other_terms])
        s.expect(refused.get("code") == "tag_missing", f"{node} says of a deposit with no tag: {refused}")
        s.expect(rival.get("paid", {}).get("amount") == "8", f"{node} says of an order on other terms: {rival}")
        looked_up = await s.get(node, f"/v1/accounts/{FIRM.address}/orders/7")
        s.expect(looked_up["receipt"]["transfer"] == rival.get("paid"), f"{node} gives for order 7: {looked_up}")
        receipts.append(looked_up["receipt"])

    await s.recover("the last theft")
    blocks, balance = await whole_feed(s), await s.get("v0", f"/v1/accounts/{FIRM.address}/proof")
    verifier = (await followed(s, "v0"))[0].epochs[0]
    verifier.history(blocks)
    verifier.balance(balance)
    paid = [it for block in blocks for it in block["transfers"] if it["from"] == FIRM.address]
    by_nonce = {it["nonce"]: it for it in paid}
    s.expect(len(by_nonce) == len(paid) == 2 + int(balance["settings"]["orders"]), "an order was paid twice")
    s.expect(all(str(f.FIRST_ORDER + number) in by_nonce for number in numbers), "an order was never paid")
    for receipt in receipts:
        verifier.receipt(receipt)
        s.expect(receipt["transfer"] == by_nonce[receipt["transfer"]["nonce"]], "a receipt is not the first payment's")
    spent = sum(int(it["amount"]) + int(it["fee"]) for it in paid)
    s.expect(int(balance["account"]["balance"]) + spent == BALANCE, "the firm's balance does not add up")

    place = paid.index(replacement["transfer"])
    before, after = (sum(it["to"] == THIEF.address for it in part) for part in (paid[:place], paid[place:]))
    voided = sum(str(f.FIRST_ORDER + number) not in by_nonce for number in accepted)
    s.expect(after == 0, f"the old key has paid {after} transfers after it was replaced")
    s.remark(
        f"the thief was paid {before} times before the change and {after} after it; {voided} that were pending never"
    )
    s.remark(f"the thief heard {dict(words)}")
    s.require(before and voided, "the thief had nothing paid, or nothing pending at the change")
