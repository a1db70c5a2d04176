"""Stories of disks that fail to sync, and of power cuts."""

import errno
from asyncio import sleep
from itertools import count

from harness.page_cache import PAGE, PageCache
from harness.stage import story, until

LOG = "data/store/log"


async def watched(s, *names):
    caches = {name: PageCache(s.net, name) for name in names}
    s.net.restart(*names)
    await s.recover("a restart")
    return caches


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
        await s.first_word(name)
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


def only_the_third():
    pages = count(1)
    return lambda: next(pages) == 3


@story(cores=1)
async def torn_write(s):
    """All lose power in the middle of a sync. Of a block that was never confirmed, one page does not reach the disk."""
    await s.open(rate=1000, size=4, extras=0, followers=False)
    caches = await watched(s, *s.all)
    await s.recover("full blocks", blocks=4)

    async def holds_up_a_quorum():
        """Two that are held up stop the chain, and the rest may then get no such write. So those two are let go again."""
        for cache in caches.values():
            # Most writes hold only a certificate, and have no third page.
            cache.set(sync_ms=60_000, least_bytes=3 * PAGE)
        await sleep(3)
        if sum(cache.unsynced_pages(LOG) >= 3 for cache in caches.values()) >= s.net.quorum:
            return True
        for cache in caches.values():
            cache.set()
        return False

    await s.reach(holds_up_a_quorum, 30, "a quorum is in the middle of a sync")
    s.net.kill(*s.all)
    lost = [cache.reboot(only_the_third(), LOG) for cache in caches.values()]
    s.require(sum(lost) >= s.net.quorum, f"only {sum(lost)} writes were torn")
    s.net.start(*s.all)
    if await s.recover("a power cut that tears each one's last write"):
        await s.drain()
