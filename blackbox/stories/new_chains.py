"""Stories of what lanes can carry, of terms, and of remote signers."""

import asyncio
import subprocess
import time
from asyncio import sleep

import machine
from harness.cluster import as_child
from harness.crowd_stage import CrowdStage
from harness.nemesis import Nemesis
from harness.stage import RETURN_S, story, until
from harness.throng import Throng
from stories.changes import approve, reach_epoch

OFFERED, OWED = 12_000, 10_000
SIGNER_PORT = 17300


@story(cores=8)
async def rush(s: CrowdStage) -> None:
    """Over 10,000 transfers a second are paid amid a kill, a pause, a cut, a restart of all, and an empty and an old disk."""
    net = s.net
    await s.open(rate=0, extras=0, size=4, followers=False)
    s.crowd.second_node_s = 3
    throng = Throng(s.crowd)
    await throng.start(OFFERED, seconds=100)
    s.crowd.extras = 5
    await s.calm("the rush", 10)
    net.back_up(*s.all)

    def cut(name: str) -> None:
        net.split([name], [other for other in s.all if other != name])

    def empty(name: str) -> None:
        net.kill(name)
        net.wipe(name)

    def old(name: str) -> None:
        net.kill(name)
        net.restore(name)

    harms = {"a kill": net.kill, "a pause": net.pause, "a cut": cut, "an empty disk": empty, "an old disk": old}
    harms["a restart of all"] = lambda name: net.restart(*s.all)
    since, paid = time.time(), throng.paid()
    for what in s.rng.sample(list(harms), len(harms)):
        harms[what](name := s.rng.choice(s.all))
        await sleep(s.rng.uniform(3, 6))
        net.heal()
        net.resume(*s.all)
        net.start(*s.all)
        await s.recover(f"{what} at {name}", least=6)
    seconds = time.time() - since
    rate = (throng.paid() - paid) / seconds
    s.remark(f"{rate:.0f} receipts a second came in the {seconds:.0f} s of the faults")
    await throng.drain()
    await s.drain()
    s.require(rate >= OWED, f"only {rate:.0f} transfers a second were paid")


@story(cores=2)
async def terms(s: CrowdStage) -> None:
    """A chain votes itself terms under load, and then meets every fault at random."""
    await s.open(rate=300)
    for name in s.all[:-1]:
        await approve(s, name, {"rules": 10})
    await reach_epoch(s, 1)

    async def one_leads() -> bool:
        heights = range(max(1, (last := s.crowd.status["v0"]["height"]) - 11), last + 1)
        blocks = [await s.get("v0", f"/v1/blocks/{height}/summary") for height in heights]
        return len({block["header"]["proposer"] for block in blocks}) == 1

    s.expect(await until(one_leads, RETURN_S), "no incumbent leads twelve blocks in a row")
    await s.calm("terms", 10)
    await Nemesis(s, step_s=2).run(150)
    await s.drain()


class Signer:
    """A stopped validator's key and record, moved to a machine of their own as docs/operate/signer.md says."""

    def __init__(self, s: CrowdStage, name: str) -> None:
        net, node = s.net, s.net.nodes[name]
        self.net, self.name, self.home = net, name, net.folder / f"{name}-signer"
        self.address = f"{node.host}:{SIGNER_PORT}"
        self.home.mkdir()
        net.history("export", name)
        (node.home / "validator.key").rename(self.home / "validator.key")
        net.tessel("init", "--home", self.home, "--network", net.genesis_file.parent)
        net.tessel("signer", "import", "--home", self.home, node.home / "history.json")
        self.admit(name)
        self.start()

    def admit(self, name: str) -> None:
        net, node = self.net, self.net.nodes[name]
        net.tessel("signer", "admit", "--home", self.home, name, "--address", node.udp, "--out", node.home / "node.key")
        (node.home / "config.toml").unlink(missing_ok=True)
        follow = (f"--follow={net.nodes[other].url}" for other in net.validators if other != self.name)
        net.init(node, "--udp", node.udp, "--signer", self.address, *follow, **net.settings)

    def add_standby(self) -> str:
        self.admit(name := self.net.add(f"{self.name}-standby").name)
        self.net.note("key_copied", node=name, of=self.name)
        return name

    def start(self) -> None:
        command = [self.net.program, "signer", "serve", "--home", self.home, "--listen", self.address]
        with open(self.home / "signer.log", "ab") as log:
            options = {"stdout": log, "stderr": log, "env": machine.environment(self.home), "preexec_fn": as_child}
            self.process = subprocess.Popen(command, **options)

    def kill(self) -> bool:
        """Says whether it was running."""
        was_running = self.process.poll() is None
        self.process.kill()
        self.process.wait()
        return was_running


@story(cores=2)
async def remote_signers(s: CrowdStage) -> None:
    """Each of four seats has a remote signer, and one a standby. Signers are killed amid random faults of nodes and disks."""
    net = s.net
    # The relay has one address for each key, and a standby needs another. So no link is cut here.
    net.is_relayed = False
    await s.open(rate=300, size=4, slot_ms=2000)
    net.kill(*s.all)
    signers = [Signer(s, name) for name in s.all]
    s.crowd.watch(standby := signers[0].add_standby())
    net.start(*s.all, standby)

    async def active() -> str | None:
        states = {name: (await s.get(name, "/v1/status")).get("signer", {}).get("state") for name in ("v0", standby)}
        return min(states, key=states.__getitem__) if set(states.values()) == {"active", "standby"} else None

    async def bounce_signers() -> None:
        while True:
            await sleep(s.rng.uniform(1, 8))
            s.expect((signer := s.rng.choice(signers)).kill(), f"the signer of {signer.name} has ended by itself")
            signer.start()

    try:
        await s.recover("a move to signers")
        # Until then a standby cannot resume in a stall.
        await s.reach(lambda: all(s.crowd.status[name].get("sure") for name in s.all), RETURN_S, "all signers are sure")
        net.kill("v3")
        for harm in net.kill, net.pause, net.kill, net.pause:
            harm(name := await s.reach(active, RETURN_S, "one node is active and the other stands by"))
            await s.recover(f"a {harm.__name__} of {name}, whose seat is needed", sorted({*net.up(net.nodes)} - {name}))
            net.resume(name)
            net.start(name)
        net.start("v3")
        await s.recover("the takeovers")
        signers[1].kill()
        (signers[1].home / machine.RECORD).unlink()
        machine.reboot(signers[1].home)
        signers[1].start()
        await sleep(1)
        s.expect(await until(lambda: s.crowd.status["v1"]["validator"] is not None, RETURN_S), "no record is begun")
        await s.await_vote("v1")
        s.watchers.append(bouncing := asyncio.create_task(bounce_signers()))
        await Nemesis(s, step_s=1).run(90)
        bouncing.cancel()
        await s.drain()
    finally:
        for signer in signers:
            signer.kill()
            machine.reboot(signer.home)
