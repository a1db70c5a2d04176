"""What is done to each chain while its clients work. Each story notes what the promises then require."""

import asyncio
import random
import time
from asyncio import sleep

from absence import Absence, entrust, examine
from clients import Clients
from network import VALIDATORS as ALL
from network import Network

RECOVERY_S, DRAIN_S, EVIDENCE_S = 20, 45, 40
# Ends `short` if it hangs. It is no promise: the story takes about a minute.
HANG_S = 600


class Stage:
    """One chain, its clients and its record."""

    def __init__(self, tessel, folder, note):
        self.net, self.note = Network(tessel, folder, note), note
        self.relay = self.net.relay

    async def open(self, slot_ms=4000, keep_bodies=21600, upstreams=("v0", "v3", "v6")):
        await self.net.found(slot_ms, keep_bodies)
        self.net.follower("follower", *upstreams)
        self.clients = Clients(self.net, self.note)
        for name in self.net.nodes:
            self.clients.watch(name)
        await sleep(self.net.genesis["start"] / 1000 - time.time())
        self.load = asyncio.create_task(self.clients.load())

    async def calm(self, seconds):
        start = time.time()
        await sleep(seconds)
        self.note("calm", since=start)

    async def stall(self, seconds):
        start = time.time()
        await sleep(seconds + random.uniform(0, 4))
        self.note("stall", since=start)

    async def recover(self, after, nodes=ALL):
        self.note("recover", after=after, nodes=nodes, within=RECOVERY_S)
        await sleep(RECOVERY_S)

    async def grow(self, blocks, nodes):
        """Waits, however long it takes, until each of these nodes is `blocks` above the highest of them now."""

        async def heights():
            return [(await self.clients.call(node, "/v1/status")).get("height", 0) for node in nodes]

        goal = max(await heights()) + blocks
        while min(await heights()) < goal:
            await sleep(0.5)

    async def leave_pending(self, node):
        """Has a node hold a transfer behind a gap in the nonces. On a quick chain no other answer need be `pending`."""
        gapped = self.clients.sign(self.clients.spare.pop(), nonce="1")
        while (await self.clients.call(node, "/v1/transfers?wait_ms=0", gapped)).get("status") != "pending":
            await sleep(0.5)

    async def away(self, names, seconds):
        """Kills these nodes, and changes the fate of some transfers meanwhile."""
        self.net.kill(*names)
        absences = [Absence(self.clients, name) for name in names]
        await asyncio.wait_for(asyncio.gather(*[absence.prepare() for absence in absences]), DRAIN_S)
        await sleep(seconds)
        return absences

    def bring_back(self, absences):
        self.net.start(*(absence.node for absence in absences))
        self.clients.orders |= {asyncio.create_task(absence.greet()) for absence in absences}

    async def examine(self, *names):
        start = time.time()
        await asyncio.gather(*[examine(self.clients, name) for name in names], sleep(4))
        for name in names:
            self.note("examined", node=name, since=start)

    async def drain(self):
        self.load.cancel()
        await asyncio.wait(self.clients.orders, timeout=DRAIN_S)
        self.note("drained")
        await sleep(2)


async def crashes(s):
    await s.open()
    await s.calm(28)
    s.net.kill("v0")
    s.net.pause("v1")
    await s.recover("one killed and one paused", ALL[2:])
    s.net.kill("v2")
    await s.stall(12)
    s.net.start("v2")
    await s.recover("a restart that just makes a quorum", ALL[2:])
    s.net.start("v0")
    s.net.resume("v1")
    for _ in range(20):
        name = random.choice([*ALL, "follower"])
        s.net.kill(name)
        await sleep(random.uniform(0, 1))
        s.net.start(name)
        await sleep(random.uniform(0, 2))
    await s.recover("twenty quick kills")
    for _ in range(2):
        # Early in a slot, while votes are being signed.
        await sleep((s.net.genesis["start"] / 1000 - time.time()) % 4 + random.uniform(0, 0.1))
        s.net.kill_all()
        await sleep(random.uniform(0, 4))
        s.net.start(*s.net.nodes)
        await s.recover("all killed at once")
    s.net.pause(*ALL[:4])
    await s.stall(12)
    s.net.resume(*ALL[:4])
    await s.recover("four paused")
    await s.drain()


async def disks(s):
    await s.open()
    s.net.follower("loner", "v0")
    s.clients.watch("loner")
    await s.calm(16)
    s.net.back_up(*ALL, "follower", "loner")
    await sleep(12)
    for harm, names in (s.net.wipe, ["v0", "v1", "follower"]), (s.net.restore, ["v2", "v3", "follower"]):
        s.net.kill(*names)
        harm(*names)
        s.net.start(*names)
        await s.recover(f"{harm.__name__} of two on a live chain")
    s.net.kill("v5", "v6")
    await s.recover("a quorum that needs those four", ALL[:5])
    s.net.kill("v4")
    await s.stall(8)
    s.net.wipe("v4", part="data/store")
    s.net.start("v4")
    await s.recover("a lost store in a stall", ALL[:5])
    s.net.start("v5", "v6")
    await s.recover("two that were long down")
    s.net.kill_all()
    s.net.wipe("v0")
    s.net.restore("v1", "follower", "loner")
    s.net.start("follower", "loner", "v0", "v1")
    await s.stall(8)
    s.net.start(*ALL[2:])
    await s.recover("all killed, with an empty and an old disk back first")
    s.net.kill("v5", "v6")
    s.net.wipe("v5", "v6")
    s.relay.split(["v5", "v6"], ALL[:5])
    s.net.start("v5", "v6")
    await sleep(12)
    s.relay.heal()
    await s.recover("two empty disks that could reach only each other")
    await s.drain()


async def backups(s):
    """What the operators' guide warns against, short of its one open case: here a peer always has the lost blocks."""
    await s.open()
    await s.calm(16)
    s.net.back_up(*ALL)
    s.net.kill("v3")
    s.net.pause("v0")
    await s.recover("two of the follower's three upstreams were lost", ["follower"])
    s.net.kill("v4")
    await s.stall(8)
    s.net.restore("v4")
    s.net.start("v4")
    await s.recover("an old disk in a stall", ["v1", "v2", "v4", "v5", "v6"])
    s.net.resume("v0")
    s.net.start("v3")
    await sleep(16)
    s.net.kill(*ALL[:4])
    s.net.restore(*ALL[:4])
    s.net.start(*ALL[:4])
    await s.recover("four old disks at once")
    s.net.kill(*ALL[3:])
    s.net.wipe(*ALL[3:], part="data/store")
    s.net.start(*ALL[3:])
    await s.recover("four lost stores at once")
    s.net.kill("v0", "v1")
    s.net.scramble_record("v0", "v1")
    s.net.start("v0", "v1")
    await s.recover("two damaged signing records")
    s.net.kill("v5", "v6")
    await s.recover("a quorum that needs those two", [*ALL[:5], "follower"])
    await s.drain()


async def partitions(s):
    await s.open()
    await s.calm(16)
    s.relay.split(ALL[:2], ALL[2:])
    await s.recover("two cut off", ALL[2:])
    s.relay.heal()
    s.relay.split(ALL[:4], ALL[4:])
    await s.stall(20)
    s.relay.heal()
    await s.recover("four against three")
    s.relay.mute(ALL[:3], ALL[3:])
    s.relay.mute(ALL[3:4], ALL)
    await s.stall(12)
    s.relay.heal()
    s.relay.delay = (1.5, 1.8)
    await s.recover("one-way cuts, healed to delays of 1.5 to 1.8 s")
    s.relay.delay, s.relay.loss, s.relay.repeat = (0, 0.8), 0.2, 0.2
    await sleep(20)
    for _ in range(12):
        s.relay.blocked.clear()
        order, cut = random.sample(ALL, len(ALL)), random.randrange(1, 4)
        s.relay.split(order[:cut], order[cut:])
        await sleep(random.uniform(1, 4))
    s.relay.heal()
    await s.recover("loss, repeats and shifting partitions")
    await s.calm(20)
    await s.drain()


async def pruned(s):
    """Short slots, so that bodies are pruned and an empty disk needs a snapshot."""
    await s.open(slot_ms=500, keep_bodies=30)
    await sleep(10)
    s.net.back_up("v1")
    await sleep(150)
    s.net.kill("v0", "v1")
    s.net.wipe("v0")
    s.net.restore("v1")
    s.net.start("v0", "v1")
    s.net.follower("latecomer", "v4", "v5")
    s.clients.watch("latecomer")
    await s.recover("disks older than any body", [*ALL, "latecomer"])
    s.net.kill_all()
    s.net.start(*ALL[:5], "follower", "latecomer")
    await s.recover("all killed, and a quorum that needs those two", ALL[:5])
    s.net.start("v5", "v6")
    await s.recover("the last two")
    await s.drain()


async def returns(s):
    """Nodes are sent transfers from the moment they are back, while their state would give wrong answers."""
    await s.open()
    await s.calm(12)
    absences = await s.away(["v1", "follower"], 12)
    s.relay.mute(ALL, ["v1"])
    start = time.time()
    s.bring_back(absences)
    s.clients.orders.add(asyncio.create_task(entrust(s.clients, "v1", observer="v2")))
    await sleep(6)
    s.relay.heal()
    await s.recover("one that heard nothing at first", [*ALL, "follower"])
    s.note("met_while_behind", node="v1", since=start)
    absences = await s.away(["v2", "v3"], 16)
    s.net.wipe("v3")
    s.relay.delay = (0.4, 0.7)
    s.bring_back(absences)
    await s.recover("an old and an empty disk, on delays of 0.4 to 0.7 s")
    s.relay.heal()
    absences = await s.away(["v4", "v5"], 12)
    s.net.kill("v6")
    await s.stall(8)
    s.bring_back(absences)
    await s.recover("two that were behind, and are needed", ALL[:6])
    s.net.start("v6")
    await s.drain()


async def snapshots(s):
    """Short slots again. Nodes come back by a snapshot, are sent transfers meanwhile, and then serve others."""
    await s.open(slot_ms=500, keep_bodies=30)
    await sleep(10)
    absences = await s.away(["v0", "v1"], 110)
    s.net.wipe("v0", part="data/store")
    s.bring_back(absences)
    await s.recover("two that are too far behind for blocks")
    await s.examine("v0", "v1")
    s.net.follower("heir", "v0", "v1")
    s.clients.watch("heir")
    # Its only source of old bodies is down for the first slot.
    s.net.kill("follower")
    s.net.follower("historian", "v0", "follower", archive=True)
    s.clients.watch("historian")
    await sleep(0.5)
    s.net.start("follower")
    await s.recover("new followers of those two", ["heir", "historian"])
    s.note("archive", node="historian")
    s.net.kill("v0", "v1", "v5", "v6")
    s.net.start("v0", "v1")
    await s.recover("those two restarted, and are needed", ALL[:5])
    await s.examine("v0", "v1", "heir", "historian")
    s.net.start("v5", "v6")
    await s.drain()


async def fork(s):
    """Three keys of seven run on both sides of a partition, and are gone before it heals."""
    await s.open(upstreams=("v3", "v4"))
    await s.calm(20)
    doubled = ALL[:3]
    twins = [await s.net.double(name) for name in doubled]
    s.relay.split(ALL[:5], [*twins, "v5", "v6"])
    s.note("doubled", numbers=[0, 1, 2], branches=[[*ALL[:5], "follower"], [*twins, "v5", "v6"]])
    s.net.start(*twins)
    for name in twins:
        s.clients.watch(name)
    await sleep(50)
    s.net.kill("v3", "v5")
    s.net.start("v3", "v5")
    await sleep(30)
    s.load.cancel()
    s.net.kill(*doubled, *twins)
    await sleep(8)
    s.relay.heal()
    honest = [*ALL[3:], "follower"]
    await sleep(EVIDENCE_S)
    s.note("convicted", after="the partition healed", nodes=honest)
    s.net.kill(*honest)
    s.net.wipe("v6")
    s.net.start(*honest)
    await sleep(EVIDENCE_S)
    s.note("convicted", after="restarts and an empty disk", nodes=honest)


async def short(s):
    """For CI. Each step waits for the chain and not for the clock, so a slow machine only takes longer."""
    everyone = [*ALL, "follower"]
    async with asyncio.timeout(HANG_S):
        await s.open(slot_ms=2000)
        await s.grow(4, everyone)
        await s.leave_pending("v2")
        s.net.kill("v0", "v1")
        await s.grow(2, ALL[2:])
        s.net.wipe("v0")
        s.net.start("v0", "v1")
        await s.grow(3, everyone)
        s.net.kill_all()
        s.net.start(*everyone)
        await s.grow(2, everyone)
        s.load.cancel()
        await asyncio.wait(s.clients.orders)
        s.note("drained")
        # Lets the feeds pass the last receipt, so that it can be checked against them.
        await s.grow(2, everyone)


TIMED = (crashes, disks, backups, partitions, pruned, returns, snapshots, fork)
STORIES = {story.__name__: story for story in (*TIMED, short)}


async def play(story, tessel, folder, note):
    stage = Stage(tessel, folder, note)
    try:
        await STORIES[story](stage)
        await stage.clients.close()
    finally:
        stage.net.kill_all()
    stage.net.note_votes()
