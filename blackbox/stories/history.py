"""Stories of what is kept of the chain's past: by archives, and by the validators together."""

import time
from asyncio import sleep

from harness.stage import RETURN_S, story, until


async def served(s, name, heights):
    return [height for height in heights if (await s.crowd.call(name, f"/v1/blocks/{height}"))[0] == 200]


async def compare(s, name, offered):
    """Gives a node a while to get these bodies, which others in its reach hold, and notes those that it does not give."""
    lacking, since = set(offered), time.time()
    while lacking and time.time() < since + RETURN_S:
        await sleep(2)
        lacking -= set(await served(s, name, sorted(lacking)))
    s.note("compared", node=name, offered=len(offered), lacking=sorted(lacking))


@story(cores=2)
async def archive_behind_a_gap(s):
    """Two archives come back too late, and one had left later. Then the one that left first follows the other.

    It must end up with each body that the other has, and log the range that neither has."""
    await s.open(rate=100, size=1, slot_ms=100, extras=0, followers=False, era_blocks=16)
    s.waive("archives_lose_nothing", why="these archives cannot have every block")
    s.crowd.targets, status = s.all, s.crowd.status
    for name in "first", "second":
        s.net.follower(name, s.all, archive=True)
        s.crowd.watch(name)
    for name, height in ("first", 100), ("second", 400):
        await s.reach(lambda name=name, height=height: status[name].get("height", 0) > height, 60, "there are blocks")
        await s.net.terminate(name)
    left = s.height()
    await s.reach(s.grown(800), 120, "the chain has gone on")
    await s.net.terminate("v0")
    s.net.tessel("history", "forget", "--home", s.net.nodes["v0"].home, "--below", left + 120, "--yes")
    s.net.start("v0")
    await s.reach(lambda: status["v0"]["history_start"] > left + 100, 120, "the validator has given those blocks up")
    s.net.start("first", "second")
    await s.recover("two archives return")
    await s.net.terminate("first")
    (node := s.net.nodes["first"]).configure(upstreams=[s.net.nodes["second"].url])
    s.net.start("first")
    await s.recover("one follows the other")
    await compare(s, "first", await served(s, "second", range(1, left)))
    names_it = await until(lambda: any("lacks, the bodies" in line for line in node.log()), 20)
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
    """An archive returns when its two upstreams have pruned some of what it lacks. The chain stands, with the rest down."""
    await s.open(rate=30, size=4, slot_ms=400, keep_bodies=400, extras=0, followers=False)
    s.net.follower("late", s.all[:2], archive=True)
    await s.recover("a light load", s.all, least=2)
    await s.net.terminate("late")
    left, status = s.height(), s.crowd.status
    await s.reach(lambda: min(status[name]["history_start"] for name in s.all[:2]) > left + 20, 180, "they have pruned")
    s.crowd.rate = 0
    s.net.kill(*s.all[2:])
    await sleep(1)
    s.net.start("late")
    # Each era has three keepers, so one of these two holds it.
    await compare(s, "late", range(1, min(status[name]["height"] for name in s.all[:2]) + 1))

    # It might have fetched those only to answer.
    async def holds_them():
        return (await s.get("late", "/v1/status")).get("history_start") == 1

    s.expect(await until(holds_them, RETURN_S), "the archive does not hold every block")


@story(cores=2)
async def kept_history(s):
    """No node is an archive. Validators prune what they may, and then lose their disks one after another, under load.

    With one of them down at the end, each of the others must give every block."""
    await s.open(rate=200, size=4, slot_ms=400, extras=0, followers=False, keep_bodies=30)
    has_pruned = lambda: all(status["history_start"] > 1 for status in s.crowd.status.values())
    await s.reach(lambda: s.height() > 800 and has_pruned(), 300, "the chain is long, and has been pruned")

    async def is_whole(name):
        # The count is made once a slot.
        return await sleep(2, True) and await s.metric(name, "tessel_lacking_blocks") == 0

    for name in s.rng.sample(s.all, len(s.all)):
        s.net.restart(name, harm=s.net.wipe)
        s.expect(await s.recover(f"{name} has lost its disk"), f"{name} does not vote again")
        s.expect(await until(lambda name=name: is_whole(name), RETURN_S), f"{name} does not fetch its eras again")
    await s.drain()
    s.net.kill(s.rng.choice(s.all))
    for name in s.net.up(s.all):
        await compare(s, name, range(1, s.crowd.status[name]["height"] + 1))


@story(cores=4)
async def long_absence(s):
    """Archives are away for ten times what other nodes keep, and meanwhile the validators lose their disks in turn.

    First a follower is away while they lose a third at a time. Then a validator is away too, and all the others lose theirs again."""
    window = 40
    s.found(size=7, slot_ms=600, keep_bodies=window)
    s.net.make_archive("v6")
    s.net.start(*s.all)
    s.net.follower("archive", ["v0", "v1"], archive=True)
    await s.begin(rate=200, extras=0)
    status = s.crowd.status
    await s.reach(s.grown(window), 60, "there are blocks")
    for away, turns in ("archive", [s.all[:2], s.all[2:4], s.all[4:6], s.all[6:]]), ("v6", [[it] for it in s.all[:6]]):
        s.net.kill(away)
        is_long_ago = s.grown(10 * window)
        for wiped in turns:
            await s.reach(s.grown(2 * window), 60, "the others have had time to prune")
            s.net.restart(*wiped, harm=s.net.wipe)
            await s.recover(f"{wiped} lost their disks")
        await s.reach(is_long_ago, 120, "the archive has missed ten windows")
    # The follower goes first, so that it cannot have its blocks from the other archive.
    for name in "archive", "v6":
        since, height = time.time(), s.height()
        s.net.start(name)

        def is_whole(it=name, since=since, height=height):
            return status[it]["sent"] > since and status[it]["height"] >= height and status[it]["history_start"] == 1

        s.expect(await until(is_whole, RETURN_S), f"the history of {name} starts at {status[name]['history_start']}")
        s.remark(f"{name} had all {height} blocks after {time.time() - since:.1f} s")
        await compare(s, name, range(1, height + 1))
    await s.drain()
