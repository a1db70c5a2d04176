"""Stories of what operators do with a validator's key: move it, run it twice, and lose its record."""

import time
from asyncio import sleep

from harness.stage import RETURN_S, story, until


async def refusal(s, name):
    """Starts a node that must refuse to, and returns what it says."""
    node = s.net.nodes[name]
    node.may_end = True
    s.net.start(name)
    await until(lambda: not node.process, RETURN_S)
    s.expect(node.code and not any("started" in line for line in node.log()), f"{name} does not refuse to start")
    s.net.kill(name)
    return "\n".join(node.log())


async def address_of(s, number, asked):
    """Where a node says that a validator has moved to."""
    rows = (await s.get(asked, "/v1/validators")).get("validators")
    return rows and rows[number]["moved_to"]


def start_watched(s, name):
    s.net.start(name)
    s.crowd.watch(name)


@story(cores=2)
async def relocation(s):
    """A validator moves under load, and no slot is missed. Peers that were down, wiped or restarted all find it."""
    await s.open(rate=500, extras=0, followers=False)
    first = s.height()
    await s.net.terminate("v1")
    began = time.time()
    await s.net.terminate("v0")
    s.net.history("export", "v0")
    s.expect("was exported" in await refusal(s, "v0"), "the old copy does not say why it refuses")
    moved = s.net.nodes[s.net.copy_key("v0", "moved", is_announced=True)]
    s.net.history("import", "moved", of="v0")
    start_watched(s, "moved")
    await s.await_vote("moved")
    s.expect((took := time.time() - began) < 60, f"its vote counted again only {took:.0f} s after it stopped")

    async def learns(peer):
        async def knows():
            return await address_of(s, 0, peer) == moved.udp

        s.net.start(peer)
        s.expect(await until(knows, RETURN_S), f"{peer} does not know where v0 has moved to")

    await learns("v1")
    await s.await_vote("v1")
    await s.net.terminate("v3")
    s.net.wipe("v3")
    await learns("v3")
    await s.await_vote("v3")
    # The mover is frozen, so that it cannot bear out what anyone says of it.
    await s.net.terminate("v2")
    s.net.pause("moved")
    await learns("v2")
    s.net.resume("moved")
    await s.drain()
    await s.expect_every_slot("v4", first)


@story(cores=2)
async def second_copy(s):
    """A key is started a second time, and gets nowhere until the first machine hangs. That one then wakes, and stops."""
    await s.open(rate=500, extras=0, followers=False)
    s.waive("keeps_its_record", why="the first copy is shown the second's votes")
    first, height = s.net.nodes["v0"], s.height()
    await s.net.terminate("v0")
    s.net.start("v0")
    await s.await_vote("v0")
    second = s.net.nodes[s.net.copy_key("v0", "second", is_announced=True)]
    s.crowd.targets = s.all
    start_watched(s, "second")
    complains = await until(lambda: any("send to another address" in line for line in second.log()), RETURN_S)
    s.expect(complains, "the second copy does not say why it gets nowhere")
    s.expect(s.crowd.status["second"].get("phase") == "starting", "the second copy got going beside the first")
    s.expect(await address_of(s, 0, "v1") is None, "a peer left the first copy")

    # One peer misses the takeover, and stays with the first.
    await s.net.terminate("v6")
    s.net.pause("v0")
    await s.await_vote("second")
    s.expect(await address_of(s, 0, "v1") == second.udp, "a peer did not follow the second copy")
    first.may_end = True
    s.net.resume("v0")
    s.net.start("v6")
    s.expect(await until(lambda: first.code, RETURN_S), "the first copy does not stop")
    for words in "\n".join(first.log()), await refusal(s, "v0"):
        s.expect("on another machine" in words, f"the first copy does not say why: {words[-300:]}")
    s.crowd.targets = None
    await s.drain()
    await s.expect_every_slot("v4", height)


@story(cores=1)
async def killed_retiring(s):
    """A copy that has proof that its key runs twice must never sign again, even if it is killed just then."""
    await s.open(rate=0, size=4, slot_ms=1000, extras=0, followers=False)
    s.waive("keeps_its_record", "nobody_is_accused", "nodes_come_back", why="one key runs twice")
    s.note("doubled", numbers=[0])
    first, peers = s.net.nodes["v0"], s.all[1:]

    def hears_only(name, deaf):
        s.net.heal()
        s.net.mute(peers, [deaf])
        return s.reach(lambda: s.crowd.status[name].get("phase") == "running", 60, f"{name} runs")

    # Only a copy that has joined a live chain can be sure that a vote is not from before its start.
    s.net.kill("v0")
    await sleep(2)
    first.extra, first.may_end = {"LD_PRELOAD": s.net.library("kill_at_retirement")}, True
    await s.first_word("v0", ["running"], 60)
    start_watched(s, s.net.copy_key("v0", "second"))
    await hears_only("second", deaf="v0")
    # Every certificate now needs this key.
    s.net.kill("v3")
    s.require(await s.recover("the second copy is needed", ["second"], blocks=4), "the second copy does not vote")
    await s.first_word("v3", ["running"], 60)
    await hears_only("v0", deaf="second")
    await s.reach(lambda: not first.process, 60, "the first copy notices")
    s.require(first.code < 0, "the kill missed")
    first.extra = {}
    await s.first_word("v0", ["running"], 60)
    s.expect(not first.process, "it had proof that its key runs twice, and runs again")


@story(cores=1)
async def ten_moves(s):
    """A key is moved by the guide ten times, on a chain that needs it and has load. It is never convicted."""
    await s.open(rate=50, size=4, slot_ms=1000, extras=0, followers=False)
    s.net.kill("v3")
    old = "v0"
    for number in range(10):
        await sleep(0.037 * number)
        s.net.kill(old)
        s.net.history("export", old)
        await refusal(s, old)
        new = s.net.copy_key("v0", f"machine-{number}")
        s.net.history("import", new, of=old)
        s.net.heal()
        start_watched(s, old := new)
        s.expect(await s.recover(f"move {number}", blocks=6), "nothing is final after a move")
    await s.drain()


@story(cores=0.5)
async def init_before_the_genesis(s):
    """One of a bare quorum alone has a certificate. Its disk is lost, and `init` runs under a clock before the genesis."""
    s.found(size=4)
    node, up, others = s.net.nodes["v0"], s.all[:3], s.all[1:3]
    s.net.heal((0.3, 0.3))
    s.net.start(*up)
    # Nobody hears its vote for this block, and it hears theirs.
    await s.event(lambda name, event: name != "v0" and event["event"] == "proposed", 120)
    s.net.mute(["v0"], others)
    _, sent = await s.event(lambda name, event: name == "v0" and event["event"] == "sent", 120)
    await sleep(2)
    s.net.kill(*up)
    s.net.wipe("v0")
    (node.home / "config.toml").unlink()
    s.net.loosen_clocks("v0")
    s.net.set_clock(-86_400, "v0")
    early, node.extra = node.extra, {}
    s.net.init(node, "--udp", node.udp, env=early)
    s.net.heal()
    s.net.start(*up)
    await sleep(20)
    # The chain may wait for the fourth.
    s.net.start("v3")
    await s.begin(rate=20, extras=0)
    s.expect(await s.recover(f"v0 has forgotten a vote of round {sent['vote']['target']['round']}"), "it did not go on")


@story(cores=0.5)
async def empty_record(s):
    """A validator's record is empty after a crash, on a healthy chain. Its log claims no stall, and advises nothing risky."""
    await s.open(rate=20, size=4, extras=0, followers=False)
    node = s.net.nodes["v3"]
    # Where in a round it starts may matter.
    for _ in range(3):
        await sleep(s.rng.uniform(2, 4))
        s.net.kill("v3")
        s.note("fault", action="replace_disk", node="v3", by="an empty record")
        (node.data / "signing-record").write_bytes(b"")
        before = s.height()
        s.net.start("v3")
        await sleep(10)
        s.require(s.height() >= before + 5, "the chain did stall")
        advice = [line for line in node.log() if "not advancing" in line or "signer init" in line]
        s.expect(not advice, f"though the chain went on, it says {advice[:1]}")
    await s.drain()
