"""Plays stories on real processes, and prints a verdict for each row of PROMISES.md. See README.md."""

import argparse
import json
import math
import os
import random
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import verdicts
from checks.vectors import ROOT, wrong_vectors
from stories import STORIES
from stories.exchanges import SDK

# The longest go first.
LONG = ["far_behind", "slow_links", "peak", "pile_up", "backlog", "long_stretch"]
LONG += ["slow_restarts_rebooted", "far_behind_archived", "clocks_behind"]
# These are played with three seeds.
RANDOM = ["nemesis_quick", "nemesis", "nemesis_small", "slow_restarts"]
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
        return STORIES[self.story].cores

    @property
    def name(self):
        return f"{self.story}-{self.seed}"

    @property
    def folder(self):
        return self.out / self.name

    def start(self, options, cores):
        command = [ROOT / "blackbox/play.py", self.story, str(self.seed), options.tessel, self.folder]
        command += ["--recheck"] * options.recheck + ["--keep-disks"] * options.keep_disks
        # What such a story mounts and plugs in is its own, and ends with it.
        alone = ["unshare", "--mount", "--net"] * ("root" in STORIES[self.story].needs and not options.recheck)
        self.cores = cores
        with open(f"{self.folder}.log", "w") as log:
            command = ["taskset", "-c", ",".join(map(str, cores)), *alone, sys.executable, *command]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def finish(self):
        """Prints the story's own report, and returns what each check found."""
        print(Path(f"{self.folder}.log").read_text(), end="", flush=True)
        if self.process.returncode:
            return {"broke": [f"see {self.folder}.log"]}
        return json.loads((self.folder / "breaches.json").read_text())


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
    if any(run.story in STORIES and "sdk" in STORIES[run.story].needs for run in runs):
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


def lacking(story):
    """What a story needs and has not been given."""
    given = {"sdk": shutil.which("npm"), "root": os.geteuid() == 0}
    needs = STORIES[story].needs if story in STORIES else ()
    return [need for need in needs if not given.get(need, os.environ.get(f"TESSEL_{need.upper()}"))]


def choose(parser, options):
    if options.recheck and not options.stories:
        options.stories = sorted(log.stem for log in options.out.glob("*.log"))
    named = [(story, int(seed or options.seed)) for story, _, seed in (each.partition("-") for each in options.stories)]
    if unknown := {story for story, _ in named} - set(STORIES) - set(TESTS):
        parser.error(f"no such story: {', '.join(unknown)}")
    if unable := [f"{story} needs {lacking(story)}" for story, _ in named if lacking(story) and not options.recheck]:
        parser.error(", ".join(unable) + ". README.md says how to give that")
    whole = [(story, options.seed) for story in LONG]
    whole += [(story, options.seed + more) for more in range(3) for story in RANDOM]
    whole += [(name, 1) for name in TESTS if name not in SLOW and not options.no_tests]
    whole += [(story, options.seed) for story in STORIES if story not in LONG + RANDOM]
    whole += [(name, 1) for name in SLOW if options.slow]
    for story in (story for story, _ in named or whole if lacking(story) and not named):
        print(f"NOT RUN: the story {story}, which needs {lacking(story)}")
    chosen = named or [(story, seed) for story, seed in whole if not lacking(story)]
    return [(Test if story in TESTS else Run)(story, seed, options.out) for story, seed in chosen]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    names = ", ".join([*STORIES, *TESTS])
    parser.add_argument(
        "stories", nargs="*", help=f"STORY or STORY-SEED, of {names}; default all, some with several seeds"
    )
    parser.add_argument("--tessel", type=Path, default=ROOT / "target/release/tessel")
    parser.add_argument("--out", type=Path, default=ROOT / time.strftime("out/blackbox-%Y%m%d-%H%M%S"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default a fresh one")
    parser.add_argument("--keep-disks", action="store_true", help="keep the nodes' data folders")
    parser.add_argument("--recheck", action="store_true", help="check the records that are in --out, and run nothing")
    parser.add_argument("--no-tests", action="store_true", help="play the stories, and run none of the named tests")
    parser.add_argument("--list", action="store_true", help="print each story's cores and what it does")
    parser.add_argument("--slow", action="store_true", help="run the slow tests too")
    options = parser.parse_args()
    if options.list:
        for name, story in STORIES.items():
            print(f"{name:26}{story.cores:<5}{(story.plot.__doc__ or '').partition(chr(10))[0]}")
        return False
    options.tessel, options.out = options.tessel.resolve(), options.out.resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    is_whole, runs, about = not options.stories, choose(parser, options), describe(options)
    if not options.recheck:
        prepare(runs)

    if wrong := list(wrong_vectors()):
        sys.exit(f"The verifier judges these vectors otherwise: {wrong}")
    # The nodes are on loopback, which a proxy cannot reach.
    os.environ |= dict.fromkeys(["no_proxy", "NO_PROXY"], "*")
    print(f"Records go to {options.out}.", flush=True)
    results = sorted(play_all(runs, options), key=lambda result: result[0].name)
    report = verdicts.Report(about, results)
    report.save(options.out)
    print("\n" + "\n".join(report.lines(is_whole)))
    return report.has_failed()


if __name__ == "__main__":
    sys.exit(main())
