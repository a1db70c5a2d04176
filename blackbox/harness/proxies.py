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
    """Whether a follower asks only for headers before this round.

    No document gives this layout. It is `Request::Pieces` with `Source::Headers` and its two flags, in Borsh."""
    count, rounds = int.from_bytes(request[4:8], "little"), request[8:]
    if not request.startswith(b"\6\0") or not rounds or len(rounds) != 4 * count:
        return False
    return all(asked < round for (asked,) in struct.iter_unpack("<I", rounds))


class Censor:
    """A URL that leads to an upstream, but drops each request for the headers before `round`."""

    def __init__(self, round):
        self.round, self.dropped = round, 0

    def forbids(self, data: bytes) -> bool:
        is_forbidden = asks_only_before(data.rpartition(b"\r\n\r\n")[2], self.round)
        self.dropped += is_forbidden
        return is_forbidden

    async def open(self, host, upstream):
        return await proxy(host, upstream, self.forbids)
