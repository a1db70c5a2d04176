"""Holds the verifier itself to the vectors in docs/."""

import json
from pathlib import Path

import misspellings
from formats import Calendar
from proofs import Invalid, Verifier, read

ROOT = Path(__file__).resolve().parents[2]


def is_valid(check, *arguments):
    try:
        check(*arguments)
    except Invalid:
        return False
    return True


def wrong_vectors():
    for name in "vectors.json", "vectors-4.json":
        yield from wrong_in(json.loads((ROOT / "docs" / name).read_text()))
    for name in "vectors-handovers.json", "vectors-settings.json":
        vectors = json.loads((ROOT / "docs" / name).read_text())
        verifier = Verifier(vectors["genesis"])
        yield from (it["about"] for it in vectors["proofs"] if is_valid(verifier.saved, it["proof"]) != it["valid"])


def wrong_in(vectors):
    verifier = Verifier(vectors["genesis"])
    for vector in vectors["proofs"]:
        if is_valid(getattr(verifier, vector["kind"]), vector["proof"]) != vector["valid"]:
            yield vector["about"]

    def check_file(file):
        (Verifier(read(file["genesis"])) if file["genesis"] else verifier).receipt(read(file["proof"]))

    yield from (file["about"] for file in vectors["files"] if is_valid(check_file, file) != file["valid"])
    yield from misspellings.unrefused(vectors)
    for row in vectors["calendar"]:
        calendar, beat = Calendar(row["blocks_per_slot"], row.get("slot_bytes")), row["beat"]
        ours = calendar.slot(beat), calendar.closed_slot(beat), calendar.room(row["parent_beat"], beat)
        if ours != (row["slot"], row["closes_slot"], row["room"]):
            yield f"the calendar at {row}"
