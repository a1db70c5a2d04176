"""Stories whose clients are the SDK's feed and withdrawal queue, each in a process of its own."""

import asyncio
import json
import os
import shutil
import signal
import time
from asyncio import sleep
from contextlib import suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE

import formats as f
from harness.cluster import FAULTS, as_child
from harness.crowd import HOT, SPARE
from harness.nemesis import FINALIZE_VOTES
from harness.stage import RETURN_S, story, until
from stories.hostile import drip, stand_in

SDK = Path(os.environ.get("TESSEL_SDK", Path(__file__).resolve().parents[2] / "sdk"))
EXCHANGE = 7
# An older queue had no proof on which to cancel for this long.
VALID_SLOTS = 30


class Program:
    """In its command, {sdk} stands for the SDK's folder."""

    def __init__(self, s, sdk, *command, **pipes):
        self.s, self.sdk, self.command, self.pipes, self.process = s, sdk, command, pipes, None
        self.log = s.net.folder / f"{Path(command[0]).stem}.log"

    async def start(self):
        with self.log.open("a") as log:
            options = {"stdout": DEVNULL, "stderr": log, "preexec_fn": as_child} | self.pipes
            command = [str(word).replace("{sdk}", str(self.sdk)) for word in self.command]
            self.process = await asyncio.create_subprocess_exec("node", *command, **options)

    async def kill(self):
        with suppress(ProcessLookupError):
            self.process.kill()
        await self.process.wait()


class Depositor(Program):
    """The SDK's example, which credits each deposit to its tag."""

    def __init__(self, s, urls, sdk=SDK):
        self.books, address = s.net.folder / "books.json", s.net.wallets[EXCHANGE].address
        genesis = s.net.folder / "network/genesis.json"
        super().__init__(s, sdk, "{sdk}/dist/examples/deposits.js", genesis, address, self.books, *urls)

    def read(self):
        books = json.loads(self.books.read_text()) if self.books.exists() else {}
        return {"height": books.get("cursor", {}).get("height", 0), "balances": books.get("balances", {})}

    def note(self, **fields):
        self.s.note("credited", node="the feed", wallet=EXCHANGE, **self.read(), **fields)

    async def catch_up(self):
        owed = self.s.height()
        await until(lambda: self.read()["height"] >= owed, RETURN_S)
        self.note(owed=owed, within=RETURN_S, effort=self.effort())

    def effort(self):
        """Tells a feed that is slow from one that was kept waiting."""
        if self.process.returncode is not None:
            return "it has ended"
        ran, waited, _ = map(int, Path(f"/proc/{self.process.pid}/schedstat").read_text().split())
        return f"it ran for {ran / 1e9:.0f} s, and waited {waited / 1e9:.0f} s for a processor"


class Payer(Program):
    """The queue, and the exchange's own books around it, which are never lost. It follows docs/use/exchanges.md."""

    def __init__(self, s, urls, sdk=SDK):
        self.journal, genesis = s.net.folder / "journal", s.net.folder / "network/genesis.json"
        super().__init__(
            s, sdk, FAULTS.with_name("payer.mjs"), "{sdk}", genesis, HOT, self.journal, *urls, stdin=PIPE, stdout=PIPE
        )
        self.count, self.open, self.said = 0, {}, {}

    async def start(self, recovers=False):
        await super().start()
        self.s.crowd.spawn(self.listen(self.process))
        if recovers:
            self.said.clear()
            self.tell("recover")
            await until(lambda: "recovered" in self.said, RETURN_S)
        self.ask(self.open)

    def ask(self, orders):
        for order in orders:
            self.tell("pay", order=order, **self.open[order])

    def tell(self, command, **fields):
        self.process.stdin.write(json.dumps({"command": command, **fields}).encode() + b"\n")

    def order(self, count):
        for _ in range(count):
            self.count += 1
            payee, amount = self.s.rng.randrange(SPARE), self.s.rng.randrange(1, 100)
            self.s.note("ordered", order=self.count, payee=payee, amount=amount)
            self.open[self.count] = {"to": self.s.net.wallets[payee].address, "amount": str(amount)}
            self.ask([self.count])

    def cancel(self, order):
        self.s.note("cancelling", order=order)
        self.tell("cancel", order=order)

    def cancel_some(self):
        for order in self.s.rng.sample(sorted(self.open), min(3, len(self.open))):
            self.cancel(order)

    async def listen(self, process):
        async for line in process.stdout:
            if not line.endswith(b"\n"):
                return
            self.s.note("queue", node="the queue", **(event := json.loads(line)))
            if event["word"] in ("paid", "cancelled"):
                self.open.pop(event["order"], None)
                continue
            self.said[event["word"]] = event
            if event.get("reason") == "nonce" and process is self.process and process.returncode is None:
                self.explain(int(event["nonce"]))

    def explain(self, nonce):
        """Finds in the feed what used this nonce and those after it, and tells the queue which order each has paid."""
        for transfer in (each for each in self.s.crowd.adopted if int(each["nonce"]) >= nonce):
            order = {"order": int(transfer["tag"]), "to": transfer["to"], "amount": transfer["amount"]}
            self.tell("skip", transfer=f.transfer_id(transfer), **order)

    async def drain(self, after):
        await until(lambda: not self.open, RETURN_S)
        self.s.note("queue_drained", after=after, open=sorted(self.open), said=list(self.said.values()))
        return not self.open


async def deposit(s):
    s.crowd.dispatch([s.crowd.sign(EXCHANGE, EXCHANGE, 5)])
    while True:
        s.crowd.dispatch([s.crowd.sign(s.rng.randrange(SPARE), EXCHANGE) for _ in range(2)])
        await sleep(0.3)
        if not s.crowd.rate:
            return


async def dripping(request, data, truth):
    if (request.method, request.path) == ("GET", "/v1/evidence"):
        return await truth()
    return await drip(request, 4 if request.path == "/v1/evidence" else 24)


async def hiding(request, data, truth):
    """Leaves a transfer out of each block of the feed, and says that whatever it is sent has lost its nonce."""
    reply = await truth()
    answer = json.loads(reply.body)
    for block in answer.get("blocks", []):
        block["transfers"] = block["transfers"][1:]
    if request.path.startswith("/v1/transfers"):
        refusal = {"status": "refused", "code": "nonce_used", "message": "", "retry": False}
        answer = {"transfers": [refusal for _ in answer["transfers"]]} if "transfers" in answer else refusal
    reply.body = json.dumps(answer).encode()
    return reply


def urls(s):
    return [node.url for node in s.net.nodes.values()]


async def bounce(s):
    s.net.kill(name := s.rng.choice(list(s.net.nodes)))
    await sleep(s.rng.uniform(0.2, 2))
    s.net.start(name)


@story(cores=2, needs=("sdk",))
async def sdk_feed(s):
    """The feed is killed again and again, as nodes are, with two liars first in its list. At last it is shown a fork."""
    await s.open(rate=50, size=4, slot_ms=2000, extras=1)
    s.crowd.spawn(deposit(s))
    async with stand_in(s, "hider", "v0", hiding) as hider, stand_in(s, "dripper", "v0", dripping) as dripper:
        feed = Depositor(s, [hider, *urls(s)])
        for _ in range(12):
            await feed.start()
            await bounce(s)
            await sleep(s.rng.uniform(1, 3))
            await feed.kill()
            feed.note()
        await (feed := Depositor(s, [dripper, hider, *urls(s)])).start()
        await s.recover("the last restart")
        await s.drain()
        await feed.catch_up()
        await feed.kill()
        await s.halt("follower")
        feed = Depositor(s, [s.net.nodes["follower"].url, dripper])
        feed.log.unlink()
        await feed.start()
        await until(lambda: feed.process.returncode is not None, RETURN_S)
        await feed.kill()
        s.note("fork_shown", node="the feed", said=feed.log.read_text()[-2000:])


@story(cores=2, needs=("sdk",))
async def sdk_queue(s):
    """The queue is killed again and again, as nodes are, with a liar first in its list. Some orders are cancelled."""
    await s.open(rate=20, size=4, slot_ms=1000, extras=1)
    async with stand_in(s, "hider", "v0", hiding) as hider:
        payer = Payer(s, [hider, *urls(s)])
        for _ in range(20):
            await payer.start()
            payer.order(20)
            await bounce(s)
            payer.cancel_some()
            await sleep(s.rng.uniform(0, 2))
            await payer.kill()
        await payer.start()
        await s.recover("the last restart", least=VALID_SLOTS * s.crowd.slot_s)
        for _ in range(20):
            payer.order(5)
            await sleep(s.rng.choice([0.02, s.rng.uniform(0, 0.5)]))
            payer.cancel_some()
        await payer.drain("twenty kills")
        await s.drain()
        await payer.kill()


@story(cores=1, needs=("sdk",))
async def restored_queue(s):
    """The queue's journal comes back from a backup, or is lost. At first its unsigned orders have been paid since.

    Then the backup and the loss come at any moment, with transfers in flight."""
    await s.open(rate=20, size=4, slot_ms=500, extras=0, followers=False)
    payer, backup = Payer(s, urls(s)), s.net.folder / "journal-backup"
    await payer.start()
    await until(payer.journal.exists, RETURN_S)

    def back_up():
        payer.process.send_signal(signal.SIGSTOP)
        shutil.copytree(payer.journal, backup)
        payer.process.send_signal(signal.SIGCONT)

    async def restore(is_lost=False):
        await payer.kill()
        shutil.rmtree(payer.journal)
        shutil.rmtree(backup) if is_lost else backup.rename(payer.journal)
        s.net.resume(*s.all)
        await payer.start(recovers=True)

    for cancels in False, True:
        # With no node to ask, nothing is signed.
        s.net.pause(*s.all)
        payer.order(4)
        await sleep(2)
        back_up()
        s.net.resume(*s.all)
        payer.order(2)
        await payer.drain("a backup")
        await restore()
        if cancels:
            payer.cancel(payer.count - 3)
            await sleep(1)
        payer.order(2)
        await payer.drain("a restore")
    for is_lost in False, False, True, False, False:
        for step in back_up, lambda: None, lambda: s.net.pause(*s.all[: s.rng.choice([0, 2])]):
            payer.order(5)
            await sleep(s.rng.uniform(0, 0.5))
            step()
        payer.order(5)
        await sleep(s.rng.uniform(0, 0.5))
        await restore(is_lost)
        payer.order(2)
        if not await payer.drain("a lost journal" if is_lost else "a restore with transfers in flight"):
            break
    await s.recover("the restores")
    await s.drain()
    await payer.kill()


@story(cores=1, needs=("sdk",))
async def shared_queue(s):
    """Two payers share a journal, are given the same orders, and are killed in turn. Then the journal goes back under one.

    That one had read none of what is lost, and the other's transfers wait at a node that nobody hears."""
    await s.open(rate=20, size=4, slot_ms=2000, extras=0, followers=False)
    one, other = Payer(s, urls(s)[:1]), Payer(s, urls(s)[1:])
    other.open, backup = one.open, s.net.folder / "journal-backup"

    def ask_both(count):
        one.order(count)
        other.ask(list(one.open)[-count:])

    await one.start()
    await until(one.journal.exists, RETURN_S)
    await other.start()
    for payer in [one, other] * 3:
        ask_both(5)
        await sleep(s.rng.uniform(0, 2))
        await payer.kill()
        await payer.start()
    ask_both(1)
    await one.drain("two payers were killed in turn")
    # Whatever a new process waits for has then passed, and each has had a payment of its own.
    await sleep(9 * s.crowd.slot_s)
    for payer in other, one:
        payer.count = max(one.count, other.count)
        payer.order(1)
        await payer.drain("a pause")
    shutil.copytree(one.journal, backup)
    s.net.mute(["v0"], s.all)
    one.order(2)
    await sleep(1)
    if len(list(one.journal.iterdir())) == len(list(backup.iterdir())):
        s.note("missed", why="the journal had no entry to lose")
    await one.kill()
    shutil.rmtree(one.journal)
    backup.rename(one.journal)
    other.ask([one.count])
    await until(lambda: one.count not in one.open, 3 * s.crowd.slot_s)
    s.net.heal()
    await s.recover("the journal has gone back", least=9 * s.crowd.slot_s)
    await other.kill()
    await other.start()
    await other.drain("the journal has gone back")
    await s.drain()
    await other.kill()


@story(cores=0.5, needs=("sdk",))
async def queue_on_slow_links(s):
    """The queue pays its orders on links of 1.9 s, with one of four down."""
    await s.open(rate=1, size=4, extras=0, followers=False)
    s.net.heal((1.9, 1.9))
    s.net.kill("v3")
    await s.recover("one down on slow links", most=120)
    await (payer := Payer(s, urls(s)[:3])).start()
    payer.order(5)
    await until(lambda: not payer.open, 180)
    await payer.drain("links of 1.9 s")
    await s.drain()
    await payer.kill()


@story(cores=3, needs=("sdk",))
async def long_stretch(s):
    """Finalize votes are lost for 400 blocks, with the queue's transfers in flight. Then a validator restarts.

    This chain makes ten times a real one's blocks, and to verify them takes the feed most of a core. So it has its own."""
    core = s.net.set_a_core_aside()
    await s.open(rate=5, slot_ms=400, extras=0, followers=False)
    s.crowd.spawn(deposit(s))
    payer, feed = Payer(s, urls(s)), Depositor(s, urls(s))
    await payer.start()
    await feed.start()
    os.sched_setaffinity(feed.process.pid, [core])
    payer.order(1000)
    await until(lambda: len(payer.open) < 1000, RETURN_S)
    await until(lambda: any(status.get("pending", 0) > 100 for status in s.crowd.status.values()), 10)
    s.net.link(s.all, s.all, (0.01, 0.02), sieve=FINALIZE_VOTES)
    await sleep(2)
    height, first, since = s.height(), s.crowd.status["v0"]["round"], time.time()
    await until(lambda: s.crowd.status["v0"]["round"] > first + 400, 120)
    if s.height() > height + 3:
        s.note("missed", why="blocks became final all the same")
    if s.justified() < first + 300:
        s.note("missed", why=f"blocks were justified only from round {first} to {s.justified()}")
    s.net.kill("v0", "v1", "v2")
    s.net.heal()
    s.net.start("v0")
    await s.recover(f"{time.time() - since:.0f} s of blocks that were only justified, and a needed restart")
    s.net.start(*s.all)
    await payer.drain("a stretch without finality")
    await s.drain()
    await feed.catch_up()
    await payer.kill()
    await feed.kill()
    # The clients read the stretch's long proofs from all seven nodes, and may be far behind. The checks need it all.
    last = s.height()
    await until(lambda: s.crowd.highest_read >= last, 5 * RETURN_S)
    if s.crowd.highest_read < last:
        s.note("missed", why=f"the record has only {s.crowd.highest_read} of {last} blocks")
