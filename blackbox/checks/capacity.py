"""The promises about beats and room. Each check takes a Record, and yields every breach that it finds."""

from collections import defaultdict
from itertools import pairwise

import formats as f
from checks.calls import outcomes

# How far ahead of its voters' clocks a block's beat may be, in slots.
LEAD_SLOTS = 1 / 8
SIGNATURE_BYTES = 64
# A block is full if it leaves less than this share of its room.
FULL = 0.01


def slots_keep_their_limits(record):
    """Adds up each slot of the feed, apart from the verifier's formula for a block's room."""
    for branch in record.branches:
        slots, last = defaultdict(list), record.calendar.genesis_beat
        for height, block in sorted(branch.blocks.items()):
            header = block["finality"]["header"]
            if header["beat"] <= last:
                yield f"block {height} has beat {header['beat']}, after {last}"
            if header["body"]["bytes"] < SIGNATURE_BYTES * len(block["transfers"]):
                yield f"block {height} claims too few bytes even for its signatures"
            last = header["beat"]
            slots[record.calendar.slot(last)].append(header["body"]["bytes"] + f.HEADER_BYTES)
        for slot, sizes in slots.items():
            if len(sizes) > record.genesis["blocks_per_slot"] or sum(sizes) > record.genesis.get(
                "slot_bytes", f.SLOT_BYTES
            ):
                yield f"slot {slot} has {len(sizes)} blocks, of {sum(sizes)} bytes"


def never_final_before_its_beat(record):
    """No story makes a quorum's clocks fast. Otherwise a chain could use up the room of slots to come."""
    for report in record.reports:
        if report.beat and report.at < record.beat_start(report.beat) - LEAD_SLOTS * record.slot_s:
            yield f"{report.node} at {report.at:.2f} called block {report.height} final, ahead of its beat"


def a_flood_fills_blocks_and_is_paid(record):
    """Shows that the limits were reached, and that what had to wait for room was not lost."""
    said = [each for call in record.calls if call.get("flood") for each in outcomes(call)]
    if not said:
        return
    branch = record.branches[0]
    if lost := [each["id"] for each in said if each["status"] == "pending" and each["id"] not in branch.paid]:
        yield f"{len(lost)} of the flood were pending and never paid, such as {lost[0]}"
    headers = [block["finality"]["header"] for _, block in sorted(branch.blocks.items())]
    shares = [b["body"]["bytes"] / record.calendar.room(a["beat"], b["beat"]) for a, b in pairwise(headers)]
    if max(shares) < 1 - FULL:
        yield f"the fullest block used {max(shares):.0%} of its room, so the limit was not tested"


CHECKS = [slots_keep_their_limits, never_final_before_its_beat, a_flood_fills_blocks_and_is_paid]
