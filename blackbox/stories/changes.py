"""Stories in which operators change the parameters of a running chain, as docs/operate/upgrades.md says."""

import asyncio
import time
from asyncio import sleep

from harness.crowd_stage import CrowdStage
from harness.stage import RETURN_S, story, until
from stories.upgrades import release, restart, take_over, upgrade

QUICKER = {"blocks_per_slot": 20, "slot_bytes": 8_000_000}


async def approve(s, node, parameters):
    options = [f"--{name.replace('_', '-')}={value}" for name, value in parameters.items()]
    await asyncio.to_thread(s.net.tessel, "upgrade", "approve", "--home", s.net.nodes[node].home, *options)


async def change(s, **parameters):
    """Every operator approves it. All validators are killed as the first of them enters the new epoch."""
    net = s.net

    def is_made(said):
        return parameters.items() <= said.get("parameters", {}).items()

    async def is_counted():
        return [len(it["approvers"]) for it in (await s.get(last, "/v1/upgrades")).get("changes", [])] == [len(others)]

    async def all_have_it():
        return all([is_made(await s.get(name, "/v1/upgrades")) for name in net.up(net.nodes)])

    *others, last = s.all
    for name in others:
        await approve(s, name, parameters)
    s.expect(await until(is_counted, RETURN_S), f"{last} does not show who approves")
    await sleep(3 * s.crowd.slot_s)
    s.expect(not is_made(await s.get(last, "/v1/upgrades")), "a mere quorum has made the change")
    entered = asyncio.create_task(s.event(lambda _, event: event["event"] == "entered" and is_made(event)))
    await approve(s, last, parameters)
    await entered
    net.restart(*s.all)
    s.expect(await s.recover("a change") and await until(all_have_it, RETURN_S), f"not all go on with {parameters}")


async def there_and_back(s, payer=None):
    """Quicker beats, and then slower ones. What was signed before each is paid after it, unless its last slot has passed."""
    crowd, net = s.crowd, s.net
    for parameters in QUICKER, {"blocks_per_slot": 3}:
        if payer:
            payer.order(300)
        lasting, brief = (crowd.sign(crowd.spare.pop(), last=crowd.slot() + slots) for slots in (200, 2))
        await change(s, **parameters)
        s.expect(await crowd.settle(lasting), "a change has made a transfer expire")
        s.expect(not await crowd.settle(brief), "a change has revived a transfer")
        s.expect(await crowd.look_up("archive", lasting, wait_ms=6000) == "finalized", "the archive lags behind")
        saved = await net.ask("archive", "receipt", crowd.ids[lasting].hex(), "--out", file := f"{lasting}.json")
        s.expect(saved.returncode == 0, f"the archive gives no receipt: {saved.stdout}{saved.stderr}")
        verdict = net.attempt("verify", file, "--genesis", net.genesis_file)
        s.expect(verdict.returncode == 0, f"a saved receipt does not verify: {verdict.stdout}{verdict.stderr}")
        await s.recover("a change", least=10)


async def reach_epoch(s: CrowdStage, epoch: int) -> None:
    await s.reach(lambda: s.crowd.status["v0"].get("epoch") == epoch, RETURN_S, "the change is made")


@story(cores=2)
async def changes(s):
    """A chain changes its beats twice under load, and all its validators are killed at each handover."""
    await s.open(rate=300, size=4, slot_ms=2000, blocks=4)
    await there_and_back(s)
    await s.drain()


@story(cores=2)
async def undone_change(s: CrowdStage) -> None:
    """The fees rise, and fall again while a validator is down that had approved the rise. Payments go by each in turn."""
    await s.open(rate=0, size=4, slot_ms=1000, extras=0, followers=False)
    *others, absent = s.all
    for epoch, names, fee in (1, s.all, 500), (2, others, 1):
        deadline = int(time.time()) + 10
        for name in names:
            await approve(s, name, {"least_fee": fee, "not_before": deadline, "deadline": deadline})
        s.net.kill(absent)
        await reach_epoch(s, epoch)
        s.expect(time.time() >= deadline, "a change was made before its time")
        await s.recover("a change", promised=False)
        s.crowd.allow(700, 701, fee)
        sent = await s.net.ask("v0", "send", "--from", "dev:700", "--to", "dev:701", "--amount", fee, "--fee", fee)
        s.expect(sent.returncode == 0, f"the least fee is refused: {sent.stderr}")
    s.net.start(absent)
    await s.recover("a restart", least=10)
    s.expect(not (said := await s.get(absent, "/v1/upgrades"))["changes"], f"a void approval is back: {said}")


@story(cores=2, needs=("earlier", "sdk"))
async def upgrade_and_change(s):
    """A chain that an earlier release founded and filled goes on under this one, and votes itself 20 beats and 8 MB."""
    await upgrade(s, then=there_and_back)


@story(cores=2, needs=("with_epochs",))
async def upgrade_with_epochs(s):
    """The same for a chain of rules 5, which that release has taken through handovers. In the end it gives epochs up."""
    net, present = s.net, s.net.program
    net.program, net.genesis_options = release("with_epochs"), ("--epoch-slots", 12)
    await s.open(rate=300, size=4, slot_ms=2000)
    await s.reach(lambda: s.crowd.status["v0"].get("epoch", 0) >= 2, 120, "two epochs have closed")
    net.kill(*net.nodes)
    take_over(s, present)
    net.start(*net.nodes)
    s.expect(await s.recover("the upgrade"), "not all go on")
    await there_and_back(s)
    await change(s, epoch_slots=0)
    await s.drain()


@story(cores=2, needs=("reader",))
async def new_rules(s):
    """Six validators of seven vote for the rules of a later release. The seventh and a follower stop, and say what to install."""
    net, later = s.net, release("reader")
    # The later release would found the chain with its own rules.
    await s.open(rate=300, slot_ms=2000)
    outdated = [s.all[-1], "follower"]
    for name in [name for name in net.nodes if name not in outdated]:
        await restart(s, name, later)
        await s.recover("an upgrade")
    net.program, rules = later, (await s.get("v0", "/v1/upgrades"))["newest_rules"]
    s.require(await s.recover("two releases"), "the two releases do not work together")
    refusal = net.attempt("upgrade", "approve", "--home", net.nodes[outdated[0]].home, "--rules", rules).stderr
    s.expect(f"install a release that has version {rules}" in refusal, f"an outdated node approves: {refusal}")
    s.note("outdated", nodes=outdated, words=(words := f"install a release of Tessel that has version {rules}"))
    for name in s.all[:-1]:
        await approve(s, name, {"rules": rules})
    s.expect(await until(lambda: not net.up(outdated), RETURN_S), "an outdated node goes on")
    s.expect(await s.recover("the new rules"), "the others do not go on")
    for name in outdated:
        s.expect(words in net.nodes[name].last_words(), f"{name} does not say what to install")
        s.expect(not await s.first_word(name), f"{name} starts again with the old release")
        s.expect(words in net.nodes[name].last_words(), f"{name} does not say it again")
    take_over(s, later)
    net.start(*outdated)
    s.expect(await s.recover("the later release"), "they do not go on with it")
    await s.drain()
