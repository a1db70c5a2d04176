"""Stories in which one of a node's calls to its disk fails, takes long, or is its last."""

from asyncio import sleep
from collections import Counter

from harness.crowd_stage import CrowdStage
from harness.stage import story, until


def start_faulty(s, name, **fault):
    """For this life it runs under faults/disk_calls.c, and `do="kill"` sets FAULT_DO."""
    node = s.net.nodes[name]
    node.extra = {f"FAULT_{key.upper()}": str(value) for key, value in fault.items()}
    node.extra["LD_PRELOAD"], node.may_end = s.net.library("disk_calls"), True
    s.note("fault", action="damage", node=name, by=f"{fault['do']} at a call")
    s.net.start(name)
    node.extra = {}


def end_fault(s, name):
    s.net.kill(name)
    s.net.nodes[name].may_end = False
    s.note("fault", action="repair", node=name)
    # It must then have all that it has shown, as after a reboot.
    s.note("fault", action="lose_cache", node=name, pages=0)


def faults_met(node):
    return sum("FAULT" in line for line in node.log())


async def with_a_follower(s, rate, slot_ms=400, start=True, **settings):
    await s.open(rate=rate, size=1, slot_ms=slot_ms, extras=0, followers=False, era_blocks=64)
    s.crowd.targets = s.all
    node = s.net.follower("follower", s.all, start=start, **settings)
    s.crowd.watch("follower")
    return node


async def live_with_faults(s, node, kinds, after_cut=None):
    lives = Counter()
    for _ in range(40):
        kind = s.rng.choice(kinds)
        # A start makes about twenty calls that write, and up to thousands that read.
        calls = s.rng.choice([30, 400]) * (20 if kind == "unread" else 1)
        start_faulty(s, node.name, do=kind, path=node.data, mount=node.data, at=s.rng.randrange(1, calls))
        has_ended = await until(lambda: not node.process, 3)
        end_fault(s, node.name)
        s.expect(faults_met(node) or not has_ended, f"it ended with no fault: {node.last_words()}")
        alarms = [line for line in node.log() if "gone back" in line or "damaged" in line]
        s.expect(not alarms, f"in a life with {kind}, it says {alarms[:1]}")
        lives[kind if faults_met(node) else "a plain kill"] += 1
        if kind == "cut":
            after_cut()
    s.remark(f"its lives ended so: {dict(lives)}")
    s.net.start(node.name)
    s.expect(await s.recover("forty lives", most=120), f"it does not run again: {node.last_words()}")
    await s.drain()


@story(cores=2)
async def any_call(s):
    """In each life of a follower under load, a call of its disk that is drawn afresh fails, or is its last.

    It must start again by itself each time, with every block that it had shown."""
    node = await with_a_follower(s, 1000, start=False, keep_bodies=100)
    await live_with_faults(s, node, ["kill", "enospc", "eio", "unread"])


@story(cores=1)
async def failed_read(s):
    """One read of its store fails as a follower starts. The next start must have all that it had shown.

    That is each of the first hundred in turn, and ever fewer of the thousands that follow."""
    node = await with_a_follower(s, 1000)
    await sleep(10)
    await s.drain()
    s.net.kill(*s.all)
    await sleep(2)
    at = 0
    while at := at + s.rng.randint(1, 1 if at < 100 else at // 10):
        s.net.kill("follower")
        start_faulty(s, "follower", do="unread", path="/data/store", at=at)
        await s.first_word("follower", seconds=60)
        end_fault(s, "follower")
        if not faults_met(node):
            break
        s.expect(await s.first_word("follower", seconds=60), f"read {at} failed, and then: {node.last_words()}")
    s.require(at > 1, "no read failed")
    s.remark(f"a start makes under {at} reads")


@story(cores=2)
async def kill_in_a_snapshot(s):
    """A node is killed as it is about to save a large snapshot, and then as it is about to sync one. It must go on."""
    await s.open(rate=200, size=1, slot_ms=400, extras=0, followers=False, idle_wallets=100_000)
    for call in "create", "sync":
        s.net.kill("v0")
        start_faulty(s, "v0", do="stall", path="snapshot", op=call, seconds=10)
        await s.reach(lambda: faults_met(s.net.nodes["v0"]), 240, "it saves a snapshot")
        await sleep(1)
        end_fault(s, "v0")
        s.net.start("v0")
        s.expect(await s.recover(f"a kill before a snapshot's {call}", blocks=100, most=40), "it writes no more blocks")
    await s.drain()


@story(cores=2)
async def hung_eras(s: CrowdStage) -> None:
    """The only validator is restarted while each call on a file of its disk of eras hangs. It must pay meanwhile."""
    await s.open(rate=100, size=1, slot_ms=400, extras=0, followers=False)
    node = s.net.nodes["v0"]
    (disk := node.home / "disk").mkdir()
    node.configure(eras=str(disk))
    s.net.restart("v0")
    await s.reach(s.grown(600), 240, "it has two snapshots")
    for _ in range(2):
        s.net.kill("v0")
        start_faulty(s, "v0", do="stall", path="store/eras/", seconds=3600)
        s.expect(await s.recover("a start without it", blocks=50, promised=False), f"it stands: {node.last_words()}")
        s.require(faults_met(node), "no call hung")
    s.expect(await until(lambda: len(list((node.data / "store/log").iterdir())) == 1, 60), "its log is not folded")
    end_fault(s, "v0")
    s.net.start("v0")
    await s.drain()
    s.expect(s.crowd.status["v0"]["history_start"] == 1, "it has lost blocks")


@story(cores=3)
async def busy_disk(s):
    """While a new archive catches up, each file that it makes takes ten seconds, in four spells. Nothing fails.

    Afterwards it must go on putting its memory on the disk."""
    node = await with_a_follower(s, 4000, slot_ms=50, start=False, archive=True)
    await s.reach(lambda: s.height() > 4000, 400, "the chain is long")
    start_faulty(
        s, "follower", do="stall", op="create", path="/store/", seconds=10, armed=(armed := node.home / "armed")
    )
    s.note("fault", action="slow_disk", node="follower")
    await s.reach(lambda: s.crowd.status["follower"].get("height", 0) > 200, 100, "the archive catches up")
    for spell in range(4):
        armed.touch()
        has_begun = await until(lambda spell=spell: faults_met(node) > spell, 30)
        armed.unlink()
        await sleep(11 * bool(has_begun))
    s.require(faults_met(node), "it made no file")
    s.note("fault", action="quick_disk", node="follower")
    before = set(node.data.rglob("*"))
    s.expect(await until(lambda: set(node.data.rglob("*")) - before, 32), "it made no new file in 32 s")
    s.remark(f"it took {node.peak_mb()} MB at most")
    end_fault(s, "follower")
    s.net.start("follower")
    await s.recover("a restart", most=120)
    await s.drain()
