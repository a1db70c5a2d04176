"""Turns what the checks found into a verdict for each promise.

Run as a program, with a run's folder, it publishes that run in the manual and the journal."""

import json
import re
import sys
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
ALSO = tomllib.loads((HERE / "also.toml").read_text())
NAMED = sorted({name for key, also in ALSO.items() if key.startswith("P") for name in also.get("named", [])})
GAPS = {"why": "", "leaves": "Not checked: "}
# About how long each story takes, with its checks.
SECONDS = HERE / "seconds.json"
# What a check of the check itself finds is no verdict on a promise.
OWN = ("story_took_hold", "forgeries_are_noticed", "broke")


def promises():
    """Each row's number and words, and its checks, each with the one story in which it counts, or with ''."""
    for line in (HERE / "PROMISES.md").read_text().splitlines():
        if re.match(r"\| P\d+ ", line):
            number, words, _, checks, _ = (cell.strip() for cell in line.split("|")[1:-1])
            yield number, words, [] if checks.startswith("Not checked") else re.findall(r"`(\w+)@?(\w*)`", checks)


def kind(run):
    """A story that has several forms counts for the same promises in each."""
    return re.sub(r"_(copied|imaged|rebooted|restarted|archived|stopped|stalled)$", "", run.story)


def fixed_bugs():
    rows = re.findall(r"(?m)^\| \[B(\d+)\].*\| Fixed[^|]*\|$", (ROOT / "journal/README.md").read_text())
    return set(map(int, rows))


class Report:
    def __init__(self, about, results):
        self.about, self.results, self.fixed = about | {"runs": [run.name for run, _ in results]}, results, fixed_bugs()
        self.claimed = defaultdict(set)
        for check, story in (pair for *_, checks in promises() for pair in checks):
            self.claimed[check].add(story)
        self.rows = [self.judge(*row) for row in promises()]
        blamed = {(name, check) for row in self.rows for name, check, _ in row["breaches"]}
        self.others = [
            f"{'THE CHECK ITSELF' if check in OWN else 'ALSO FAILED'}: {run.name}, {check}: {all[0]}"
            for run, found in results
            for check, all in found.items()
            if all and (run.name, check) not in blamed
        ]

    def judge(self, number, words, checks):
        also = ALSO.get(number, {})
        checks = checks + [tuple(each.split("@")) for each in also.get("checks", [])]
        checks += [("passes", f"test_{name}") for name in also.get("tests", [])]
        checks += [(name, "test_named") for name in also.get("named", [])]
        counted = [
            (run.name, check, found[check])
            for run, found in self.results
            for check, story in checks
            if check in found and (kind(run) == story if story else kind(run) not in self.claimed[check])
        ]
        breaches = [(name, check, all[0]) for name, check, all in counted if all]
        bugs = [f"B{bug}" for bug in also.get("bugs", []) if bug not in self.fixed]
        if breaches:
            verdict = "BROKEN"
        elif counted and bugs:
            verdict = "open bug"
        elif counted:
            verdict = "held" if any(not name.startswith("test_") for name, *_ in counted) else "tests pass"
        else:
            verdict = "not run" if checks else "not checked"
        words = words.partition(" *")[0]
        return {"number": number, "words": words, "verdict": verdict, "breaches": breaches, "open_bugs": bugs}

    def has_failed(self):
        return bool(self.others) or any(row["breaches"] for row in self.rows)

    def lines(self, is_whole=True):
        yield "Commit {commit}, on {cores} cores, {date}. Each story with its seed: ".format(**self.about) + " ".join(
            self.about["runs"]
        )
        for row in (row for row in self.rows if is_whole or not row["verdict"].startswith("not")):
            bugs = f" [open: {', '.join(row['open_bugs'])}]" if row["open_bugs"] else ""
            yield f"{row['number']:4} {row['verdict']:12} {row['words'][:110]}{bugs}"
            yield from (f"{'':17} {name}, {check}: {first}" for name, check, first in row["breaches"][:3])
            also = ALSO.get(row["number"], {})
            yield from (f"{'':17} {words}{also[key]}" for key, words in GAPS.items() if key in also)
        yield from self.others
        yield tally(self.rows)

    def save(self, out):
        (out / "verdicts.txt").write_text("".join(line + "\n" for line in self.lines()))
        saved = self.about | {"promises": self.rows, "others": self.others}
        (out / "verdicts.json").write_text(json.dumps(saved, indent=1))


def tally(rows):
    counts = Counter(row["verdict"].lower() for row in rows)
    return ", ".join(f"{count} {verdict}" for verdict, count in sorted(counts.items()))


def cell(row):
    stories = sorted({name for name, *_ in row["breaches"]})
    verdict = "**Broken:** " + ", ".join(f"`{name}`" for name in stories) if stories else row["verdict"].capitalize()
    return verdict + (f". Open: {', '.join(row['open_bugs'])}" if row["open_bugs"] else "")


def publish(out):
    """Adds a row to the journal's table of runs, and replaces the manual's verdicts and the stories' times."""
    if (file := out / "seconds.json").exists():
        seconds = json.loads(SECONDS.read_text()) | json.loads(file.read_text())
        SECONDS.write_text(json.dumps(seconds, indent=1, sort_keys=True) + "\n")
    run = json.loads((out / "verdicts.json").read_text())
    played = [name for name in run["runs"] if not name.startswith("test_")]
    what = f"{len(played)} stories and {len(run['runs']) - len(played)} named tests, on {run['cores']} cores"
    others = "".join(f". {': '.join(line.split(': ')[:2]).capitalize()}" for line in run["others"])

    lines = (journal := ROOT / "journal/109-the-promises-run-by-run.md").read_text().splitlines()
    last = max(index for index, line in enumerate(lines) if re.match(r"\| \d+ \|", line))
    usual = Counter(name.partition("-")[2] for name in played).most_common(1)[0][0]
    seeds = ", ".join([usual, *(f"`{name}`" for name in played if not name.endswith(f"-{usual}"))])
    number = int(lines[last].split("|")[1]) + 1
    lines.insert(last + 1, f"| {number} | {run['commit']} | {what} | {seeds} | {tally(run['promises'])}{others} |")
    journal.write_text("\n".join(lines) + "\n")

    by_verdict = defaultdict(list)
    for row in run["promises"]:
        by_verdict[cell(row)].append(row["number"])
    rows = [f"| {verdict} | {', '.join(numbers)} |\n" for verdict, numbers in sorted(by_verdict.items())]
    head = (page := ROOT / "journal/runs/promises.md").read_text().partition("Commit ")[0]
    head += f"Commit {run['commit']}, {run['date']}: {what}. {tally(run['promises']).capitalize()}{others}.\n\n"
    page.write_text(head + "| Verdict | Promises |\n|---|---|\n" + "".join(rows))


if __name__ == "__main__":
    publish(Path(sys.argv[1]))
