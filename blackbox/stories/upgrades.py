"""Stories with more than one release. `cargo xtask operate` builds those, and names them in the environment."""

import json
import os
import shutil
from asyncio import sleep
from pathlib import Path
from typing import Any

import machine
from harness.stage import RETURN_S, story, until
from stories.exchanges import SDK, Depositor, Payer, deposit, urls
from stories.history import served
from stories.witnesses import expect_a_wait

# The name of the one earlier program that wrote no mirror of its signing record.
NO_MIRROR = "earlier-1f00fe2"
# For so long a chain runs with each mix of two releases.
MIXED_S = 24


def release(name):
    return Path(os.environ[f"TESSEL_{name.upper()}"]).resolve()


async def restart(s, name, program):
    s.expect(await s.net.terminate(name) == 0, f"{name} did not stop cleanly")
    s.net.nodes[name].program = program
    s.net.start(name)


@story(cores=2, needs=("reader", "writer"))
async def new_wire(s):
    """Validators are upgraded one by one under load: to a release that reads the next wire, and to one that writes it."""
    present, programs = s.net.program, [release("reader"), release("writer")]
    if "TESSEL_PREVIOUS" in os.environ:
        s.net.program, programs = release("previous"), [present, *programs]
    await s.open(rate=500, extras=0, followers=False)
    first = s.height()
    for program in programs:
        for name in s.all:
            await restart(s, name, program)
            await s.await_vote(name)
        releases = [each["release"] for each in (await s.get("v0", "/v1/validators"))["validators"]]
        s.expect(releases[0] and all(each == releases[0] for each in releases), f"v0 sees the releases {releases}")
    await s.drain()
    await s.expect_every_slot("v4", first)

    # One that has missed both steps cannot take part, and both sides must say why.
    await restart(s, "v1", present)
    for name, others in ("v0", [1]), ("v1", [0, 2, 3, 4, 5, 6]):

        async def names_them(name=name, others=others):
            said = json.loads((await s.net.ask(name, "status", "--json")).stdout or "{}")
            return said.get("incompatible") == others and any("is incompatible" in it for it in s.net.nodes[name].log())

        s.expect(await until(names_them, RETURN_S), f"{name} does not name the incompatible validators")
    s.expect(s.crowd.status["v1"]["phase"] == "starting", "the old build read the new wire")


@story(cores=0.5, needs=("earlier",))
async def upgrade_beside_the_dead(s):
    """Of four on an earlier release with the present wire, one is dead. The others upgrade in turn, and then reboot in turn."""
    present, s.net.program = s.net.program, release("earlier")
    await s.open(rate=20, size=4, extras=0, followers=False)
    s.net.kill("v3")
    await s.recover("one is dead", least=6)
    for name in s.all[:3]:
        await restart(s, name, present)
        await s.recover(f"{name} is upgraded", least=3)
    for name in s.all[:3]:
        s.net.restart(name, harm=s.net.reboot)
        await s.recover(f"{name} reboots")
        await s.reach(lambda name=name: s.crowd.status[name].get("sure"), RETURN_S, f"{name} is sure")
    await s.drain()


async def one_by_one(s: Any, size: int) -> None:
    present, s.net.program = s.net.program, release("earlier")
    await s.open(rate=500, size=size)
    first = s.height()
    for name in s.all:
        await restart(s, name, present)
        await s.await_vote(name)
        await s.recover(f"{name} is upgraded", least=MIXED_S)
    for name in s.net.nodes.keys() - s.all:
        await restart(s, name, present)
        await s.recover(f"{name} is upgraded", least=3)
    await s.drain()
    await s.expect_every_slot(s.all[0], first)


@story(cores=1, needs=("earlier",))
async def upgrade_four_one_by_one(s: Any) -> None:
    """Four validators and their followers leave a release with no lanes in turn, under load. Each mix runs for some slots."""
    await one_by_one(s, 4)


@story(cores=2, needs=("earlier",))
async def upgrade_seven_one_by_one(s: Any) -> None:
    """The same among seven."""
    await one_by_one(s, 7)


def take_over(s, program):
    s.net.program = program
    for node in s.net.nodes.values():
        node.program = program


@story(cores=2, needs=("earlier", "sdk"))
async def upgrade(s, how="killed", then=None):
    """An earlier release founds and fills a chain, and is killed under load. This one must open all that it stored.

    That is archives, pruned stores, a snapshot, a checkpoint, a key with a password, receipts, a queue and a cursor."""
    net, present, earlier_sdk = s.net, s.net.program, Path(os.environ.get("TESSEL_EARLIER_SDK", SDK))
    net.program = release("earlier")
    s.found(size=4, slot_ms=800, keep_bodies=60, era_blocks=0)
    net.make_archive("v0")
    (password := net.folder / "password").write_text("correct horse\n")
    password.chmod(0o600)
    net.tessel("keys", "password", "--home", net.nodes["v1"].home, password)
    net.nodes["v1"].extra = {"TESSEL_KEY_PASSWORD_FILE": password}
    net.start(*s.all)
    net.follower("archive", s.all, archive=True)
    net.follower("follower", s.all, keep_bodies=60)
    await s.begin(rate=300, extras=2)
    s.crowd.spawn(deposit(s))
    payer, feed = Payer(s, urls(s), earlier_sdk), Depositor(s, [net.nodes["archive"].url], earlier_sdk)
    await payer.start()
    await feed.start()
    payer.order(300)
    net.kill("v2")
    await s.reach(lambda: s.height() > 800, 400, "the chain is long")
    net.start("v2")
    net.follower("trusting", s.all, start=False)
    # No earlier release made a checkpoint of a chain with epochs.
    if not net.genesis.get("epoch_slots"):
        net.trust("trusting", await net.checkpoint("v0"))
    net.start("trusting")
    s.crowd.watch("trusting")
    s.require(await s.recover("a snapshot and a checkpoint"), "the earlier release does not go on")
    old, last = list(s.crowd.paid), s.height()
    receipts = [await s.get("archive", f"/v1/transfers/{s.crowd.ids[it].hex()}") for it in s.rng.sample(old, 100)]
    await feed.kill()
    feed.note()

    if how == "stalled":
        net.kill("v3")
        await sleep(3)
    going = net.up(net.nodes)
    payer.order(300)
    await sleep(s.rng.uniform(0.4, 1.2))
    if how == "stalled":
        net.kill("v2")
        await sleep(3)
    await payer.kill()
    if how == "stopped":
        for name in going:
            await net.terminate(name)
    net.kill(*going)
    writes_mirrors = release("earlier").name != NO_MIRROR
    for name in s.all:
        has_mirror = any(machine.memory(net.nodes[name].home).glob("*"))
        s.expect(has_mirror == writes_mirrors, f"the mirror of {name} does not fit {release('earlier').name}")
    take_over(s, present)
    net.start(*going)
    if how == "stalled" and not writes_mirrors:
        # To leave a release that wrote no mirror is like a reboot (B850).
        await s.recover("an upgrade with no mirrors", least=15, most=15, promised=False)
        await expect_a_wait(s, s.all[:3], ["v3"])
        net.vouch(*s.all[:3])
    s.expect(await s.recover("the upgrade"), "not all go on")

    for program in payer, feed:
        program.sdk = SDK
        await program.start()
    payer.order(100)
    if then:
        await then(s, payer)
    await payer.drain("the upgrade")
    await s.drain()
    await feed.catch_up()
    await payer.kill()
    await feed.kill()
    net.follower("fresh", ["archive"], archive=True)
    s.crowd.watch("fresh")
    s.expect(await s.recover("a new archive"), "a new archive does not catch up")
    for name in "archive", "v0", "fresh":
        s.expect(await until(lambda name=name: has_all(s, name, last), RETURN_S), f"{name} lacks old blocks")
        words = {await s.crowd.look_up(name, number) for number in s.rng.sample(old, 500)}
        s.expect(words == {"finalized"}, f"of old transfers, {name} says {words}")
    for answer in receipts:
        (net.folder / "receipt.json").write_text(json.dumps(answer["receipt"]))
        ended = net.attempt("verify", "receipt.json", "--genesis", net.genesis_file)
        s.expect(ended.returncode == 0, f"an old receipt does not verify: {ended.stderr}")


async def has_all(s, name, last):
    return len(await served(s, name, range(1, last + 1))) == last


@story(cores=2, needs=("earlier", "sdk"))
async def upgrade_stopped(s):
    """The same, after each node was stopped cleanly."""
    await upgrade(s, "stopped")


@story(cores=2, needs=("earlier", "sdk"))
async def upgrade_stalled(s):
    """The same in a stall: one validator is down for good, and another had died first."""
    await upgrade(s, "stalled")


@story(cores=1, needs=("earlier",))
async def upgrade_halted(s):
    """A chain forks under an earlier release. With this one its nodes stay halted, and it can be founded anew."""
    net, present = s.net, s.net.program
    net.program = release("earlier")
    await s.open(rate=20, slot_ms=1000, extras=0, followers=False)
    s.note("may_fork")
    s.waive("one_block_at_each_height", "votes_never_conflict", "nobody_is_accused", "catches_up_first", why="it forks")
    wise, old, away = s.all[:2], s.all[2:5], s.all[5:]
    await s.recover("a light load", least=3)
    shared = min(status["height"] for status in s.crowd.status.values())
    net.kill(*away)
    net.back_up(*old)
    await sleep(5)
    net.kill(*s.all)
    net.restore(*old)
    # A release with witnesses forks only at its operators' word. One without them has no such option, and needs none.
    for name in old:
        net.attempt("signer", "vouch", "--home", net.nodes[name].home, "--accept-risk")
    net.start(*old, *away)
    await sleep(15)
    net.start(*wise)
    await s.reach(lambda: all(each["phase"] == "halted" for each in s.crowd.status.values()), 30, "all have halted")
    await sleep(2)
    await net.ask("v0", "evidence", "--out", "evidence.json")
    before = {name: await s.get(name, "/v1/evidence") for name in s.all}
    net.kill(*s.all)
    take_over(s, present)
    for name, node in net.nodes.items():
        for what in "with its store", "with no store":
            is_halted = await s.first_word(name) and s.crowd.status[name]["phase"] == "halted"
            s.expect(is_halted and await s.get(name, "/v1/evidence") == before[name], f"{name} is not halted {what}")
            net.kill(name)
            if what == "with its store":
                net.tessel("state", "--home", node.home, "--height", shared, "--balances", node.home / "balances.csv")
                shutil.rmtree(node.data / "store")
    verdict = net.attempt("verify", "evidence.json", "--genesis", net.genesis_file).stdout
    s.expect("FORKED" in verdict, "the old evidence does not verify")
    s.expect(len({(node.home / "balances.csv").read_text() for node in net.nodes.values()}) == 1, "the balances differ")
    options = (
        "--name",
        "anew",
        "--start",
        net.genesis["start"] // 1000 + 3600,
        "--balances",
        "v0/balances.csv",
        "--out",
        "anew",
    )
    ended = net.attempt("genesis", *options, *(f"{name}/entry.json" for name in wise + away))
    s.expect(ended.returncode == 0, f"they found no chain: {ended.stderr}")
