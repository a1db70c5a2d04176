"""Stories whose clients record each call in full. Each notes what the promises then require."""

import asyncio
import random
import time
from asyncio import sleep

from formats import SLOT_BYTES
from harness import accuser, probes
from harness.absence import entrust
from harness.client_stage import RECOVERY_S
from harness.clients import VALIDATORS as ALL
from harness.proxies import Censor, gag
from harness.stage import story

EVIDENCE_S = 40
# Ends `short` if it hangs. It is no promise: the story takes about a minute.
HANG_S = 600


async def four_against_three(s, seconds, healed_delay=None):
    s.net.split(ALL[:4], ALL[4:])
    await s.stall(seconds)
    s.net.heal(healed_delay)


@story(cores=1.5, has_crowd=False)
async def crashes(s):
    """Kills and pauses, with and without a quorum left; twenty quick kills; all killed at once, twice."""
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
        s.net.kill(*s.net.nodes)
        await sleep(random.uniform(0, 4))
        s.net.start(*s.net.nodes)
        await s.recover("all killed at once")
    s.net.pause(*ALL[:4])
    await s.stall(12)
    s.net.resume(*ALL[:4])
    await s.recover("four paused")
    await s.drain()


@story(cores=2, has_crowd=False)
async def disks(s):
    """Empty and old disks, a lost store in a stall, and such nodes coming back before any other."""
    await s.open()
    s.follow("loner", ["v0"])
    await s.calm(16)
    s.net.back_up(*ALL, "follower", "loner")
    await sleep(12)
    for harm, names in (s.net.wipe, ["v0", "v1", "follower"]), (s.net.restore, ["v2", "v3", "follower"]):
        s.net.restart(*names, harm=harm)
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
    s.net.kill(*s.net.nodes)
    s.net.wipe("v0")
    s.net.restore("v1", "follower", "loner")
    s.net.start("follower", "loner", "v0", "v1")
    await s.stall(8)
    s.net.start(*ALL[2:])
    await s.recover("all killed, with an empty and an old disk back first")
    s.net.kill("v5", "v6")
    s.net.wipe("v5", "v6")
    s.net.split(["v5", "v6"], ALL[:5])
    s.net.start("v5", "v6")
    await sleep(12)
    s.net.heal()
    await s.recover("two empty disks that could reach only each other")
    await s.drain()


@story(cores=1.5, has_crowd=False)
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
    s.net.history("export", "v4")
    s.net.restore("v4")
    await s.wait_with_old_records(["v4"], 20)
    s.import_histories("v4")
    await s.recover("an old disk in a stall, and its history imported", ["v1", "v2", "v4", "v5", "v6"])
    s.net.resume("v0")
    s.net.start("v3")
    await sleep(16)
    s.net.kill(*ALL[:4])
    s.net.history("export", *ALL[:4])
    s.net.restore(*ALL[:4])
    await s.wait_with_old_records(ALL[:4], 20)
    s.import_histories(*ALL[:4])
    await s.recover("four old disks at once, and their histories imported")
    s.net.kill(*ALL[3:])
    s.net.wipe(*ALL[3:], part="data/store")
    s.net.start(*ALL[3:])
    await s.recover("four lost stores at once")
    s.net.restart("v0", "v1", harm=s.net.scramble_record)
    await s.recover("two damaged signing records")
    s.net.kill("v5", "v6")
    await s.recover("a quorum that needs those two", [*ALL[:5], "follower"])
    await s.drain()


@story(cores=1.5, has_crowd=False)
async def partitions(s):
    """Cuts, one-way cuts, delays of up to 1.8 s, loss, repeats and reordering."""
    await s.open()
    await s.calm(16)
    s.net.split(ALL[:2], ALL[2:])
    await s.recover("two cut off", ALL[2:])
    s.net.heal()
    await four_against_three(s, 20)
    await s.recover("four against three")
    s.net.mute(ALL[:3], ALL[3:])
    s.net.mute(ALL[3:4], ALL)
    await s.stall(12)
    s.net.heal((1.5, 1.8))
    await s.recover("one-way cuts, healed to delays of 1.5 to 1.8 s")
    s.net.heal((0, 0.8), loss=0.2, repeat=0.2)
    await sleep(20)
    for _ in range(12):
        s.net.heal((0, 0.8), loss=0.2, repeat=0.2)
        order, cut = random.sample(ALL, len(ALL)), random.randrange(1, 4)
        s.net.split(order[:cut], order[cut:])
        await sleep(random.uniform(1, 4))
    s.net.heal()
    await s.recover("loss, repeats and shifting partitions")
    await s.calm(20)
    await s.drain()


@story(cores=2.5, has_crowd=False)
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
    s.follow("latecomer", ["v4", "v5"])
    await s.recover("disks older than any body", [*ALL, "latecomer"])
    s.net.kill(*s.net.nodes)
    s.net.start(*ALL[:5], "follower", "latecomer")
    await s.recover("all killed, and a quorum that needs those two", ALL[:5])
    s.net.start("v5", "v6")
    await s.recover("the last two")
    await s.drain()


@story(cores=1.5, has_crowd=False)
async def returns(s):
    """Nodes are sent transfers from the moment they are back, while their state would give wrong answers."""
    await s.open()
    await s.calm(12)
    absences = await s.away(["v1", "follower"], 12)
    s.net.mute(ALL, ["v1"])
    start = time.time()
    s.bring_back(absences)
    s.clients.orders.add(asyncio.create_task(entrust(s.clients, "v1", observer="v2")))
    await sleep(6)
    s.net.heal()
    await s.recover("one that heard nothing at first", [*ALL, "follower"])
    s.note("met_while_behind", node="v1", since=start)
    absences = await s.away(["v2", "v3"], 16)
    s.net.wipe("v3")
    s.net.heal((0.4, 0.7))
    s.bring_back(absences)
    await s.recover("an old and an empty disk, on delays of 0.4 to 0.7 s")
    s.net.heal()
    absences = await s.away(["v4", "v5"], 12)
    s.net.kill("v6")
    await s.stall(8)
    s.bring_back(absences)
    await s.recover("two that were behind, and are needed", ALL[:6])
    s.net.start("v6")
    await s.drain()


@story(cores=2.5, has_crowd=False)
async def snapshots(s):
    """Short slots again. Nodes come back by a snapshot, are sent transfers meanwhile, and then serve others."""
    await s.open(slot_ms=500, keep_bodies=30)
    await sleep(10)
    absences = await s.away(["v0", "v1"], 110)
    s.net.wipe("v0", part="data/store")
    s.bring_back(absences)
    await s.recover("two that are too far behind for blocks")
    await s.examine("v0", "v1")
    s.follow("heir", ["v0", "v1"])
    # Its only source of old bodies is down for the first slot.
    s.net.kill("follower")
    s.follow("historian", ["v0", "follower"], archive=True)
    await sleep(0.5)
    s.net.start("follower")
    await s.recover("new followers of those two", ["heir", "historian"])
    s.note("complete", node="historian")
    s.net.kill("v0", "v1", "v5", "v6")
    s.net.start("v0", "v1")
    await s.recover("those two restarted, and are needed", ALL[:5])
    await s.examine("v0", "v1", "heir", "historian")
    s.net.start("v5", "v6")
    await s.drain()


@story(cores=1.5, has_crowd=False)
async def fork(s):
    """Three keys of seven run on both sides of a partition, and are gone before it heals."""
    await s.open(upstreams=("v3", "v4"))
    await s.calm(20)
    twins = await s.double_three_keys()
    await sleep(50)
    s.net.restart("v3", "v5")
    await sleep(30)
    s.load.cancel()
    s.net.kill(*ALL[:3], *twins)
    await sleep(8)
    s.net.heal()
    honest = [*ALL[3:], "follower"]
    await sleep(EVIDENCE_S)
    s.note("convicted", after="the partition healed", nodes=honest)
    s.net.kill(*honest)
    s.net.wipe("v6")
    s.net.start(*honest)
    await sleep(EVIDENCE_S)
    s.note("convicted", after="restarts and an empty disk", nodes=honest)


@story(cores=1.5, has_crowd=False)
async def rules(s):
    """Every forbidden fee, key and spelling is sent to nodes that are killed, wiped and cut off."""
    await s.open()
    s.probe(probes.break_rules)
    await s.calm(16)
    s.net.kill("v0", "v1")
    s.net.wipe("v0")
    await sleep(8)
    s.net.start("v0", "v1")
    await s.recover("a restart and an empty disk")
    await four_against_three(s, 12)
    await s.recover("four against three")
    await probes.verify_misspelt(s.clients)
    await s.drain()


@story(cores=1.5, has_crowd=False)
async def relapse(s):
    """A record that was shown to be old stays lost when nobody is left to show it, and heals on a live chain."""
    await s.open()
    for name in s.net.nodes:
        s.probe(probes.supervise, name)
    await s.calm(16)
    s.net.back_up("v4")
    s.net.kill("v5", "v6")
    await s.recover("a quorum that needs v4", ALL[:5])
    s.net.kill("v4")
    s.net.restore("v4")
    await s.wait_with_old_records(["v4"], 32)
    s.net.kill(*ALL[:5])
    s.net.wipe("v4", part="data/store")
    s.net.start(*ALL[:4])
    await s.wait_with_old_records(["v4"], 20)
    s.net.start("v5")
    await s.recover("a quorum without the old record", ALL[:6])
    await sleep(8)
    s.net.kill("v5")
    await s.recover("a quorum that needs v4 again", ALL[:5])
    s.net.start("v5", "v6")
    await s.drain()


@story(cores=1.5, has_crowd=False)
async def clocks(s):
    """Clocks jump. When four are fast they are a majority and agree, but no quorum, so the chain must not run ahead."""
    await s.open(has_loose_clocks=True)
    await s.calm(16)
    s.net.set_clock(600, "v0")
    s.net.set_clock(-600, "v1")
    await s.recover("one clock fast and one slow", ALL[2:])
    s.net.set_clock(0, "v0", "v1")
    await sleep(12)
    s.net.kill("v5", "v6")
    await s.recover("a quorum that needs those two", ALL[:5])
    s.net.start("v5", "v6")
    await sleep(16)
    s.net.set_clock(600, *ALL[:4])
    await sleep(20)
    s.net.restart("v0")
    await sleep(20)
    s.net.set_clock(0, *ALL[:4])
    await s.recover("four fast clocks, one of them restarted, were set right")
    await s.drain()


@story(cores=2.5, has_crowd=False)
async def archives(s):
    """Short slots. The only upstream with old bodies is away for a minute, while others take snapshots and are chased."""
    await s.open(slot_ms=500, keep_bodies=30)
    s.net.follower("library", ["follower"], archive=True)
    s.net.follower("chronicle", ["v2", "library"], archive=True)
    s.net.follower("skipper", ["v3"])
    for name in "chronicle", "skipper":
        s.clients.watch(name)
    for name in "v0", "skipper":
        s.probe(probes.chase, name)
        s.probe(probes.await_receipts, name)
    await sleep(10)
    s.net.kill("v0", "chronicle", "skipper")
    await sleep(110)
    s.net.kill("library")
    s.follow("historian", ["v2", "library"], archive=True)
    s.net.start("v0", "chronicle", "skipper")
    await sleep(60)
    s.net.start("library")
    await s.recover("the archives' upstream came back", ["v0", "skipper", "chronicle", "historian"])
    for name in "chronicle", "historian":
        s.note("complete", node=name)
    await s.drain()


@story(cores=2, has_crowd=False)
async def halt(s):
    """Followers with an upstream on each side of a fork halt. They cannot tell it, so both branches go on growing."""
    await s.open(upstreams=("v3", "v4"))
    await s.follow_through(gag, "straddler", "v3", "v5")
    await s.calm(16)
    await s.double_three_keys()
    await sleep(30)
    await s.follow_through(gag, "latecomer", "v4", "v6")
    await sleep(20)
    s.net.restart("straddler")
    await sleep(20)
    s.note("convicted", after="following both branches", nodes=["straddler", "latecomer"])
    for name in "straddler", "latecomer":
        s.note("tempted", node=name)
    s.follow("heir", ["straddler"])
    s.net.heal()
    await sleep(EVIDENCE_S)
    s.note("convicted", after="a heal with the doubled keys still up", nodes=[*ALL[3:], "follower", "heir"])
    s.load.cancel()


@story(cores=2, has_crowd=False)
async def private(s):
    """Five keys finalize a branch that only an exchange's follower sees, and vanish. It then meets one honest validator."""
    await s.open()
    await s.calm(16)
    twins = await s.double_keys(5, ["exchange"])
    s.follow("exchange", [twins[0]])
    await s.recover("a private branch began", [*ALL, *twins, "exchange"])
    s.net.kill(*twins, "exchange")
    await s.recover("its validators vanished")
    s.note("unsuspecting")
    s.net.nodes["exchange"].configure(upstreams=[s.net.nodes["v5"].url])
    s.net.start("exchange")
    await sleep(EVIDENCE_S)
    s.note("convicted", after="the exchange's follower met v5", nodes=[*ALL, "follower", "exchange"])
    s.load.cancel()


@story(cores=2, has_crowd=False)
async def handed(s):
    """Only a reader of the feed sees the private branch. It tells one validator, which is cut off and then killed."""
    await s.open()
    await s.calm(16)
    twins = await s.double_keys(5, [])
    await s.recover("a private branch began", [*ALL, *twins])
    true, false = await accuser.compare(s.clients, "v5", twins[0])
    s.net.kill(*twins)
    for node in *ALL, "follower":
        for file in false:
            await s.clients.call(node, accuser.ROUTE, file, bad=True)
    await s.recover("false evidence", [*ALL, "follower"])
    s.note("unsuspecting")
    s.net.split(["v5"], ALL)
    await s.clients.call("v5", accuser.ROUTE, true, handed=True)
    s.net.restart("v5")
    await sleep(8)
    s.note("convicted", after="it was handed in, and a kill", nodes=["v5"])
    s.net.heal()
    await sleep(EVIDENCE_S)
    s.note("convicted", after="v5 could reach the others", nodes=[*ALL, "follower"])
    s.load.cancel()


@story(cores=1.5, has_crowd=False)
async def lone(s):
    """Three validators' keys offend, each alone. That is a third of them, but no fork, so the chain goes on."""
    await s.open()
    await s.calm(16)
    true, false = await accuser.lone_offences(s.clients)
    for node in *ALL, "follower":
        for file in false:
            await s.clients.call(node, accuser.ROUTE, file, bad=True)
    await sleep(4)
    s.note("unsuspecting")
    for node, file in zip(["v4", "v5", "follower"], true):
        await s.clients.call(node, accuser.ROUTE, file)
    await s.recover("three lone offences")
    s.note("offended", numbers=[0, 1, 2], after="they were handed in", nodes=ALL)
    s.net.restart(*s.net.nodes)
    await s.recover("all killed at once")
    s.note("offended", numbers=[0, 1, 2], after="all were killed", nodes=ALL)
    await s.drain()


@story(cores=1.5, has_crowd=False)
async def fees(s):
    """Pending transfers are hurried and cancelled by a tenth more fee, amid kills, a stall and delays."""
    await s.open()
    s.note("bidding")
    s.probe(probes.replace_by_fee)
    await s.calm(16)
    s.net.kill("v0", "v1")
    await sleep(8)
    s.net.start("v0", "v1")
    await s.recover("two restarts")
    await four_against_three(s, 12, (0.2, 0.4))
    await s.recover("four against three, healed to delays of 0.2 to 0.4 s")
    s.net.heal()
    await s.drain()


@story(cores=2.5, has_crowd=False)
async def bodies(s):
    """Short slots. The one validator that prunes nothing is away until only a snapshot can bring it back."""
    await s.open(slot_ms=500, keep_bodies=30)
    s.net.kill("v0")
    s.net.nodes["v0"].configure(keep_bodies=86400)
    s.net.start("v0")
    await sleep(20)
    height = (await s.clients.call("v0", "/v1/status"))["height"]
    s.net.kill("v0")
    await sleep(110)
    for after in "a snapshot", "a restart after it":
        s.net.start("v0")
        await s.recover(after)
        await s.recall("v0", height)
        s.net.kill("v0")
    s.net.start("v0")
    await s.drain()


@story(cores=0.5, has_crowd=False)
async def single(s):
    """One block a slot, so that nine rounds, and with them rejoining, take 36 s."""
    await s.open(blocks=1)
    await s.calm(20)
    s.net.back_up("v1")
    await sleep(12)
    s.net.kill("v0", "v1")
    s.net.wipe("v0")
    s.net.restore("v1")
    s.net.start("v0", "v1")
    await s.recover("an empty and an old disk")
    await sleep(36)
    s.net.kill("v5", "v6")
    await s.recover("a quorum that needs those two", ALL[:5])
    s.net.kill("v4")
    await s.stall(12)
    s.net.start("v4")
    await s.recover("a restart that just makes a quorum", ALL[:5])
    s.net.restart(*s.net.nodes)
    await s.recover("all killed at once")
    await s.drain()


@story(cores=2, has_crowd=False)
async def full(s):
    """Over two slots' worth of transfers pile up in a stall, and fill the blocks that follow."""
    s.net.genesis_options = "--slot-bytes", SLOT_BYTES
    await s.open()
    await s.calm(16)
    s.net.kill(*ALL[4:])
    await probes.flood(s.clients, ALL[:4], 60)
    s.note("flooded")
    await s.stall(8)
    s.net.start(*ALL[4:])
    await s.recover("a stall with 60,000 transfers waiting")
    await sleep(20)
    await s.drain()


@story(cores=2.5, has_crowd=False)
async def checkpoints(s):
    """Short slots. A follower and an empty validator start from a checkpoint, and are killed with their holes open."""
    await s.open(slot_ms=500, keep_bodies=30)
    # Denied the header of the last snapshot, the follower must wait for the next. That is at height 768, 133 blocks later.
    await s.reach_height(635, "v2")
    paid, checkpoint = list(s.clients.paid), await s.net.checkpoint("v2")
    censor = Censor(checkpoint["header"]["round"])
    await s.follow_through(censor.open, "truster", "v3", "follower", checkpoint=checkpoint)
    s.probe(probes.ask_about_the_past, "truster", paid, checkpoint["header"]["height"])
    # How soon that height comes is up to the host. At the full eight blocks a second, it leaves this much of the 20 s.
    left = RECOVERY_S - (768 - checkpoint["header"]["height"]) / 8
    arrival = asyncio.create_task(s.reach_height(768, "v3"))
    while not arrival.done():
        s.note("recover", after="a follower asked in vain", nodes=[*ALL, "follower"], within=left)
        await asyncio.wait([arrival], timeout=0.5)
    await arrival
    s.require(censor.dropped, "no request for headers was withheld")
    await s.recover("the first snapshot after a checkpoint, with all before it withheld", ["truster"], left)
    await s.examine("truster")
    s.net.kill("v0")
    s.net.wipe("v0")
    s.net.trust("v0", checkpoint)
    s.probe(probes.ask_about_the_past, "v0", paid, checkpoint["header"]["height"])
    # Datagrams are sealed, so only a cut can hold a validator's hole open.
    s.net.split(["v0"], ALL)
    s.net.start("v0")
    await s.await_hole("v0")
    await sleep(2)
    await s.expect_status(3, "v0")
    s.net.kill("v0")
    await s.expect_status(1, "v0")
    s.net.heal((0.03, 0.06))
    for _ in range(12):
        s.net.start("v0")
        await sleep(random.uniform(0.1, 1))
        s.net.kill("v0", "truster")
        s.net.start("truster")
    s.net.start("v0")
    s.net.heal()
    await s.recover("twelve quick kills of both", [*ALL, "truster"])
    await s.examine("v0", "truster")
    s.note("filled", node="v0", serves=False)
    s.net.kill("v5", "v6")
    censor.round = 0
    await s.recover("a quorum that needs that validator", [*ALL[:5], "truster"])
    s.note("filled", node="truster", serves=True)
    await s.expect_status(0, "v0", "v1", "truster")
    s.net.kill("v4")
    await s.stall(4)
    await s.expect_status(4, "v0", "v1")
    s.net.restart(*s.net.nodes)
    await s.recover("all killed at once", [*ALL, "truster"])
    await s.drain()


@story(cores=2, has_crowd=False)
async def astray(s):
    """A checkpoint of a private branch is given to a follower that cannot tell anyone, and then to an empty validator."""
    await s.open()
    await s.calm(16)
    twins = await s.double_keys(5, [])
    await s.recover("a private branch began", [*ALL, *twins])
    checkpoint = await s.net.checkpoint(twins[0])
    await sleep(4)
    s.net.kill(*twins)
    s.note("unsuspecting")
    await s.follow_through(gag, "truster", "v5", checkpoint=checkpoint)
    await sleep(EVIDENCE_S)
    s.note("convicted", after="a follower trusted the other branch", nodes=["truster"])
    await s.expect_status(5, "truster")
    await s.expect_status(0, "v5")
    s.net.kill("v6")
    s.net.wipe("v6")
    s.net.trust("v6", checkpoint)
    s.net.start("v6")
    await sleep(EVIDENCE_S)
    s.note("convicted", after="a validator trusted the other branch", nodes=[*ALL, "follower"])
    await s.expect_status(5, "v5", "v6")
    s.load.cancel()


@story(cores=1.5, has_crowd=False)
async def moves(s):
    """A validator moves while a peer is down, and is then needed. A second copy of another announces a new address."""
    await s.open()
    await s.calm(16)
    s.net.kill("v5")
    moved = [s.net.move("v0")]
    await s.recover("a move", [*ALL[:5], "v6"])
    s.net.kill("v6")
    await s.recover("a quorum that needs the one that moved", ALL[:5])
    s.net.start("v5")
    await sleep(20)
    s.net.kill("v4")
    await s.recover("a quorum that also needs one that missed the move", [*ALL[:4], "v5"])
    await s.expect_moves(moved, *ALL[1:4], "v5")
    s.net.kill(*s.net.nodes)
    s.net.start(*ALL[:5], "follower")
    await s.recover("all killed, and a quorum that needs the one that moved", ALL[:5])
    copy = s.net.copy_key("v1", "v1-copy", is_announced=True, with_disk=True)
    s.note("copied", node=copy)
    s.net.start(copy)
    s.clients.watch(copy)
    for after in "a second copy of a validator that is needed", "that copy's restart":
        await s.recover(after, ALL[:5])
        await s.expect_moves(moved, *ALL[2:5])
        await s.expect_status(0, "v0", "v1")
        s.net.restart(copy)
    s.net.kill(copy)
    s.net.start("v5", "v6")
    await s.drain()


@story(cores=1.5, has_crowd=False)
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
        s.net.kill(*s.net.nodes)
        s.net.start(*everyone)
        await s.grow(2, everyone)
        s.load.cancel()
        await asyncio.wait(s.clients.orders)
        s.note("drained")
        # Lets the feeds pass the last receipt, so that it can be checked against them.
        await s.grow(2, everyone)
