"""Faults that are drawn from the seed."""

import asyncio
import time
from asyncio import sleep

# The sizes of a finalize vote among up to eight validators: bare, and repeated with two or three certificates.
FINALIZE_VOTES = {268, 583, 688}
# Those of a bare keep vote and of its certificate; and of a repeated one, which a skip vote shares.
KEEPS, REPEATED_KEEPS = {235, 143}, {550, 655}


class Nemesis:
    """Draws bursts of faults that overlap. Each ends as a bare quorum is mended, or all. Under a third lose a disk in one."""

    def __init__(self, stage, step_s, absence_s=0, delay=(0.01, 0.04)):
        self.s, self.net, self.rng, self.step_s, self.absence_s = stage, stage.net, stage.rng, step_s, absence_s
        self.delay = tuple(each * stage.crowd.slot_s / 4 for each in delay)
        self.names = [name for name in self.net.nodes if name != "library"]

    def some(self, most=None, followers=True):
        names = self.names if followers else self.s.all
        return self.rng.sample(names, self.rng.randint(1, most or self.s.spare + 1))

    def victim(self):
        """A node that may lose its disk. The archive never does, since nobody else keeps every body."""
        fresh = [name for name in self.names if name != "archive"]
        name = self.rng.choice(fresh if len(self.harmed - {"follower"}) < self.s.spare else sorted(self.harmed))
        self.harmed.add(name)
        self.net.kill(name)
        return name

    async def kill(self):
        self.net.kill(*self.some())

    async def revive(self):
        down = [name for name, node in self.net.nodes.items() if not node.process and name not in self.absent]
        self.net.start(*self.rng.sample(down, self.rng.randint(0, len(down))))
        self.net.resume(*self.net.nodes)

    async def bounce(self):
        names = [name for name in self.some() if name not in self.absent]
        for _ in range(self.rng.randint(1, 4)):
            self.net.kill(*names)
            self.net.start(*names)
            await sleep(self.rng.uniform(0.05, 1))

    async def terminate(self):
        names = [name for name in self.some() if name not in self.absent]
        await asyncio.gather(*map(self.net.terminate, names))
        self.net.start(*names)

    async def blackout(self):
        self.net.kill(*self.names)
        await sleep(self.rng.uniform(0, 2))
        self.net.start(*(name for name in self.net.nodes if name not in self.absent))

    async def pause(self):
        self.net.pause(*self.some())

    async def cut(self):
        side = self.some(len(self.s.all) // 2, followers=False)
        rest = [name for name in self.s.all if name not in side]
        self.rng.choice([self.net.split, self.net.mute, lambda one, other: self.net.mute(other, one)])(side, rest)

    async def weather(self):
        delay = self.rng.choice([0.1, 0.4, 1.9]) * self.s.crowd.slot_s / 4
        least, loss, repeat = self.rng.choice([0, delay]), self.rng.choice([0, 0.05, 0.3]), self.rng.choice([0, 0.2])
        self.net.link(self.s.all, self.s.all, (least, delay), loss, repeat)

    async def sieve(self):
        """Some kinds of message are lost, or all large ones, or all finalize votes."""
        drawn = {size for size in range(1500) if self.rng.random() < 0.25}
        sizes = self.rng.choice([drawn, drawn, set(range(self.rng.choice([600, 1200]), 2000)), FINALIZE_VOTES])
        some = self.some(len(self.s.all), followers=False)
        ends = self.rng.choice([(some, self.s.all), (self.s.all, some), (self.s.all, self.s.all)])
        self.net.link(*ends, self.delay, sieve=sizes)

    async def starve(self):
        self.net.throttle(
            self.some(len(self.s.all)), self.rng.choice([0.1, 0.3]), self.rng.choice([0.3, 1, 3]), self.rng
        )

    async def slow_disk(self):
        self.net.slow_disk(self.some(len(self.s.all)), self.rng.choice([30, 200, 1000]))

    async def back_up(self):
        self.net.back_up(*self.some(len(self.s.all)))

    async def lose_disk(self):
        name = self.victim()
        part = self.rng.choice(["data", "data/store"])
        self.net.wipe(name, part=part)
        if self.rng.random() < 0.4 and (checkpoint := await self.net.checkpoint("archive")):
            self.net.trust(name, checkpoint)
        if name not in self.absent:
            self.net.start(name)

    async def old_disk(self):
        name = self.victim()
        self.net.restore(name, part=self.rng.choice(["", "", "store"]))
        if name not in self.absent:
            self.net.start(name)

    def mend(self, names):
        validators = [name for name in names if name in self.s.all]
        self.net.link(validators, validators, self.delay)
        self.net.unthrottle(*names)
        self.net.slow_disk(names, 0)
        self.net.resume(*names)
        self.net.start(*names)

    async def run(self, seconds):
        weights = {self.kill: 3, self.revive: 4, self.bounce: 3, self.terminate: 1, self.blackout: 1, self.pause: 2}
        weights |= {self.cut: 2, self.weather: 2, self.starve: 1, self.slow_disk: 2, self.back_up: 1}
        weights |= {self.lose_disk: 2, self.old_disk: 2, self.sieve: 3}
        self.mend(self.net.nodes)
        self.net.back_up(*self.net.nodes)
        until, burst = time.time() + seconds, 0
        while time.time() < until:
            self.harmed, self.absent, done = set(), [], []
            self.rng.seed(f"{self.s.seed} {(burst := burst + 1)}")
            if self.absence_s and burst % 2 == 0:
                # Long enough for their peers to prune what they lack. They return into the burst.
                self.absent = self.some(self.s.spare)
                self.rng.choice([self.net.kill, self.net.pause])(*self.absent)
                await sleep(self.absence_s)
                self.net.start(*self.absent)
                self.net.resume(*self.absent)
                self.absent, done = [], ["a long absence"]
            for fault in self.rng.choices(list(weights), list(weights.values()), k=self.rng.randint(3, 8)):
                await fault()
                done.append(fault.__name__)
                await sleep(self.rng.uniform(0, 2 * self.step_s))
            if self.rng.random() < 0.6:
                # The others stay as they are, which may be worse for the rest than being down.
                sound = self.rng.sample([name for name in self.s.all if name not in self.harmed], self.net.quorum)
                self.mend(sound)
                if not await self.s.recover(", ".join(done) + f"; only {sorted(sound)} are mended", sound):
                    return
                done = ["the rest are mended"]
            self.mend(self.net.nodes)
            if not await self.s.recover(", ".join(done)):
                return
