"""One node: its home, its address and its process."""

import asyncio
import ctypes
import json
import os
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

UDP_PORT, HTTP_PORT = 17400, 17480
TRACED = re.compile(
    rb'(?m)^\{"at":\d+,"event":"(?:sent|proposed|started|resumed|record_lost|distrusted|reported|skipped|invalid'
    rb'|accepted|accepted_skip|kept|recorded|voted_to_skip|entered)".*\}$'
)
LIBC = ctypes.CDLL(None)
PUNCH_HOLE = 3


@dataclass
class Node:
    name: str
    # The validator whose key it holds, if the relay carries its datagrams.
    number: int | None
    home: Path
    host: str
    program: Path
    # Added to its environment, and put before its command, at its next start.
    extra: dict[str, Any] = field(default_factory=dict)
    prefix: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None
    # Whether its story judges how it ends, in place of the checks.
    may_end: bool = False
    # The exit status of its last life, if that ended by itself.
    code: int | None = None
    throttle: asyncio.Task[None] | None = None
    paused: bool = False
    log_from: int = 0
    trace_read: int = 0
    ended_round: int = 0
    votes: set[bytes] = field(default_factory=set)

    @property
    def url(self) -> str:
        return f"http://{self.host}:{HTTP_PORT}"

    @property
    def udp(self) -> str:
        return f"{self.host}:{UDP_PORT}"

    @property
    def place(self) -> int:
        return int(self.host.rpartition(".")[2]) - 1

    @property
    def data(self) -> Path:
        return self.home / "data"

    def configure(self, **settings: str | int | bool | list[str] | None) -> None:
        """Changes keys of its config. A new one goes at the top, and one that is None is taken out."""
        text = (config := self.home / "config.toml").read_text()
        for key, value in settings.items():
            line = "" if value is None else f"{key} = {json.dumps(value)}\n"
            old = re.search(rf"(?m)^{key} = (\[[^]]*\]|.*)\n", text)
            text = text.replace(old[0], line, 1) if old else line + text
        config.write_text(text)

    def log(self) -> list[str]:
        """The lines since its last start."""
        return (self.home / "node.log").read_bytes()[self.log_from :].decode(errors="replace").splitlines()

    def last_words(self) -> str:
        return "\n".join(self.log()[-3:])[-600:]

    def peak_mb(self) -> int:
        """The most memory that it has had. It is 0 if the node has just ended."""
        status = Path(f"/proc/{self.process.pid}/status").read_text() if self.process else ""
        return int(found[1]) // 1000 if (found := re.search(r"VmHWM:\s*(\d+)", status)) else 0

    def new_events(self) -> Iterator[dict[str, Any]]:
        """What it has traced since the last call, each with the round `during` which that happened."""
        if not (trace := self.home / "trace.jsonl").exists():
            return
        with open(trace, "r+b") as file:
            file.seek(self.trace_read)
            lines, newline, _ = file.read().rpartition(b"\n")
            self.trace_read += len(lines + newline)
            if not os.environ.get("KEEP_TRACES") and lines:
                LIBC.fallocate(file.fileno(), PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(self.trace_read))
        for found in TRACED.finditer(lines):
            event = json.loads(found[0])
            if event["event"] == "started":
                self.ended_round = 0
            elif event["event"].startswith("accepted"):
                self.ended_round = max(self.ended_round, round_of(event))
            elif event["event"] == "sent":
                if (text := found[0].partition(b",")[2]) in self.votes:
                    event["event"] = "repeated"
                self.votes.add(text)
            yield event | {"during": self.ended_round + 1}


def round_of(event: dict[str, Any]) -> int:
    return (event.get("checkpoint") or event.get("vote", {}).get("target") or event)["round"]
