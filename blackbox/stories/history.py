"""Stories of what is kept of the chain's past: by archives, and by the validators together."""

import time
from asyncio import sleep

from harness.stage import RETURN_S, story, until


async def served(s, name, heights):
    return [height for height in heights if (await s.crowd.call(name, f"/v1/blocks/{height}"))[0] == 200]


async def compare(s, name, source, offered):
    """Gives a node a while to fetch these bodies, and notes those that it lacks and its source still serves."""
    lacking, since = set(offered), time.time()
    while lacking and time.time() < since + RETURN_S:
        await sleep(2)
        lacking -= set(await served(s, name, sorted(lacking)))
    s.note("compared", node=name, offered=len(offered), lacking=await served(s, source, sorted(lacking)))


@story(cores=2)
async def archive_behind_a_gap(s):
    """Two archives come back too late, and one had left later. Then the one that left first follows the other.

    It must end up with each body that the other has, and log the range that neither has."""
    await s.open(rate=100, size=1, slot_ms=100, extras=0, followers=False, keep_bodies=100)
    s.waive("keeps_what_it_says", why="these archives cannot have every block")
    s.crowd.targets, status = s.all, s.crowd.status
    s.net.follower("source", s.all, **s.net.settings)
    for name in "first", "second":
        s.net.follower(name, ["source"], archive=True)
    for name in "source", "first", "second":
        s.crowd.watch(name)
    for name, height in ("first", 100), ("second", 400):
        await s.reach(lambda name=name, height=height: status[name].get("height", 0) > height, 60, "there are blocks")
        await s.net.terminate(name)
    left = s.height()
    await s.reach(lambda: status["source"]["history_start"] > left + 100, 120, "the source has pruned")
    s.net.start("first", "second")
    await s.recover("two archives return")
    await s.net.terminate("first")
    (node := s.net.nodes["first"]).configure(upstreams=[s.net.nodes["second"].url])
    s.net.start("first")
    await s.recover("one follows the other")
    await compare(s, "first", "second", await served(s, "second", range(1, left)))
    names_it = await until(lambda: any("lacks the bodies" in line for line in node.log()), 20)
    s.expect(names_it, "it names no gap")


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
    await s.first_word("archive")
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

    offered = await served(s, "v0", range(1, s.crowd.status["v0"]["height"] + 1))
    if not offered or offered[0] <= left + 1:
        s.note("missed", why="the upstream had pruned nothing that the archive lacked")
    await compare(s, "late", "v0", offered)
