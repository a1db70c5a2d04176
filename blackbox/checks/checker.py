"""Chooses the checks that can read a record, and runs them."""

import json
import subprocess
import tomllib
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from checks import anchors, calls, capacity, crowd, forger, nodes, progress, restraint, returning, rules, safety
from checks.record import Record

Check = Callable[[Record], Iterator[str]]

STRICT = tomllib.loads(Path(__file__).resolve().parents[1].joinpath("strict.toml").read_text())

# To find nothing, these checks must have had something to look at: the events of a kind that only some stories have.
CHECKED_BY_EVENT = {
    "bidding": "a_tenth_more_wins",
    "checkpoint": "checkpoints_are_final",
    "complete": "an_archive_has_every_block",
    "convicted": "a_fork_convicts_a_third halted_stays_halted nothing_after_a_halt",
    "copied": "peers_follow_only_a_move a_second_copy_gets_nowhere",
    "examined": "proves_again",
    "filled": "holes_close a_hole_hides_no_payment",
    "flooded": "a_flood_fills_blocks_and_is_paid",
    "forgetful": "an_old_record_counts_as_lost",
    "offended": "lone_offences_spread",
    "recalled": "bodies_outlive_a_snapshot",
    "statement": "statements_are_whole",
    "status_exit": "status_exits_as_documented",
    "unsuspecting": "halts_only_once_told",
    "verified": "proofs_have_one_spelling refusals_give_their_reason forbidden_is_never_paid",
}


def checks_of(story: str, record: Record) -> list[Check]:
    if record.form == "crowd":
        return [*nodes.CHECKS, *(crowd.AMID_A_FORK if record["may_fork"] else crowd.CHECKS)]
    # CI plays `short`, so no check of it may rest on how soon anything happened.
    timed = () if story == "short" else (returning, rules, restraint, anchors)
    checks = [check for module in (nodes, safety, capacity, progress, *timed) for check in module.CHECKS]
    return [check for check in checks if timed or check not in progress.TIMED_CHECKS]


def offline_refusals(tessel: Path, folder: Path, record: Record) -> Iterator[str]:
    """Gives `tessel verify` the last proof of each kind."""
    last = {kind: proof for call in record.calls for kind, proof in calls.proofs(call) if kind != "block"}
    for kind, proof in last.items():
        (file := folder / f"{kind}.json").write_text(json.dumps(proof))
        command = [str(tessel), "verify", str(file), f"--kind={kind}", f"--genesis={folder}/network/genesis.json"]
        if subprocess.run(command, capture_output=True, check=False).returncode:
            yield f"tessel verify refuses {file}"


def judge(story: str, record: Record, tessel: Path, folder: Path) -> dict[str, list[str]]:
    """What each check found, by its name."""
    waived = {name for event in record["waived"] for name in event["checks"]}
    found = {check.__name__: list(check(record)) for check in checks_of(story, record) if check.__name__ not in waived}
    found["story_took_hold"] = [event["why"] for event in record["missed"]]
    if record.calls:
        found["tessel_verify_agrees"] = list(offline_refusals(tessel, folder, record))
    if story in forger.FORGERIES:
        found["forgeries_are_noticed"] = list(forger.unnoticed(story, record, found))
    idle = {name for kind, names in CHECKED_BY_EVENT.items() if not record[kind] for name in names.split()}
    return {name: breaches for name, breaches in found.items() if breaches or name not in idle}


def take_known(story: str, record: Record, found: dict[str, list[str]]) -> Iterator[str]:
    """Takes out what an open bug is known to break in a strict run, and describes it. Such a check has no verdict."""
    known = STRICT["known"].get(story, {}) if record.is_strict else {}
    for name in known.get("checks", ()):
        breaches = found.pop(name, [])
        first = f"First: {breaches[0]}" if breaches else "Is it mended?"
        yield f"KNOWN B{known['bug']}: {name}, {len(breaches)} times. {first}"


def summary(record: Record) -> Iterator[str]:
    paid = " and ".join(
        f"{len(each.paid)} transfers in {len(each.blocks)} blocks"
        for each in (record.branches if record.calls else [record])
    )
    yield f"{record.end - record.zero:.0f} s, {paid}; {record.host(0, record.end)}"
    closed, seconds = record.events[-1], record.end - record.events[0]["at"]
    if "cpu_s" in closed:
        yield f"it used {closed['cpu_s'] / seconds:.2f} cores, and its clients {closed['own_cpu_s'] / seconds:.2f} of those"
    words = Counter(row[2] for event in record["said"] for row in event["rows"])
    words.update(f"{kind} proofs" for call in record.calls for kind, _ in calls.proofs(call))
    yield "answers: " + ", ".join(f"{count} {word}" for word, count in words.most_common())
    faults = Counter(fault["action"] for fault in record["fault"])
    counts = [f"{faults[action]} {action}" for action in ("start", "pause", "replace_disk", "checkpoint", "throttle")]
    yield "faults: " + ", ".join(counts) + f"; {len(record.traced('skipped'))} snapshots taken"
    for mark in record["promised"][1:]:
        gap, took = crowd.longest_gap(record, mark)[0], mark["at"] - mark["since"]
        yield f"{gap:5.1f} s at most with nothing final, all well after {took:5.1f} s: {mark['after']}"
    for mark, each in progress.recoveries(record):
        yield f"{max(each.values()):5.1f} s after {mark['after']}"
    for mark in record["calm"]:
        if waits := crowd.waits(record, mark):
            yield f"{mark['after']}: a receipt took {waits[len(waits) // 2]:.1f} s, and at most {waits[-1]:.1f} s"
    yield from (event["text"] for event in record["remark"])
