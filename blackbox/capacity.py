"""The promises about beats and room. Each check takes a Record, and yields every breach that it finds."""

from collections import defaultdict

import formats as f

# How far ahead of its voters' clocks a block's beat may be, in slots.
LEAD_SLOTS = 1 / 8
SIGNATURE_BYTES = 64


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
            if len(sizes) > record.genesis["blocks_per_slot"] or sum(sizes) > f.SLOT_BYTES:
                yield f"slot {slot} has {len(sizes)} blocks, of {sum(sizes)} bytes"


def never_final_before_its_beat(record):
    """No story makes a quorum's clocks fast. Otherwise a chain could use up the room of slots to come."""
    for report in record.reports:
        if report.beat and report.at < record.beat_start(report.beat) - LEAD_SLOTS * record.slot_s:
            yield f"{report.node} at {report.at:.2f} called block {report.height} final, ahead of its beat"


CHECKS = [slots_keep_their_limits, never_final_before_its_beat]
