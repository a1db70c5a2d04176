#!/usr/bin/env python3
"""make.py PROGRAM OUT.tar.zst: runs an old release, and packs the homes that it leaves, for the tests of the migration.

Each chain has one validator, whose key guards nothing. Each home has `answers.json`: what its node said before it was killed.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAM, OUT = (Path(it).resolve() for it in sys.argv[1:3])
ROOT, MEMORY = Path(tempfile.mkdtemp()), Path(tempfile.mkdtemp(dir="/dev/shm"))
PORTS = iter(range(int(os.environ.get("FIRST_PORT", "22100")), 65536))
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
started: list[subprocess.Popen[bytes]] = []


def environment(machine: str) -> dict[str, str]:
    own = dict.fromkeys(["TESSEL_MIRROR_DIR", "TESSEL_SEAL_DIR"], str(MEMORY / machine))
    return os.environ | own | {"HOME": str(MEMORY), "TMPDIR": str(MEMORY)}


def tessel(*arguments: object, machine: str = "user", check: bool = True) -> None:
    command = [PROGRAM, *map(str, arguments)]
    subprocess.run(command, check=check, stdout=subprocess.DEVNULL, env=environment(machine))


def wait(is_done: Callable[[], bool]) -> None:
    end = time.time() + 300
    while not is_done():
        assert time.time() < end
        time.sleep(0.1)


class Node:
    def __init__(self, home: Path, settings: str, *options: object) -> None:
        self.home, self.url = home, f"http://127.0.0.1:{next(PORTS)}"
        self.machine = f"{home.parent.name}-{home.name}"
        home.mkdir(exist_ok=True)
        places = ["--home", home, "--network", home.parent / "network", "--http", self.url.removeprefix("http://")]
        tessel("init", *places, *options, machine=self.machine)
        config = home / "config.toml"
        config.write_text(
            settings + config.read_text().replace(str(home.parent), "..").replace("archive = false\n", "")
        )

    def start(self) -> "Node":
        command = [PROGRAM, "node", "--home", self.home]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, env=environment(self.machine))
        started.append(self.process)
        return self

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get(self, path: str) -> Any:
        try:
            with DIRECT.open(self.url + path, timeout=5) as answer:
                return json.load(answer)
        except (urllib.error.URLError, OSError):
            return {}

    def reaches(self, height: int) -> None:
        wait(lambda: self.get("/v1/status").get("height", 0) >= height)

    def note(self, paths: list[str]) -> None:
        answers = {path: answer for path in paths if (answer := self.get(path))}
        (self.home / "answers.json").write_text(json.dumps({"status": self.get("/v1/status"), "answers": answers}))


def found(chain: Path, settings: str) -> Node:
    home, address, balances = chain / "validator", f"127.0.0.1:{next(PORTS)}", MEMORY / "balances.csv"
    chain.mkdir()
    tessel("keys", "new", "--home", home, "--name", "one", "--address", address)
    balances.write_text("".join(f"dev:{wallet},1000000000\n" for wallet in range(600)))
    options = ["--name", "devnet", "--balances", balances, "--start", int(time.time()) + 3, "--slot-ms", 400]
    tessel("genesis", *options, "--out", chain / "network", home / "entry.json")
    return Node(home, settings, "--udp", address)


def running() -> None:
    """A pruned validator, an archive, a follower that came back by a snapshot, and one that began at a checkpoint."""
    chain, is_paying, ids = ROOT / "running", True, []
    validator = found(chain, "keep_bodies = 60\n").start()
    follow, genesis = f"--follow={validator.url}", chain / "network/genesis.json"
    archive, returned = Node(chain / "archive", "archive = true\n", follow), Node(chain / "returned", "", follow)
    archive.start().reaches(5)
    returned.start().reaches(5)

    def pay(wallet: int) -> None:
        receipt = MEMORY / f"receipt-{wallet}.json"
        for turn in range(10**6):
            options = ["--from", f"dev:{wallet}", "--to", f"dev:{(turn * 7 + wallet) * 13 % 900}", "--amount", turn]
            if not is_paying:
                return
            places = ["--node", archive.url, "--genesis", genesis, "--timeout", 10]
            command = [PROGRAM, "send", "--json", *map(str, places + options + ["--tag", turn] * (turn % 2))]
            sent = subprocess.run(
                [*command, "--receipt", receipt], check=False, capture_output=True, env=environment("user")
            )
            if sent.returncode == 0:
                ids.append(json.loads(sent.stdout)["id"])
            receipt.unlink(missing_ok=True)
            time.sleep(0.5)

    for wallet in range(1, 5):
        threading.Thread(target=pay, args=(wallet,), daemon=True).start()
    returned.reaches(60)
    returned.kill()
    validator.reaches(800)
    returned.start().reaches(810)
    trusting = Node(chain / "trusting", 'checkpoint = "checkpoint.json"\n', follow)
    tessel("checkpoint", "--node", validator.url, "--genesis", genesis, "--out", trusting.home / "checkpoint.json")
    nodes = [trusting.start(), returned, archive, validator]
    for node in nodes:
        node.reaches(880)
    paths = [f"/v1/blocks/{height}" for height in [*range(1, 800, 47), *range(800, 880, 9)]]
    for node in nodes:
        node.note(paths + [f"/v1/transfers/{it}" for it in ids[::15] + ids[-20:-10]])
    for node in nodes:
        node.kill()
    is_paying = False


def halted() -> None:
    """A validator whose key ran twice, and a follower that heard both."""
    chain = ROOT / "halted"
    validator = found(chain, "").start()
    validator.reaches(20)
    validator.kill()
    shutil.copytree(validator.home, chain / "twin", ignore=shutil.ignore_patterns("config.toml"))
    if (MEMORY / validator.machine).exists():
        shutil.copytree(MEMORY / validator.machine, MEMORY / "halted-twin")
    twin = Node(chain / "twin", "", "--udp", f"127.0.0.1:{next(PORTS)}")
    genesis = chain / "network/genesis.json"
    for amount, node in enumerate([validator.start(), twin.start()]):
        node.reaches(30)
        options = ["--from", f"dev:{amount}", "--to", "dev:5", "--amount", amount]
        tessel("send", "--node", node.url, "--genesis", genesis, *options)
    follower = Node(chain / "follower", "", f"--follow={validator.url}", f"--follow={twin.url}").start()
    wait(lambda: bool(follower.get("/v1/evidence")))
    DIRECT.open(validator.url + "/v1/evidence", json.dumps(follower.get("/v1/evidence")).encode())
    for node in follower, validator:
        wait(lambda node=node: node.get("/v1/status")["phase"] == "halted" and bool(node.get("/v1/evidence")))
        node.note(["/v1/evidence"])
        node.kill()
    twin.kill()
    shutil.rmtree(twin.home)


try:
    halted()
    running()
    tar = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-I", "zstd -19 --long=24"]
    subprocess.run([*tar, "-cf", OUT, "-C", ROOT, "halted", "running"], check=True)
finally:
    for process in started:
        process.kill()
    shutil.rmtree(ROOT)
    shutil.rmtree(MEMORY, ignore_errors=True)
