"""URLs that lead to a node, and drop some requests."""

import asyncio
import struct
from contextlib import closing, suppress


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
