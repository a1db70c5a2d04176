"""Stories of clients that send garbage or come in crowds, and of a log that nobody reads."""

import asyncio
import json
import os
import resource
import time
from asyncio import sleep
from collections import Counter
from contextlib import suppress

from harness.accuser import evidence
from harness.crowd import BROKEN
from harness.node import HTTP_PORT
from harness.stage import story

BODY_BYTES = 4 << 20


def rubbish(rng):
    """Bodies of up to 4 MiB, each of a shape that grows in a parser."""
    room = BODY_BYTES - 200
    for unit in b"[" * 120 + b"]" * 120 + b",", b"[],", b"0,", b'{"a":{}},', b'"",':
        filling = unit * (room // len(unit))
        yield b'{"charges":[{"offence":{"x":[' + filling + b"0]}}]}"
        yield b'{"transfers":[' + filling + b"0]}"
    yield b'{"charges":[{"offence":{' + b"".join(b'"%x":0,' % key for key in range(room // 11)) + b'"":0}}]}'
    yield b"[" * room
    yield rng.randbytes(room)


def filled(head, item, tail):
    return head + item * ((BODY_BYTES - len(head) - len(tail)) // len(item)) + tail


def false_evidence(s):
    """Nests, lists that are as dense as a node lets through, and files that are well formed."""
    vote = {"kind": "finalize", "target": {"round": 1, "hash": "00" * 32}}
    vote = {"vote": vote, "signers": "01", "signature": "00" * 96}
    offence = json.dumps({"kind": "votes", "first": vote, "second": vote}).encode()
    head = json.dumps(evidence(s.net.genesis, [])).encode().removesuffix(b"]}")
    charge = b'{"culprits":[0],"offence":' + offence + b"}"
    items = [b"[" * 120 + b"]" * 120 + b",", b'{"":{"":[0,0,0,0,0,0,0]}},'.ljust(193), b'{"":0},'.ljust(65)]
    return [filled(b'{"charges":[{"offence":{"x":[', item, b"0]}}]}") for item in items] + [
        filled(head, charge + b",", charge + b"]}"),
        filled(head + b'{"culprits":[', b"0,", b'0],"offence":' + offence + b"}]}"),
    ]


async def send(http, url, body):
    with suppress(*BROKEN):
        async with asyncio.timeout(20), http.post(url, data=body) as reply:
            return reply.status


@story(cores=1)
async def garbage(s):
    """Anyone hands in garbage as evidence, and sends it to every other route that takes a body, two at a time."""
    await s.open(rate=100, size=4)
    await s.recover("a light load", least=4)

    for host, name in enumerate(["v0", "follower"], 240):
        before, taken = s.net.nodes[name].peak_mb(), []
        async with s.crowd.session(host) as http:
            for body in [*rubbish(s.rng), *false_evidence(s)]:
                for route in "evidence", "transfers", "transfers/batch", "failures", "sync":
                    url = f"{s.net.nodes[name].url}/v1/{route}"
                    statuses = await asyncio.gather(send(http, url, body), send(http, url, body))
                    taken += [f"{route} gave {each}" for each in statuses if each in (200, 500)]
                # Its allowance comes back.
                await sleep(1)
        s.note("garbage", node=name, grown_mb=s.net.nodes[name].peak_mb() - before, taken=taken)
        await s.recover(f"garbage at {name}")
    await s.drain()


@story(cores=2)
async def garbage_from_many(s):
    """200 addresses each hand in the longest false evidence of every shape."""
    await s.open(rate=20, size=1, extras=0, followers=False)
    node, bodies = s.net.nodes["v0"], false_evidence(s)
    before = node.peak_mb()

    async def stranger(host):
        async with s.crowd.session(host) as http:
            return [await send(http, node.url + "/v1/evidence", body) for body in bodies]

    s.remark(Counter(each for answers in await asyncio.gather(*map(stranger, range(30, 230))) for each in answers))
    # The guide's machine has 1 GB, of which a loaded node uses 250 MB. Half of it must stay free.
    s.expect((grown := node.peak_mb() - before) <= 250, f"they took {grown} MB")
    await s.drain()


def post(path, body, length=None):
    return f"POST {path} HTTP/1.1\r\nHost: x\r\nContent-Length: {length or len(body)}\r\n\r\n".encode() + body


def get(path, more=""):
    return f"GET {path} HTTP/1.1\r\nHost: x\r\n{more}\r\n".encode()


def requests(s):
    """The usual ones, and those that are costly, malformed or too long."""
    one, *many = (s.crowd.texts[number].encode() for number in s.rng.sample(s.crowd.paid, 1001))
    usual = [get("/v1/feed/stream?after=0"), get("/v1/feed?after=0&wait_ms=60000"), get("/v1/status"), get("/metrics")]
    usual += [get(f"/v1/transfers/{'ab' * 32}?wait_ms=60000"), get(f"/v1/accounts/{s.net.wallets[0].address}/proof")]
    bad = [post("/v1/transfers/batch", b'{"transfers":[' + b",".join(many) + b"]}")]
    bad += [post("/v1/transfers/stream", (one + b"\n") * 300)]
    bodies = [b"[" * 900_000, b'{"transfers":[' + b"{}," * 300_000 + b"{}]}", b'"' + b"a" * 5_000_000]
    for route in "transfers", "transfers/batch", "transfers/stream", "failures", "evidence", "sync":
        bad += [post(f"/v1/{route}", body) for body in (*bodies, s.rng.randbytes(3000), b"1e999999", b"")]
        bad += [post(f"/v1/{route}", b"{", 2**62), post(f"/v1/{route}", b" " * 900_000, 10**6)]
    bad += [
        post("/v1/sync", bytes([a, b]) + b"\xff" * size) for a in range(9) for b in range(7) for size in (2, 4, 7, 8)
    ]
    paths = ["/v1/blocks/N", "/v1/blocks/1/summary?from=N", "/v1/blocks/N/summary", "/v1/headers/N?after=N", "/block/N"]
    paths += [
        "/v1/headers/N?after=0",
        "/v1/feed?after=N&limit=255",
        "/v1/feed/stream?after=N&wait_ms=N",
        "/validator/N",
    ]
    bad += [get(path.replace("N", it)) for path in paths for it in ("0", "4294967295", "4294967296", "-1", "1e3")]
    bad += [get("/" + "a" * 100_000), get("/v1/status", "X: y\r\n" * 5000), b"GET /", s.rng.randbytes(100)]
    return [*usual, post("/v1/transfers", one)], bad


@story(cores=3)
async def api_flood(s):
    """Ten times the API's usual clients, a tenth of them bad, at a needed validator with 1 GB and 1,024 files."""
    s.found(size=4)
    node, codes = s.net.nodes["v0"], Counter()
    node.prefix = ["prlimit", f"--data={10**9}", "--nofile=1024:"]
    s.net.start(*s.all[:3])
    await s.begin(rate=500, extras=0)
    s.waive("feed_streams_keep_up", "waiters_are_told", why="the flood comes from the process that reads those")
    await s.reach(lambda: len(s.crowd.paid) > 8000, 60, "there is some history")
    (usual, bad), s.crowd.targets = requests(s), s.all[1:3]

    async def ask(host, request, patience, hold=0):
        """Holds the connection after the first line, and reads no more."""
        writer = None
        try:
            async with asyncio.timeout(patience):
                reader, writer = await asyncio.open_connection(node.host, HTTP_PORT, local_addr=(host, 0))
                writer.write(request)
                codes[(await reader.readline())[9:12].decode(errors="replace") or "closed"] += 1
                await sleep(hold)
        except (OSError, ValueError):
            codes["reset or cut short"] += 1
        finally:
            if writer:
                writer.transport.abort()

    # This process may have fewer files than clients, and needs some for its crowd and the traces.
    files = asyncio.Semaphore(resource.getrlimit(resource.RLIMIT_NOFILE)[0] - 500)

    async def client(number):
        while await sleep(s.rng.uniform(0, 5), time.time() < since + 40):
            request = s.rng.choice(bad if s.rng.random() < 0.1 else usual)
            async with files:
                await ask(f"{s.net.subnet}.{number % 240 + 8}", request, 20, s.rng.uniform(5, 20))
                # Its socket closes in the loop's next turn.
                await sleep(0)

    for request in bad:
        await ask(f"{s.net.subnet}.7", request, 0.5)
    since = time.time()
    await asyncio.gather(*map(client, range(20_480)))
    s.note("promised", since=since, after="a flood", laggards={})
    s.remark(f"answers {dict(codes)}, and a peak of {node.peak_mb()} MB")
    s.expect(not codes["500"], f"{codes['500']} requests got a 500")
    await s.drain()


@story(cores=0.5)
async def preflight(s):
    """A wallet in a browser posts JSON. The browser first asks with OPTIONS, and sends nothing unless that succeeds."""
    await s.open(rate=0, size=1, slot_ms=400, extras=0, followers=False)
    asked = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "content-type,prefer"}
    url = s.net.nodes["v0"].url + "/v1/transfers"
    async with s.crowd.quiet.options(url, headers=asked | {"Origin": "https://wallet.example"}) as reply:
        allowed = reply.headers.get("Access-Control-Allow-Headers", "").lower()
        is_allowed = allowed == "*" or ("content-type" in allowed and "prefer" in allowed)
        s.expect(reply.ok and is_allowed, f"the preflight got {reply.status}, and allows {allowed!r}")


@story(cores=0.5)
async def blocked_log(s):
    """Whatever reads a validator's log stops, and the pipe fills. It goes on finalizing, and SIGTERM still ends it."""
    await s.open(rate=20, size=4, extras=0, followers=False)
    s.net.kill("v3")
    _, pipe = os.pipe()
    s.net.start("v3", log=pipe)
    await s.recover("a restart")
    # Opened anew, so that only this end never waits. It stands for the quarter of an hour of lines that would fill it.
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(filler, b".")
    await s.recover("the pipe is full", s.all[:3], least=12)
    lag = s.height() - s.crowd.status["v3"]["height"]
    s.expect(lag <= 3, f"it has fallen {lag} blocks behind")
    began = time.time()
    await s.net.terminate("v3")
    s.expect(time.time() - began < 4, "it does not end on SIGTERM")
    await s.drain()
