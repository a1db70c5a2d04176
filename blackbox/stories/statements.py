"""Stories of docs/use/statements.md: files that are paid, and statements and watches that are read, amid faults."""

import asyncio
import json
import os
import time
from asyncio import sleep
from asyncio.subprocess import Process
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from subprocess import PIPE
from typing import Any

from harness.cluster import as_child
from harness.crowd import HOT, SPARE
from harness.crowd_stage import CrowdStage
from harness.stage import RETURN_S, story, until
from stories.changes import approve, reach_epoch
from stories.commands import one_validator, save

WATCHED = [0, 7, HOT]


async def launch(s: CrowdStage, nodes: list[str], *command: object) -> Process:
    urls = ",".join(s.net.nodes[name].url for name in nodes)
    words = map(str, [*command, "--json", "--node", urls, "--genesis", s.net.genesis_file])
    env = os.environ | dict.fromkeys(["HOME", "TMPDIR", "XDG_STATE_HOME"], str(s.net.folder))
    options = {"stdout": PIPE, "stderr": PIPE, "cwd": s.net.folder, "env": env, "preexec_fn": as_child}
    return await asyncio.create_subprocess_exec(s.net.program, *words, **options)


def shuffled(s: CrowdStage) -> list[str]:
    return s.rng.sample(list(s.net.nodes), len(s.net.nodes))


def dated(ms: int) -> str:
    return datetime.fromtimestamp(ms / 1000, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def posting(line: bytes) -> list[Any]:
    said = json.loads(line)
    at = round(datetime.fromisoformat(said["time"]).timestamp() * 1000)
    return [said["account"], said["height"], said["index"], at, said["id"], int(said["balance"])]


class Clerk:
    """Pays numbered orders from the hot wallet, with one journal. An order's number is its id and its tag."""

    def __init__(self, s: CrowdStage) -> None:
        self.s, self.files = s, 0
        self.orders: dict[int, tuple[str, int]] = {}

    def order(self, count: int) -> list[int]:
        for order in (orders := range(len(self.orders) + 1, len(self.orders) + 1 + count)):
            payee, amount = self.s.rng.randrange(SPARE), self.s.rng.randrange(1, 100)
            self.s.note("ordered", order=order, payee=payee, amount=amount)
            self.orders[order] = self.s.net.wallets[payee].address, amount
        return list(orders)

    async def pay(self, orders: list[int], killed_after: float | None = None) -> bool:
        """One order goes by `tessel send --id`, and several by `tessel pay`."""
        s, self.files = self.s, self.files + 1
        if len(orders) == 1:
            (order,), (to, amount) = orders, self.orders[orders[0]]
            command = ["send", "--to", to, "--amount", amount, "--tag", order, "--id", order]
        else:
            rows = (
                f"{it},{self.orders[it][0]},{self.orders[it][1]},{it}\n" for it in s.rng.sample(orders, len(orders))
            )
            (file := s.net.folder / f"payroll-{self.files}.csv").write_text("id,to,amount,tag\n" + "".join(rows))
            command = ["pay", file]
        process = await launch(s, shuffled(s), *command, "--from", f"dev:{HOT}", "--journal", "journal")
        await asyncio.wait([ended := asyncio.create_task(process.communicate())], timeout=killed_after)
        with suppress(ProcessLookupError):
            process.kill()
        said = b"".join(reversed(await ended)).decode()[-600:]
        s.note("command", verb=command[0], orders=len(orders), code=process.returncode, said=said)
        for order in orders if process.returncode == 0 else ():
            s.note("queue", node=f"tessel {command[0]}", word="paid", order=order)
        return process.returncode == 0

    async def finish(self, orders: list[int], after: str) -> None:
        """The guide says to run it again."""
        is_paid = await until(lambda: self.pay(orders), 3 * RETURN_S)
        self.s.note("queue_drained", after=after, open=[] if is_paid else orders, said="what the record has")

    async def scramble(self) -> None:
        """Three commands at once, with orders in common, each killed at any moment."""
        one, other = self.order(40), self.order(40)
        old = self.s.rng.sample(list(self.orders), 40)
        lists = sorted({*one, *old}), other + one[:10], one[:1]
        await asyncio.gather(*(self.pay(each, self.s.rng.uniform(0.2, 2.2) ** 2) for each in lists))


async def ask_history(s: CrowdStage, node: str, wallet: int, **period: int) -> bool:
    """Times are in milliseconds."""
    options = [f"--{key}={dated(it) if key in ('since', 'before') else it}" for key, it in period.items()]
    sent = time.time()
    process = await launch(s, [node], "history", f"dev:{wallet}", "--timeout", 20, *options)
    out, warnings = await process.communicate()
    if process.returncode:
        s.note("no_statement", node=node, wallet=wallet, period=period, said=out.decode())
        return False
    postings = [posting(line) for line in out.splitlines()]
    s.note(
        "statement", node=node, wallets=[wallet], period=period, sent=sent, postings=postings, said=warnings.decode()
    )
    return True


async def read_histories(s: CrowdStage) -> None:
    while s.crowd.rate:
        first, last = sorted(s.rng.randint(1, s.height()) for _ in range(2))
        # Each whole second is the start of a beat, so these fall on the very times of blocks.
        since = s.rng.randrange(s.net.genesis["start"] // 1000 - 2, int(time.time())) * 1000
        by_date = {"since": since, "before": since + s.rng.randrange(1, 20) * 1000}
        just_ended = {"since": int(time.time() - 5) * 1000, "before": int(time.time() * 1000)}
        period = s.rng.choice(
            [{}, {"from": first, "to": last}, {"from": max(1, s.height() - 20)}, by_date, by_date, just_ended]
        )
        await ask_history(s, s.rng.choice(["archive", "follower", "follower", "v3"]), s.rng.choice(WATCHED), **period)
        await sleep(0.3)


async def watch(s: CrowdStage, nodes: list[str], done: asyncio.Event) -> None:
    """Once `done`, it must come to the last transfer that the hot wallet has made."""
    process, postings = await launch(s, nodes, "watch", *(f"dev:{it}" for it in WATCHED), "--from", 1), []
    assert process.stdout and process.stderr

    async def read(lines: asyncio.StreamReader) -> None:
        async for line in lines:
            postings.extend([posting(line)] if b'"error"' not in line and line.endswith(b"\n") else [])

    reading = asyncio.gather(read(process.stdout), process.stderr.read())
    await done.wait()
    last = s.crowd.ids[max(number for number, text in enumerate(s.crowd.texts) if text is None)].hex()
    has_come = await until(lambda: any(each[4] == last for each in postings), RETURN_S)
    with suppress(ProcessLookupError):
        process.kill()
    s.expect(has_come, f"the watch of {nodes} has stopped: {(await reading)[1].decode()[-600:]}")
    period = {"to": postings[-1][1] - 1 if postings else 0}
    whole = [each for each in postings if each[1] <= period["to"]]
    s.note("statement", node="a watch", wallets=WATCHED, period=period, sent=time.time(), postings=whole, said="")


async def harm(s: CrowdStage, turn: int) -> None:
    """Each kind of node is in turn backed up and killed, paused, restored, and wiped."""
    net, name, kind = s.net, ["follower", "v3", "archive"][turn % 3], turn // 3 % 4
    if kind == 0:
        net.back_up(name)
    (net.pause if kind == 1 else net.kill)(name)
    await sleep(s.rng.uniform(1, 4))
    if kind == 2:
        net.restore(name, part="store")
    if kind == 3:
        net.wipe(name, part="data/store")
    net.resume(name)
    net.start(name)
    await s.recover("a fault", promised=False)


@story(cores=4)
async def payrolls(s: CrowdStage) -> None:
    """Files are paid and statements read while commands and nodes are killed, disks go back, and fees and beats change."""
    s.found(size=4, slot_ms=1000, blocks=4)
    net, clerk, done = s.net, Clerk(s), asyncio.Event()
    net.nodes["v3"].configure(statements=True)
    net.start(*s.all)
    net.follower("archive", s.all, archive=True)
    net.follower("follower", s.all)
    await s.begin(rate=0, extras=0)
    # The crowd pays enough for every fee that is to come.
    s.crowd.sign, s.crowd.rate = partial(s.crowd.sign, fee=5), 20
    s.crowd.spawn(read_histories(s))
    watches = asyncio.gather(*(watch(s, nodes, done) for nodes in (["archive"], ["follower", "v0", "v3", "archive"])))
    for turn in range(12):
        await asyncio.gather(clerk.scramble(), harm(s, turn))
        if change := {3: {"least_fee": 3, "blocks_per_slot": 10}, 7: {"least_fee": 5, "blocks_per_slot": 3}}.get(turn):
            # What is signed at the old fee waits in pools that are lost, and in the journal.
            waiting = clerk.order(30), clerk.order(1)
            net.kill("v0", "v1")
            for orders in waiting:
                await clerk.pay(orders, killed_after=4)
            net.kill(*net.nodes)
            net.start(*net.nodes)
            await s.recover("a stall", promised=False)
            for name in s.all:
                await approve(s, name, change)
            await reach_epoch(s, (turn + 1) // 4)
            for orders in reversed(waiting):
                await clerk.finish(orders, "the fee was raised")
    await clerk.finish(list(clerk.orders), "all the faults")
    await s.drain()
    done.set()
    await watches
    for wallet in WATCHED:
        s.expect(await ask_history(s, "archive", wallet), "the archive gives no statement")


@story(cores=2)
async def short_statements(s: CrowdStage) -> None:
    """A follower is asked for statements while it prunes, after it has taken a snapshot, and once it has fallen behind."""
    s.found(size=4, slot_ms=500, blocks=2, keep_bodies=64)
    net = s.net
    net.nodes["v3"].configure(statements=True)
    net.start(*s.all)
    net.follower("archive", s.all, archive=True)
    net.follower("follower", ["v3"], **net.settings)
    await s.begin(rate=20, extras=1)
    s.crowd.spawn(read_histories(s))
    net.back_up("follower")
    while s.crowd.slot() < 150:
        await sleep(s.rng.uniform(2, 8))
        net.kill("follower")
        net.start("follower")
    for spoil in partial(net.restore, part="store"), net.wipe:
        net.kill("follower", "archive")
        spoil("follower", "archive")
        net.start("follower", "archive")
        await s.recover("a lost disk", least=15, promised=False)
        s.expect(await ask_history(s, "follower", 0, **{"from": s.height() - 5}), "a follower gives no statement")
    net.kill("v3")
    await sleep(RETURN_S + 5)
    recent = {"since": int(time.time() - RETURN_S - 10) * 1000}
    for period in recent, recent | {"before": int(time.time() - RETURN_S) * 1000}:
        await ask_history(s, "follower", 0, **period)
    path = f"/v1/accounts/{net.wallets[0].address}/transfers?" + "&".join(
        f"{key}={dated(it)}" for key, it in period.items()
    )
    s.expect((await s.get("follower", path)).get("retry"), "a follower lists a period whose end it has not reached")
    net.start("v3")
    await s.drain()
    s.expect(await ask_history(s, "archive", 0), "the archive gives no statement")
    unknown = await net.ask("archive", "history", "dev:99999", "--json")
    s.expect("never been paid" in unknown.stderr, "an empty list is not said to be the node's word")


@story(cores=1)
async def typed_payrolls(s: CrowdStage) -> None:
    """Files of payments as people type and save them. Each orders what was meant, or is refused with its line and cause."""
    await one_validator(s)

    async def read(content: bytes) -> object:
        command = "pay", save(s, "payroll.csv", content), "--from", f"dev:{HOT}", "--check", "--json"
        said = json.loads((await s.net.ask("v0", *command)).stdout)
        return said.get("error") or [(it["id"], it["amount"], it["tag"]) for it in said["orders"]]

    for content, tag in {
        b"id,to,amount,tag\na,dev:1,2500,\nb,dev:2,900,123\n": "123",
        b"a,dev:1,2500\nb,dev:2,900,7\n": "7",
        b"id,to,amount\ra,dev:1,2500,\rb,dev:2,900\r": None,
        b"id,to,amount,tag,,\na,dev:1,2500,,,\nb,dev:2,900,123,,\n": "123",
        b'\xef\xbb\xbfsep=;\r\nMay;;;;\r\nAmount;Name;To;ID;Tag\r\n2500.00;"A; B";dev:1;a ;\r\n900;C;dev:2;b;7\r\n': "7",
        "id\tto\tamount\r\na\tdev:1\t2500\r\nb\tdev:2\t900\r\n".encode("utf-16"): None,
    }.items():
        s.expect((said := await read(content)) == [("a", "2500", None), ("b", "900", tag)], f"{content!r}: {said}")
    for content, cause in {
        b"id,to,amount,tag\na,dev:1,2,500,\n": "line 2: it has more cells",
        b"id,to,amount,note\na,dev:1,2,000,\n": "line 2: it has more cells",
        b"id,to,amount,note\na,dev:1,2,500.00\nb,dev:2,900\n": "line 2: it has more cells",
        b"id,to,name,hours,amount,tag\na,dev:1,Smith, J,40,2500,\n": "line 2: it has more cells",
        b"a,dev:1,2500,\nb,dev:2,900,123\n": "line 2: its last two cells may be an amount with a comma",
        b"id,to,amount\ra,dev:1,2500,\rb,dev:2,900": "line 3: it has no end",
        b"a,dev:1,2,500,\n": "line 1: it has more cells",
        b"a,dev:1,2,500\nb,dev:2,900\n": "line 1: it has more cells",
        b'to, id, amount\ndev:1, "a", 2500\n': "line 2: the id starts with a quote",
    }.items():
        s.expect(cause in str(said := await read(content)), f"{content!r}: {said}")
