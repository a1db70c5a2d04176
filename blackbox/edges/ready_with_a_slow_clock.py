"""A follower whose clock is ten minutes behind loses its upstream. /ready must turn to 503 after five slots."""

import struct
import time

from bench import Network, until, verdict

with Network(validators=1, genesis=["--slot-ms", 1_000]).start() as net:
    offset = net.folder / "offset"
    offset.write_bytes(struct.pack("q", -600))
    follower = net.follower("follower", net.validators[0].url)
    follower.start(LD_PRELOAD=net.library("../clock.c"), CLOCK_OFFSET_FILE=str(offset))
    until(lambda: follower.height() > 5, what="the follower")
    until(lambda: follower.call("/ready")[0] == 200, what="the follower to be ready")
    net.validators[0].kill()
    time.sleep(20)
    ready, status = follower.call("/ready")[0], net.attempt("status", "--node", follower.url)
    print(f"20 slots after the last final block: /ready is {ready}, and tessel status exits {status.returncode}")
    verdict(["/ready is a 200, and nothing has been final for 20 slots"] * (ready == 200))
