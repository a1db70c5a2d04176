"""Nobody lies. A follower's only upstream is cut off, and two blocks later so is another validator. The follower starts
with an empty disk. Then those two find each other, and the upstream gains the two blocks. That is no sign of the chain."""

import time

from bench import Network, Tap, until, verdict

WATCH_SECONDS = 20

with Network(validators=7) as net:
    alice, bob, carol = net.validators[:3]
    pairs = [(one, other) for one in net.validators for other in net.validators if {one, other} & {alice, bob}]
    taps = {(one, other): Tap(other.udp) for one, other in pairs}
    for one in net.validators:
        net.route(one, [taps[one, it].port if (one, it) in taps else it.udp for it in net.validators])
    net.start()
    for node, blocks in [(alice, 2), (bob, 10)]:
        for pair, tap in taps.items():
            tap.is_cut |= node in pair
        cut_at = carol.height()
        until(lambda goal=cut_at + blocks: carol.height() > goal, what="the chain to go on")
    net.run("send", "--node", carol.url, "--from", "dev:0", "--to", "dev:1", "--amount", 500, "--receipt", "paid.json")
    account = f"/v1/accounts/{net.run('wallet', 'address', 'dev:1').strip()}"
    paid_at = carol.call(account)[1]["height"]

    follower = net.follower("follower", alice.url).start()
    until(lambda: follower.height() == alice.height(), what="the follower to reach its upstream")
    taps[alice, bob].is_cut = taps[bob, alice].is_cut = False
    until(lambda: follower.height() == bob.height(), what="the upstream to gain blocks")
    began, stale = time.time(), []
    while time.time() < began + WATCH_SECONDS and not stale:
        status, answer = follower.call(account)
        stale += [answer] * (status == 200)
        time.sleep(0.2)
    print(follower.status()["phase"], follower.status().get("detail"))
    verdict([f"it answered from height {it['height']}, and {paid_at} was final before it started" for it in stale])
