"""Plays one story, and checks its record. main.py runs this for each, on cores of its own."""

import argparse
import asyncio
import gc
import json
import logging
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

from checks import checker
from checks.record import Record, load
from harness.client_stage import ClientStage
from harness.crowd_stage import CrowdStage
from harness.stage import Missed
from stories import STORIES


async def play(options, note):
    story = STORIES[options.story]
    if "root" in story.needs:
        # It has a network of its own.
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    stage = (CrowdStage if story.has_crowd else ClientStage)(options.tessel, options.folder, note, options.seed)
    if options.strict:
        stage.be_strict()
    try:
        await story.plot(stage)
    except Missed as missed:
        note("missed", why=str(missed))
    finally:
        try:
            await stage.close()
        finally:
            stage.net.close(options.keep_disks)


def make_record(options):
    options.folder.mkdir(parents=True)
    with open(options.folder / "record.jsonl", "w") as file:

        def note(kind, **fields):
            print(json.dumps({"kind": kind, "at": time.time(), **fields}, separators=(",", ":")), file=file)

        asyncio.run(play(options, note))
        note("closed", cpu_s=sum(os.times()[:4]), own_cpu_s=sum(os.times()[:2]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("story")
    parser.add_argument("seed", type=int)
    parser.add_argument("tessel", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--recheck", action="store_true")
    parser.add_argument("--no-check", action="store_true")
    parser.add_argument("--keep-disks", action="store_true")
    parser.add_argument("--strict", action="store_true")
    options = parser.parse_args()
    # The end of main.py sends this, and a shell's background job would ignore it.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    # aiohttp logs a traceback for each stream that it was writing to a node that is killed.
    logging.getLogger("asyncio").addFilter(lambda entry: "write_bytes()" not in entry.getMessage())
    gc.set_threshold(200_000, 50, 1000)

    if not options.recheck:
        make_record(options)
    if options.no_check:
        return
    record = Record(load(options.folder / "record.jsonl"))
    found = checker.judge(options.story, record, options.tessel, options.folder)
    lines = [*checker.summary(record), *checker.take_known(options.story, record, found)]
    lines += [f"FAILED {name}, {len(all)} times. First: {all[0]}" for name, all in found.items() if all]
    (options.folder / "breaches.json").write_text(
        json.dumps({name: all[:200] for name, all in found.items()}, indent=1)
    )
    print(f"{options.story}, seed {options.seed}: " + "\n  ".join(lines))


if __name__ == "__main__":
    main()
