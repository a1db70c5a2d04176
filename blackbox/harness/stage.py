"""What every story has: a chain, a record and a seed. Each story registers itself in `STORIES`."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.cluster import Cluster

# How long after a fault has ended a node may take to be current again, or to vote. No document gives a figure.
RETURN_S = 60
SHORT_ERA = 16

Event = dict[str, Any]
Plot = Callable[[Any], Awaitable[None]]


class Missed(Exception):
    """The story could not bring its fault about, and so shows nothing."""


async def until(condition: Callable[[], Any], seconds: float) -> Any:
    """The condition's first true value, or its last. It may be a coroutine function."""
    deadline = time.time() + seconds
    while True:
        value = condition()
        value = await value if isinstance(value, Awaitable) else value
        if value or time.time() > deadline:
            return value
        await asyncio.sleep(0.02)


class Stage:
    # Which clients make its record, and so which checks can read it.
    form: str

    def __init__(self, tessel: Path, folder: Path, note: Callable[..., None], seed: int) -> None:
        self.net, self.note, self.seed = Cluster(tessel, folder, note), note, seed
        self.rng = random.Random(f"faults {seed}")
        self.watchers: list[asyncio.Task[None]] = []
        self.is_strict = False
        note("opened", form=self.form)

    def be_strict(self) -> None:
        """Takes back what was allowed after stories had failed."""
        self.is_strict = True
        self.note("strict")

    @property
    def former_beats(self) -> int | None:
        """For a story that kept four blocks in a slot when new chains got twenty."""
        return None if self.is_strict else 4

    def found(
        self,
        size: int = 7,
        slot_ms: int = 4000,
        blocks: int | None = None,
        wallets: int = 1000,
        delay: tuple[float, float] = (0.01, 0.04),
        idle_wallets: int = 0,
        keep_bodies: int | None = 21600,
        era_blocks: int | None = None,
    ) -> None:
        """No client uses the `idle_wallets`, which only make the state large.

        Nodes prune whole eras. So where they keep few bodies, eras are short, unless `era_blocks` is 0."""
        is_pruned = keep_bodies is not None and keep_bodies < 1000
        self.net.era_blocks = (SHORT_ERA if is_pruned and era_blocks is None else era_blocks) or None
        self.net.found(size, slot_ms, blocks, wallets, idle_wallets, delay, keep_bodies=keep_bodies)
        if idle_wallets:
            self.waive("ledger_adds_up", why="it would hash every account for every block")
        self.all, self.spare = self.net.validators, size - self.net.quorum
        self.watchers += [asyncio.create_task(job) for job in (self.net.watch(), self.net.watch_host())]

    def expect(self, is_so: object, otherwise: str) -> None:
        """Records something that only this story requires, and the words for its breach."""
        self.note("expected", is_so=bool(is_so), otherwise=otherwise)

    def waive(self, *checks: str, why: str) -> None:
        """Leaves out checks that take for granted what this story makes untrue."""
        self.note("waived", checks=checks, why=why)

    def remark(self, text: object) -> None:
        self.note("remark", text=str(text))

    def require(self, is_so: object, otherwise: str) -> None:
        """Ends a story whose fault has not taken hold."""
        if not is_so:
            raise Missed(otherwise)

    async def reach(self, condition: Callable[[], Any], seconds: float, what: str) -> Any:
        """Waits for something without which the story cannot go on."""
        self.require(value := await until(condition, seconds), f"waited {seconds} s in vain until {what}")
        return value

    async def event(self, wanted: Callable[[str, Event], Any], timeout: float = 60) -> tuple[str, Event]:
        """Waits for a traced event, and returns its node and the event."""
        future = asyncio.get_running_loop().create_future()

        def listener(node: str, event: Event) -> None:
            if not future.done() and wanted(node, event):
                future.set_result((node, event))

        self.net.listeners.append(listener)
        try:
            return await asyncio.wait_for(future, timeout)
        finally:
            self.net.listeners.remove(listener)

    async def close(self) -> None:
        for task in self.watchers:
            task.cancel()
        for result in await asyncio.gather(*self.watchers, return_exceptions=True):
            if isinstance(result, Exception):
                raise result


@dataclass
class Story:
    plot: Plot
    # How many it needs to itself.
    cores: float
    # What the machine must have: "sdk", "root", or a release that the environment names.
    needs: tuple[str, ...]
    has_crowd: bool


STORIES: dict[str, Story] = {}


def story(cores: float, needs: tuple[str, ...] = (), has_crowd: bool = True) -> Callable[[Plot], Plot]:
    def register(plot: Plot) -> Plot:
        assert plot.__name__ not in STORIES, f"two stories are called {plot.__name__}"
        STORIES[plot.__name__] = Story(plot, cores, needs, has_crowd)
        return plot

    return register
