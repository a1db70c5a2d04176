"""A load that one process cannot send. The crowd signs it ahead, and forked copies of the crowd send it."""

import asyncio
import json
import multiprocessing
import signal
import time
from collections import deque
from multiprocessing.process import BaseProcess
from pathlib import Path

from harness.cluster import PR_SET_PDEATHSIG
from harness.crowd import TICK_S, Crowd
from harness.node import LIBC

FORK = multiprocessing.get_context("fork")
# The busy wallet has the first to itself.
COPIES = 3
DRAIN_S = 90


class Throng:
    def __init__(self, crowd: Crowd) -> None:
        self.crowd, self.processes = crowd, list[BaseProcess]()
        self.is_over, self.receipts = FORK.Event(), FORK.Array("q", COPIES)

    def file(self, copy: int) -> Path:
        return self.crowd.cluster.folder / f"throng-{copy}.jsonl"

    def paid(self) -> int:
        return sum(self.receipts[:])

    async def start(self, rate: int, seconds: int) -> None:
        """It has transfers for so many seconds."""
        crowd, stocks = self.crowd, [deque[int]() for _ in range(COPIES)]
        for count in range(rate * seconds):
            number, payer = crowd.draw(), crowd.unnoted[-1][0]
            stocks[payer and 1 + payer % (COPIES - 1)].append(number)
            if count % 1000 == 0:
                await asyncio.sleep(0)
        crowd.note_signed()
        for copy, stock in enumerate(stocks):
            self.processes.append(process := FORK.Process(target=self.run, args=(copy, stock, len(stock) // seconds)))
            process.daemon = True
            process.start()

    def run(self, copy: int, stock: deque[int], rate: int) -> None:
        LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        with open(self.file(copy), "w") as file:
            self.crowd.note = lambda kind, **fields: print(json.dumps([kind, {"at": time.time(), **fields}]), file=file)
            asyncio.run(self.send(copy, stock, rate))

    async def send(self, copy: int, stock: deque[int], rate: int) -> None:
        crowd = self.crowd
        crowd.rng.seed(f"{crowd.rng.random()} {copy}")
        # The parent's connections must not be closed from here.
        self.inherited = crowd.http, crowd.quiet, crowd.tasks
        crowd.http, crowd.quiet, crowd.tasks = crowd.session(247 + copy), crowd.session(247 + copy), set()
        crowd.stock, crowd.rate, crowd.targets = stock, rate, list(crowd.cluster.nodes)
        crowd.spawn(crowd.load())
        # It must never sign, since its numbers would be the parent's too.
        while not self.is_over.is_set() and len(stock) > 2 * rate:
            self.receipts[copy] = len(crowd.paid)
            await asyncio.sleep(TICK_S)
        since, crowd.rate = time.time(), 0
        while crowd.due and time.time() < since + DRAIN_S:
            await asyncio.sleep(TICK_S)
        crowd.note("drained", since=since, unsettled=sorted(crowd.due))
        await crowd.close()

    async def drain(self) -> None:
        """Ends the load, and adds what each copy was told to the record."""
        self.is_over.set()
        while any(process.is_alive() for process in self.processes):
            await asyncio.sleep(TICK_S)
        for copy, process in enumerate(self.processes):
            if process.exitcode:
                raise RuntimeError("a copy of the crowd has failed")
            for line in self.file(copy).read_text().splitlines():
                kind, fields = json.loads(line)
                self.crowd.note(kind, **fields)
                await asyncio.sleep(0)
            self.file(copy).unlink()
