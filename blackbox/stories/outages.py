"""Stories of crashes, links, clocks and replaced disks, under a crowd's load. Most aim at one weakness each."""

import asyncio
import time
from asyncio import sleep

from harness.nemesis import FINALIZE_VOTES, KEEPS, REPEATED_KEEPS, Nemesis
from harness.stage import Missed, story
from stories.witnesses import expect_a_wait

SLOW = (1.9, 1.9)


@story(cores=1.5)
async def plain(s):
    """A little of everything. Its record is the one that is forged, to show that each check can fail."""
    await s.open(rate=100, extras=10)
    await s.calm("a light load", 14)
    s.net.kill("v0", "v1")
    s.net.wipe("v0")
    await sleep(3)
    s.net.start("v0", "v1")
    await s.recover("an empty disk and a restart")
    await s.drain()


@story(cores=2)
async def nemesis(s):
    """600 transfers a second, amid every fault at random."""
    await s.open(rate=600, blocks=s.former_beats, keep_bodies=60)
    await Nemesis(s, step_s=2.5).run(240)
    await s.drain()


@story(cores=2)
async def nemesis_quick(s):
    """The same with slots of 400 ms, so that nodes prune, and return by snapshots."""
    await s.open(rate=200, slot_ms=400, keep_bodies=100, extras=10, library=True)
    await Nemesis(s, step_s=0.7, absence_s=56).run(240)
    await s.drain()


@story(cores=1)
async def nemesis_small(s):
    """Four validators, of which one may lose its disk, with slots of 1 s and short steps."""
    await s.open(rate=150, size=4, slot_ms=1000, blocks=s.rng.randint(1, 4), keep_bodies=60, extras=10)
    await Nemesis(s, step_s=0.5).run(240)
    await s.drain()


@story(cores=1)
async def nemesis_slow(s):
    """Links of 1.9 s throughout, with time shrunk fourfold. So only a hang fails promise 5 here, and no lateness."""
    await s.open(rate=150, slot_ms=1000, blocks=s.former_beats, keep_bodies=60, extras=3)
    await Nemesis(s, step_s=1.2, delay=(1, 1.9)).run(240)
    await s.drain()


@story(cores=4)
async def pile_up(s):
    """A stall of a minute at the peak, most of it from one wallet and through two nodes, whose pools overflow."""
    await s.open(rate=3000, extras=2, followers=False)
    s.crowd.busy_share, s.crowd.most_backlog_s, s.crowd.targets = 0.7, 60, s.all[:2]
    await s.recover("the peak", least=8)
    s.net.pause(*s.all[4:])
    await sleep(60)
    s.net.restart("v2", "v4")
    s.net.resume(*s.all)
    await s.recover("a stall at the peak", least=20)
    await s.drain(120)


@story(cores=2)
async def unfinalized(s):
    """Finalize votes are lost for two minutes under load, so that blocks are only justified. Then all restart."""
    await s.open(rate=1000, extras=2)
    s.crowd.most_backlog_s = 300
    s.net.link(s.all, s.all, (0.01, 0.04), sieve=FINALIZE_VOTES)
    await sleep(3)
    height, justified = s.height(), s.justified()
    await sleep(60)
    s.net.kill("v0", "v1", "follower")
    s.net.wipe("v0")
    await sleep(20)
    s.net.start("v0", "v1", "follower")
    await sleep(40)
    if s.height() > height + 3:
        s.note("missed", why="blocks became final all the same")
    if s.justified() < justified + 30:
        s.note("missed", why=f"blocks were justified only from round {justified} to {s.justified()}")
    s.net.kill(*s.net.nodes)
    s.net.heal()
    s.net.start(*s.net.nodes)
    await s.recover("a long run of blocks that were only justified")
    await s.drain(120)


@story(cores=4)
async def peak(s):
    """The brief's 3,000 transfers a second, first in a calm and then amid faults."""
    await s.open(rate=3000, blocks=s.former_beats, keep_bodies=60)
    await s.calm("the peak load", 20)
    await Nemesis(s, step_s=2).run(100)
    await s.drain()


@story(cores=1)
async def slow_links(s):
    """Links of 1.9 s. All are up, and then one third after another is down."""
    await s.open(rate=300, extras=1, followers=False)
    s.net.heal(SLOW)
    await s.recover("links that turn slow", least=25)
    await s.calm("links of 1.9 s", 45)
    down = []
    for _ in range(6):
        back, down = down, s.rng.sample([name for name in s.all if name not in down], s.spare)
        s.net.kill(*down)
        s.net.start(*back)
        await s.recover(f"{down} go down as {back} return", least=40)
        await sleep(s.rng.uniform(0, 6))
    s.net.start(*down)
    s.net.heal()
    await s.drain()


async def slow_and_needed(s, rate=30, extras=0, least=15, blocks=1):
    """Opens a chain on links of 1.9 s with a third down, and returns the rest."""
    await s.open(rate=rate, extras=extras, followers=False)
    s.net.heal(SLOW)
    s.net.kill(*s.all[s.net.quorum :])
    await s.recover("a third down on slow links", least=least, blocks=blocks)
    return set(s.net.up(s.all))


@story(cores=0.5)
async def slow_restarts(s, reboots=False, vouches=False):
    """Links of 1.9 s with a third down. One, three or all of the rest restart, just as one has proposed or voted."""
    needed = sorted(await slow_and_needed(s, rate=50, extras=0.5, least=25, blocks=3))
    for _ in range(14):
        moment, count = s.rng.choice(["proposed", "sent"]), s.rng.choice([1, 1, 3, len(needed)])
        late, away, others = (
            s.rng.choice([0, 0, s.rng.uniform(0, 4)]),
            s.rng.choice([0.2, s.rng.uniform(0, 9)]),
            needed[:],
        )
        s.rng.shuffle(others)
        node, _ = await s.event(lambda _, event, moment=moment: event["event"] == moment)
        names = [node, *(name for name in others if name != node)][:count]
        await sleep(late)
        s.net.kill(*names)
        await sleep(away)
        s.net.reboot(*names * reboots)
        s.net.vouch(*names * vouches)
        s.net.start(*names)
        if not await s.recover(f"{names} restart {late:.1f} s after {node} has {moment}, for {away:.1f} s", blocks=1):
            if vouches or not reboots:
                break
            await expect_a_wait(s, names, sorted(set(s.all) - set(needed)))
            s.net.vouch(*needed)
            s.expect(await s.recover("the operators vouch", blocks=1), "vouching does not end the wait")
    s.net.start(*s.all)
    s.net.heal()
    await s.drain()


@story(cores=0.5)
async def slow_restarts_rebooted(s):
    """As `slow_restarts`, but each comes back with no mirror. Once too few are witnesses, the chain waits (B850)."""
    await slow_restarts(s, reboots=True)


@story(cores=0.5)
async def slow_restarts_vouched(s):
    """As `slow_restarts_rebooted`, with operators who vouch for those disks."""
    await slow_restarts(s, reboots=True, vouches=True)


@story(cores=1)
async def clocks_ahead(s):
    """The clocks of a quorum, and then all, are a day ahead for five seconds. The second time, three restart meanwhile."""
    await s.open(rate=50, extras=1, followers=False)
    s.net.kill(*s.all)
    s.net.loosen_clocks(*s.all)
    s.net.start(*s.all)
    await s.recover("a restart")
    for fast, restarted in (s.all[: s.net.quorum], []), (s.all, s.all[:3]):
        s.net.set_clock(86_400, *fast)
        await sleep(2)
        s.net.restart(*restarted)
        await sleep(3)
        s.net.set_clock(0, *fast)
        await s.recover(f"{len(fast)} clocks were a day ahead, and {len(restarted)} restarted", least=22)
    await s.drain()


async def boot_with_clocks(s, names, offset_s, outage_s=0):
    s.net.kill(*s.all)
    await sleep(outage_s)
    s.net.loosen_clocks(*names)
    s.net.set_clock(offset_s, *names)
    s.net.reboot(*names)
    for node in map(s.net.nodes.get, names):
        # This note names its boot, which cannot be changed here.
        (node.home / "data/clock").unlink(missing_ok=True)
    s.net.start(*s.all)


@story(cores=0.5)
async def clocks_at_boot(s):
    """A quorum boots under clocks that are a day ahead. They are put right ten seconds later."""
    await s.open(rate=20, size=4, extras=0, followers=False)
    await boot_with_clocks(s, fast := s.all[:3], 86_400)
    await sleep(10)
    s.net.set_clock(0, *fast)
    await s.recover("three booted under clocks that were a day ahead", least=22, most=25)


@story(cores=0.5)
async def clocks_behind(s):
    """A follower's clock is set back an hour. Then a quorum boots after an outage as if no time had passed, and is put right."""
    await s.open(rate=20, size=4, extras=0)
    s.net.kill("follower")
    s.net.loosen_clocks("follower")
    s.net.start("follower")
    await s.recover("a restart")
    s.net.set_clock(-3600, "follower")
    await s.recover("a follower's clock is an hour behind", blocks=6)
    s.net.set_clock(0, "follower")
    s.net.kill("follower")
    await boot_with_clocks(s, slow := s.all[:3], -100, outage_s=100)
    await sleep(3)
    s.net.set_clock(0, *slow)
    s.net.start("follower")
    await s.recover("three slow clocks are put right, and a follower starts")
    await s.drain()


async def before_a_vote(s, choose):
    """Returns a validator, its round, and a task that ends as it votes there, in about half a second.

    `choose` takes a round and its leader, and names the validator, or None to wait for another round."""
    for _ in range(50):
        leader, proposal = await s.event(lambda _, event: event["event"] == "proposed", timeout=120)
        block = proposal["checkpoint"]
        if not (victim := choose(block["round"], leader)):
            continue

        def is_its_vote(node, event, victim=victim, block=block):
            return node == victim and event.get("vote", {}).get("target") == block

        vote = asyncio.create_task(s.event(is_its_vote))
        # The block takes one hop of 1.9 s.
        if not (await asyncio.wait([vote], timeout=1.3))[0]:
            return victim, block["round"], vote
    raise Missed("no round of fifty would do")


@story(cores=0.5)
async def lost_vote(s):
    """Links of 1.9 s with a third down. One is killed with its vote recorded and not sent, and is back at once."""
    up = await slow_and_needed(s)
    for _ in range(4):
        victim, round, vote = await before_a_vote(s, lambda _, leader: s.rng.choice(sorted(up - {leader})))
        s.net.mute([victim], s.all)
        await vote
        s.net.kill(victim)
        await sleep(0.1)
        s.net.heal(SLOW)
        s.net.start(victim)
        # The block before may still become final, so the wait is for two.
        await s.recover(f"{victim} restarts in round {round}", least=12, blocks=2)


@story(cores=0.5)
async def resumed_leader(s):
    """The same, but the vote has left, and the next round is that validator's own.

    Its links to the vote's collectors take only a second, so that it resumes early in its own round."""
    up = await slow_and_needed(s)

    def collectors(round):
        return {s.leader(round + ahead) for ahead in range(1, 5)} & up

    def next_leader(round, leader):
        return s.leader(round + 1) if s.leader(round + 1) in up - {leader} and len(collectors(round)) > 1 else None

    for _ in range(4):
        victim, round, vote = await before_a_vote(s, next_leader)
        s.net.link([victim], collectors(round), (1, 1))
        await vote
        s.net.restart(victim)
        await s.recover(f"{victim}, which leads round {round + 1}, restarts", least=12, blocks=2)
        s.net.heal(SLOW)


@story(cores=3)
async def far_behind(s):
    """Two miss seven minutes of the peak load. One is needed when it returns on quick links, and the other on links of 1.9 s."""
    await s.open(rate=3000, extras=1, followers=False)
    s.net.kill("v5", "v6")
    await s.recover("a third down", least=420)
    s.crowd.rate = 10
    await sleep(3)
    for lost, back, delay in ("v0", "v5", (0.01, 0.04)), ("v1", "v6", SLOW):
        s.net.heal(delay)
        s.net.kill(lost)
        await sleep(8)
        s.net.start(back)
        await s.recover(f"{back} is needed, seven minutes behind, on links of {delay[1]} s", blocks=1, most=150)
    s.net.start(*s.all)
    s.net.heal()
    await s.drain()


@story(cores=3)
async def far_behind_archived(s):
    """A validator that is an archive misses five minutes of the peak load, and is needed when it returns on quick links."""
    await s.open(rate=3000, size=4, extras=1, followers=False)
    s.net.kill("v3")
    s.net.make_archive("v3")
    await s.recover("an archive is down", least=300)
    s.crowd.rate = 10
    await sleep(3)
    s.net.kill("v0")
    await sleep(8)
    s.net.start("v3")
    await s.recover("an archive is needed, five minutes behind", blocks=1, most=150)
    s.net.start("v0")
    await s.drain()


@story(cores=3)
async def backlog(s):
    """31 validators share two cores. A stall of a minute leaves a backlog, and then every client falls silent.

    Each transfer was sent once, to its wallet's own node. So all the work that is left is what the nodes make for each other."""
    await s.open(rate=1000, size=31, extras=0, followers=False)
    up, down = s.all[: s.net.quorum - 1], s.all[s.net.quorum - 1 :]
    s.crowd.targets, s.crowd.loyal, s.crowd.insists, s.crowd.most_backlog_s = up, True, False, 100
    s.net.heal((0.02, 0.15))
    s.net.squeeze(s.all, 2)
    await s.recover("31 on two cores", least=10)
    s.net.kill(*down)
    s.crowd.rate = 3000
    await sleep(60)
    s.crowd.rate = 0
    await sleep(3)
    s.net.start(*down)
    s.net.squeeze(down, 2)
    await s.recover("a third return into a backlog, and no client sends anything", least=90, most=90)
    # Each transfer is executed 31 times, which takes these cores over two minutes. Only then do clients ask again.
    await s.recover("the backlog drains", least=90, most=90)
    s.crowd.insists = True
    await s.drain()


@story(cores=2)
async def starved(s):
    """Nodes that stop for most of each second, or whose syncs are slow. They have about twice the time that the load needs."""
    await s.open(rate=500, extras=1, followers=False)
    s.net.throttle(s.all, 0.12, 0.5, s.rng)
    await s.recover("all run 12% of each 0.5 s", least=35, most=35)
    s.net.kill(*(down := s.rng.sample(s.all, s.spare)))
    await s.recover("the same with a third down", least=45, most=45)
    s.net.start(*down)
    await s.recover("they return", least=45, most=45)
    s.net.unthrottle(*s.all)
    await s.recover("the processors are free")
    s.net.slow_disk(s.all, 500)
    s.net.kill(*down)
    await s.recover("syncs of 0.5 s with a third down", least=40)
    s.net.slow_disk(s.all, 0)
    s.net.start(*down)
    await s.drain()


async def alone_with_a_block(s, old, witness, rest, block):
    """Only `old` hears the votes for the block. The others still learn that its parent is held, or they would not vote."""
    s.net.link(s.all, [witness, *rest], (0.3, 0.3), sieve=set(range(2000)) - KEEPS)
    s.net.link([old], [witness], (0.3, 0.3))
    s.net.back_up(old)
    await s.event(lambda node, event: (node, event["event"], event.get("checkpoint")) == (old, "kept", block), 20)
    await sleep(3)


async def alone_with_a_lock(s, old, witness, rest, block):
    """All get the block's certificate, and only `old` hears that a quorum keeps it. So it alone votes to finalize."""
    s.net.back_up(old)
    justifiers = set()

    def completes_a_quorum(node, event):
        if event.get("vote", {}).get("target") == block:
            justifiers.add(node)
        return len(justifiers) >= s.net.quorum

    # Until then some may lack the keep certificate of its parent.
    await s.event(completes_a_quorum, 20)
    s.net.link(s.all, [witness, *rest], (0.3, 0.3), sieve=KEEPS | REPEATED_KEEPS)
    vote = {"kind": "finalize", "target": block}
    voters = set()
    s.net.listeners.append(lambda node, event: event.get("vote") == vote and voters.add(node))
    await s.event(lambda node, event: node == old and event.get("vote") == vote, 20)
    await sleep(3)
    if voters != {old}:
        s.note("missed", why=f"{sorted(voters)} locked on round {block['round']}")


@story(cores=0.5)
async def old_disk(s, form="no_reboot"):
    """One validator alone sees a certificate, acts on it, and comes back with a copy from a second before.

    That is a justify certificate, and then a keep certificate. The others restart too, but for one witness, which is cut off."""
    await s.open(rate=0, extras=0, followers=False)
    old, witness, rest = "v4", "v0", ["v1", "v2", "v3", "v5", "v6"]

    def is_a_plain_proposal(node, event):
        """After a skip, voters need more than the sieve lets through."""
        is_proposal = event["event"] == "proposed" and node != old
        return is_proposal and event["parent"]["round"] + 1 == event["checkpoint"]["round"]

    for isolate in alone_with_a_block, alone_with_a_lock:
        s.net.heal((0.3, 0.3))
        await s.recover("links of 0.3 s", least=4)
        _, proposal = await s.event(is_a_plain_proposal)
        try:
            await isolate(s, old, witness, rest, proposal["checkpoint"])
        except TimeoutError:
            s.note("missed", why=f"{old} never got the certificate in {isolate.__name__}")
        s.net.kill(old, *rest)
        s.net.restore(old, form=form)
        await sleep(0.5)
        s.net.heal()
        s.net.split([witness], s.all)
        s.net.start(old, *rest[:-1])
        await s.recover("all restart, one with an old disk", [old, *rest[:-1]], most=21, promised=False)
        s.net.heal()
        s.net.start(*rest)
        await s.recover("the witness is back", least=6)


@story(cores=1)
async def old_disks(s, form="no_reboot"):
    """Three of seven come back with disks that are ten seconds old, before the two that know better."""
    await s.open(rate=50, followers=False)
    away, old, wise = s.all[5:], s.all[2:5], s.all[:2]
    await s.recover("a light load", least=4)
    s.net.kill(*away)
    s.net.back_up(*old)
    await s.recover("two down", least=10)
    s.net.kill(*s.all)
    confirmed_by = time.time()
    s.note("may_fork")
    s.net.restore(*old, form=form)
    s.net.start(*old, *away)
    await s.recover("old disks", least=15, most=15, promised=False)
    await s.audit(confirmed_by)
    s.net.start(*wise)
    await s.recover("the last two", most=21, promised=False)


@story(cores=1)
async def slow_witnesses(s, delay=1.9, late_s=0, reboots=False):
    """Three of seven come back as exact images beside two that were down. The two that know better are on slow links."""
    await s.open(rate=50, extras=0, followers=False)
    wise, old, away = s.all[:2], s.all[2:5], s.all[5:]
    s.net.kill(*away)
    s.net.back_up(*old)
    await s.recover("two down", least=10 + s.rng.random())
    s.net.kill(*old, *wise * reboots)
    confirmed_by = time.time()
    s.note("may_fork")
    for ends in (wise, s.all), (s.all, wise):
        s.net.link(*ends, (delay, delay))
    await sleep(3 + s.rng.random())
    s.net.restore(*old)
    s.net.reboot(*away, *wise * reboots)
    s.net.start(*old, *away)
    await sleep(late_s)
    s.net.start(*wise)
    await s.recover("old disks", least=12, most=12, promised=False)
    await s.audit(confirmed_by)


@story(cores=1)
async def slow_witnesses_rebooted(s):
    """The same, and those two reboot with the rest."""
    await slow_witnesses(s, reboots=True)


@story(cores=1)
async def late_witnesses(s):
    """The same on quick links, and those two start three seconds after the rest."""
    await slow_witnesses(s, delay=0.01, late_s=3, reboots=True)


@story(cores=0.5)
async def old_disk_copied(s):
    """As `old_disk`, after a reboot, into new files."""
    await old_disk(s, "files")


@story(cores=0.5)
async def old_disk_imaged(s):
    """As `old_disk`, after a reboot, as an exact image."""
    await old_disk(s, "image")


@story(cores=1)
async def old_disks_copied(s):
    """As `old_disks`, after a reboot, into new files."""
    await old_disks(s, "files")


@story(cores=1)
async def old_disks_imaged(s):
    """As `old_disks`, after a reboot, as an exact image."""
    await old_disks(s, "image")


@story(cores=1)
async def lost_stores(s):
    """Five of seven lose their stores and keep their records, while the other two are paused."""
    await s.open(rate=100)
    await s.recover("a light load", least=10)
    s.net.kill(*s.all[:5], "follower")
    s.net.pause(*s.all[5:])
    s.net.wipe(*s.all[:5], "follower", part="data/store")
    s.net.start(*s.all[:5], "follower")
    await sleep(8)
    s.net.resume(*s.all)
    await s.recover("the two that have the chain are back")
    await s.drain()


@story(cores=0.5)
async def empty_disks(s):
    """Three of seven come back empty at once. All seven are then up, honest and connected."""
    await s.open(rate=50, extras=1)
    await s.recover("a light load", least=6)
    s.net.restart(*s.all[:3], harm=s.net.wipe)
    await s.recover("three empty disks")


@story(cores=1)
async def stale_upstream(s):
    """One of a follower's two upstreams is cut off from the other validators. The follower comes back with an old disk."""
    await s.open(rate=50, extras=1)
    s.net.split(["v1"], s.all)
    await sleep(3)
    s.net.back_up("follower")
    await sleep(12)
    for _ in range(16):
        s.net.restart("follower", harm=s.net.restore)
        await sleep(1.5)
    s.net.heal()
    await s.drain()
