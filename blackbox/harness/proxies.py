"""The network between the validators: one UDP socket for each direction of each pair."""

import asyncio
import random
import struct
from contextlib import closing, suppress


class Relay:
    def __init__(self, nodes):
        self.nodes = nodes
        self.heal()

    def heal(self):
        self.blocked, self.delay, self.loss, self.repeat = set(), (0, 0), 0, 0

    def mute(self, speakers, listeners):
        self.blocked |= {(a, b) for a in speakers for b in listeners}

    def split(self, one, other):
        self.mute(one, other)
        self.mute(other, one)

    async def link(self, host, sender, number):
        """Opens the address at which `sender` reaches whoever holds the key of validator `number`."""
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_datagram_endpoint(lambda: Link(self, sender, number), local_addr=(host, 0))
        return "{}:{}".format(*transport.get_extra_info("sockname"))


class Link(asyncio.DatagramProtocol):
    def __init__(self, relay, sender, number):
        self.relay, self.sender, self.number = relay, sender, number

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, _):
        relay = self.relay
        for node in relay.nodes.values():
            if node.number != self.number or (self.sender, node.name) in relay.blocked or random.random() < relay.loss:
                continue
            for _ in range(1 + (random.random() < relay.repeat)):
                delay = random.uniform(*relay.delay)
                asyncio.get_running_loop().call_later(delay, self.transport.sendto, data, node.udp)


async def gag(host, upstream):
    """Opens a URL that leads to `upstream`, but drops each connection on which evidence is handed in."""
    return await proxy(host, upstream, lambda data: b"POST /v1/evidence" in data)


async def proxy(host, upstream, forbidden):
    async def pipe(reader, writer):
        with closing(writer), suppress(OSError):
            while (data := await reader.read(1 << 16)) and not forbidden(data):
                writer.write(data)
                await writer.drain()

    async def serve(reader, writer):
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            answers, requests = await asyncio.open_connection(*upstream)
            await asyncio.gather(pipe(reader, requests), pipe(answers, writer))

    server = await asyncio.start_server(serve, host, 0)
    return "http://{}:{}".format(*server.sockets[0].getsockname())


def asks_only_before(request, round):
    """Whether a follower asks only for headers before this round. No document gives this layout, which is Borsh."""
    _, found, rest = request.partition(b"\6\0")
    if not found or len(rest) < 9 or len(rest) != 5 + 4 * int.from_bytes(rest[1:5], "little"):
        return False
    return all(asked < round for (asked,) in struct.iter_unpack("<I", rest[5:]))


class Censor:
    """A URL that leads to an upstream, but drops each request for the headers before `round`."""

    def __init__(self, round):
        self.round = round

    async def open(self, host, upstream):
        return await proxy(host, upstream, lambda data: asks_only_before(data.rpartition(b"\r\n\r\n")[2], self.round))
