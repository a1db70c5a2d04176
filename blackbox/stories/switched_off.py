"""Validators share a subnet, and under a third of their machines are switched off. The rest must go on finalizing.

Each has a network namespace of its own, on a bridge that leads nowhere else. All of that vanishes with the story.
"""

import os
import re
import subprocess
import time
from asyncio import sleep
from pathlib import Path

from harness.stage import story

SUBNET = "192.0.2"
SYSCTL = Path(__file__).resolve().parents[2] / "deploy/package/debian/60-tessel.conf"


def ip(*lines, inside=()):
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


async def plug_in(s, node, link_mbit):
    """Returns the process that holds the node's namespace, until its input ends."""
    holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
    await s.reach(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 60, "it is apart"
    )
    node.prefix = ["nsenter", "--net", "--target", str(holder.pid)]
    ip(f"link add {node.name} type veth peer name eth0 netns {holder.pid}", f"link set {node.name} master switch up")
    ip("link set lo up", f"address add {node.host}/24 dev eth0", "link set eth0 up", inside=node.prefix)
    if link_mbit:
        shape = f"tc qdisc add dev eth0 root tbf rate {link_mbit}mbit burst 16k limit 1500k"
        subprocess.run([*node.prefix, *shape.split()], check=True)
        # The clients' answers alone are more than such a link carries, so they leave by a second cable.
        cable = f"{node.name}-api"
        ip(f"link add {cable} type veth peer name eth1 netns {holder.pid}", f"link set {cable} master switch up")
        ip("link set eth1 up", *(f"route add {SUBNET}.{host} dev eth1" for host in (250, 251)), inside=node.prefix)
    # What the package sets, or else Debian 12's default.
    most = [*re.findall(r"wmem_max *= *(\d+)", SYSCTL.read_text()), "212992"][0]
    node.extra = {"LD_PRELOAD": s.net.library("send_buffer"), "WMEM_MAX": most}
    return holder


def is_blocked(node):
    """Whether its sending thread sleeps in the kernel, for room in the socket's buffer."""
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    sender = next(thread for thread in threads if (thread / "comm").read_text().strip() == "udp-send")
    return bool(re.search("sock_alloc_send|sock_wait_for_wmem", (sender / "wchan").read_text()))


@story(cores=4, needs=("root",))
async def switched_off(s, size=10, dead=("v1", "v4", "v7"), rate=3000, seconds=60, link_mbit=None):
    """Three of ten, at the peak load."""
    ip("link add switch type bridge", *(f"address add {SUBNET}.{host}/24 dev switch" for host in (250, 251)))
    ip("link set switch up")
    s.net.subnet, s.net.is_relayed = SUBNET, False
    s.found(size=size)
    s.holders = [await plug_in(s, node, link_mbit) for node in s.net.nodes.values()]
    s.net.start(*s.all)
    await s.begin(rate=0, extras=0)
    s.net.kill(*dead)
    ip(*(f"link set {name} down" for name in dead))
    live = [s.net.nodes[name] for name in s.net.up(s.all)]
    # Linux takes up to a minute to give a neighbour up. This saves that wait.
    for node in live:
        ip("neighbour flush dev eth0", inside=node.prefix)
    s.crowd.rate, since, blocked = rate, time.time(), []
    while time.time() < since + seconds:
        blocked += map(is_blocked, live)
        await sleep(0.1)
    s.note("promised", since=since, after=f"{len(dead)} machines are off", laggards={})
    share = sum(blocked) / len(blocked)
    s.expect(share <= 0.05, f"datagrams for the dead held up those for the living {share:.0%} of the time")
    await s.drain()


@story(cores=4, needs=("root",))
async def slow_uplinks(s):
    """Nobody is off, and each uplink carries 10 Mbit/s, whatever the pace says."""
    await switched_off(s, size=4, dead=(), rate=5000, seconds=30, link_mbit=10)
