"""A chain of real processes behind a relay, founded as docs/operate/install.md says, and the harm that can be done to it."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import machine
from formats import Wallet
from harness.node import HTTP_PORT, LIBC, UDP_PORT, Node
from harness.relay import Relay

FAULTS = Path(__file__).resolve().with_name("faults")
BALANCE = 1_000_000_000
RELAY_PORT = 17401
PR_SET_PDEATHSIG = 1


def as_child():
    """A node ends with the check, and gives way to the relay and to the clients.

    It must stay in their session. Linux may share a core equally among sessions, however nice their processes are."""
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
    # For `tessel genesis`, beside the usual ones.
    genesis_options: tuple[object, ...] = ()
    # Most stories are about a first epoch. Without this, a handover in the first blocks brings the newest rules.
    names_newest_rules = True

    def __init__(self, tessel, folder, note):
        self.program, self.folder, self.note = tessel, folder, note
        (self.subnet, self.claim), self.is_relayed = free_subnet(), True
        # Every node of a chain needs the same.
        self.era_blocks = None
        self.archives = []
        self.nodes, self.stand_ins, self.relay, self.listeners = {}, {}, None, []
        self.cores, self.genesis_file = sorted(os.sched_getaffinity(0)), folder / "network/genesis.json"

    def compiled(self, name, *flags):
        if not (built := self.folder / f"{name}.bin").exists():
            subprocess.run(["cc", "-O2", *flags, "-o", built, FAULTS / f"{name}.c", "-ldl"], check=True)
        return built

    def library(self, name):
        """One of faults/, for LD_PRELOAD."""
        return self.compiled(name, "-shared", "-fPIC")

    def attempt(self, *arguments, prefix=(), env=None, input=None):
        """Runs a command in the story's folder, which is also where it keeps its notes."""
        env = (machine.environment_for(arguments) or os.environ) | (env or {})
        env |= {"HOME": str(self.folder), "TMPDIR": str(self.folder), "XDG_STATE_HOME": str(self.folder / "state")}
        options = {"capture_output": True, "errors": "replace", "cwd": self.folder, "env": env, "input": input or ""}
        return subprocess.run([*prefix, self.program, *map(str, arguments)], check=False, **options)

    def tessel(self, *arguments, **options):
        if (ended := self.attempt(*arguments, **options)).returncode:
            raise RuntimeError(f"tessel {' '.join(map(str, arguments))}\n{ended.stdout}{ended.stderr}")
        return ended.stdout.strip()

    async def ask(self, name, *command, **options):
        """Runs a command against a node, without holding up the clients."""
        remote = "--node", self.nodes[name].url, "--genesis", self.genesis_file
        return await asyncio.to_thread(self.attempt, *command, *remote, **options)

    def add(self, name, number=None):
        host = f"{self.subnet}.{len(self.nodes) + 1}"
        node = self.nodes[name] = Node(name, number, self.folder / name, host, self.program)
        node.home.mkdir()
        self.relay.give_key(node.place, number)
        return node

    def found(self, size, slot_ms, blocks_per_slot, wallets, idle_wallets, delay, **settings):
        """Makes the validators' homes, with these settings, and starts none. `heal` gives every link this `delay`."""
        self.relay = Relay(self.compiled("relay"), self.subnet, size * self.is_relayed)
        self.validators, self.settings, self.delay = [f"v{number}" for number in range(size)], settings, delay
        self.quorum = (2 * size + 2) // 3
        nodes = [self.add(name, number) for number, name in enumerate(self.validators)]
        for node in nodes:
            address = f"{node.host}:{RELAY_PORT}" if self.is_relayed else node.udp
            self.tessel("keys", "new", "--home", node.home, "--name", node.name, "--address", address)
        self.wallets = [Wallet(number) for number in range(wallets)]
        owners = [wallet.address for wallet in self.wallets] + [f"dev:{wallets + k}" for k in range(idle_wallets)]
        (balances := self.folder / "balances.csv").write_text("".join(f"{owner},{BALANCE}\n" for owner in owners))
        # Only a chain of this name takes development wallets.
        options = ["--name", "devnet", "--balances", balances, "--out", self.genesis_file.parent]
        options += ["--start", int(time.time()) + 5 + size // 5 + idle_wallets // 10_000]
        options += ["--slot-ms", slot_ms, *(["--blocks-per-slot", blocks_per_slot] if blocks_per_slot else [])]
        if self.names_newest_rules and "--newest-rules" in self.tessel("genesis", "--help"):
            options.append("--newest-rules")
        self.tessel("genesis", *options, *self.genesis_options, *(node.home / "entry.json" for node in nodes))
        self.genesis = json.loads(self.genesis_file.read_text())
        self.note("founded", genesis=self.genesis, wallets=wallets, balance=BALANCE)
        for node in nodes:
            self.init(node, "--udp", node.udp, **settings)
            # On a slow machine `init` comes after the genesis, and makes no record. These keys have signed nothing.
            if self.marks(node.name) is None:
                self.tessel("signer", "init", "--home", node.home, "--accept-risk")
        self.heal()

    def init(self, node, *options, env=None, **settings):
        network, http = self.genesis_file.parent, f"{node.host}:{HTTP_PORT}"
        self.tessel("init", "--home", node.home, "--network", network, "--http", http, *options, env=env)
        node.configure(trace="trace.jsonl", era_blocks=self.era_blocks, **settings)
        (node.home / "sync-delay").write_bytes(bytes(4))

    def follower(self, name, upstreams, relies_on=None, start=True, **settings):
        """Each upstream is a node's name or a URL. If some of them lie, it `relies_on` other nodes."""
        known = self.nodes | self.stand_ins
        node = self.add(name)
        self.init(node, *(f"--follow={known[each].url if each in known else each}" for each in upstreams), **settings)
        if settings.get("archive"):
            self.make_archive(name)
        self.note("follower", node=name, upstreams=relies_on or upstreams, has_liar=bool(relies_on))
        if start:
            self.start(name)
        return node

    def newcomer(self, name: str, upstreams: list[str]) -> None:
        """Starts a node whose key has no seat yet, as docs/operate/seats.md says. No relay carries its datagrams."""
        node = self.add(name)
        self.tessel("keys", "new", "--home", node.home, "--name", name, "--address", node.udp)
        follow = (f"--follow={self.nodes[each].url}" for each in upstreams)
        self.init(node, "--udp", node.udp, "--address", node.udp, *follow, **self.settings)
        self.note("follower", node=name, upstreams=upstreams, has_liar=False)
        self.note("newcomer", node=name)
        self.start(name)

    def make_archive(self, name):
        self.nodes[name].configure(archive=True, keep_bodies=None)
        self.archives.append(name)
        self.note("archive", node=name)

    async def checkpoint(self, source):
        """A fresh one, if the source has one to give."""
        (file := self.nodes[source].home / "taken.json").unlink(missing_ok=True)
        if (await self.ask(source, "checkpoint", "--out", file)).returncode:
            return None
        self.note("checkpoint", source=source, file=(checkpoint := json.loads(file.read_text())))
        return checkpoint

    def trust(self, name, checkpoint):
        for node in self.each("checkpoint", [name]):
            (node.home / "checkpoint.json").write_text(json.dumps(checkpoint))
            node.configure(checkpoint="checkpoint.json")

    # Keys.

    def marks(self, name):
        return json.loads(self.tessel("signer", "show", "--home", self.nodes[name].home, "--json"))["marks"]

    def history(self, verb, *names, of=None):
        """Exports or imports the signing history of stopped validators: their own, or else that `of` another."""
        for node in self.each(verb, names):
            file = self.nodes[of or node.name].home / "history.json"
            if verb == "export":
                file.unlink(missing_ok=True)
            self.tessel("signer", verb, "--home", node.home, file)

    def announce(self, node):
        """Configures a validator at an address that its peers do not know. It reaches them past the relay."""
        self.init(node, "--udp", node.udp, "--address", node.udp)
        (node.home / "peers.txt").write_text("".join(f"{self.nodes[name].udp}\n" for name in self.validators))
        node.configure(peers="peers.txt")

    def move(self, name):
        """Follows "Moving a validator" in docs/operate/runbook.md. Only the key and the history go along."""
        node = self.nodes[name]
        self.kill(name)
        self.history("export", name)
        self.wipe(name)
        (node.home / "config.toml").unlink()
        self.relay.give_key(node.place, None)
        moved, node.number, node.host = node.number, None, f"{self.subnet}.{100 + node.number}"
        self.announce(node)
        self.history("import", name)
        self.start(name)
        return [moved, node.udp]

    def copy_key(self, name, copy, is_announced=False, with_disk=False):
        """A stopped node with a validator's key. It announces an address, or else hears all that is sent to that key."""
        original = self.nodes[name]
        node = self.add(copy, None if is_announced else original.number)
        shutil.copy(original.home / "validator.key", node.home)
        if is_announced:
            self.announce(node)
        else:
            self.init(node, "--udp", node.udp, **self.settings)
        if with_disk:
            self.back_up(name)
            shutil.rmtree(node.data, ignore_errors=True)
            subprocess.run(["cp", "-a", original.home / "backup", node.data], check=True)
            # Nothing is left of its own `init`.
            machine.reboot(node.home)
            machine.copy_memory(original.home, node.home)
            self.tessel("signer", "vouch", "--home", node.home, "--accept-risk")
        self.note("key_copied", node=copy, of=name)
        return copy

    # Processes.

    def each(self, action, names, **details):
        for name in names:
            self.note("fault", action=action, node=name, **details)
            yield self.nodes[name]

    def up(self, names):
        return [name for name in names if self.nodes[name].process]

    def start(self, *names, log=None):
        """Their output goes to node.log, or else to the file `log`."""
        for node in self.each("start", [name for name in names if not self.nodes[name].process]):
            extra = {"LD_PRELOAD": self.library("slow_disk"), "SYNC_DELAY_FILE": node.home / "sync-delay"}
            env = machine.environment(node.home) | extra | node.extra
            with open(node.home / "node.log", "ab") as own:
                node.log_from, node.code = own.tell(), None
                options = {"stdout": log or own, "stderr": log or own, "env": env, "preexec_fn": as_child}
                command = [*node.prefix, node.program, "node", "--home", node.home]
                node.process = subprocess.Popen(command, process_group=0, **options)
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

    def restart(self, *names: str, harm: Callable[..., None] | None = None) -> None:
        """Kills these nodes, does any `harm` to them, and starts them at once."""
        self.kill(*names)
        if harm:
            harm(*names)
        self.start(*names)

    async def terminate(self, name):
        """SIGTERM, as systemd sends it. A node that has not ended after 30 s is noted, and killed. Gives its exit status."""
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
                self.note("exited", node=name, code=process.poll(), said="after SIGTERM: " + node.last_words())
            process.kill()
            return process.wait()
        return None

    def reap(self):
        for node in self.nodes.values():
            if node.process and node.process.poll() is not None:
                if not node.may_end:
                    self.note("exited", node=node.name, code=node.process.returncode, said=node.last_words())
                self.note("fault", action="kill", node=node.name)
                node.code, node.process, node.paused = node.process.returncode, None, False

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
        for node in map(self.nodes.get, names):
            (offset := node.home / "clock-offset").write_bytes(bytes(8))
            node.extra = {"LD_PRELOAD": self.library("clock"), "CLOCK_OFFSET_FILE": offset}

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

    def reboot(self, *names: str) -> None:
        for name in names:
            machine.reboot(self.nodes[name].home)

    def vouch(self, *names: str) -> None:
        for name in names:
            self.tessel("signer", "vouch", "--home", self.nodes[name].home)

    def scramble_record(self, *names):
        for node in self.each("scramble_record", names):
            record = node.home / machine.RECORD
            record.write_bytes(random.randbytes(record.stat().st_size))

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
        if sieve:
            self.relay.set_sieve(sieve)
        for speaker in self.relayed(speakers):
            for listener in self.relayed(listeners):
                self.relay.set_link(speaker.place, listener.place, (*delay, loss, repeat), bool(sieve))

    def relayed(self, names):
        return [node for name, node in self.nodes.items() if name in names and node.number is not None]

    def mute(self, speakers, listeners):
        self.link(speakers, listeners, loss=1)

    def split(self, one, other):
        self.mute(one, other)
        self.mute(other, one)

    def heal(self, delay=None, **quality):
        names = [node.name for node in self.relayed(self.nodes)]
        self.link(names, names, delay or self.delay, **quality)

    # What is seen without a client.

    def read_traces(self):
        for node in self.nodes.values():
            for event in node.new_events():
                # A node whose clock is moved cannot say when anything happened.
                at = time.time() if "CLOCK_OFFSET_FILE" in node.extra else event["at"] / 1000
                if event["event"] != "accepted":
                    self.note("traced", node=node.name, **(event | {"at": at, "traced_at": event["at"] / 1000}))
                # Stories wait for a vote to be sent for the first time.
                for listener in self.listeners if event["event"] not in ("accepted", "recorded", "repeated") else ():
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
            relay = self.relay.take_lateness()
            idle = (after[0] - before[0]) / max(1, after[1] - before[1])
            self.note("host", clients=round(late, 3), relay=relay, disk=round(disk, 3), idle=round(idle, 2))
            self.reap()
            self.note("memory", peak_mb={name: self.nodes[name].peak_mb() for name in self.up(self.nodes)})
            before = after

    def close(self, keep_disks):
        self.unthrottle(*self.nodes)
        self.kill(*self.nodes)
        self.read_traces()
        if self.relay:
            self.relay.close()
        for node in self.nodes.values():
            if not os.environ.get("KEEP_TRACES"):
                (node.home / "trace.jsonl").unlink(missing_ok=True)
            machine.reboot(node.home)
            for part in () if keep_disks else ("data", "backup"):
                shutil.rmtree(node.home / part, ignore_errors=True)
