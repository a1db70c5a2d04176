"""Two archives come back too late, and one had left later than the other. Then the one that left first follows the other.

docs/operators.md: an archive asks its peers "what they have of its gaps, and fetches that too".
So it must end up with each body that the other has, and log the range that neither has.
"""

import signal

from rig import Chain, verdict, wait

with Chain(validators=1, slot_ms=50) as chain:
    upstream = chain.validators[0].configure("keep_bodies = 100")
    chain.start()
    other = chain.follower("other", upstream).configure("archive = true").start()
    archive = chain.follower("archive", upstream).configure("archive = true").start()
    chain.load(400, 60, upstream)
    for node, height in (archive, 100), (other, 400):
        left = wait(lambda: node.height() > height and node.height(), 30, "no blocks")
        node.stop(signal.SIGTERM)
    wait(lambda: upstream.status()["history_start"] > left + 100, 90, "nothing is pruned")
    chain.stop_load()
    for node in other, archive:
        node.start()
        wait(lambda: node.phase() == "running", 60, "an archive does not catch up")
    archive.stop(signal.SIGTERM)
    config = archive.home / "config.toml"
    config.write_text(config.read_text().replace(upstream.url, other.url))
    archive.start()
    wait(lambda: archive.phase() == "running", 60, "it does not catch up")
    held = [height for height in range(1, left) if other.call(f"/v1/blocks/{height}")[0] == 200]
    lacking = lambda: [height for height in held if archive.call(f"/v1/blocks/{height}")[0] != 200]
    wait(lambda: not lacking(), 20)
    missing = lacking()
    told = wait(lambda: [line for line in archive.log() if "lacks the bodies" in line], 20, "it names no gap")
    print(f"the other left at about height {left}. The archive's log:", told)
verdict([f"it lacks {len(missing)} bodies that the other archive has"] * bool(missing))
