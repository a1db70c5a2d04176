"""Founds a chain with the commands of docs/operators.md, and does harm to its processes and disks."""

import asyncio
import json
import random
import re
import shutil
import signal
import struct
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import machine
from formats import Wallet
from relay import Relay, gag

VALIDATORS = [f"v{number}" for number in range(7)]
WALLETS, BALANCE = 2000, 1_000_000_000
UDP_PORT, HTTP_PORT = 17400, 17480
TRACED = re.compile(
    rb'(?m)^\{"at":\d+,"event":"(?:recorded|sent|proposed|voted_to_skip|accepted|accepted_skip|started)".*\}$'
)


@dataclass
class Node:
    name: str
    number: int | None
    home: Path
    host: str
    process: subprocess.Popen | None = None
    trace_bytes_read: int = 0
    ended_round: int = 0

    @property
    def udp(self):
        return self.host, UDP_PORT

    @property
    def url(self):
        return f"http://{self.host}:{HTTP_PORT}"


def new_signatures(node):
    """The votes, skip votes and proposals that a node has added to its trace since the last call."""
    if not (trace := node.home / "trace.jsonl").exists():
        return
    with open(trace, "rb") as file:
        file.seek(node.trace_bytes_read)
        lines, newline, _ = file.read().rpartition(b"\n")
    node.trace_bytes_read += len(lines + newline)
    for found in TRACED.finditer(lines):
        event = json.loads(found[0])
        round = (event.get("checkpoint") or event.get("vote", {}).get("target") or event).get("round")
        if event["event"] == "started":
            node.ended_round = 0
        elif event["event"].startswith("accepted"):
            node.ended_round = max(node.ended_round, round)
        else:
            what = event["vote"]["kind"] if "vote" in event else event["event"]
            yield {"traced_at": event["at"] / 1000, "what": what, "round": round, "during": node.ended_round + 1}


class Network:
    def __init__(self, tessel, folder, note):
        self.program, self.folder, self.note = tessel, folder, note
        # A loopback address for each node, so that no other program takes the port of one that is down.
        # It is drawn apart from the seed, so that two runs with one seed do not collide.
        unseeded = random.SystemRandom()
        self.subnet = f"127.{unseeded.randrange(1, 255)}.{unseeded.randrange(255)}"
        self.nodes, self.clock_library = {}, None
        self.relay = Relay(self.nodes)

    def tessel(self, *arguments):
        env = machine.environment_for(arguments)
        return subprocess.run([self.program, *map(str, arguments)], check=True, stdout=subprocess.PIPE, env=env).stdout

    def add(self, name, number=None):
        self.nodes[name] = Node(name, number, self.folder / name, f"{self.subnet}.{len(self.nodes) + 1}")
        return self.nodes[name]

    async def found(self, slot_ms, blocks_per_slot, keep_bodies):
        validators = [self.add(name, number) for number, name in enumerate(VALIDATORS)]
        for node in validators:
            self.tessel("keys", "new", "--home", node.home, "--name", node.name, "--address", f"{node.host}:{UDP_PORT}")
        self.wallets = [Wallet(number) for number in range(WALLETS)]
        balances, shared = self.folder / "balances.csv", self.folder / "network"
        balances.write_text("".join(f"{wallet.address},{BALANCE}\n" for wallet in self.wallets))
        options = ["--name", "check", "--balances", balances, "--start", int(time.time()) + 10, "--slot-ms", slot_ms]
        options += ["--blocks-per-slot", blocks_per_slot]
        self.tessel("genesis", *options, "--out", shared, *(node.home / "entry.json" for node in validators))
        self.genesis = json.loads((shared / "genesis.json").read_text())
        self.note("founded", genesis=self.genesis, accounts=[[w.address, BALANCE] for w in self.wallets])
        for node in validators:
            await self.configure(node, keep_bodies)
            # On a slow machine `init` comes after the genesis, and makes no record. These keys have signed nothing.
            if json.loads(self.tessel("signer", "show", "--home", node.home, "--json"))["marks"] is None:
                self.tessel("signer", "init", "--home", node.home, "--accept-risk")
        self.start(*VALIDATORS)

    def init(self, node, *options):
        http = f"{node.host}:{HTTP_PORT}"
        self.tessel("init", "--home", node.home, "--network", self.folder / "network", "--http", http, *options)

    async def configure(self, node, keep_bodies=21600):
        self.init(node, "--udp", f"{node.host}:{UDP_PORT}")
        links = [await self.relay.link(node.host, node.name, number) for number in range(len(VALIDATORS))]
        (node.home / "peers.txt").write_text("\n".join(links) + "\n")
        config = node.home / "config.toml"
        text = re.sub(r"(?m)^peers = .*", 'peers = "peers.txt"', config.read_text())
        config.write_text(f'trace = "trace.jsonl"\nkeep_bodies = {keep_bodies}\n{text}')

    def announce(self, node):
        """Configures a validator at an address that its peers do not know. It reaches them past the relays."""
        address = "{}:{}".format(*node.udp)
        self.init(node, "--udp", address, "--address", address)
        config = node.home / "config.toml"
        config.write_text(f'trace = "trace.jsonl"\n{config.read_text()}')
        return address

    def move(self, name):
        """Follows "Moving a validator" in docs/operators.md. Only the key and the history go along."""
        node = self.nodes[name]
        self.kill(name)
        self.history("export", name)
        self.wipe(name)
        (node.home / "config.toml").unlink()
        self.relay.mute(VALIDATORS, [name])
        node.host = f"{self.subnet}.{100 + node.number}"
        address = self.announce(node)
        self.history("import", name)
        self.start(name)
        return [node.number, address]

    def copy_key(self, name):
        """Starts a second copy of a running validator, with its disk, at a new address that no relay leads to."""
        copy = self.add(f"{name}-copy")
        copy.home.mkdir()
        shutil.copy(self.nodes[name].home / "validator.key", copy.home)
        self.announce(copy)
        self.back_up(name)
        shutil.copytree(self.nodes[name].home / "backup", copy.home / "data", dirs_exist_ok=True)
        machine.copy_memory(self.nodes[name].home, copy.home)
        self.note("copied", node=copy.name)
        self.start(copy.name)
        return copy.name

    def follower(self, name, *upstreams, archive=False):
        self.init(self.add(name), *(f"--follow={self.nodes[upstream].url}" for upstream in upstreams))
        if archive:
            self.reconfigure(name, "archive = false", "archive = true")
        self.start(name)

    async def gagged_follower(self, name, *upstreams):
        """One whose upstreams never get its evidence."""
        node = self.add(name)
        urls = [await gag(node.host, (self.nodes[upstream].host, HTTP_PORT)) for upstream in upstreams]
        self.init(node, *(f"--follow={url}" for url in urls))
        self.start(name)

    async def trusting_follower(self, name, checkpoint, opener, *upstreams):
        """One that starts from a checkpoint, and reaches each upstream by a URL that `opener` gives."""
        node = self.add(name)
        urls = [await opener(node.host, (self.nodes[upstream].host, HTTP_PORT)) for upstream in upstreams]
        self.init(node, *(f"--follow={url}" for url in urls))
        self.trust(name, checkpoint)
        self.start(name)

    async def ask(self, verb, name, *options):
        """Runs a command against a node, without holding up the relays. Returns its exit status."""
        command = [verb, "--node", self.nodes[name].url, "--genesis", self.folder / "network/genesis.json", *options]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        return await (await asyncio.create_subprocess_exec(self.program, *command, **quiet)).wait()

    async def checkpoint(self, source):
        file = self.nodes[source].home / "taken.json"
        await self.ask("checkpoint", source, "--out", file)
        checkpoint = json.loads(file.read_text())
        self.note("checkpoint", source=source, file=checkpoint)
        return checkpoint

    def trust(self, name, checkpoint):
        home = self.nodes[name].home
        (home / "checkpoint.json").write_text(json.dumps(checkpoint))
        (home / "config.toml").write_text('checkpoint = "checkpoint.json"\n' + (home / "config.toml").read_text())

    def reconfigure(self, name, old, new):
        config = self.nodes[name].home / "config.toml"
        text = config.read_text()
        assert old in text, f"{config} lacks {old}"
        config.write_text(text.replace(old, new))

    async def double(self, name):
        """Makes a second, stopped, copy of a paused validator, with its key and its disk."""
        original = self.nodes[name]
        twin = self.add(f"{name}-twin", original.number)
        twin.home.mkdir()
        shutil.copy(original.home / "validator.key", twin.home)
        await self.configure(twin)
        self.copy_disk(name, twin.home / "data")
        machine.copy_memory(original.home, twin.home)
        return twin.name

    def each(self, action, names):
        for name in names:
            self.note("fault", action=action, node=name)
            yield self.nodes[name]

    def start(self, *names):
        for node in self.each("start", names):
            with open(node.home / "node.log", "a") as log:
                command = [self.program, "node", "--home", node.home]
                node.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment(node))

    def loosen_clocks(self):
        """Lets `set_clock` move the clocks of the nodes that are started from now on."""
        self.clock_library = self.folder.resolve() / "clock.so"
        source = Path(__file__).with_name("clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", self.clock_library, source], check=True)

    def environment(self, node):
        env = machine.environment(node.home)
        if not self.clock_library:
            return env
        offset = node.home / "clock-offset"
        if not offset.exists():
            offset.write_bytes(bytes(8))
        return env | {"LD_PRELOAD": str(self.clock_library), "CLOCK_OFFSET_FILE": str(offset)}

    def set_clock(self, offset_s, *names):
        for name in names:
            with open(self.nodes[name].home / "clock-offset", "r+b") as file:
                file.write(struct.pack("q", offset_s))
            self.note("clock", node=name, offset_s=offset_s)

    def kill(self, *names):
        nodes = list(self.each("kill", names))
        for node in nodes:
            if node.process.poll() is not None:
                self.note("exited", node=node.name, code=node.process.returncode)
            node.process.kill()
        for node in nodes:
            node.process.wait()
            node.process = None

    def kill_all(self):
        self.kill(*(name for name, node in self.nodes.items() if node.process))

    def close(self):
        self.kill_all()
        for node in self.nodes.values():
            machine.reboot(node.home)

    def pause(self, *names):
        for node in self.each("pause", names):
            node.process.send_signal(signal.SIGSTOP)

    def resume(self, *names):
        for node in self.each("resume", names):
            node.process.send_signal(signal.SIGCONT)

    def wipe(self, *names, part="data"):
        for node in self.each("replace_disk", names):
            shutil.rmtree(node.home / part)
            machine.reboot(node.home)

    def scramble_record(self, *names):
        for node in self.each("scramble_record", names):
            record = node.home / "data/signing-record"
            record.write_bytes(random.randbytes(record.stat().st_size))

    def copy_disk(self, name, to):
        time.sleep(0.05)  # SIGSTOP takes a moment to reach every thread.
        shutil.rmtree(to, ignore_errors=True)
        subprocess.run(["cp", "-a", self.nodes[name].home / "data", to], check=True)

    def back_up(self, *names):
        for name in names:
            self.pause(name)
            time.sleep(0.05)
            machine.back_up(self.nodes[name].home)
            self.resume(name)

    def restore(self, *names):
        """In the hardest form: an exact image, after a reboot."""
        for node in self.each("replace_disk", names):
            machine.restore(node.home)

    def history(self, verb, *names):
        """Exports or imports the signing history of stopped validators."""
        for node in self.each(verb, names):
            file = node.home / "history.json"
            if verb == "export":
                file.unlink(missing_ok=True)
            self.tessel("signer", verb, "--home", node.home, file)

    async def follow_traces(self):
        """Notes each signature soon after it is traced, which dates it by a clock that no story moves."""
        while True:
            for node in self.nodes.values():
                if signatures := list(new_signatures(node)):
                    self.note("signed", node=node.name, number=node.number, signatures=signatures)
            await asyncio.sleep(0.25)

    def note_votes(self):
        """Adds the votes in each node's trace to the record. The trace outlives the disk's other contents."""
        for node in self.nodes.values():
            if node.number is not None:
                lines = (node.home / "trace.jsonl").read_text().splitlines()
                votes = [json.loads(line)["vote"] for line in lines if re.search(r'"event":"sent".*}}}$', line)]
                self.note("votes", node=node.name, number=node.number, votes=votes)
