"""any_bit.py [FLIPS] [WORKERS]: one wrong bit at a time, drawn afresh, in any file of a follower's data folder.

The store has snapshots, a sealed journal and pruning. In every other flip it has halted on a fork too. The node must say
what is wrong, or else have its height, its evidence, and a receipt from each block that it is asked about.
"""

import os
import random
import shutil
import signal
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Chain, copy, flip, verdict, wait

FLIPS, WORKERS = map(int, sys.argv[1:] + ["200", "4"][len(sys.argv) - 1 :])
ASKED_BLOCKS = 40


def draw(data):
    """Each file is as likely as any other. Half of the bits are near its end, where tables describe themselves."""
    file = random.choice([file for file in data.rglob("*") if file.is_file() and file.stat().st_size])
    size = file.stat().st_size
    size = min(size, file.stat().st_blocks * 512) or size
    return file, random.randrange(random.choice([0, max(0, size - 1000)]), size), 1 << random.randrange(8)


def judge(node, is_halted):
    wait(lambda: not node.is_up() or node.call("/v1/status")[0], 60)
    if is_halted and node.is_up():
        if wait(lambda: not node.is_up() or node.call("/v1/evidence")[1] == evidence, 10) is None:
            return "BAD: has forgotten the fork"
    answers = [] if is_halted else [node.call(f"/v1/transfers/{id}") for id in random.sample(ids, ASKED_BLOCKS)]
    (health, _), status = node.call("/health"), node.status()
    if not status and wait(lambda: not node.is_up(), 10):
        return "says so, and stops" if node.process.returncode == 1 and "damaged" in node.log()[-1] else f"BAD: {node.log()[-2:]}"
    if status.get("height") != height or is_halted != (status["phase"] == "halted"):
        return f"BAD: has lost its height or its halt: {status}"
    if all(code == 200 for code, _ in answers):
        return "whole, as far as it was read"
    return "says so, and is unhealthy" if health != 200 and {code for code, _ in answers} <= {200, 500} else "BAD: lacks receipts"


def work(node):
    outcomes, data = Counter(), node.home / "data"
    for number in range(FLIPS // WORKERS):
        copy(chain.root / ("running", "halted")[number % 2], data)
        file, at, mask = draw(data)
        flip(file, at, mask)
        outcome = judge(node.start(), number % 2 == 1)
        node.stop()
        if outcome.startswith("BAD"):
            print(f"{file.relative_to(data)} byte {at} mask {mask}: {outcome}", flush=True)
        outcomes[outcome[:60]] += 1
    shutil.rmtree(data)
    return outcomes


with Chain(validators=1, slot_ms=400) as chain:
    source, theirs = chain.validators[0].configure("archive = true"), chain.private_branch()
    node = chain.follower("follower", source).configure("keep_bodies = 100").start()
    chain.load(6000, 600, source)
    wait(lambda: len(node.journals()) > 1 and node.status()["history_start"] > 1, 500, "no journal is sealed")
    # The engine removes it within moments. With it, the store is as after a kill just before that.
    sealed = node.journals()[0]
    os.link(sealed, chain.root / "sealed")
    chain.stop_load()
    ours = chain.save_feed(source, "ours")
    source.stop()
    wait(lambda: False, 2)
    height, first = node.height(), node.status()["history_start"]
    summaries = [node.call(f"/v1/blocks/{at}/summary")[1] for at in range(first, height + 1)]
    ids = [it["transfers"][0]["id"] for it in summaries if it["transfers"]]
    if not sealed.exists():
        os.link(chain.root / "sealed", sealed)
    # It is idle. A start would flush the sealed journal.
    copy(node.home / "data", chain.root / "running")
    chain.halt(node, ours, theirs)
    evidence = node.call("/v1/evidence")[1]
    node.stop(signal.SIGTERM)
    copy(node.home / "data", chain.root / "halted")
    files = sum(file.is_file() for file in (chain.root / "halted").rglob("*"))
    print(f"height {height}, bodies from {first}, {files} files, {len(node.journals())} journals", flush=True)
    assert all((chain.root / it / "store/fjall" / sealed.name).exists() for it in ("running", "halted"))

    nodes = [chain.follower(f"copy-{number}", source).configure("keep_bodies = 100") for number in range(WORKERS)]
    outcomes = sum(ThreadPoolExecutor(WORKERS).map(work, nodes), Counter())
    for outcome, count in sorted(outcomes.items()):
        print(f"{count:5} {outcome}")
verdict([outcome for outcome in outcomes if outcome.startswith("BAD")])
