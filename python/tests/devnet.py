"""A real chain for the tests, run by the program that $TESSEL names."""

import atexit
import faulthandler
import json
import os
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import tessel


def command(*arguments: str | int | Path, **environment: str) -> str:
    line = [os.environ["TESSEL"], *map(str, arguments)]
    done = subprocess.run(line, env=os.environ | environment, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout.strip()


class Devnet:
    def __init__(self, folder: Path) -> None:
        self.genesis = folder / "genesis.json"
        self.urls: list[str] = json.loads((folder / "nodes.json").read_text())
        self.chain = tessel.Chain.load(self.genesis)
        self.client = tessel.Client(self.chain, self.urls)

    def send(self, *arguments: str | int | Path) -> None:
        command("send", "--node", self.urls[0], "--genesis", self.genesis, "--timeout", 600, *arguments)


@cache
def shared() -> Devnet:
    """It is started once, in the folder `devnet`. Its epochs are short, so that receipts and cursors cross handovers."""
    # A call that keeps the interpreter's lock, or cannot be interrupted, hangs its test.
    faulthandler.dump_traceback_later(900, exit=True)
    line = [os.environ["TESSEL"], "devnet", "--validators", "4", "--slot-ms", "1000", "--epoch-slots", "8"]
    process = subprocess.Popen(line, stdout=subprocess.DEVNULL)
    atexit.register(process.wait)
    atexit.register(process.terminate)
    while not Path("devnet/nodes.json").exists():
        assert process.poll() is None, "the devnet has ended"
        time.sleep(0.1)
    return Devnet(Path("devnet"))


def dev(number: int) -> str:
    return tessel.Wallet.dev(number).address


def new_address() -> str:
    return tessel.Wallet.from_seed(os.urandom(32)).address


def await_handover() -> None:
    while json.load(urllib.request.urlopen(shared().urls[0] + "/v1/status"))["epoch"] == 0:
        time.sleep(0.2)


@contextmanager
def silent_node() -> Iterator[tuple[str, socket.socket]]:
    """It takes connections, and never answers."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"http://127.0.0.1:{server.getsockname()[1]}", server


def answer_to(path: str) -> bytes:
    return bytes(urllib.request.urlopen(shared().urls[0] + path).read())


@contextmanager
def node_with(answer: Callable[[str], bytes]) -> Iterator[str]:
    """It answers each GET by its path."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(OSError):
                self.wfile.write(b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n" + answer(self.path))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
