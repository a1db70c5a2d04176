"""Stories on file systems of their own. Nothing is emulated, so they need root. Their mounts end with them."""

import os
import shutil
import subprocess
from asyncio import sleep
from contextlib import suppress

import machine
from harness.stage import story, until
from stories.disk_calls import live_with_faults, with_a_follower


def run(*command, check=True):
    return subprocess.run([*map(str, command)], check=check, capture_output=True, text=True).stdout


def mount(image, folder):
    """Again, if it is mounted, which empties its page cache."""
    folder.mkdir(exist_ok=True)
    if folder.is_mount():
        run("umount", folder)
    run("mount", "-o", "loop", image, folder)


@story(cores=2, needs=("root",))
async def any_cut(s):
    """As `any_call`, on ext4. In half of the lives, that is shut down with no flush at the call that is drawn."""
    node, image = await with_a_follower(s, 1000, start=False, keep_bodies=100), s.net.folder / "image"
    run("truncate", "-s", "1G", image)
    run("mkfs.ext4", "-q", image)
    mount(image, node.data)
    try:
        kinds = ["kill", "enospc", "eio", "unread", *["cut"] * 4]
        await live_with_faults(s, node, kinds, after_cut=lambda: mount(image, node.data))
    finally:
        image.unlink()


@story(cores=1, needs=("root",))
async def thin_volume(s):
    """One sync fails, since ext4's loop device lies on a tmpfs that is full for a moment. The node is started again.

    Linux then shows it pages that never reached the disk, and does not write them again. The node builds on them, and
    gives more receipts. After a clean stop and a clean reboot, they must all still be there."""
    await s.open(rate=500, size=4, extras=0, followers=False)
    node, pool = s.net.follower("archive", s.all, start=False, archive=True), s.net.folder / "pool"
    pool.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", pool)
    run("truncate", "-s", "150M", image := pool / "image")
    run("mkfs.ext4", "-q", "-b", 4096, "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", image)
    # The file system's own tables have their space, so only new data is refused.
    run("fallocate", "-l", "150M", image)
    for line in (line for line in run("dumpe2fs", image).splitlines() if line.startswith("  Free blocks: ")):
        for first, last in (map(int, it.split("-")) for it in line.split(": ")[1].split(", ") if "-" in it):
            run("fallocate", "--punch-hole", "-o", first * 4096, "-l", (last - first + 1) * 4096, image)
    mount(image, node.data)
    s.net.start("archive")
    s.crowd.watch("archive")
    await s.recover("a new archive")

    s.note("fault", action="damage", node="archive", by="a full volume")
    run("dd", "if=/dev/zero", f"of={pool}/filler", "bs=4k", check=False)
    await s.reach(lambda: not node.process, 60, "a write has failed")
    (pool / "filler").unlink()
    # Its supervisor starts it as often as it ends.
    await until(lambda: s.first_word("archive", ["running"]), 30)
    s.note("fault", action="repair", node="archive")
    s.expect(await s.recover("there is room again", blocks=10), f"it does not go on: {node.last_words()}")
    await s.drain()
    await s.net.terminate("archive")
    s.net.kill(*s.all)
    mount(image, node.data)
    s.note("fault", action="lose_cache", node="archive", pages=0)
    s.expect(await s.first_word("archive"), f"after a clean reboot it does not start: {node.last_words()}")


@story(cores=1, needs=("root",))
async def full_disk(s):
    """A needed archive's disk fills up under load. It is started again and again on the full disk, and room is then made."""
    s.found(size=4, slot_ms=800, keep_bodies=40)
    node, filler = s.net.nodes["v0"], s.net.nodes["v0"].data / "filler"
    s.net.wipe("v0")
    node.data.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", node.data)
    s.net.make_archive("v0")
    s.net.start(*s.all)
    await s.begin(rate=1000, extras=1)
    s.net.kill("v3")
    for turn in range(25):
        await sleep(s.rng.uniform(0, 3))
        s.note("fault", action="damage", node="v0", by="a full disk")
        left = s.rng.choice([10**5, 10**6, 3 * 10**6]) + s.rng.randrange(10**5)
        with open(filler, "wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(node.data).free - left)
        await until(lambda: not node.process, 30)
        for _ in range(s.rng.randint(0, 3)):
            os.truncate(filler, max(0, filler.stat().st_size - s.rng.choice([0, 0, 4096, 8192, 16384, 10**5])))
            if s.rng.random() < 0.3 and not node.process:
                machine.reboot(node.home)
            s.net.start("v0")
            await until(lambda: not node.process, 1.5)
        s.net.kill("v0")
        filler.unlink()
        s.note("fault", action="repair", node="v0")
        s.net.start("v0")
        is_back = await s.recover(f"room is made, in turn {turn}", most=30)
        alarms = [line for line in node.log() if "gone back" in line or "damaged" in line]
        s.expect(is_back and not alarms, f"turn {turn}: it does not return whole: {alarms[:1] or node.last_words()}")
        if not is_back:
            return
    await s.drain()
