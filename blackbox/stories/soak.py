"""A long story in which stores suffer every fault that a node promises to mend by itself."""

import asyncio
import os
import time
from asyncio import sleep
from collections import Counter

from harness.crowd_stage import CrowdStage
from harness.page_cache import PageCache
from harness.stage import RETURN_S, story, until
from stories.disk_calls import start_faulty
from stories.rot import used_files
from stories.seats import add, expect_members, open_chain, order
from stories.statements import WATCHED, ask_history

WINDOW = 600
# The transfers of five slots.
NEWEST = 100
# The others keep their seats, so that the archive always has an upstream.
ROTATED = 3
# systemd starts a node again without end. Here one fault may cost so many starts.
MOST_STARTS = 3
PARTS = ["eras", "eras", "headers", "headers", "log", "snapshots", "index", "registries", "statements"]


class Soak:
    """One node suffers at a time, and is whole again before the next does."""

    def __init__(self, s: CrowdStage) -> None:
        self.s, self.members = s, list(s.all)
        self.heights: dict[str, int] = {}
        self.starts = 0

    def nodes(self) -> list[str]:
        return [*self.members, "archive"]

    async def kill(self, name: str) -> str:
        self.s.net.kill(name)
        await sleep(self.s.rng.choice([0, 0, 3, 10]))
        return ""

    async def absence(self, name: str) -> str:
        """So long that it comes back by a snapshot."""
        self.s.net.kill(name)
        await until(self.s.grown(2_700), 6 * RETURN_S)
        return ""

    async def power_cut(self, name: str) -> str:
        cache = PageCache(self.s.net, name)
        self.s.net.restart(name)
        await sleep(self.s.rng.uniform(1, 6))
        await until(cache.log.exists, RETURN_S)
        self.s.net.kill(name)
        self.s.net.nodes[name].extra = {}
        return f"{cache.reboot(lambda: self.s.rng.random() < 0.7)} pages"

    async def failed_read(self, name: str) -> str:
        self.s.net.kill(name)
        start_faulty(self.s, name, do="unread", path="/data/store", at=(at := self.s.rng.randrange(1, 8_000)))
        await sleep(5)
        # A node stays unhealthy once a client has met the failure.
        self.s.net.kill(name)
        return f"call {at}"

    async def flipped_bit(self, name: str, deletes: bool = False) -> str:
        node, rng = self.s.net.nodes[name], self.s.rng
        self.s.net.kill(name)
        folders = [files for part in PARTS if (files := used_files(node, f"store/{part}"))]
        file, length = rng.choice(list(rng.choice(folders).items()))
        # It may go back behind what it has shown.
        self.s.note("fault", action="replace_disk", node=name, by="a damaged store")
        if deletes:
            file.unlink()
        else:
            content = bytearray(file.read_bytes())
            content[rng.randrange(length)] ^= 1 << rng.randrange(8)
            file.write_bytes(content)
        return str(file.relative_to(node.data))

    async def deleted_file(self, name: str) -> str:
        return await self.flipped_bit(name, deletes=True)

    async def rotate(self) -> None:
        s, seat = self.s, self.s.rng.randrange(ROTATED)
        leaver, self.members[seat] = self.members[seat], f"n{len(s.net.nodes)}"
        add(s, self.members[seat])
        await order(s, "rotate", seat, self.members[seat])
        await expect_members(s, self.members, 3 * RETURN_S)
        await self.mend(self.members[seat], f"{leaver} has left")
        await s.net.terminate(leaver)

    async def mend(self, name: str, after: str) -> None:
        s, self.starts = self.s, 0
        goal, since = s.height() + 3, time.time()

        async def laggards() -> list[str]:
            s.net.reap()
            if not s.net.nodes[name].process and self.starts < MOST_STARTS:
                self.starts += 1
                s.net.start(name)
            await sleep(1)
            return [it for it in self.nodes() if not runs(it) or await s.metric(it, "tessel_lacking_blocks") != 0]

        def runs(node: str) -> bool:
            status = s.crowd.status[node]
            return bool(status.get("sent", 0) > since and status["phase"] == "running" and status["height"] >= goal)

        while (late := await laggards()) and time.time() < since + 5 * RETURN_S:
            pass
        s.expect(not late, f"after {after}, {late} are not whole: {s.net.nodes[name].last_words()}")
        s.require(not late, "a node was not mended")
        s.remark(f"{after}: whole after {time.time() - since:.0f} s")

    async def look_up(self, node: str, id: str) -> int:
        """An archive needs no height, and nor does a validator for a transfer that is well within its window."""
        height = self.heights.get(id, 0)
        is_searched = lambda: node == "archive" or height > self.s.height() - WINDOW // 2
        query = "" if is_searched() else f"?height={height}"
        code, answer = await self.s.crowd.call(node, f"/v1/transfers/{id}{query}")
        if code == 200:
            self.heights[id] = answer["receipt"]["finality"]["header"]["height"]
        elif code in (404, 409, 410) and (query or is_searched()):
            self.s.expect(False, f"{node} says {code} of the paid transfer {id}{query}, at {height}: {answer}")
        return int(code)

    async def keep_asking(self) -> None:
        s, rng = self.s, self.s.crowd.rng
        while s.crowd.rate:
            # The newest may not have reached every node yet.
            paid = s.crowd.paid[:-NEWEST]
            id = s.crowd.ids[rng.choice(rng.choice([paid, paid[-NEWEST:]]))].hex()
            if id in self.heights or await self.look_up("archive", id) == 200:
                await asyncio.gather(*(self.look_up(node, id) for node in self.nodes()))
            await sleep(0.05)

    async def expect_every_receipt(self, node: str, ids: list[str]) -> None:
        rest = iter(ids)

        async def has(id: str) -> bool:
            return await self.look_up(node, id) == 200

        async def ask() -> None:
            for id in rest:
                if not await until(lambda id=id: has(id), RETURN_S):  # type: ignore[misc]
                    return self.s.expect(False, f"{node} gives no receipt of {id}")

        await asyncio.gather(*(ask() for _ in range(6)))


@story(cores=3, needs=("soak_minutes",))
async def store_soak(s: CrowdStage) -> None:
    """For TESSEL_SOAK_MINUTES, nodes meet changes of seat, kills, power cuts, rot, failed reads and deleted files.

    No node may deny a paid transfer meanwhile. At the end each gives every receipt, and the statements are whole."""
    await open_chain(s, size=5, seats=5, rate=10, slot_ms=2000, blocks=20, keep_bodies=WINDOW, era_blocks=256)
    s.net.follower("archive", s.all, archive=True)
    s.crowd.watch("archive")
    for seat in range(ROTATED):
        await order(s, "claim", seat, s.all[seat])
    await s.reach(lambda: len(s.crowd.paid) > NEWEST, RETURN_S, "transfers are paid")
    soak, done, end = Soak(s), Counter[str](), time.time() + 60 * float(os.environ["TESSEL_SOAK_MINUTES"])
    s.crowd.spawn(soak.keep_asking())
    weights = {soak.kill: 8, soak.power_cut: 8, soak.failed_read: 8, soak.flipped_bit: 16, soak.deleted_file: 24}
    weights[soak.absence] = 1
    while time.time() < end:
        name, fault = s.rng.choice(soak.nodes()), s.rng.choices(list(weights), list(weights.values()))[0]
        # A validator would lose its seat.
        name = "archive" if fault == soak.absence else name
        s.note("fault", action="damage", node=name, by=fault.__name__)
        await soak.mend(name, f"{fault.__name__} {await fault(name)} at {name}")
        s.note("fault", action="repair", node=name)
        done[fault.__name__] += 1
        if done.total() % 25 == 10:
            await soak.rotate()
    await s.drain()
    ids = [s.crowd.ids[number].hex() for number in s.crowd.paid]
    await soak.expect_every_receipt("archive", ids)
    ids.sort(key=lambda id: soak.heights.get(id, 0))
    await asyncio.gather(*(soak.expect_every_receipt(node, ids) for node in soak.members))
    for wallet in WATCHED:
        s.expect(await ask_history(s, "archive", wallet), f"the archive gives no statement of wallet {wallet}")
    s.remark(f"{len(ids)} receipts in {s.height()} blocks, after {dict(done)}")
