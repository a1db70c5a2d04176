"""One bit rots in a table that no request reads, and the node goes on until a compaction meets it.

docs/forks.md: a node whose store is damaged "stops when it reads the damage", and its operator then moves the store aside.
So the node must say that it is damaged, at that stop and at the next.
"""

import signal

from rig import Chain, flip, verdict, wait

with Chain(validators=1, slot_ms=50) as chain:
    chain.start()
    node = chain.follower("follower", *chain.validators).start()
    tables = node.fjall / "keyspaces/1/tables"
    wait(lambda: (tables / "2").exists(), 200, "the records are not flushed")
    node.stop(signal.SIGTERM)
    # The old certificates come first in it.
    flip(tables / "1", 10_000, 1)
    failures = []
    for _ in range(3):
        node.start()
        wait(lambda: not node.is_up(), 400, "no compaction meets the table")
        print(*node.log()[-3:], sep="\n")
        failures += [f"it does not say that its store is damaged: {node.log()[-1]}"] * ("damaged" not in node.log()[-1])
verdict(failures)
