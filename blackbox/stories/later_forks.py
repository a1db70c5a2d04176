"""Stories of forks after handovers. The validators' keys sign both sides."""

import asyncio
import json
from types import SimpleNamespace

import formats as f
from harness.accuser import forged_fork
from harness.crowd_stage import CrowdStage
from harness.stage import RETURN_S, story, until
from stories.changes import approve
from stories.exchanges import Depositor, deposit
from stories.hostile import stand_in

# No request may be larger.
MOST_BYTES = 4 << 20


async def show_a_fork(s: CrowdStage, name: str) -> dict:
    """Of this node's present epoch. Returns the evidence as it then serves it, with every handover."""
    epoch = (await s.get(name, "/v1/status"))["epoch"]
    handover = (await s.get(name, f"/v1/handovers?after={epoch - 1}"))["handovers"][0]
    origin = f.checkpoint_of(handover["finality"]["header"])
    fork = forged_fork(SimpleNamespace(network=s.net, chain=origin["hash"]), origin["round"] + 1)
    fork["epoch"] = {"number": epoch, "origin": origin["hash"]}
    s.waive("nobody_is_accused", why="all keys become guilty")
    _, answer = await s.crowd.call(name, "/v1/evidence", json.dumps(fork))
    s.require(answer.get("halted"), f"{name} did not halt: {answer}")
    return await s.get(name, "/v1/evidence")


async def expect_a_halt(s: CrowdStage, name: str, why: str) -> None:
    async def has_halted() -> bool:
        status = await s.get(name, "/v1/status")
        return (status.get("phase"), status.get("culprits")) == ("halted", len(s.all))

    s.expect(await until(has_halted, RETURN_S), f"{name}, {why}, does not halt and name the culprits")


@story(cores=1)
async def fork_of_a_later_epoch(s: CrowdStage) -> None:
    """A follower that is epochs behind is handed a fork. A halted one loses its store, and gets a follower (B654)."""
    net = s.net
    net.genesis_options = "--epoch-slots", 4
    await s.open(rate=20, extras=0, size=4, slot_ms=1000)
    net.kill("archive")
    left_in = s.crowd.epoch
    await s.reach(lambda: s.crowd.status["follower"]["epoch"] > left_in + 2, RETURN_S, "three epochs have passed")
    await s.drain()
    net.kill(*s.all)
    evidence = await show_a_fork(s, "follower")
    await s.first_word("archive")
    s.require(s.crowd.status["archive"]["epoch"] < evidence["epoch"]["number"], "the archive is not behind")

    async def last_word() -> dict | None:
        """While it may yet learn that the fork is spent, it asks to be told again."""
        _, answer = await s.crowd.call("archive", "/v1/evidence", json.dumps(evidence))
        await asyncio.sleep(1)
        return None if answer.get("retry") else answer

    answer = await until(last_word, RETURN_S) or {}
    s.expect(answer.get("halted"), f"a node that is behind says of true evidence: {answer}")
    await expect_a_halt(s, "archive", "which is behind")

    net.restart("follower", harm=lambda name: net.wipe(name, part="data/store"))
    await expect_a_halt(s, "follower", "with no store")
    s.crowd.watch(net.follower("heir", ["follower"]).name)
    await expect_a_halt(s, "heir", "which follows it")


@story(cores=2, needs=("sdk",))
async def fork_of_an_old_chain(s: CrowdStage) -> None:
    """After thousands of handovers, one of the feed's nodes holds a fork. It must credit no more, and tell the other (B650)."""
    net = s.net
    net.genesis_options = "--epoch-slots", 1
    await s.open(rate=5, extras=0, size=1, slot_ms=50, blocks=2, followers=False)
    s.crowd.spawn(deposit(s))
    # Without this link, the follower cannot tell the validator.
    async with stand_in(s, "link", "v0", lambda request, data, truth: truth()):
        s.crowd.watch(net.follower("follower", ["link"], relies_on=s.all).name)
        await (feed := Depositor(s, [net.nodes[name].url for name in ("v0", "follower")])).start()
        await s.reach(lambda: s.crowd.epoch > 3_200, 10 * RETURN_S, "the chain is old")
        # Twenty handovers a second are more than a follower is sure to keep up with.
        await approve(s, "v0", {"epoch_slots": 100_000})
        await s.recover("the last handover", least=3, most=5 * RETURN_S, promised=False)
        await feed.catch_up()
        await feed.kill()
        credited = feed.read()["balances"]
        await s.recover("the feed's stop", least=3)
    size = len(json.dumps(await show_a_fork(s, "follower"), separators=(",", ":")))
    s.require(size > MOST_BYTES and credited, f"the evidence has {size} bytes, after {len(credited)} deposits")
    saved = await net.ask("follower", "evidence", "--out", "evidence.json")
    s.expect(saved.returncode == 0, f"the evidence cannot be saved: {saved.stderr}")
    s.require(s.crowd.status["v0"]["phase"] == "running", "the validator knows of the fork already")
    feed.log.unlink()
    await feed.start()
    await until(lambda: feed.process.returncode is not None, 3 * RETURN_S)
    await feed.kill()
    s.note("fork_shown", node="the feed", said=feed.log.read_text()[:2000])
    s.expect(feed.read()["balances"] == credited, "the feed has credited beside a node that had halted")
    await expect_a_halt(s, "v0", "which the feed should tell")
