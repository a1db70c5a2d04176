"""Stories of followers whose upstreams are honest, and out of reach or behind."""

import time
from asyncio import sleep

from harness.node import HTTP_PORT
from harness.stage import story, until


@story(cores=0.5)
async def silent_name(s, restarts=False):
    """A follower names three upstreams. One goes off the net with its name servers. The follower must go on serving."""
    await s.open(rate=20, size=4, extras=0, followers=False)
    names = [f"{'silent' if name == 'v0' else 'sound'}.{s.net.nodes[name].host}.test" for name in s.all[:3]]
    urls, switch = [f"http://{name}:{HTTP_PORT}" for name in names], s.net.folder / "silent"
    node = s.net.follower("follower", urls, start=False, relies_on=s.all[1:3])
    node.extra = {"LD_PRELOAD": s.net.library("names"), "SILENT_FILE": switch}
    s.net.start("follower")
    s.crowd.watch("follower")
    await s.recover("a new follower")
    switch.touch()
    s.net.kill("v0")
    for turn in range(15):
        began = time.time()
        if restarts and turn == 3:
            s.net.restart("v1", "v2")
        status, answer = await s.crowd.call("follower", "/v1/blocks/1", timeout=5)
        s.expect(status == 200, f"a read of a block gave {status} {answer.get('code')}")
        lag = s.height() - s.crowd.status["follower"]["height"]
        s.expect(lag <= 20, f"it fell {lag} blocks behind two healthy upstreams")
        await sleep(began + 4 - time.time())
    word = await s.crowd.submit("follower", s.crowd.sign(s.crowd.spare.pop()), 20_000)
    s.expect(word == "finalized", f"a payment through it is {word}")
    await s.drain()


@story(cores=0.5)
async def silent_name_restarted(s):
    """The same, and the other two restart once, so that the follower has to connect to them again."""
    await silent_name(s, restarts=True)


@story(cores=0.5)
async def ready_with_a_slow_clock(s):
    """A follower whose clock is ten minutes behind loses its upstream. /ready must turn to 503 after five slots."""
    await s.open(rate=0, size=1, slot_ms=1000, extras=0, followers=False)
    s.net.follower("follower", s.all, start=False)
    s.net.loosen_clocks("follower")
    s.net.set_clock(-600, "follower")
    s.net.start("follower")
    s.crowd.watch("follower")

    async def is_ready():
        return (await s.crowd.call("follower", "/ready"))[0] == 200

    await s.reach(lambda: s.crowd.status["follower"].get("height", 0) > 5, 60, "the follower has blocks")
    await s.reach(is_ready, 60, "the follower is ready")
    s.net.kill("v0")
    await sleep(20)
    s.expect(not await is_ready(), "/ready is a 200, and nothing has been final for 20 slots")


@story(cores=1)
async def upstream_gains_old_blocks(s):
    """A new follower's only upstream is cut off, and two blocks later so is another validator. Then those two find each
    other, and the upstream gains the two blocks. That is no sign of the chain."""
    await s.open(rate=20, extras=0, followers=False)
    s.crowd.targets, height = s.all[2:], lambda name: s.crowd.status[name].get("height", 0)
    for name, blocks in ("v0", 2), ("v1", 10):
        s.net.split([name], s.all)
        await s.reach(s.grown(blocks + 1), 60, "the chain goes on")
    s.net.follower("follower", ["v0"])
    s.note("excused_nothing", node="follower")
    s.crowd.watch("follower")
    await s.reach(lambda: height("follower") == height("v0"), 60, "the follower has reached its upstream")
    s.net.link(s.all[:2], s.all[:2], s.net.delay)
    await s.reach(lambda: height("follower") == height("v1"), 60, "the upstream has gained blocks")

    async def answers():
        return (await s.crowd.call("follower", f"/v1/accounts/{s.net.wallets[0].address}"))[0] == 200

    s.expect(not await until(answers, 20), "it gave a balance from before its start")
    s.net.heal()
    await s.drain()
