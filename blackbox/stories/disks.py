"""Stories of disks that fail, tear and rot, and of archives that are mishandled."""

import asyncio
import errno
import json
import time
from asyncio import sleep
from types import SimpleNamespace

from blspy import G2Element, PopSchemeMPL

import formats as f
from disk.rig import batches, flip
from harness.accuser import Offender, accuse
from harness.page_cache import PageCache
from harness.stage import RETURN_S, story, until


async def watched(s, *names):
    caches = {name: PageCache(s.net, name) for name in names}
    s.net.kill(*names)
    s.net.start(*names)
    await s.recover("a restart")
    return caches


async def first_word(s, name, phases=None, seconds=20):
    """Starts a node, and waits until it has ended or has given a status, of one of these phases if any are named."""
    since, node = time.time(), s.net.nodes[name]
    s.net.start(name)

    def has_spoken():
        status = s.crowd.status[name]
        return status.get("sent", 0) > since and (not phases or status["phase"] in phases)

    await until(lambda: not node.process or has_spoken(), seconds)


@story(cores=1)
async def failed_sync(s):
    """One sync fails. The node is started again, goes on, and is then rebooted cleanly while nobody can help it."""
    await s.open(rate=600, size=4)
    caches = await watched(s, "archive", "v1")
    for name, error in ("archive", errno.ENOSPC), ("v1", errno.EIO), ("archive", errno.EIO):
        # It fails after a moment, so that the sync that it hits is a block's as often as not.
        await s.event(lambda _, event: event["event"] == "proposed")
        s.note("fault", action="damage", node=name, by="a failed sync")
        caches[name].set(error=error)
        ended = await until(lambda name=name: not s.net.nodes[name].process, 20)
        s.note("failed_sync", node=name, ended=ended)
        s.net.kill(name)
        s.note("fault", action="repair", node=name)
        s.net.start(name)
        await s.recover(f"a failed sync at {name}", least=6)
        await s.net.terminate(name)
        caches[name].reboot(lambda: False)
        s.net.pause(*(others := [other for other in s.all if other != name]))
        await first_word(s, name)
        s.net.resume(*others)
        await s.recover(f"{name} is rebooted")
    await s.drain()


@story(cores=1)
async def power_cuts(s):
    """All lose power at once, again and again, amid slow syncs. Of what was not synced, all is lost, or any pages."""
    await s.open(rate=800, size=4)
    caches, lost = await watched(s, *s.net.nodes), 0
    for share in 1, 0.2, 0.5, 0.2, 1, 0.2, 0.5, 0.1:
        for cache in caches.values():
            cache.set(sync_ms=s.rng.choice([100, 400, 900]))
        await sleep(s.rng.uniform(2, 4))
        s.net.kill(*caches)
        lost += sum(cache.reboot(lambda share=share: s.rng.random() < share) for cache in caches.values())
        s.net.start(*caches)
        if not await s.recover(f"a power cut that loses {share:.0%} of the unsynced pages", least=3):
            return
    if not lost:
        s.note("missed", why="no write was lost")
    await s.drain()


@story(cores=2)
async def lost_block(s):
    """After many rounds with no block, three vote for one and lose power before they have synced it.

    The fourth never got its shards, and has its certificate."""
    await s.open(rate=300, size=4, slot_ms=1000, extras=0, followers=False)
    voters, witness, shards = s.all[:3], s.all[3], set(range(1100, 2000))
    caches = await watched(s, *voters)
    status = lambda: s.crowd.status[witness]
    s.net.link(s.all, s.all, (0.01, 0.02), sieve=shards)
    await until(lambda: status()["round"] > status()["justified"]["round"] + 10, 120)
    before = status()["justified"]["round"]
    # With no syncs they enter no later round (S8), so the block must be this round's.
    await s.event(lambda node, event: event["event"] == "proposed" and node != witness)
    for cache in caches.values():
        cache.set(sync_ms=60_000)
    s.net.link(voters, voters, (0.01, 0.02))
    await until(lambda: status()["justified"]["round"] > before, 40)
    after = status()["justified"]["round"]
    s.net.kill(*voters)
    lost = [cache.reboot(lambda: True) for cache in caches.values()]
    if after <= before + 8 or not all(lost):
        s.note("missed", why=f"round {after} was justified after round {before}, and they lost {lost} pages")
    s.net.heal()
    s.net.start(*voters)
    if await s.recover(f"the block of round {after} is lost, after that of round {before}"):
        await s.drain()


def rot(s, name, aim=None):
    """Flips one bit of a stopped node's data: where `aim` says, given the journal's batches, or else anywhere."""
    data = s.net.nodes[name].home / "data"
    if aim:
        file = max(data.rglob("*.jnl"), key=lambda journal: int(journal.stem))
        offset, bit = aim(list(batches(file)))
    else:
        lengths = {file: len(file.read_bytes().rstrip(b"\0")) for file in sorted(data.rglob("*")) if file.is_file()}
        file = s.rng.choice([file for file, length in lengths.items() if length])
        offset, bit = s.rng.randrange(lengths[file]), s.rng.randrange(8)
    flip(file, offset + bit // 8, 1 << bit % 8)
    s.note("fault", action="damage", node=name, by=f"bit {bit} at {offset} of {file.relative_to(data)}")


def repair(s, name):
    s.net.kill(name)
    s.note("fault", action="repair", node=name)
    s.net.restore(name)


@story(cores=3)
async def rotten_store(s):
    """One bit of an archive's store rots, after 100,000 transfers. If it starts, it is asked about those that it paid."""
    await s.open(rate=3000, size=1, slot_ms=400, extras=1, followers=False)
    s.net.follower("archive", s.all, archive=True)
    s.crowd.watch("archive")
    await until(lambda: len(s.crowd.paid) > 100_000, 120)
    s.crowd.rate, paid = 5, list(s.crowd.paid)
    # After a snapshot, a start executes none of those blocks again, and so does not miss them.
    snapshot = (s.height() + 20) // 256 * 256 + 256
    await until(lambda: s.crowd.status["archive"]["height"] > snapshot + 10, 60)
    await s.net.terminate("archive")
    s.net.back_up("archive")

    def lower_a_number(found):
        """Of a batch that indexes many transfers."""
        start, number, _ = s.rng.choice([batch for batch in found if len(batch[2]) > 100][-20:])
        return start + 5, number.bit_length() - 1

    for aim in [lower_a_number] * 4 + [None] * 16:
        rot(s, "archive", aim)
        await first_word(s, "archive", ["running"])
        for first in range(0, len(asked := paid[:-20_000:500] + paid[-20_000::100]), 20):
            await asyncio.gather(*(s.crowd.submit("archive", number, 0) for number in asked[first : first + 20]))
        repair(s, "archive")
    s.net.start("archive")
    await s.drain()


def forged_fork(s):
    """Two finalize certificates for one round, by the keys of all validators."""
    clients = SimpleNamespace(network=s.net, chain=s.crowd.chain)
    offenders, signers = [Offender(clients, name) for name in s.all], f.uint(1, 2 ** len(s.all) - 1).hex()

    def certificate(byte):
        vote = {"kind": "finalize", "target": {"round": 4, "hash": byte * 32}}
        shares = [G2Element.from_bytes(bytes.fromhex(each.sign(b"\0" + f.vote(vote)))) for each in offenders]
        return {"vote": vote, "signers": signers, "signature": bytes(PopSchemeMPL.aggregate(shares)).hex()}

    return accuse(clients, certificate("11"), certificate("22"))


async def halt(s, name):
    """Kills the validators, and shows a follower a fork of theirs. So it holds the only copy of the evidence."""
    s.crowd.rate = s.crowd.extras = 0
    s.net.kill(*s.all)
    s.note("told", node=name)
    _, answer = await s.crowd.call(name, "/v1/evidence", json.dumps(forged_fork(s)))
    if answer.get("halted"):
        s.note("halted", node=name)
    else:
        s.note("missed", why=f"{name} did not halt: {answer}")


@story(cores=1)
async def rotten_halt(s):
    """One bit rots at a follower that has halted, and holds the only copy of the evidence."""
    await s.open(rate=30, size=4, slot_ms=1000, extras=0)
    await s.recover("a light load", least=6)
    await halt(s, "follower")
    await s.net.terminate("follower")
    s.net.back_up("follower")
    a_tag = lambda found: (s.rng.choice(found)[0], s.rng.randrange(8))
    the_last_tag = lambda found: (found[-1][0], 7)
    for aim in [the_last_tag] + [a_tag] * 9 + [None] * 50:
        rot(s, "follower", aim)
        await first_word(s, "follower")
        repair(s, "follower")


@story(cores=2)
async def new_config(s):
    """An archive is started with the settings that a new `init` writes, and later with its own again."""
    await s.open(rate=30, size=4, slot_ms=400, extras=1)
    await until(lambda: s.crowd.status["archive"]["height"] > 300, 120)
    await s.net.terminate("archive")
    own = (config := s.net.nodes["archive"].home / "config.toml").read_text()
    # So few bodies stand in for the day that `init` allows.
    config.write_text("keep_bodies = 30\n" + own.replace("archive = true", "archive = false"))
    s.note("fault", action="damage", node="archive", by="a new config")
    await first_word(s, "archive")
    await until(lambda: not s.net.nodes["archive"].process or s.crowd.status["archive"]["height"] > 560, 60)
    s.net.kill("archive")
    s.note("fault", action="repair", node="archive")
    config.write_text(own)
    s.net.start("archive")
    await s.recover("its own config")
    await s.drain()


@story(cores=2)
async def late_archive(s):
    """An archive returns when its upstreams have pruned some of what it lacks. The chain stands, so they keep the rest."""
    await s.open(rate=30, size=4, slot_ms=400, keep_bodies=400, extras=0, followers=False)
    s.net.follower("late", s.all[:2], archive=True)
    await s.recover("a light load", s.all, least=2)
    await s.net.terminate("late")
    left = s.height()
    await until(lambda: min(s.crowd.status[name]["history_start"] for name in s.all) > left + 20, 180)
    s.crowd.rate = 0
    s.net.kill(*s.all[2:])
    await sleep(1)
    s.net.start("late")

    async def served(name, heights):
        return [height for height in heights if (await s.crowd.call(name, f"/v1/blocks/{height}"))[0] == 200]

    offered, since = await served("v0", range(1, s.crowd.status["v0"]["height"] + 1)), time.time()
    if not offered or offered[0] <= left + 1:
        s.note("missed", why="the upstream had pruned nothing that the archive lacked")
    lacking = set(offered)
    while lacking and time.time() < since + RETURN_S:
        await sleep(2)
        lacking -= set(await served("late", sorted(lacking)))
    s.note("compared", node="late", offered=len(offered), lacking=await served("v0", sorted(lacking)))
