"""Stories of upstreams that lie or are cut off."""

from asyncio import sleep
from contextlib import asynccontextmanager, suppress

from aiohttp import web

from harness.crowd import BROKEN
from harness.node import HTTP_PORT, Node
from harness.stage import story


@asynccontextmanager
async def stand_in(s, name, source, answer):
    """Opens a URL under a name that nodes can follow. `answer` gets each request, and a call that passes it on."""
    host = f"{s.net.subnet}.{200 + len(s.net.stand_ins)}"
    s.net.stand_ins[name] = Node(name, None, None, host, None)

    async def serve(request):
        data = await request.read()

        async def truth():
            url = s.net.nodes[source].url + request.url.path_qs
            async with s.crowd.quiet.request(request.method, url, data=data or None) as reply:
                return web.Response(status=reply.status, body=await reply.read(), content_type=reply.content_type)

        with suppress(*BROKEN):
            return await answer(request, data, truth)
        return web.Response(status=502)

    runner = web.ServerRunner(web.Server(serve, handler_cancellation=True), shutdown_timeout=0.1)
    await runner.setup()
    await web.TCPSite(runner, host, HTTP_PORT).start()
    try:
        yield s.net.stand_ins[name].url
    finally:
        await runner.cleanup()


async def drip(request, megabytes):
    """An answer that begins with much white space, and never ends."""
    await (reply := web.StreamResponse()).prepare(request)
    await reply.write(b" " * (megabytes * 10**6))
    while True:
        await sleep(1)
        await reply.write(b" ")


@story(cores=1)
async def lying_upstream(s):
    """A follower returns with an empty or an old disk, many times. Its honest upstream is 100 ms away, and the other lies."""
    await s.open(rate=100, size=4, slot_ms=2000, extras=2, followers=False)
    lie = "nothing"

    async def far(request, data, truth):
        await sleep(0.1)
        return await truth()

    async def hostile(request, data, truth):
        if lie == "drip":
            return await drip(request, 1)
        reply = await truth()
        body = bytearray(reply.body or b"")
        if lie == "flip" and body:
            body[s.rng.randrange(len(body))] ^= 1 << s.rng.randrange(8)
        reply.body = {"cut": body[: len(body) // 2], "noise": s.rng.randbytes(300)}.get(lie, body)
        return reply

    # Whatever the liar does not spoil is from the past, since its source is cut off.
    s.net.split(["v3"], s.all)
    async with stand_in(s, "far", "v0", far), stand_in(s, "liar", "v3", hostile):
        s.net.follower("follower", ["liar", "far"], keep_bodies=21600, relies_on=["v0"])
        s.crowd.watch("follower")
        s.crowd.targets = well = [*s.all[:3], "follower"]
        await s.recover("one is cut off", well, least=3)
        s.net.back_up("follower")
        await sleep(6)
        for lie in ["nothing", "flip", "cut", "noise", "drip", "nothing", "flip", "nothing"] * 2:
            s.net.kill("follower")
            s.rng.choice([s.net.wipe, s.net.restore])("follower")
            s.net.start("follower")
            if not await s.recover(f"a follower returns, and its liar's trick is {lie}", well, blocks=1):
                break
        s.net.heal()
        await s.drain()


@story(cores=1)
async def cut_off_upstream(s):
    """A follower returns with an empty disk. One upstream is cut off from the chain, and the other is paused for 30 s."""
    await s.open(rate=50, extras=1, followers=False)
    s.net.follower("follower", s.all[:2], keep_bodies=21600)
    s.note("excused_nothing", node="follower")
    s.crowd.watch("follower")
    s.net.split(["v0"], s.all)
    await s.recover("one is cut off", s.all[1:], least=12)
    s.net.kill("follower")
    s.net.wipe("follower")
    s.net.pause("v1")
    s.net.start("follower")
    await sleep(30)
    s.net.resume("v1")
    s.net.heal()
    await s.recover("both upstreams are well")
    await s.drain()


@story(cores=1)
async def upstream_in_the_past(s):
    """All that a follower's one upstream hears is 30 s old. The follower returns with no disk, and a clock as far behind."""
    await s.open(rate=20, size=4, extras=0, followers=False)
    s.net.follower("follower", ["v3"], keep_bodies=21600)
    s.crowd.watch("follower")
    s.crowd.targets = well = s.all[:3]
    await s.recover("a follower")
    s.net.kill("follower")
    s.net.wipe("follower")
    s.net.link(well, ["v3"], (30, 30))
    await s.recover("one hears everything late", well, least=36)
    s.note("excused_nothing", node="follower")
    s.net.loosen_clocks("follower")
    s.net.set_clock(-30, "follower")
    s.net.start("follower")
    before = s.crowd.status["v3"]["height"]
    await s.recover("the follower is in the past", well, least=20)
    if s.crowd.status["v3"]["height"] < before + 3:
        s.note("missed", why="the upstream did not go through the old blocks")
    s.net.kill("follower")
    s.net.heal()
    await s.drain()
