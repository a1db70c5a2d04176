"""One read of its journal fails as a follower starts, each in turn. The next start must have all that it had reported."""

from itertools import count

from rig import Chain, verdict, wait

with Chain(validators=1, slot_ms=400) as chain:
    source, failures = chain.validators[0], []
    chain.start()
    node = chain.follower("follower", source).start()
    chain.load(1000, 10, source).wait()
    source.stop()
    wait(lambda: False, 2)
    height = node.height()

    def restart(**fault):
        node.stop()
        node.start(**fault)
        wait(lambda: not node.is_up() or node.status(), 60, "it neither starts nor stops")

    for at in count(1):
        restart(do="unread", path=".jnl", at=at)
        if not any("FAULT" in line for line in node.log()):
            break
        restart()
        if node.height() != height:
            failures.append(f"read {at} failed, and it has height {node.height()} of {height}: {node.log()[:2]}")
            break
    print(f"{at} starts")
verdict(failures)
