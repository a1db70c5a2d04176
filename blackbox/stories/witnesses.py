"""Stories of validators that wait for witnesses: old disks that must fork nothing, and the waits that this costs."""

import time
from asyncio import sleep

from harness.stage import story

AWAY_S = 120


async def expect_a_wait(s, names, absent):
    """Each says whom it waits for, and what its operator can do."""
    for name in names:
        status = await s.get(name, "/v1/status")
        numbers = {s.net.nodes[it].number for it in absent}
        is_clear = numbers <= set(status.get("awaited", [])) and "signer vouch" in (status.get("detail") or "")
        s.expect(is_clear and status.get("sure") is False, f"{name} does not say that it waits for {absent}: {status}")
        s.expect(await s.metric(name, "tessel_awaited_validators"), f"{name} would set off no alert")
        s.expect(any("signer vouch" in line for line in s.net.nodes[name].log()), f"{name} does not log its wait")


async def absent_witnesses(s, count=3, gap_s=0, is_early=False):
    """Two of seven are down while five go on. Some of those come back as images, and the rest two minutes later."""
    s.found()
    old, wise, away = s.all[:count], s.all[count:5], s.all[5:]
    s.net.back_up(*old * is_early)
    # This way to take an image touches the record, which a real one does not.
    s.net.vouch(*old * is_early)
    s.net.start(*old, *wise, *away * (not is_early))
    await s.begin(rate=20, extras=0)
    s.net.kill(*s.net.up(away))
    s.net.back_up(*old * (not is_early))
    await s.recover("two down", least=20 + s.rng.random())
    s.net.kill(*old, *wise)
    confirmed_by = time.time()
    s.net.restore(*old)
    if is_early:
        s.net.loosen_clocks(*old)
        s.net.set_clock(int(s.net.genesis["start"] / 1000 - time.time()) - 2, *old)
    s.net.start(*away)
    for name in old:
        s.net.start(name)
        await sleep(gap_s)
    await sleep(3)
    s.net.set_clock(0, *old * is_early)
    await s.recover("old disks", least=AWAY_S, most=AWAY_S, promised=False)
    await s.audit(confirmed_by)
    await expect_a_wait(s, old, wise)
    s.net.start(*wise)
    await s.recover("the witnesses", most=21, promised=False)
    await s.audit(confirmed_by)


@story(cores=0.5)
async def three_images(s):
    """Three of seven come back as exact images, and the two that know better stay away for two minutes."""
    await absent_witnesses(s)


@story(cores=0.5)
async def four_images(s):
    """The same with four images, and one that knows better."""
    await absent_witnesses(s, count=4)


@story(cores=0.5)
async def images_in_turn(s):
    """As `three_images`, with 15 s between one and the next."""
    await absent_witnesses(s, gap_s=15)


@story(cores=0.5)
async def founding_images(s):
    """As `three_images`, from before the genesis and with the clocks of that time, beside two that have never run."""
    await absent_witnesses(s, is_early=True)


@story(cores=0.5)
async def images_across_a_handover(s):
    """As `three_images`, from an earlier epoch."""
    s.net.genesis_options = "--epoch-slots", 3
    await absent_witnesses(s)


async def end_a_wait(s, rebooted, absent):
    s.net.restart(*rebooted, harm=s.net.reboot)
    await s.recover("a wide reboot", least=15, most=15, promised=False)
    await expect_a_wait(s, rebooted, absent)
    s.net.vouch(*rebooted)
    await s.recover("the operators vouch", least=8)


@story(cores=0.5)
async def vouching(s):
    """One of four is dead. Two of the rest reboot, then all, and then one in a stall. Their operators vouch each time."""
    await s.open(rate=20, size=4, extras=0, followers=False)
    s.net.kill("v3")
    await end_a_wait(s, ["v0", "v1"], ["v3"])
    await end_a_wait(s, ["v0", "v1", "v2"], ["v3"])
    s.net.kill("v2")
    s.net.restart("v0", harm=s.net.reboot)
    await sleep(10)
    await end_a_wait(s, ["v2"], ["v3"])
    await s.drain()


@story(cores=0.5)
async def late_launch(s):
    """Four founders are set up before the genesis. One starts on time, two ten seconds late, and one never."""
    s.found(size=4)
    s.net.start("v0")
    await sleep(s.net.genesis["start"] / 1000 - time.time() + 10)
    s.net.start("v1", "v2")
    await s.begin(rate=10, extras=0)
    await s.calm("a late launch", 10)
