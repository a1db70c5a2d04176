"""Plays one story, and checks its record. main.py runs this for each, on cores of its own."""

import argparse
import asyncio
import gc
import json
import resource
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

import checks
import forgeries
from book import Book, load
from catalogue import play


def make_record(options):
    options.folder.mkdir(parents=True)
    with open(options.folder / "record.jsonl", "w") as file:

        def note(kind, **fields):
            print(json.dumps({"kind": kind, "at": time.time(), **fields}, separators=(",", ":")), file=file)

        asyncio.run(play(options.story, options.tessel, options.folder, note, options.seed, options.keep_disks))


def summary(book):
    words = Counter(row[2] for event in book["said"] for row in event["rows"])
    faults = Counter(fault["action"] for fault in book["fault"])
    yield f"{book.end - book.zero:.0f} s, {len(book.paid)} transfers in {len(book.blocks)} blocks; {book.host(0, book.end)}"
    yield "answers: " + ", ".join(f"{count} {word}" for word, count in words.most_common())
    counts = [f"{faults[action]} {action}" for action in ("start", "pause", "replace_disk", "checkpoint", "throttle")]
    yield "faults: " + ", ".join(counts) + f"; {len(book.traced('skipped'))} snapshots taken"
    for mark in book["promised"][1:]:
        gap, _ = checks.longest_gap(book, mark)
        yield f"{gap:5.1f} s at most with nothing final, all well after {mark['at'] - mark['since']:5.1f} s: {mark['after']}"
    for mark in book["calm"]:
        if waits := checks.waits(book, mark):
            yield f"{mark['after']}: a receipt took {waits[len(waits) // 2]:.1f} s, and at most {waits[-1]:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("story")
    parser.add_argument("seed", type=int)
    parser.add_argument("tessel", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--recheck", action="store_true")
    parser.add_argument("--keep-disks", action="store_true")
    options = parser.parse_args()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    gc.set_threshold(200_000, 50, 1000)

    if not options.recheck:
        make_record(options)
    book = Book(events := load(options.folder / "record.jsonl"))
    found = {check.__name__: list(check(book)) for check in (checks.AMID_A_FORK if book["may_fork"] else checks.CHECKS)}
    found["story_took_hold"] = [event["why"] for event in book["missed"]]
    if options.story == "plain":
        found["forgeries_are_noticed"] = list(forgeries.unnoticed(events, found))
    lines = list(summary(book))
    lines += [f"FAILED {name}, {len(all)} times. First: {all[0]}" for name, all in found.items() if all]
    (options.folder / "breaches.json").write_text(
        json.dumps({name: all[:200] for name, all in found.items()}, indent=1)
    )
    print(f"{options.story}, seed {options.seed}: " + "\n  ".join(lines))


if __name__ == "__main__":
    main()
