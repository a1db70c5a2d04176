"""Stories of a validator that has much to fetch, from few peers, on quick links and with the default config."""

import time
from asyncio import sleep
from pathlib import Path

from harness.stage import story, until

QUICK = (0.003, 0.003)


async def fall_behind(s, transfers, **chain):
    """v1 is down while so many are paid."""
    await s.open(rate=0, size=4, extras=0, followers=False, delay=QUICK, keep_bodies=None, **chain)
    s.net.kill("v1")
    s.crowd.rate = 5000
    await s.reach(lambda: len(s.crowd.paid) >= transfers, 900, "they are paid")
    await s.drain()


@story(cores=3)
async def spent_ration(s):
    """With 400,000 accounts, a needed validator is 200,000 transfers behind. As it fetches, it hears nothing for 12 s.

    Its repeated requests must not use up what its peers will serve it."""
    await fall_behind(s, 200_000, idle_wallets=399_000)
    s.net.kill("v3")
    await sleep(9)
    s.net.start("v1")

    async def is_fetching():
        return (await s.metric("v1", "tessel_udp_received_datagrams_total") or 0) > 3000

    await s.reach(is_fetching, 30, "it fetches")
    s.net.mute(["v0", "v2"], ["v1"])
    await sleep(12)
    s.net.heal()
    await s.recover("the links are well", blocks=1, most=300)


@story(cores=3)
async def slow_return(s, is_archive=False):
    """A validator is 900,000 transfers behind. It catches up in 20 s, or in twice the processor time that it uses."""
    await fall_behind(s, 900_000)
    if is_archive:
        s.net.make_archive("v1")
    goal, began = s.height() + 1, time.time()
    s.net.start("v1")
    await until(lambda: s.crowd.status["v1"]["height"] >= goal, 400)
    took, stat = time.time() - began, Path(f"/proc/{s.net.nodes['v1'].process.pid}/stat").read_text()
    used = sum(map(int, stat.rpartition(") ")[2].split()[11:13])) / 100
    s.remark(words := f"it caught up after {took:.1f} s, and used {used:.1f} s of a core")
    s.expect(took <= max(20, 2 * used), words)
    await s.await_archives()


@story(cores=3)
async def slow_return_archived(s):
    """The same for an archive. `far_behind_archived` has one that is needed."""
    await slow_return(s, is_archive=True)
