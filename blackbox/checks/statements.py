"""What `tessel history` and `tessel watch` printed, against the blocks that the feeds gave."""

from collections.abc import Iterator
from functools import cache
from math import ceil, inf

from checks.record import Record
from formats import address_of
from harness.stage import RETURN_S


def postings_of(record: Record, wallet: int) -> Iterator[list]:
    balance = record.balance
    for height in range(1, record.top + 1):
        header, numbers = record.blocks[height]
        beats = record.verifier.of(header).calendar.beats
        at = record.genesis["start"] + ceil(header["beat"] * record.genesis["slot_ms"] / beats)
        for index, number in enumerate(numbers):
            payer, payee, amount, fee = record.transfers[number][:4] if isinstance(number, int) else [-1] * 4
            if wallet in (payer, payee):
                balance += amount * (payee == wallet) - (amount + fee) * (payer == wallet)
                yield [address_of(wallet), height, index, at, record.id(number).hex(), balance]


def statements_are_whole(record: Record) -> Iterator[str]:
    """Each has every transfer of its period once, in order, with its time and balance. One that ends early says so.

    A period that had not ended when it was asked for may lack what was only just final."""
    truth = cache(lambda wallet: list(postings_of(record, wallet)))
    for event in record["statement"]:
        period = {"from": 1, "to": inf, "since": 0, "before": inf} | event["period"]
        has_ended = period["to"] < inf or period["before"] <= event["sent"] * 1000
        owed = -inf if event["said"] else inf if has_ended else (event["sent"] - RETURN_S) * 1000
        for wallet in event["wallets"]:
            true = [it for it in truth(wallet) if period["from"] <= it[1] <= period["to"]]
            true = [it for it in true if period["since"] <= it[3] < period["before"]]
            said = [it for it in event["postings"] if it[0] == address_of(wallet) and it[1] <= record.top]
            about = f"{record.where(event)}: the statement of wallet {wallet} for {event['period']}"
            if said != true[: len(said)]:
                yield f"{about} has {next(pair for pair in zip(said, [*true, None]) if pair[0] != pair[1])}"
            elif lacking := [it for it in true[len(said) :] if it[3] < owed]:
                yield f"{about} lacks its last {len(lacking)} transfers of {len(true)}, and does not say so"
