"""Stories with no fault, which hold the API and the commands to the letter of the manual."""

import asyncio
import json
import time
from contextlib import suppress
from itertools import pairwise
from subprocess import CompletedProcess
from types import SimpleNamespace

from aiohttp import web

import formats as f
from harness.accuser import forged_fork
from harness.cluster import BALANCE
from harness.crowd import lines_of
from harness.crowd_stage import CrowdStage
from harness.node import HTTP_PORT
from harness.stage import RETURN_S, story, until
from stories.changes import approve, reach_epoch
from stories.hostile import stand_in
from stories.orders import submit, transfer
from stories.seats import FIRST_OWNER, escrow_of, followed, open_chain, order

# Wallets that the crowd does not have. The last has no account at first.
ANN, BOB, NEW = (f.Wallet(1000 + number) for number in range(3))


async def open_idle(s: CrowdStage) -> None:
    await s.open(rate=0, extras=0, size=4, slot_ms=1000, idle_wallets=2)


async def seconds_until_cut_off(s: CrowdStage, said: str) -> float:
    reader, writer = await asyncio.open_connection(s.net.nodes["v1"].host, HTTP_PORT)
    since = time.time()
    writer.write(said.encode())
    with suppress(OSError, EOFError):
        await asyncio.wait_for(reader.readuntil(b"closed") if "stream" in said else reader.read(1), 2 * RETURN_S)
    writer.close()
    return time.time() - since


async def heartbeats(s: CrowdStage) -> list[float]:
    """When the first three lines come, of a feed that is far ahead of the chain."""
    times = list[float]()
    async with s.crowd.quiet.get(f"{s.net.nodes['v1'].url}/v1/feed/stream?after=999999") as reply:
        async for _ in lines_of(reply):
            if len(times := [*times, time.time()]) == 3:
                break
    return times


@story(cores=1)
async def documented_api(s: CrowdStage) -> None:
    """Transfers at the edges of formats.md, and the times and sizes of api.md."""
    await open_idle(s)
    post, never = "POST /v1/transfers{} HTTP/1.1\r\nhost: node\r\n", BOB.sign(transfer(s, BOB, ANN, 9, 1))

    async def pending_for(query: str) -> float:
        since = time.time()
        http, _ = await s.crowd.call("v1", f"/v1/transfers{query}", json.dumps(never), timeout=2 * RETURN_S)
        s.expect(http == 202, f"a transfer behind a gap gets {http} with {query!r}")
        return time.time() - since

    timed = {
        "a head that never ends": (15, seconds_until_cut_off(s, post.format(""))),
        "a body that never ends": (10, seconds_until_cut_off(s, post.format("") + "content-length: 9\r\n\r\n{")),
        "an idle stream": (60, seconds_until_cut_off(s, post.format("/stream") + "transfer-encoding: chunked\r\n\r\n")),
        "a submission": (30, pending_for("")),
        "a submission with no wait": (0, pending_for("?wait_ms=0")),
        "a submission with a minute's wait": (60, pending_for("?wait_ms=60000")),
    }
    waits, beats = asyncio.gather(*(job for _, job in timed.values())), asyncio.create_task(heartbeats(s))

    foreign = ANN.sign(transfer(s, ANN, BOB, 0, 1, chain="11" * 32))
    relabelled = foreign | {"transfer": foreign["transfer"] | {"chain": s.crowd.chain}}
    cheap = ANN.sign(transfer(s, ANN, NEW, 0, 1, fee="10"))
    codes = [answer.get("code") for answer in await submit(s, "v0", [foreign, relabelled, cheap])]
    s.expect(codes == ["wrong_chain", "bad_signature", "opening_fee_missing"], f"bad transfers get {codes}")
    edges = [transfer(s, ANN, NEW, 0, 1, fee="11"), transfer(s, ANN, BOB, 1, 0), transfer(s, ANN, ANN, 2, 5)]
    edges.append(transfer(s, ANN, BOB, 3, 7, tag=str(2**64 - 1)))
    answers = await submit(s, "v0", [ANN.sign(each) for each in edges], 15_000)
    paid = [{key: it for key, it in each.get("receipt", {}).get("transfer", {}).items() if it} for each in answers]
    s.require(all(paid), f"not all are paid: {answers}")
    s.expect(paid == edges, f"the receipts are of {paid}")

    first = answers[0]["receipt"]["finality"]["header"]["height"]
    await s.reach(lambda: s.crowd.status["archive"]["height"] > first + 110, RETURN_S, "the chain has grown")
    verifier, query = (await followed(s, "v0"))[0], f"/v1/balances?addresses={ANN.address},{BOB.address}"
    for suffix, due in (f"&height={first - 1}", [BALANCE, BALANCE]), ("", [BALANCE - 22, BALANCE + 7]):
        page = await s.get("archive", query + suffix)
        for each in page["accounts"]:
            verifier.balance({"kind": "balance", "version": 4, "finality": page["finality"]} | each)
        held = [int(each["account"]["balance"]) for each in page["accounts"]]
        s.expect(held == due, f"the balances{suffix} are {held}")
    headers = [each["finality"]["header"] for each in (await s.get("v0", f"/v1/feed?after={first}"))["blocks"]]
    s.expect(len(headers) <= 100, f"a page has {len(headers)} blocks")
    gaps = sorted(later["beat"] - earlier["beat"] for earlier, later in pairwise(headers))
    s.expect(0 < gaps[0] and gaps[len(gaps) // 2] <= -(-verifier.calendar.beats // 4), f"idle beats differ by {gaps}")

    for path, data, owed in [
        ("/v1/transfers/batch", " " * 1_100_000, 413),
        ("/v1/evidence", " " * ((4 << 20) + 1), 413),
        ("/v1/blocks/999999", None, 404),
    ]:
        http, answer = await s.crowd.call("v0", path, data)
        s.expect((http, set(answer)) == (owed, {"code", "message", "retry"}), f"{path} gives {http} {answer}")
    for (what, (owed, _)), took in zip(timed.items(), await waits, strict=True):
        s.expect(owed - 1 < took < owed + 3, f"{what} ends after {took:.1f} s, and not {owed}")
    gaps = [round(later - earlier) for earlier, later in pairwise(await beats)]
    s.expect(gaps == [5, 5], f"heartbeats come after {gaps} s")

    s.net.kill(*s.net.nodes)
    await s.first_word("v0")
    s.require(s.crowd.status["v0"]["phase"] != "running", "a lone validator runs")
    for path in "status", "validators", "seats", "upgrades", "handovers?after=0", "blocks/1", "feed?after=0":
        http, answer = await s.crowd.call("v0", f"/v1/{path}")
        s.expect(http == 200, f"a node that is starting says of {path}: {answer}")
    s.net.start(*s.net.nodes)
    await s.drain()


@story(cores=1)
async def documented_commands(s: CrowdStage) -> None:
    """Key files, lifetimes, statements and JSON by cli.md and statements.md, and a node that alters its proofs."""
    await open_idle(s)
    net, folder = s.net, s.net.folder

    async def run(*command: object, node: str = "archive", **options: object) -> CompletedProcess[str]:
        ended = await net.ask(node, *command, **options)
        s.require(ended.returncode == 0, f"{command}: {ended.stdout}{ended.stderr}")
        return ended

    (folder / "password").touch(0o600)
    (folder / "password").write_text("a long test password\n")
    locked = {"TESSEL_WALLET_PASSWORD_FILE": "password"}
    net.tessel("wallet", "mnemonic", "words")
    net.tessel("wallet", "derive", "--mnemonic", "words", "--index", 0, "derived.key", env=locked)
    net.tessel("wallet", "new", "plain.key")
    shop = net.tessel("wallet", "new", "shop.key", env=locked)
    modes = {name: (folder / name).stat().st_mode & 0o777 for name in ("words", "derived.key", "plain.key", "shop.key")}
    s.expect(set(modes.values()) == {0o600}, f"secrets have the modes {modes}")
    s.expect(all('"crypto"' in (folder / name).read_text() for name in ("derived.key", "shop.key")), "a key is bare")
    (folder / "other.key").touch(0o600)
    (folder / "other.key").write_text(
        json.dumps(json.loads((folder / "shop.key").read_text()) | {"address": ANN.address})
    )

    since, start = s.crowd.slot(), s.height()
    paying = "--from", "dev:1000", "--to", shop, "--amount", 100
    sent = json.loads((await run("send", *paying, "--tag", 2**64 - 1, "--json")).stdout)
    built = json.loads((await run("transfer", "build", *paying, "--nonce", 1, "--out", "built.json", "--json")).stdout)
    for said, least, most in (sent, 150, 450), (built, 900, 900):
        last = said["transfer"]["last_valid_slot"]
        s.expect(since + least - 2 <= last <= s.crowd.slot() + most + 1, f"in slot {since}, one is valid until {last}")
    back = "--to", "dev:1000", "--amount", 5
    for key, env in ("shop.key", {}), ("other.key", locked):
        s.expect((await net.ask("archive", "send", "--from", key, *back, env=env)).returncode, f"{key} pays with {env}")
    await run("send", "--from", "shop.key", *back, env=locked)

    lines = [json.loads(line) for line in (await run("history", shop, "--receipts")).stdout.splitlines()]
    receipts = [line["receipt"] for line in lines if "receipt" in line]
    for number, receipt in enumerate(receipts):
        (folder / f"{number}.json").write_text(json.dumps(receipt))
        s.expect(not net.attempt("verify", f"{number}.json", "--genesis", net.genesis_file).returncode, "a bad receipt")
    ids, rows = [f.transfer_id(it["transfer"]) for it in receipts], (await run("history", shop, "--csv")).stdout
    s.expect(len(ids) == 2 and [rows.count(id) for id in ids] == [1, 1], f"the CSV of {ids} is {rows}")
    s.expect(len(rows.splitlines()) == 3 and str(2**64 - 1) in rows, f"the CSV has other rows or tags: {rows}")
    watched = await net.ask("archive", "watch", shop, "dev:1000", "--from", start, "--csv", prefix=("timeout", "5"))
    s.expect([watched.stdout.count(id) for id in ids] == [2, 2], f"a watch of both ends prints {watched.stdout}")
    unpaid = await net.ask("archive", "history", NEW.address)
    s.expect("never" in unpaid.stderr, f"of an address that was never paid, history says: {unpaid.stderr}")

    for command in (
        ("status",),
        ("balance", shop),
        ("receipt", ids[0]),
        ("checkpoint",),
        ("evidence",),
        ("balance", "?"),
    ):
        ended = await net.ask("archive", *command, "--json")
        try:
            json.loads(ended.stdout or ended.stderr)
        except ValueError:
            s.expect(False, f"{command} prints no JSON: {ended.stdout}{ended.stderr}")

    async def altering(request: web.Request, data: bytes, truth) -> web.Response:
        if request.path == "/v1/evidence":
            return web.json_response(fork)
        reply = await truth()
        reply.body = reply.body.replace(b'"burned":"', b'"burned":"1')
        return reply

    fork = forged_fork(SimpleNamespace(network=net, chain="11" * 32))
    async with stand_in(s, "liar", "archive", altering) as liar:
        for line in f"balance {shop} --proof", "checkpoint --out", "evidence --out":
            remote = "--node", liar, "--genesis", net.genesis_file
            ended = await asyncio.to_thread(net.attempt, *line.split(), "false.json", *remote)
            is_refused = "is false" in ended.stderr and not ended.stdout and not (folder / "false.json").exists()
            s.expect(ended.returncode and is_refused, f"`{line}` believes a liar: {ended.stdout}{ended.stderr}")
    await s.drain()


@story(cores=1)
async def documented_changes(s: CrowdStage) -> None:
    """Approvals are given, withdrawn and restarted under load, and a seat is claimed, by upgrades.md and seats.md."""
    await open_chain(s, size=4, seats=4, rate=20)
    net = s.net

    async def approvers() -> list[int]:
        return [len(it["approvers"]) for it in (await s.get("v3", "/v1/upgrades"))["changes"]]

    async def shows(counts: list[int], slots: float) -> bool:
        async def is_so() -> bool:
            return await approvers() == counts

        return await until(is_so, slots * s.crowd.slot_s)

    claimed, owner = await order(s, "claim", 0, "v0"), f.address_of(FIRST_OWNER)
    s.expect(owner in json.dumps(await s.get("v3", "/v1/seats")), "the seats do not show the owner")
    stranger = "validator", "leave", "--owner", f"dev:{FIRST_OWNER + 1}"
    s.expect((await net.ask("v3", *stranger)).returncode, "a stranger gives a seat up")
    s.crowd.watch(net.follower("archive", s.all, archive=True).name)
    await s.recover("a new archive")
    lines = (await net.ask("archive", "history", escrow_of(s, 0), "--receipts")).stdout.splitlines()
    receipts = [it["receipt"] for it in map(json.loads, lines) if "receipt" in it]
    heights = [it["finality"]["header"]["height"] for it in receipts if it["transfer"]["from"] == escrow_of(s, 0)]
    s.expect(heights == [claimed["height"]], f"the escrow has paid at {heights} for {claimed}")

    for name in "v0", "v1":
        await approve(s, name, {"slot_bytes": 9_000_000})
    s.require(await shows([2], RETURN_S), "the approvals are not counted")
    net.restart(*s.all)
    await s.recover("a restart of all", least=4)
    s.expect(await shows([2], RETURN_S), "a restart has lost an approval")
    await asyncio.to_thread(net.tessel, "upgrade", "withdraw", "--home", net.nodes["v0"].home)
    s.expect(await shows([1], 3 + 1), "a withdrawn approval still counts")
    before = (await s.get("v3", "/v1/upgrades"))["parameters"]
    for name in "v0", "v2", "v3":
        await approve(s, name, {"slot_bytes": 9_000_000})
    await s.reach(lambda: shows([], 1), RETURN_S, "the change is made")
    await reach_epoch(s, s.crowd.epoch + 2)
    verifier, handovers = await followed(s, "v3")
    s.expect(
        handovers[-1]["terms"]["parameters"] == before | {"slot_bytes": 9_000_000}, "other parameters have changed"
    )

    blocks = [await s.get("v3", f"/v1/blocks/{height}/summary") for height in range(1, verifier.height + 1)]
    for epoch, after in pairwise(verifier.epochs):
        due = epoch.calendar.slot(epoch.beat) + before["epoch_slots"]
        late = [it for it in blocks[epoch.height : after.height] if epoch.calendar.slot(it["header"]["beat"]) >= due]
        is_changed = epoch.calendar.slot_bytes != after.calendar.slot_bytes
        s.expect(len(late) == 1 or (is_changed and not late), f"epoch {epoch.number} has {len(late)} late blocks")
    await s.drain()
