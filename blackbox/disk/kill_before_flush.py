"""A node is killed after it has written a large snapshot, and before the engine has flushed it. It must go on."""

import time

from rig import Chain, verdict, wait

with Chain(validators=1, slot_ms=400, wallets=100_000) as chain:
    node = chain.validators[0].start(do="stall", path="keyspaces/3/blobs", op="create", seconds=10)
    wait(lambda: any("FAULT" in line for line in node.log()), 120, "it saves no snapshot")
    time.sleep(1)
    node.stop()
    node.start()
    first = wait(node.height, 30, "it does not start")
    goes_on = wait(lambda: node.height() > first + 100, 40)
    print(f"it started at height {first}, and is at {node.height()}; /health gives {node.call('/health')[0]}")
verdict([] if goes_on else ["it writes no more blocks"])
