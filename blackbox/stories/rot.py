"""Stories in which one bit rots. They know nothing of the store's files, but that they are under `data`."""

import asyncio
import os
import shutil
from asyncio import sleep
from collections import Counter
from math import inf

from harness.stage import RETURN_S, story, until

ASKED_BLOCKS = 40


def used_files(node, part=""):
    """Each file that holds anything, with its length less the zeros at its end."""
    files = sorted(file for file in (node.data / part).rglob("*") if file.is_file())
    return {file: length for file in files if (length := len(file.read_bytes().rstrip(b"\0")))}


def anywhere(rng, node):
    file, length = rng.choice(list(used_files(node).items()))
    return file, rng.randrange(length)


def at_an_end(rng, node):
    """Where files describe themselves."""
    file, length = rng.choice(list(used_files(node).items()))
    offset = rng.randrange(min(length, rng.choice([64, 1000])))
    return file, rng.choice([offset, length - 1 - offset])


def in_the_log(rng, node, last=None):
    """In the store's file that was written last, or in so many bytes at its end."""
    file, length = max(used_files(node, "store").items(), key=lambda each: (each[1] > 4096, each[0].stat().st_mtime_ns))
    return file, rng.randrange(max(0, length - (last or length)), length)


def in_the_last_write(rng, node):
    """This looks like a write that a power cut has torn."""
    return in_the_log(rng, node, last=200)


def rot(s, name, aim):
    """Flips one bit of a stopped node's data, and says which."""
    node, bit = s.net.nodes[name], s.rng.randrange(8)
    file, offset = aim(s.rng, node)
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, offset)[0] ^ 1 << bit]), offset)
    s.note("fault", action="damage", node=name, by=(by := f"bit {bit} at {offset} of {file.relative_to(node.data)}"))
    return by


def repair(s, name):
    s.net.kill(name)
    s.note("fault", action="repair", node=name)
    s.net.restore(name)


async def halted_follower(s):
    await s.open(rate=30, size=4, slot_ms=1000, blocks=s.former_beats, extras=0)
    await s.recover("a light load", least=6)
    await s.halt("follower")
    await s.net.terminate("follower")
    s.net.back_up("follower")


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
    for aim in [in_the_log] * 4 + [anywhere] * 16:
        rot(s, "archive", aim)
        await s.first_word("archive", ["running"])
        for first in range(0, len(asked := paid[:-20_000:500] + paid[-20_000::100]), 20):
            await asyncio.gather(*(s.crowd.submit("archive", number, 0) for number in asked[first : first + 20]))
        repair(s, "archive")
    s.net.start("archive")
    await s.drain()


@story(cores=1)
async def rotten_halt(s):
    """One bit rots at a follower that has halted, and holds the only copy of the evidence. At last its store is lost."""
    await halted_follower(s)
    for aim in [in_the_last_write] + [in_the_log] * 9 + [anywhere] * 50:
        rot(s, "follower", aim)
        await s.first_word("follower")
        repair(s, "follower")
    # The operator does as the error says.
    s.net.wipe("follower", part="data/store")
    await s.first_word("follower")
    s.expect(s.net.nodes["follower"].process, "it does not start with a new store")


@story(cores=3)
async def any_bit(s, flips=200):
    """One wrong bit at a time, in any file of a follower that has snapshots, has pruned, and has nobody to ask.

    In every other flip it has halted on a fork too. It must say what is wrong, or else have its height, its evidence,
    and a receipt from each block that it is asked about."""
    await s.open(rate=3000, size=1, slot_ms=400, extras=0, followers=False, era_blocks=256)
    node = s.net.follower("follower", s.all, keep_bodies=100)
    s.crowd.watch("follower")
    s.waive("damage_is_explained", "no_node_fails", "keeps_what_it_says", why="each flip is judged here")
    is_ripe = lambda: len(s.crowd.paid) > 300_000 and s.crowd.status["follower"]["history_start"] > 1
    await s.reach(is_ripe, 500, "it has pruned")
    await s.drain()
    s.net.kill(*s.all)
    await sleep(2)
    status = await s.get("follower", "/v1/status")
    heights = range(status["history_start"], status["height"] + 1)
    summaries = [await s.get("follower", f"/v1/blocks/{height}/summary") for height in heights]
    height_of = {each["transfers"][0]["id"]: each["header"]["height"] for each in summaries if each["transfers"]}
    ids = list(height_of)
    # It is idle. So this is as after a kill, with nothing put away.
    s.net.back_up("follower")
    shutil.move(node.home / "backup", node.home / "running")
    await s.halt("follower")
    evidence = await s.get("follower", "/v1/evidence")
    await s.net.terminate("follower")
    shutil.copytree(node.data, node.home / "halted")
    s.waive("a_halt_outlasts_damage", why="every other disk is from before the halt")

    async def has_evidence():
        return not node.process or await s.get("follower", "/v1/evidence") == evidence

    async def look_up(id):
        return (await s.crowd.call("follower", f"/v1/transfers/{id}"))[0]

    async def fetches_again(id):
        """It names the block that it cannot read, and gives its receipt once it has somebody to ask."""
        words = f"cannot be read, and will be fetched again height={height_of[id]} "
        has_said_so = await until(lambda: any(words in line for line in node.log()), 2)
        s.net.start(*s.all)

        async def has_it():
            return await look_up(id) == 200

        is_mended = await until(has_it, RETURN_S)
        s.net.kill(*s.all)
        return has_said_so and is_mended

    async def catches_up() -> bool:
        """Once it has somebody to ask, it has its height again, and the receipts of the blocks that it keeps."""

        async def is_whole() -> bool:
            now = await s.get("follower", "/v1/status")
            if now.get("phase") != "running" or now["height"] < status["height"]:
                return False
            return {await look_up(id) for id in ids[-ASKED_BLOCKS:] if height_of[id] >= now["history_start"]} <= {200}

        s.net.start(*s.all)
        has_caught_up = await until(is_whole, RETURN_S)
        s.net.kill(*s.all)
        return has_caught_up

    async def outcome(is_halted, may_go_back):
        await s.first_word("follower", seconds=60)
        if is_halted and not await until(has_evidence, 10):
            return "BAD: has forgotten the fork"
        asked = [] if is_halted else s.rng.sample(ids, min(ASKED_BLOCKS, len(ids)))
        answers = {id: await look_up(id) for id in asked}
        codes, withheld = set(answers.values()), [id for id in asked if answers[id] != 200]
        (health, _), now = await s.crowd.call("follower", "/health"), await s.get("follower", "/v1/status")
        if not now and await until(lambda: not node.process, 10):
            return (
                "says so, and stops" if node.code == 1 and "damaged" in node.log()[-1] else f"BAD: {node.last_words()}"
            )
        # It may go back, to fetch the rest again. With nobody to ask it must then serve nothing as current, and deny no receipt.
        if (
            may_go_back
            and now.get("height", inf) < status["height"]
            and now["phase"] == ("halted" if is_halted else "starting")
            and any("so it goes back" in line for line in node.log())
            and (await s.crowd.call("follower", "/ready"))[0] == 503
            and codes <= {200, 503}
        ):
            if s.is_strict and not is_halted and not await catches_up():
                return "BAD: goes back, and does not catch up with its upstream"
            return "says so, goes back, and waits for peers"
        if now.get("height") != status["height"] or is_halted != (now["phase"] == "halted"):
            return f"BAD: is {now.get('phase')} at height {now.get('height')}, of {status['height']}"
        if codes <= {200}:
            return "whole, as far as it was read"
        if not s.is_strict and [answers[id] for id in withheld] == [503] and await fetches_again(withheld[0]):
            return "says so, and fetches that block again"
        return (
            "says so, and is unhealthy" if health != 200 and codes <= {200, 500} else f"BAD: gives {codes} for receipts"
        )

    outcomes = Counter()
    for number in range(flips):
        s.net.wipe("follower")
        shutil.copytree(node.home / ("running", "halted")[number % 2], node.data)
        by = rot(s, "follower", s.rng.choice([anywhere, at_an_end, at_an_end, in_the_log]))
        # Damage anywhere else is mended in place, or costs no height.
        said = await outcome(is_halted=number % 2 == 1, may_go_back="store/log/" in by or "store/snapshots/" in by)
        s.net.kill("follower")
        s.expect(not said.startswith("BAD"), f"{by}: {said}")
        outcomes[said[:40]] += 1
    s.remark(dict(outcomes))
    for copy in "running", "halted":
        shutil.rmtree(node.home / copy)


@story(cores=2)
async def unread_rot(s):
    """One bit rots where no start reads, and the node goes on under load until its own work may meet it.

    If it stops, it must say that it is damaged, at that stop and at the next."""
    await s.open(rate=2000, size=1, slot_ms=200, extras=0, followers=False)
    node = s.net.follower("follower", s.all)
    s.crowd.targets = s.all
    s.crowd.watch("follower")
    await s.reach(lambda: len(s.crowd.paid) > 100_000, 200, "it has some history")
    await s.net.terminate("follower")
    s.net.back_up("follower")
    for file, length in s.rng.sample(files := list(used_files(node, "store").items()), min(6, len(files))):
        by = rot(s, "follower", lambda *_, place=(file, length // 4): place)
        for _ in range(2):
            s.net.start("follower")
            if not await until(lambda: not node.process, 30):
                break
            s.expect("damaged" in node.log()[-1], f"after {by}, it does not say so: {node.last_words()}")
        repair(s, "follower")
    s.net.start("follower")
    await s.drain()
