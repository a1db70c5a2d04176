"""Stories in which validators join, leave, change their keys and are ejected, as docs/operate/seats.md says."""

import asyncio
import json
from types import SimpleNamespace

import formats as f
from harness.accuser import Offender, forged_fork
from harness.crowd import HOT
from harness.crowd_stage import CrowdStage
from harness.stage import RETURN_S, story, until
from proofs import Invalid, Verifier

DEPOSIT = 5_000
# Beyond any that the crowd opens.
FIRST_OWNER, OWNERS = 1_000_000, 14
# Ends a feed that never stops.
FEED_LIMIT = "timeout", str(4 * RETURN_S)


async def open_chain(
    s: CrowdStage, size: int, seats: int, rate: int = 200, slot_ms: int = 1000, is_relayed: bool = False, **chain: int
) -> None:
    s.net.is_relayed = is_relayed
    s.net.genesis_options = "--epoch-slots", 4, "--deposit", DEPOSIT, "--seats", seats
    await s.open(rate=rate, size=size, slot_ms=slot_ms, followers=False, **chain)
    for owner in range(OWNERS):
        s.crowd.allow(HOT, FIRST_OWNER + owner, 2 * DEPOSIT)
    rows = (f"{owner},dev:{FIRST_OWNER + owner},{2 * DEPOSIT}\n" for owner in range(OWNERS))
    (s.net.folder / "owners.csv").write_text("".join(rows))
    await s.net.ask("v0", "pay", "owners.csv", "--from", f"dev:{HOT}")


def add(s: CrowdStage, name: str) -> None:
    s.net.newcomer(name, s.net.up(s.net.nodes))
    s.crowd.watch(name)


def escrow_of(s: CrowdStage, owner: int) -> str:
    return f.escrow(s.crowd.chain, f.address_of(FIRST_OWNER + owner))


def allow_fee(s: CrowdStage, owner: int) -> None:
    """An order and a burn are each a transfer of nothing from the escrow to itself."""
    s.crowd.allow(escrow_of(s, owner), escrow_of(s, owner), 0)


async def order(s: CrowdStage, verb: str, owner: int, home: str | None = None, at: str | None = None) -> dict:
    # The command first gives the escrow what it lacks.
    s.crowd.allow(FIRST_OWNER + owner, escrow_of(s, owner), None)
    allow_fee(s, owner)
    key = ("--home", s.net.nodes[home].home) if home else ()
    command = "validator", verb, *key, "--owner", f"dev:{FIRST_OWNER + owner}", "--json"
    ended = await s.net.ask(at or s.all[-1], *command)
    s.require(ended.returncode == 0, f"{verb} failed: {ended.stdout}{ended.stderr}")
    return json.loads(ended.stdout)


async def followed(s: CrowdStage, name: str) -> tuple[Verifier, list[dict]]:
    verifier, handovers = Verifier(s.net.genesis), list[dict]()
    while page := (await s.get(name, f"/v1/handovers?after={len(handovers)}")).get("handovers"):
        handovers += page
    for handover in handovers:
        verifier.follow(handover)
    return verifier.epochs[-1], handovers


async def expect_members(s: CrowdStage, names: list[str], seconds: float = RETURN_S) -> None:
    """By the handovers, and each of them votes."""

    def all_sit() -> bool:
        statuses = (s.crowd.status[name] for name in s.net.up(s.net.nodes))
        seated = [it.get("validator") is not None and it["phase"] == "running" for it in statuses]
        return seated == [name in names for name in s.net.up(s.net.nodes)]

    s.expect(await until(all_sit, seconds), f"others than {names} vote")
    members = {each["name"] for each in (await followed(s, names[0]))[0].validators.values()}
    s.expect(members == set(names), f"the validators are {sorted(members)}")


async def pay(s: CrowdStage, name: str, receipt: str) -> None:
    wallet = f"dev:{FIRST_OWNER}"
    s.crowd.allow(FIRST_OWNER, FIRST_OWNER, len(receipt))
    await s.net.ask(name, "send", "--from", wallet, "--to", wallet, "--amount", len(receipt), "--receipt", receipt)


async def finish(s: CrowdStage, name: str, *receipts: str) -> None:
    await s.drain()
    for receipt in receipts:
        verdict = s.net.attempt("verify", receipt, "--genesis", s.net.genesis_file)
        s.expect(
            verdict.returncode == 0 and "assumes" in verdict.stdout, f"{receipt}: {verdict.stdout}{verdict.stderr}"
        )
        try:
            Verifier(s.net.genesis).saved(json.loads((s.net.folder / receipt).read_text()))
        except (Invalid, OSError) as error:
            s.expect(False, f"{receipt}: {error}")


@story(cores=4)
async def every_founder_replaced(s: CrowdStage) -> None:
    """Seven replace every founder under load, one at each handover. The founders' keys then forge a fork, in vain."""
    await open_chain(s, size=7, seats=7)
    await pay(s, "v0", "first.json")
    heirs = [f"n{number}" for number in range(7)]
    for number, (founder, heir) in enumerate(zip(s.all, heirs, strict=True)):
        await order(s, "claim", number, founder)
        add(s, heir)
        await order(s, "join", 7 + number, heir)
        await order(s, "leave", number)
    await expect_members(s, heirs, 2 * RETURN_S)
    s.expect(not any(status["culprits"] for status in s.crowd.status.values()), "an honest validator is accused")
    s.waive("nobody_is_accused", why="the founders' keys become guilty")
    s.net.kill(*s.all)
    fork = forged_fork(SimpleNamespace(network=s.net, chain=s.crowd.chain))
    for culprit in fork["charges"][0]["culprits"]:
        allow_fee(s, culprit)
    await s.crowd.call("n0", "/v1/evidence", json.dumps(fork))
    s.expect(await s.recover("the founders' end"), "the newcomers do not go on")
    s.net.restart(*heirs)
    s.expect(await s.recover("a restart of all"), "the newcomers do not start again")
    await pay(s, "n6", "last.json")
    await finish(s, "n0", "first.json", "last.json")


@story(cores=2)
async def keys_gone_wrong(s: CrowdStage) -> None:
    """An owner replaces a key whose node it has had to switch off. Another key signs twice, and loses seat and deposit."""
    await open_chain(s, size=5, seats=5)
    s.waive("nobody_is_accused", why="one is guilty")
    await order(s, "claim", 0, "v0")
    s.net.kill("v0")
    add(s, "n0")
    await order(s, "rotate", 0, "n0")
    await expect_members(s, ["n0", *s.all[1:]])

    escrow = (await order(s, "claim", 1, "v1"))["escrow"]
    s.crowd.allow(FIRST_OWNER + 1, escrow, DEPOSIT)
    await s.net.ask("v2", "send", "--from", f"dev:{FIRST_OWNER + 1}", "--to", escrow, "--amount", DEPOSIT)

    async def held() -> int:
        return int((await s.get("v2", f"/v1/accounts/{escrow}"))["account"]["balance"])

    s.require(await held() >= DEPOSIT, "no deposit was paid")
    votes = ({"kind": "finalize", "target": {"round": 4, "hash": byte * 32}} for byte in ("11", "22"))
    offence = Offender(SimpleNamespace(network=s.net, chain=s.crowd.chain), "v1").votes(*votes)
    allow_fee(s, 1)
    await s.crowd.call("v2", "/v1/evidence", json.dumps(offence))
    await expect_members(s, ["n0", *s.all[2:]])
    s.expect(await held() == 0, "the deposit is not burned")
    said = (await s.net.ask("v2", "status")).stdout
    s.expect("replaced its key" in said and "its deposit is burned" in said, f"the status does not say why: {said}")
    s.net.kill("v1")
    await pay(s, "n0", "last.json")
    await finish(s, "n0", "last.json")


@story(cores=4)
async def fork_across_seats(s: CrowdStage) -> None:
    """One of eight leaves. Three keys then run on both sides of a partition, and on each side another validator leaves."""
    await open_chain(s, size=8, seats=8, is_relayed=True)
    net, guilty, honest = s.net, s.all[:3], ["v3", "v5"]
    s.note("may_fork")
    for owner in range(3, 8):
        escrow = (await order(s, "claim", owner, f"v{owner}", at="v3"))["escrow"]
        await net.ask("v3", "send", "--from", f"dev:{FIRST_OWNER + owner}", "--to", escrow, "--amount", DEPOSIT)
    await order(s, "leave", 7, at="v3")
    await expect_members(s, s.all[:7])
    net.kill("v7")
    await s.drain()

    async def balance(address: str) -> int:
        return int((await s.get("v3", f"/v1/accounts/{address}"))["account"]["balance"])

    owners = {f.address_of(FIRST_OWNER + owner): escrow_of(s, owner) for owner in range(3, 8)}
    s.require(min([await balance(escrow) for escrow in owners.values()]) >= DEPOSIT, "no deposit was paid")
    owed = {owner: await balance(owner) + await balance(escrow) for owner, escrow in owners.items()}
    shared = min([(await s.get(name, "/v1/status"))["height"] for name in honest])
    feeds = []
    for name in honest:
        s.crowd.watch(net.follower(f"{name}-shop", [name]).name)
        s.require(await s.first_word(f"{name}-shop", ["running"], RETURN_S), "a follower does not catch up")
        feeds.append(asyncio.create_task(net.ask(f"{name}-shop", "watch", f"dev:{FIRST_OWNER}", prefix=FEED_LIMIT)))

    async def both_say(key: str, value: object) -> bool:
        return [(await s.get(name, "/v1/status")).get(key) for name in honest] == [value, value]

    # The checks follow the handovers of one branch, so the crowd's record ends here.
    await s.crowd.stop()
    net.pause(*guilty)
    twins = [net.copy_key(name, f"{name}-twin", with_disk=True) for name in guilty]
    sides = [*guilty, "v3", "v4"], [*twins, "v5", "v6"]
    net.split(*sides)
    s.note("doubled", numbers=[0, 1, 2], branches=sides)
    net.resume(*guilty)
    net.start(*twins)
    for stays, leaves in (3, 4), (5, 6):
        await order(s, "leave", leaves, at=f"v{stays}")
    await s.reach(lambda: both_say("validators", 6), RETURN_S, "both have left")
    net.kill(*guilty, *twins)
    net.heal()
    have_halted = await until(lambda: both_say("phase", "halted"), RETURN_S)
    s.expect(have_halted, "the two sides do not both halt")
    for name, feed in zip(honest, await asyncio.gather(*feeds), strict=True):
        s.expect(feed.returncode == 1 and "fork" in feed.stderr, f"the feed at {name} ends with: {feed.stderr}")
        await net.ask(name, "evidence", "--out", f"{name}.json")
        verdict = net.attempt("verify", f"{name}.json", "--genesis", net.genesis_file).stdout
        named = [each for each in s.all if each in verdict.replace(f"{name}.json", "")]
        s.expect("FORKED" in verdict and named == guilty, f"the evidence of {name} says: {verdict}")
        proved = Verifier(net.genesis).saved(json.loads((net.folder / f"{name}.json").read_text()))
        s.expect(proved == ({0, 1, 2}, True), f"by formats.md, the evidence of {name} proves {proved}")
        net.kill(name)
        net.tessel("state", "--home", net.nodes[name].home, "--height", shared, "--balances", f"{name}.csv")
        rows = dict(line.partition(",")[::2] for line in (net.folder / f"{name}.csv").read_text().splitlines())
        s.expect(all(rows[owner] == str(due) for owner, due in owed.items()), f"{name} gives a deposit to nobody")
    net.kill(*net.nodes)
    anew = "--name", "devnet", "--start", net.genesis["start"] // 1000 + 3600, "--balances", "v3.csv", "--out", "anew"
    founded = net.attempt("genesis", *anew, *(f"{name}/entry.json" for name in s.all[3:]))
    s.expect(founded.returncode == 0, f"no new chain can be founded: {founded.stderr}")


@story(cores=2)
async def outgrown_images(s: CrowdStage) -> None:
    """Three join four founders, who then come back as images from when they were alone, with no upstreams."""
    await open_chain(s, size=4, seats=7, rate=20)
    s.net.back_up(*s.all)
    later = ["n0", "n1", "n2"]
    for owner, name in enumerate(later):
        add(s, name)
        await order(s, "join", owner, name)
    await expect_members(s, [*s.all, *later])
    s.net.kill(*s.all)
    s.net.restore(*s.all)
    s.net.start(*s.all)
    await s.recover("images of the founders", s.all, least=15, most=15, promised=False)
    for name in s.all:
        status = await s.get(name, "/v1/status")
        s.expect(status["phase"] != "running" and "`upstreams`" in (status.get("detail") or ""), f"{name}: {status}")
