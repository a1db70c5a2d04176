"""A chain of real processes behind a relay, and the harm that can be done to it."""

import asyncio
import ctypes
import json
import mmap
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import machine
from formats import Wallet

HERE = Path(__file__).resolve().parent
WALLETS, BALANCE = 1000, 1_000_000_000
UDP_PORT, RELAY_PORT, HTTP_PORT = 17400, 17401, 17480
TRACED = re.compile(
    rb'(?m)^\{"at":\d+,"event":"(?:sent|proposed|started|resumed|record_lost|distrusted|reported|skipped|invalid'
    rb'|accepted_skip|kept)".*\}$'
)
SIZES = 2048
LIBC = ctypes.CDLL(None)
PR_SET_PDEATHSIG, PUNCH_HOLE = 1, 3


@dataclass
class Node:
    name: str
    number: int | None
    home: Path
    host: str
    process: subprocess.Popen | None = None
    throttle: asyncio.Task | None = None
    paused: bool = False
    life: int = 0
    trace_read: int = 0
    votes: set = field(default_factory=set)
    extra: dict = field(default_factory=dict)

    @property
    def url(self):
        return f"http://{self.host}:{HTTP_PORT}"


def as_child():
    """A node ends with the check, and gives way to the relay and to the clients."""
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    os.nice(5)


def free_subnet():
    """Loopback addresses that no other run has. The socket holds them."""
    for number in range(100, 255):
        claim = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        with suppress(OSError):
            claim.bind((f"127.100.{number}.254", UDP_PORT))
            return f"127.100.{number}", claim
    raise OSError("no free addresses")


class Cluster:
    def __init__(self, tessel, folder, note):
        self.program, self.folder, self.note = tessel, folder, note
        self.subnet, self.claim = free_subnet()
        self.nodes, self.stand_ins, self.relay, self.listeners = {}, {}, None, []
        self.cores = sorted(os.sched_getaffinity(0))

    def tessel(self, *arguments):
        env = machine.environment_for(arguments)
        subprocess.run([self.program, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL, env=env)

    def add(self, name, number=None):
        self.nodes[name] = Node(name, number, self.folder / name, f"{self.subnet}.{len(self.nodes) + 1}")
        return self.nodes[name]

    def found(self, size, slot_ms, blocks_per_slot, keep_bodies):
        subprocess.run(["cc", "-O2", "-o", self.folder / "relay", HERE / "relay.c"], check=True)
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", self.folder / "slow.so", HERE / "slow_disk.c"], check=True
        )
        self.validators = [f"v{number}" for number in range(size)]
        self.quorum = (2 * size + 2) // 3
        nodes = [self.add(name, number) for number, name in enumerate(self.validators)]
        for node in nodes:
            self.tessel(
                "keys", "new", "--home", node.home, "--name", node.name, "--address", f"{node.host}:{RELAY_PORT}"
            )
        self.wallets = [Wallet(number) for number in range(WALLETS)]
        balances, shared = self.folder / "balances.csv", self.folder / "network"
        balances.write_text("".join(f"{wallet.address},{BALANCE}\n" for wallet in self.wallets))
        options = ["--name", "stress", "--balances", balances, "--start", int(time.time()) + 5 + size // 5]
        options += ["--slot-ms", slot_ms, "--blocks-per-slot", blocks_per_slot]
        self.tessel("genesis", *options, "--out", shared, *(node.home / "entry.json" for node in nodes))
        self.genesis = json.loads((shared / "genesis.json").read_text())
        self.note("founded", genesis=self.genesis, wallets=WALLETS, balance=BALANCE)
        with open(self.folder / "links", "w+b") as file:
            file.truncate(4 + 20 * size * size + SIZES)
            self.links = mmap.mmap(file.fileno(), 0)
        self.relay = subprocess.Popen([self.folder / "relay", self.folder / "links", self.subnet, str(size)])
        for node in nodes:
            settings = f'trace = "trace.jsonl"\nkeep_bodies = {keep_bodies}\n'
            self.init(node, settings, "--udp", f"{node.host}:{UDP_PORT}")
        self.start(*self.validators)

    def init(self, node, settings, *options):
        http = f"{node.host}:{HTTP_PORT}"
        self.tessel("init", "--home", node.home, "--network", self.folder / "network", "--http", http, *options)
        config = node.home / "config.toml"
        config.write_text(settings + config.read_text())
        (node.home / "sync-delay").write_bytes(bytes(4))

    def follower(self, name, upstreams, keep_bodies=None, relies_on=None):
        """An archive, unless it is told how many bodies to keep. If some upstreams lie, it `relies_on` other nodes."""
        node = self.add(name)
        settings = 'trace = "trace.jsonl"\n' + (f"keep_bodies = {keep_bodies}\n" if keep_bodies else "")
        self.init(node, settings, *(f"--follow={(self.nodes | self.stand_ins)[each].url}" for each in upstreams))
        if not keep_bodies:
            self.make_archive(name)
            self.note("archive", node=name)
        self.note("follower", node=name, upstreams=relies_on or upstreams, has_liar=bool(relies_on))
        self.start(name)

    def make_archive(self, name):
        config = self.nodes[name].home / "config.toml"
        lines = [line for line in config.read_text().splitlines(True) if not line.startswith("keep_bodies")]
        config.write_text("".join(lines).replace("archive = false", "archive = true"))

    async def trust(self, name, source):
        """Gives a stopped node a fresh checkpoint, if the source has one to give."""
        home, genesis = self.nodes[name].home, self.folder / "network/genesis.json"
        (taken := home / "taken.json").unlink(missing_ok=True)
        command = ["checkpoint", "--node", self.nodes[source].url, "--genesis", genesis, "--out", taken]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if await (await asyncio.create_subprocess_exec(self.program, *command, **quiet)).wait() == 0:
            taken.rename(home / "checkpoint.json")
            if not (text := (home / "config.toml").read_text()).startswith("checkpoint"):
                (home / "config.toml").write_text('checkpoint = "checkpoint.json"\n' + text)
            self.note("fault", action="checkpoint", node=name)

    # Processes.

    def each(self, action, names, **details):
        for name in names:
            self.note("fault", action=action, node=name, **details)
            yield self.nodes[name]

    def up(self, names):
        return [name for name in names if self.nodes[name].process]

    def start(self, *names):
        for node in self.each("start", [name for name in names if not self.nodes[name].process]):
            extra = {"LD_PRELOAD": str(self.folder / "slow.so"), "SYNC_DELAY_FILE": str(node.home / "sync-delay")}
            extra |= node.extra
            with open(node.home / "node.log", "a") as log:
                command = [self.program, "node", "--home", node.home]
                env = machine.environment(node.home) | extra
                options = {"stdout": log, "stderr": log, "env": env, "preexec_fn": as_child}
                node.process = subprocess.Popen(command, start_new_session=True, **options)
            node.life += 1
            for listener in self.listeners:
                listener(node.name, {"event": "launched"})

    def kill(self, *names):
        self.reap()
        nodes = list(self.each("kill", self.up(names)))
        for node in nodes:
            node.process.kill()
        for node in nodes:
            node.process.wait()
            node.process, node.paused = None, False

    async def terminate(self, name):
        """SIGTERM, as systemd sends it. A node that has not ended after 30 s is noted, and killed."""
        node = self.nodes[name]
        if node.process and not node.paused:
            process, node.process = node.process, None
            self.note("fault", action="kill", node=name, gently=True)
            process.terminate()
            process.send_signal(signal.SIGCONT)
            deadline = time.time() + 30
            while process.poll() is None and time.time() < deadline:
                await asyncio.sleep(0.02)
            if process.poll() not in (0, -signal.SIGTERM):
                self.note("exited", node=name, code=process.poll(), said="after SIGTERM: " + self.last_words(node))
            process.kill()
            process.wait()

    def last_words(self, node):
        return "\n".join((node.home / "node.log").read_text(errors="replace").splitlines()[-3:])[-600:]

    def reap(self):
        for node in self.nodes.values():
            if node.process and node.process.poll() is not None:
                self.note("exited", node=node.name, code=node.process.returncode, said=self.last_words(node))
                self.note("fault", action="kill", node=node.name)
                node.process, node.paused = None, False

    def peak_mb(self, name):
        """The most memory that a running node has had. It is 0 if the node has just ended."""
        status = Path(f"/proc/{self.nodes[name].process.pid}/status").read_text()
        return int(found[1]) // 1000 if (found := re.search(r"VmHWM:\s*(\d+)", status)) else 0

    def pause(self, *names):
        for node in self.each("pause", self.up(names)):
            node.process.send_signal(signal.SIGSTOP)
            node.paused = True

    def resume(self, *names):
        for node in self.each("resume", [name for name in self.up(names) if self.nodes[name].paused]):
            node.process.send_signal(signal.SIGCONT)
            node.paused = False

    def throttle(self, names, share, period, rng):
        """Lets each node run for only this share of each period, at a phase of its own."""

        async def cycle(node, phase):
            await asyncio.sleep(phase)
            while True:
                for sign, part in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
                    if node.process and not node.paused:
                        node.process.send_signal(sign)
                    await asyncio.sleep(period * part)

        self.unthrottle(*names)
        for node in self.each("throttle", names, share=share, period=period):
            node.throttle = asyncio.create_task(cycle(node, rng.uniform(0, period)))

    def unthrottle(self, *names):
        for node in self.each("unthrottle", [name for name in names if self.nodes[name].throttle]):
            node.throttle.cancel()
            node.throttle = None
            if node.process and not node.paused:
                node.process.send_signal(signal.SIGCONT)

    def squeeze(self, names, cores):
        """Moves every thread of these nodes onto the last few of this run's cores, until they are restarted."""
        for node in self.each("squeeze", self.up(names), cores=cores):
            for thread in os.listdir(f"/proc/{node.process.pid}/task"):
                with suppress(OSError):
                    os.sched_setaffinity(int(thread), self.cores[-cores:])

    def set_a_core_aside(self):
        """Returns a core that neither this process nor the nodes that it starts from now on will use."""
        core, self.cores = self.cores[-1], self.cores[:-1] or self.cores
        os.sched_setaffinity(0, self.cores)
        return core

    def loosen_clocks(self, *names):
        """Lets `set_clock` move these nodes' clocks, from their next start."""
        library = self.folder / "clock.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE.parent / "clock.c"], check=True)
        for node in map(self.nodes.get, names):
            (offset := node.home / "clock-offset").write_bytes(bytes(8))
            node.extra = {"LD_PRELOAD": library, "CLOCK_OFFSET_FILE": offset}

    def set_clock(self, offset_s, *names):
        for node in self.each("set_clock", names, offset_s=offset_s):
            with open(node.home / "clock-offset", "r+b") as file:
                file.write(struct.pack("q", offset_s))

    # Disks.

    def slow_disk(self, names, delay_ms):
        for node in self.each("slow_disk" if delay_ms else "quick_disk", names, delay_ms=delay_ms):
            with open(node.home / "sync-delay", "r+b") as file:
                file.write(struct.pack("i", delay_ms))

    def wipe(self, *names, part="data"):
        for node in self.each("replace_disk", names, by="nothing" if part == "data" else "no store"):
            shutil.rmtree(node.home / part, ignore_errors=True)
            machine.reboot(node.home)

    def back_up(self, *names):
        """Copies the disks as they are at one instant."""
        running = [name for name in self.up(names) if not self.nodes[name].paused]
        self.pause(*running)
        for name in running:
            tasks = Path(f"/proc/{self.nodes[name].process.pid}/task")
            with suppress(OSError):
                while any((task / "stat").read_text().rpartition(") ")[2][0] not in "TZ" for task in tasks.iterdir()):
                    time.sleep(0.002)
        for node in self.each("back_up", names):
            if (node.home / "data").exists():
                machine.back_up(node.home)
        self.resume(*running)

    def restore(self, *names, part="", form="image"):
        for node in self.each("replace_disk", names, by=f"an old {part or 'disk'}", form=form):
            machine.restore(node.home, form, part)

    # The network.

    def link(self, speakers, listeners, delay=(0, 0), loss=0.0, repeat=0.0, sieve=None):
        """A sieve drops datagrams by their size, and so some kinds of message. All links share the last that was set."""
        quality = {"delay": delay, "loss": loss, "repeat": repeat, "sieved_sizes": len(sieve or ())}
        self.note("links", speakers=list(speakers), listeners=list(listeners), **quality)
        link = struct.pack("5i", *(round(1000 * each) for each in (*delay, loss, repeat)), bool(sieve))
        if sieve:
            self.links[-SIZES:] = bytes(size in sieve for size in range(SIZES))
        for speaker in speakers:
            for listener in listeners:
                at = 4 + 20 * (self.nodes[speaker].number * len(self.validators) + self.nodes[listener].number)
                self.links[at : at + 20] = link

    def mute(self, speakers, listeners):
        self.link(speakers, listeners, loss=1)

    def split(self, one, other):
        self.mute(one, other)
        self.mute(other, one)

    def heal(self, delay=(0.01, 0.04)):
        self.link(self.validators, self.validators, delay)

    # What is seen without a client.

    def read_traces(self):
        for node in self.nodes.values():
            if not (trace := node.home / "trace.jsonl").exists():
                continue
            with open(trace, "r+b") as file:
                file.seek(node.trace_read)
                lines, newline, _ = file.read().rpartition(b"\n")
                node.trace_read += len(lines + newline)
                if not os.environ.get("KEEP_TRACES") and lines:
                    LIBC.fallocate(file.fileno(), PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(node.trace_read))
            for found in TRACED.finditer(lines):
                event = json.loads(found[0])
                if event["event"] == "sent":
                    if (text := found[0].partition(b",")[2]) in node.votes:
                        continue
                    node.votes.add(text)
                # A node whose clock is moved cannot say when anything happened.
                at = time.time() if "CLOCK_OFFSET_FILE" in node.extra else event["at"] / 1000
                self.note("traced", node=node.name, **(event | {"at": at}))
                for listener in self.listeners:
                    listener(node.name, event)

    async def watch(self):
        while True:
            self.read_traces()
            self.reap()
            await asyncio.sleep(0.05)

    async def watch_host(self):
        """Notes how late this process, the relay and the disk are, and how idle the cores, to tell whose a delay is."""

        def sync():
            start = time.time()
            with open(self.folder / "canary", "wb") as file:
                file.write(b"x")
                file.flush()
                os.fdatasync(file.fileno())
            return time.time() - start

        def ticks():
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            ours = [list(map(int, row[1:9])) for row in rows if row[0][3:].isdigit() and int(row[0][3:]) in self.cores]
            return sum(row[3] + row[4] for row in ours), sum(map(sum, ours))

        before = ticks()
        while True:
            start = time.time()
            await asyncio.sleep(1)
            late, disk, after = time.time() - start - 1, await asyncio.to_thread(sync), ticks()
            relay, self.links[:4] = struct.unpack("i", self.links[:4])[0] / 1000, bytes(4)
            idle = (after[0] - before[0]) / max(1, after[1] - before[1])
            self.note("host", clients=round(late, 3), relay=relay, disk=round(disk, 3), idle=round(idle, 2))
            self.reap()
            self.note("memory", peak_mb={name: self.peak_mb(name) for name in self.up(self.nodes)})
            before = after

    def close(self, keep_disks):
        self.unthrottle(*self.nodes)
        self.kill(*self.nodes)
        self.read_traces()
        if self.relay:
            self.relay.kill()
            self.relay.wait()
        for node in self.nodes.values():
            if not os.environ.get("KEEP_TRACES"):
                (node.home / "trace.jsonl").unlink(missing_ok=True)
            machine.reboot(node.home)
            for part in () if keep_disks else ("data", "backup"):
                shutil.rmtree(node.home / part, ignore_errors=True)
