"""Plays stories on real processes, and prints a verdict for each row of PROMISES.md. See README.md."""

import argparse
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import verdicts
from checks.checker import STRICT
from checks.vectors import ROOT, wrong_vectors
from harness.cluster import PR_SET_PDEATHSIG
from harness.node import LIBC
from stories import STORIES
from stories.exchanges import SDK

# These are played with three seeds.
RANDOM = ["nemesis_quick", "nemesis", "nemesis_small", "slow_restarts"]
SLOW = {f"test_{name}": command for name, command in verdicts.ALSO["slow_tests"].items()}
TESTS = {f"test_{name}": command for name, command in verdicts.ALSO["tests"].items()} | SLOW
TESTS["test_named"] = "cargo test --workspace --tests --no-fail-fast -- " + " ".join(verdicts.NAMED)
TICK_S = 0.2


@dataclass
class Run:
    story: str
    seed: int
    out: Path
    # Then only its record is left to check. That takes all of one core, and so is not done beside a story.
    is_played: bool
    is_strict: bool = False
    seconds: float = 0
    # Its share of each.
    cores: dict[int, float] = field(default_factory=dict)
    process: subprocess.Popen | None = None

    @property
    def needs(self):
        usual = STORIES[self.story].cores
        return 1 if self.is_played else STRICT["cores"].get(self.story, usual) if self.is_strict else usual

    @property
    def name(self):
        return f"{self.story}-{self.seed}"

    @property
    def folder(self):
        return self.out / self.name

    def start(self, options, cores):
        command = [ROOT / "blackbox/play.py", self.story, str(self.seed), options.tessel, self.folder]
        command += ["--recheck" if self.is_played else "--no-check"] + ["--keep-disks"] * options.keep_disks
        command += ["--strict"] * self.is_strict
        # What such a story mounts and plugs in is its own, and ends with it.
        alone = ["unshare", "--mount", "--net"] * ("root" in STORIES[self.story].needs and not self.is_played)
        self.cores = cores
        with open(f"{self.folder}.log", "w" if options.recheck else "a") as log:
            command = ["taskset", "-c", ",".join(map(str, cores)), *alone, sys.executable, *command]
            # In one session, the clients of all stories would have one share of the processors between them.
            apart = {"start_new_session": True, "preexec_fn": lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGINT)}
            self.process = subprocess.Popen(command, stdout=log, stderr=log, **apart)

    def summary(self) -> str:
        return Path(f"{self.folder}.log").read_text()

    def found(self) -> dict[str, list[str]]:
        """What each check found."""
        if (self.process and self.process.returncode) or not (file := self.folder / "breaches.json").exists():
            return {"broke": [f"see {self.folder}.log"]}
        return json.loads(file.read_text())


class Test(Run):
    """One of the repository's own tests, of the code in this checkout."""

    @property
    def needs(self):
        return math.inf if self.story in SLOW else 2

    def start(self, options, cores):
        self.cores, script = cores, f"({TESTS[self.story]}; echo status $?) >'{self.folder}.log' 2>&1"
        command = ["taskset", "-c", ",".join(map(str, cores)), "sh", "-c", ":" if options.recheck else script]
        self.process = subprocess.Popen(command, cwd=ROOT)

    def summary(self) -> str:
        return f"{self.story}: {'FAILED' if any(self.found().values()) else 'passed'}: {TESTS[self.story]}\n"

    def found(self) -> dict[str, list[str]]:
        text = Path(f"{self.folder}.log").read_text(errors="replace")
        passed, failed = len(re.findall(r"(?m)^test .* ok$", text)), re.findall(r"(?m)^test (\S+) .* FAILED$", text)
        is_good = text.endswith("status 0\n")
        if self.story not in SLOW and not failed and not (is_good and passed):
            return {"broke": [f"no test gave a verdict: see {self.folder}.log"]}
        return {"passes": [] if is_good else failed or [f"see {self.folder}.log"]}


class NamedTests(Test):
    """Each has a verdict of its own."""

    @property
    def needs(self):
        return 8

    def summary(self) -> str:
        failed = [name for name, breaches in self.found().items() if breaches]
        return f"{self.story}: {len(verdicts.NAMED) - len(failed)} passed, and these did not: {failed}\n"

    def found(self) -> dict[str, list[str]]:
        text = Path(f"{self.folder}.log").read_text(errors="replace")
        words = {name: set(re.findall(rf"(?m)^test (?:\S+::)?{name} \.\.\. (\w+)", text)) for name in verdicts.NAMED}
        return {name: [] if said == {"ok"} else [", ".join(said) or "it did not run"] for name, said in words.items()}


def shares_of(free: dict[int, float], needs: float) -> dict[int, float]:
    """Whole cores, and any rest from the fullest core that has room for it. There are none if too few are free."""
    shares, left = dict[int, float](), min(needs, len(free))
    while (share := min(left, 1)) > 0:
        if not (fitting := [core for core in free if free[core] >= share and core not in shares]):
            return {}
        shares[min(fitting, key=free.__getitem__)] = share
        left -= share
    return shares


def play_all(runs, options):
    """Gives each story cores of its own, so that no other can make it late. They start in order, so that none starves."""
    free, waiting, running = dict.fromkeys(sorted(os.sched_getaffinity(0)), 1.0), list(runs), []
    while waiting or running:
        while waiting and (cores := shares_of(free, waiting[0].needs)):
            free |= {core: free[core] - share for core, share in cores.items()}
            running.append(run := waiting.pop(0))
            run.start(options, cores)
        time.sleep(TICK_S)
        for run in running:
            run.seconds += TICK_S
        for run in [run for run in running if run.process.poll() is not None]:
            running.remove(run)
            free |= {core: free[core] + share for core, share in run.cores.items()}
            if run.is_played or run.process.returncode:
                print(run.summary(), end="", flush=True)
            else:
                run.is_played = True
                waiting.insert(0, run)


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


def run_of(story: str, seed: int, out: Path, is_played: bool) -> Run:
    test = NamedTests if story == "test_named" else Test
    return test(story, seed, out, True) if story in TESTS else Run(story, seed, out, is_played)


def runs_in(out: Path) -> list[Run]:
    names = (log.stem.partition("-") for log in sorted(out.glob("*-*.log")))
    return [run_of(story, int(seed), out, True) for story, _, seed in names]


def choose(parser, options):
    if options.sum_up:
        return []
    if options.recheck and not options.stories:
        return runs_in(options.out)
    named = [(story, int(seed or options.seed)) for story, _, seed in (each.partition("-") for each in options.stories)]
    if unknown := {story for story, _ in named} - set(STORIES) - set(TESTS):
        parser.error(f"no such story: {', '.join(unknown)}")
    if unable := [f"{story} needs {lacking(story)}" for story, _ in named if lacking(story) and not options.recheck]:
        parser.error(", ".join(unable) + ". README.md says how to give that")
    seconds = json.loads(verdicts.SECONDS.read_text())
    longest_first = sorted(STORIES, key=lambda story: -seconds.get(story, math.inf))
    whole = [(story, options.seed + more) for story in longest_first for more in range(3 if story in RANDOM else 1)]
    whole += [(name, 1) for name in TESTS if name not in SLOW and not options.no_tests]
    whole += [(name, 1) for name in SLOW if options.slow]
    for story in (story for story, _ in named or whole if lacking(story) and not named):
        print(f"NOT RUN: the story {story}, which needs {lacking(story)}")
    chosen = named or [(story, seed) for story, seed in whole if not lacking(story)]
    return [run_of(story, seed, options.out, options.recheck) for story, seed in chosen]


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
    parser.add_argument(
        "--sum-up", action="store_true", help="only give the verdicts, which cover all that is in --out"
    )
    parser.add_argument("--no-tests", action="store_true", help="play the stories, and run none of the named tests")
    parser.add_argument("--list", action="store_true", help="print each story's cores and what it does")
    parser.add_argument("--strict", action="store_true", help="with fewer cores and no later allowances")
    parser.add_argument("--slow", action="store_true", help="run the slow tests too")
    options = parser.parse_args()
    if options.list:
        for name, story in STORIES.items():
            print(f"{name:26}{story.cores:<5}{(story.plot.__doc__ or '').partition(chr(10))[0]}")
        return False
    options.tessel, options.out = options.tessel.resolve(), options.out.resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    is_whole, runs, about = not options.stories, choose(parser, options), describe(options)
    for run in runs:
        run.is_strict = options.strict
    if not options.recheck:
        prepare(runs)

    if wrong := list(wrong_vectors()):
        sys.exit(f"The verifier judges these vectors otherwise: {wrong}")
    # The nodes are on loopback, which a proxy cannot reach.
    os.environ |= dict.fromkeys(["no_proxy", "NO_PROXY"], "*")
    print(f"Records go to {options.out}.", flush=True)
    play_all(runs, options)
    if is_whole and runs and not options.recheck and not options.strict:
        seconds = {run.story: round(run.seconds) for run in runs if run.story in STORIES}
        (options.out / "seconds.json").write_text(json.dumps(seconds))
    by_name = {run.name: run for run in runs_in(options.out) + runs}
    report = verdicts.Report(about, [(run, run.found()) for run in by_name.values()])
    report.save(options.out)
    print("\n" + "\n".join(report.lines(is_whole)))
    return report.has_failed()


if __name__ == "__main__":
    sys.exit(main())
