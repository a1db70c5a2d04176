"""The withdrawal queue prunes its journal, which is then restored as docs/use/exchanges.md says."""

import os
import shutil
from asyncio import sleep
from contextlib import suppress
from functools import partial
from pathlib import Path

import formats as f
from harness.crowd_stage import CrowdStage
from harness.stage import RETURN_S, story, until
from stories.changes import approve
from stories.exchanges import Payer, bounce, urls


class PruningPayer(Payer):
    """It prunes after every batch, and gets past a restore by `reconcile`."""

    def __init__(self, s: CrowdStage) -> None:
        super().__init__(s, urls(s))
        self.pipes["env"] = os.environ | {"JOURNAL_BYTES": "1"}

    def explain(self, nonce: int) -> None:
        if "reconciling" not in self.said or self.said.pop("reconciled", None):
            self.said["reconciling"] = {"nonce": nonce}
            self.tell("reconcile", closed=self.closed())

    def closed(self) -> dict[str, dict[str, object]]:
        paid = (it for it in self.s.crowd.adopted if it["to"] != it["from"] and int(it["tag"]) not in self.open)
        return {f.transfer_id(it): {"order": int(it["tag"]), "to": it["to"], "amount": it["amount"]} for it in paid}


async def copy_slowly(s: CrowdStage, journal: Path, backup: Path, seconds: float) -> None:
    """As a backup program does while the payers run. It lists the files, and then copies those that are still there."""
    backup.mkdir()
    for file in s.rng.sample(files := sorted(journal.iterdir()), len(files)):
        with suppress(FileNotFoundError):
            shutil.copy(file, backup)
        await sleep(seconds / len(files))


@story(cores=3, needs=("sdk",))
async def pruned_queue(s: CrowdStage) -> None:
    """Two payers prune one journal, and are killed. It comes back from copies made meanwhile, across a change too."""
    await s.open(rate=0, size=4, slot_ms=500, blocks=2, extras=0, followers=False)
    s.crowd.sign, s.crowd.rate = partial(s.crowd.sign, fee=3), 10
    payers = one, other = PruningPayer(s), PruningPayer(s)
    other.open, backup = one.open, s.net.folder / "journal-backup"

    def ask_both(count: int) -> None:
        one.order(count)
        other.ask(list(one.open)[-count:])

    for payer in payers:
        await payer.start()
    for turn, seconds in enumerate([0, 3, 0, 1, 3]):
        ask_both(10)
        await one.drain("a start")
        ask_both(10)
        await copy_slowly(s, one.journal, backup, seconds)
        for payer in payers:
            ask_both(10)
            payer.cancel_some()
            for name in s.all if (turn, payer) == (2, one) else ():
                await approve(s, name, {"least_fee": 3, "blocks_per_slot": 5})
            await one.drain("a batch")
            ask_both(10)
            await bounce(s)
            await payer.kill()
            await payer.start()
        ask_both(5)
        await sleep(s.rng.uniform(0, 2))
        for payer in payers:
            await payer.kill()
            payer.said.clear()
        s.require(any(one.journal.glob("*.first")), "the journal was never pruned")
        shutil.rmtree(one.journal)
        backup.rename(one.journal)
        await s.recover("a restart", promised=False)
        await one.start()
        # Any answer shows that it has opened the journal.
        one.tell("cancel", order=0)
        await until(lambda: one.said or one.process.returncode is not None, RETURN_S)
        if one.process.returncode is not None:
            s.expect("missing or damaged" in one.log.read_text()[-2000:], "a backup was refused without its cause")
            s.remark(f"copy {turn} lacks an entry, so the queue begins with no journal")
            shutil.rmtree(one.journal)
            await one.start()
        await other.start()
        ask_both(2)
        if not await one.drain("a restore"):
            break
    # Books that ask again for all that is closed are paid nothing more.
    one.open |= {it.pop("order"): it for it in one.closed().values()}
    one.ask(list(one.open))
    await one.drain("every order was asked for again")
    await s.drain()
    for payer in payers:
        await payer.kill()
