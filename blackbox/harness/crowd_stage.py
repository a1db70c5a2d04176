"""The steps of the stories whose clients are a crowd."""

import asyncio
import random
import time
from asyncio import sleep

import formats as f
from harness.crowd import Crowd
from harness.stage import RETURN_S, Stage


class CrowdStage(Stage):
    form = "crowd"
    crowd = None

    async def open(self, rate, extras=5, followers=True, library=False, **chain):
        self.found(**chain)
        net = self.net
        net.start(*self.all)
        if library:
            # A second archive, which the nemesis spares. The first can always get from it what the others have pruned.
            net.follower("library", self.all, archive=True)
        if followers:
            net.follower("archive", self.all[:: max(1, len(self.all) // 3)][:4] + ["library"] * library, archive=True)
            net.follower("follower", [self.all[1], self.all[-2]], **net.settings)
        await self.begin(rate, extras)

    async def begin(self, rate, extras):
        """Watches every node, and starts the load once they run."""
        self.crowd = Crowd(self.net, self.note, random.Random(f"clients {self.seed}"))
        for job in self.crowd.load(), self.crowd.oddities():
            self.crowd.spawn(job)
        for name in self.net.nodes:
            self.crowd.watch(name)
        await sleep(self.net.genesis["start"] / 1000 - time.time())
        await self.recover("the genesis")
        self.crowd.rate, self.crowd.extras = rate, extras

    async def close(self):
        try:
            if self.crowd:
                await self.crowd.close()
        finally:
            await super().close()

    def height(self):
        return max((status.get("height", 0) for status in self.crowd.status.values()), default=0)

    def justified(self):
        return max(status.get("justified", {}).get("round", 0) for status in self.crowd.status.values())

    def leader(self, round):
        """No document gives this draw. It is that of `crates/consensus/src/roster.rs`, and only aims a fault."""
        drawn = f.digest("tessel/leader", bytes.fromhex(self.crowd.chain) + f.uint(4, round))
        return self.all[int.from_bytes(drawn[:8], "little") % len(self.all)]

    async def recover(self, after, nodes=None, least=0, most=RETURN_S + 1, blocks=3, promised=True):
        """From now on promise 5 applies. Waits until these nodes have new blocks, and vote."""
        since, goal, nodes = time.time(), None, nodes or self.net.up(self.net.nodes)

        def laggards():
            said = {node: self.crowd.status[node] for node in nodes}
            is_well = lambda it: it.get("sent", 0) > since and it["phase"] == "running" and it["height"] >= goal
            words = lambda it: f"{it.get('phase')} at height {it.get('height')} of {self.height()}: {it.get('detail')}"
            return {node: words(it) for node, it in said.items() if not is_well(it)}

        await sleep(0.5)
        goal = self.height() + blocks
        while time.time() < since + least or (laggards() and time.time() < since + most):
            await sleep(0.1)
        self.note("promised" if promised else "waited", since=since, after=after, laggards=(late := laggards()))
        return not late

    async def calm(self, after, seconds):
        since = time.time()
        await self.recover(after, least=seconds)
        self.note("calm", since=since, after=after)

    async def audit(self, confirmed_by):
        """Asks the nodes for nonces, which must be past all that had a receipt by then."""
        since = time.time()
        for wallet in range(20):
            await asyncio.gather(*(self.crowd.balance(node, wallet) for node in self.net.up(self.net.nodes)))
        self.note("audit", since=since, confirmed_by=confirmed_by)

    async def drain(self, seconds=90):
        since, crowd = time.time(), self.crowd
        crowd.rate = crowd.extras = 0
        while (crowd.due or crowd.open_orders) and time.time() < since + seconds:
            await sleep(0.2)
        self.note("drained", since=since, unsettled=sorted({*crowd.due, *crowd.open_orders}))
        confirmed_by = time.time()
        if await self.recover("the load"):
            await self.audit(confirmed_by)
