"""any_call.py [LIVES]: in each life of a follower under load, a call of its disk that is drawn afresh fails, or is its last.

It must start again by itself each time, with every block that it had reported. As root, some lives end in a power cut.
"""

import os
import random
import sys
from collections import Counter

from rig import Chain, run, verdict, wait

with Chain(validators=1, slot_ms=400) as chain:
    source = chain.validators[0].configure("archive = true")
    node = chain.follower("follower", source).configure("keep_bodies = 100")
    kinds, image, data = ["kill", "enospc", "eio", "unread"], chain.root / "image", node.home / "data"
    if os.geteuid() == 0:
        kinds.append("cut")
        run("truncate", "-s", "1G", image)
        run("mkfs.ext4", "-q", image)
        chain.mount(image, data)
    chain.start()
    chain.load(1000, 3600, source)
    lives, failures, reported = Counter(), [], 0

    def has_ended():
        global reported
        height = node.status().get("height", reported)
        if height < reported:
            failures.append(f"it had reported height {reported}, and has {height}")
        reported = height
        return not node.is_up()

    for _ in range(int((sys.argv + [40])[1])):
        kind = random.choice(kinds)
        # A start makes about twenty calls that write, and up to thousands that read.
        calls = random.choice([30, 400]) * (20 if kind == "unread" else 1)
        node.start(do=kind, path=data, mount=data, at=random.randrange(1, calls))
        has_exited = wait(has_ended, 3)
        node.stop()
        has_fault = any("FAULT" in line for line in node.log())
        if has_exited and not has_fault:
            failures.append(f"it ended with no fault: {node.log()[-1:]}")
        lives[kind if has_fault else "a plain kill"] += 1
        failures += [line for line in node.log() if "gone back" in line or "damaged" in line]
        if kind == "cut":
            run("umount", data)
            run("mount", "-o", "loop", image, data)
        if failures:
            break
    node.start()
    if not wait(lambda: not has_ended() and node.phase() == "running", 120):
        failures.append(f"it does not run again: {node.log()[-1]}")
    node.stop()
    print(f"height {reported}, after lives that ended so:", dict(lives))
verdict(failures)
