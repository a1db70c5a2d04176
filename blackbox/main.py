"""Plays these stories and those of ../stories.py, and prints a verdict for each row of PROMISES.md. See README.md."""

import argparse
import json
import math
import os
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
sys.path.append(str(HERE.parent))

import verdicts
from catalogue import STORIES
from exchanges import SDK

from stories import TIMED

OLDER = {story.__name__ for story in TIMED}
# Their relay runs in the clients' process, and with short slots it needs a core to itself.
OLDER_CORES = dict.fromkeys(OLDER, 0.5)
OLDER_CORES |= dict.fromkeys(["pruned", "snapshots", "archives", "bodies", "full", "checkpoints"], 2)
# The longest go first.
LONG = [("far_behind", 1), ("slow_links", 1), ("peak", 1), ("pile_up", 1), ("backlog", 1), ("long_stretch", 1)]
LONG += [("slow_restarts_rebooted", 1), ("far_behind_archived", 1), ("clocks_behind", 1)]
RANDOM = [
    (story, seed) for seed in (1, 2, 3) for story in ("nemesis_quick", "nemesis", "nemesis_small", "slow_restarts")
]
REST = [(story, 1) for story in [*STORIES, *sorted(OLDER)] if story not in dict(LONG + RANDOM)]
SLOW = {f"test_{name}": command for name, command in verdicts.ALSO["slow_tests"].items()}
TESTS = {f"test_{name}": command for name, command in verdicts.ALSO["tests"].items()} | SLOW


@dataclass
class Run:
    story: str
    seed: int
    out: Path
    cores: tuple = ()
    process: subprocess.Popen | None = None

    @property
    def needs(self):
        return OLDER_CORES.get(self.story) or STORIES[self.story].cores

    @property
    def name(self):
        return f"{self.story}-{self.seed}"

    @property
    def folder(self):
        return self.out / self.name

    def start(self, options, cores):
        if self.story in OLDER:
            command = [HERE.parent / "main.py", self.story, f"--seed={self.seed}", f"--out={self.folder}"]
            command += [f"--tessel={options.tessel}"]
        else:
            command = [HERE / "one.py", self.story, str(self.seed), options.tessel, self.folder]
        self.cores = cores
        with open(f"{self.folder}.log", "w") as log:
            command = [sys.executable, *command, *["--recheck"] * options.recheck]
            self.process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *command], stdout=log, stderr=log
            )

    def finish(self):
        """Prints the story's own report, frees its disk, and returns what each check found."""
        text = Path(f"{self.folder}.log").read_text().splitlines()
        print("\n".join(line for line in text if not line.startswith("Records go to")), flush=True)
        for path in [*self.folder.glob("*/*/data"), *self.folder.glob("*/*/backup")]:
            shutil.rmtree(path)
        file = self.folder / (self.story if self.story in OLDER else "") / "breaches.json"
        return json.loads(file.read_text()) if file.exists() else {"broke": [f"see {self.folder}.log"]}


class Test(Run):
    """One of the repository's own tests, of the code in this checkout."""

    @property
    def needs(self):
        return math.inf if self.story in SLOW else 2

    def start(self, options, cores):
        self.cores, script = cores, f"({TESTS[self.story]}; echo status $?) >'{self.folder}.log' 2>&1"
        command = ["taskset", "-c", ",".join(map(str, cores)), "sh", "-c", ":" if options.recheck else script]
        self.process = subprocess.Popen(command, cwd=ROOT)

    def finish(self):
        text = Path(f"{self.folder}.log").read_text(errors="replace")
        passed, failed = len(re.findall(r"(?m)^test .* ok$", text)), re.findall(r"(?m)^test (\S+) .* FAILED$", text)
        is_good = text.endswith("status 0\n")
        print(f"{self.story}: {'passed' if is_good else 'FAILED'}: {TESTS[self.story]}", flush=True)
        if self.story not in SLOW and not failed and not (is_good and passed):
            return {"broke": [f"no test gave a verdict: see {self.folder}.log"]}
        return {"passes": [] if is_good else failed or [f"see {self.folder}.log"]}


def play_all(runs, options):
    """Gives each story cores of its own, so that no other can make it late."""
    free, waiting, running = dict.fromkeys(sorted(os.sched_getaffinity(0)), 1.0), list(runs), []
    while waiting or running:
        for run in list(waiting):
            needs = min(run.needs, len(free))
            share, count = min(needs, 1), math.ceil(needs)
            if len(cores := sorted((core for core in free if free[core] >= share), key=free.get)[:count]) == count:
                free |= {core: free[core] - share for core in cores}
                run.start(options, cores)
                waiting.remove(run)
                running.append(run)
        time.sleep(0.5)
        for run in [run for run in running if run.process.poll() is not None]:
            running.remove(run)
            free |= {core: free[core] + min(run.needs, 1) for core in run.cores}
            yield run, run.finish()


def prepare(runs):
    """Builds what these need beside the program, before any of them is timed."""
    if any(isinstance(run, Test) for run in runs):
        subprocess.run(["cargo", "test", "--quiet", "--workspace", "--no-run"], cwd=ROOT, check=True)
    if any(run.story in STORIES and STORIES[run.story].__module__ == "exchanges" for run in runs):
        if not (SDK / "node_modules").exists():
            subprocess.run(["npm", "ci", "--no-audit", "--no-fund"], cwd=SDK, check=True)
        if "TESSEL_SDK" not in os.environ:
            subprocess.run(["npm", "run", "--silent", "build"], cwd=SDK, check=True)


def describe(options):
    """What is being checked. It is saved with the records, so that checking them again does not change it."""
    if not (file := options.out / "about.json").exists():
        command = ["git", "describe", "--always", "--dirty", "--exclude=*"]
        commit = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False).stdout.strip()
        is_own = options.tessel.is_relative_to(ROOT / "target")
        about = {"commit": commit if is_own else f"{options.tessel.name}, checked from {commit}"}
        file.write_text(json.dumps(about | {"date": time.strftime("%Y-%m-%d"), "cores": len(os.sched_getaffinity(0))}))
    return json.loads(file.read_text())


def choose(parser, options):
    if options.recheck and not options.stories:
        options.stories = sorted(log.stem for log in options.out.glob("*.log"))
    named = [(story, int(seed or 1)) for story, _, seed in (each.partition("-") for each in options.stories)]
    if unknown := {story for story, _ in named} - OLDER - set(STORIES) - set(TESTS):
        parser.error(f"no such story: {', '.join(unknown)}")
    quick = [(name, 1) for name in TESTS if name not in SLOW and not options.no_tests]
    first, rest = ([(story, seed + options.seed - 1) for story, seed in part] for part in (LONG + RANDOM, REST))
    whole = first + quick + rest + [(name, 1) for name in SLOW if options.slow]
    return [(Test if story in TESTS else Run)(story, seed, options.out) for story, seed in named or whole]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    names = ", ".join([*STORIES, *sorted(OLDER), *TESTS])
    parser.add_argument(
        "stories", nargs="*", help=f"STORY or STORY-SEED, of {names}; default all, some with several seeds"
    )
    parser.add_argument("--tessel", type=Path, default=ROOT / "target/release/tessel")
    parser.add_argument("--out", type=Path, default=ROOT / time.strftime("out/stress-%Y%m%d-%H%M%S"))
    parser.add_argument("--seed", type=int, default=1, help="the first seed of a whole run")
    parser.add_argument("--recheck", action="store_true", help="check the records that are in --out, and run nothing")
    parser.add_argument("--no-tests", action="store_true", help="play the stories, and run none of the named tests")
    parser.add_argument("--slow", action="store_true", help="run the slow tests too")
    options = parser.parse_args()
    options.tessel, options.out = options.tessel.resolve(), options.out.resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    is_whole, runs, about = not options.stories, choose(parser, options), describe(options)
    if not options.recheck:
        prepare(runs)

    print(f"Records go to {options.out}.", flush=True)
    results = sorted(play_all(runs, options), key=lambda result: result[0].name)
    report = verdicts.Report(about, results)
    report.save(options.out)
    print("\n" + "\n".join(report.lines(is_whole)))
    return report.has_failed()


if __name__ == "__main__":
    sys.exit(main())
