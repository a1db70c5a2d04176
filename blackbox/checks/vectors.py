"""Plays the stories side by side, and checks their records. See README.md."""

import argparse
import asyncio
import json
import random
import resource
import subprocess
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import anchors
import capacity
import doctor
import misspellings
import progress
import record as records
import restraint
import returning
import rules
import safety
from formats import Calendar
from proofs import Invalid, Verifier, read
from stories import STORIES, TIMED, play

ROOT = Path(__file__).resolve().parent.parent


def is_valid(check, *arguments):
    try:
        check(*arguments)
    except Invalid:
        return False
    return True


def wrong_vectors():
    vectors = json.loads((ROOT / "docs/vectors.json").read_text())
    verifier = Verifier(vectors["genesis"])
    for vector in vectors["proofs"]:
        if is_valid(getattr(verifier, vector["kind"]), vector["proof"]) != vector["valid"]:
            yield vector["about"]

    def check_file(file):
        (Verifier(read(file["genesis"])) if file["genesis"] else verifier).receipt(read(file["proof"]))

    yield from (file["about"] for file in vectors["files"] if is_valid(check_file, file) != file["valid"])
    yield from misspellings.unrefused(vectors)
    for row in vectors["calendar"]:
        calendar, beat = Calendar(row["blocks_per_slot"]), row["beat"]
        ours = calendar.slot(beat), calendar.closed_slot(beat), calendar.room(row["parent_beat"], beat)
        if ours != (row["slot"], row["closes_slot"], row["room"]):
            yield f"the calendar at {row}"


def offline_refusals(tessel, folder, record):
    """Gives `tessel verify` the last proof of each kind."""
    last = {kind: proof for call in record.calls for kind, proof in records.proofs(call) if kind != "block"}
    for kind, proof in last.items():
        file = folder / f"{kind}.json"
        file.write_text(json.dumps(proof))
        command = [tessel, "verify", file, "--genesis", folder / "network/genesis.json"]
        if subprocess.run(command, capture_output=True, check=False).returncode:
            yield f"tessel verify refuses {file}"


def make_record(story, tessel, folder):
    folder.mkdir(parents=True)
    with open(folder / "record.jsonl", "w") as file:

        def note(kind, **fields):
            print(json.dumps({"kind": kind, "at": time.time(), **fields}), file=file)

        asyncio.run(play(story, tessel, folder, note))


def checks_of(story):
    if story == "short":
        return doctor.UNTIMED_CHECKS
    modules = safety, capacity, progress, returning, rules, restraint, anchors
    return [check for module in modules for check in module.CHECKS]


def check_story(story, options):
    """Returns what to print, and what each check found."""
    folder = options.out / story
    if not options.recheck:
        random.seed(options.seed)
        make_record(story, options.tessel, folder)
    record = records.load(folder / "record.jsonl")
    found = {check.__name__: list(check(record)) for check in checks_of(story)}
    found["tessel_verify_agrees"] = list(offline_refusals(options.tessel, folder, record))
    found["forgeries_are_noticed"] = list(doctor.unnoticed(story, record, found))
    (folder / "breaches.json").write_text(json.dumps(found, indent=1))

    proofs = Counter(kind for call in record.calls for kind, _ in records.proofs(call))
    paid = " and ".join(f"{len(branch.paid)} transfers in {len(branch.blocks)} blocks" for branch in record.branches)
    lines = [f"{story}: {len(record.calls)} calls, {paid}", f"  proofs: {dict(proofs)}"]
    lines += [f"  {max(waits.values()):5.1f} s after {mark['after']}" for mark, waits in progress.recoveries(record)]
    lines += [f"  FAILED {name}, {len(all)} times. First: {all[0]}" for name, all in found.items() if all]
    return "\n".join(lines), found


def check_or_explain(story, options):
    """A story that breaks counts as failed, and hides no other story's result."""
    try:
        return check_story(story, options)
    except Exception:  # noqa: BLE001
        return f"{story}: FAILED, since the check itself broke\n{traceback.format_exc()}", {"broke": [story]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    timed, names = [story.__name__ for story in TIMED], ", ".join(STORIES)
    parser.add_argument("stories", nargs="*", default=timed, help=f"any of {names}; default all but short")
    parser.add_argument("--seed", type=int, help="fixes the draws of loads and faults; default fresh ones")
    parser.add_argument("--tessel", type=Path, default=ROOT / "target/release/tessel")
    parser.add_argument("--out", type=Path, default=ROOT / time.strftime("out/blackbox-%Y%m%d-%H%M%S"))
    parser.add_argument("--recheck", action="store_true", help="check the records that are in --out, and run nothing")
    options = parser.parse_args()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    wrong = list(wrong_vectors())
    print(f"Records go to {options.out}. Vectors that docs/formats.md judges otherwise: {wrong or 'none'}", flush=True)
    results = [wrong]
    with ProcessPoolExecutor(len(options.stories)) as pool:
        for text, found in pool.map(check_or_explain, options.stories, [options] * len(options.stories)):
            print(text, flush=True)
            results += found.values()
    failed = sum(map(bool, results))
    print(f"{len(results) - failed} passed, {failed} failed")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
