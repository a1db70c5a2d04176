"""The promises that hold whoever the clients are. Each check takes a Record, and yields every breach that it finds."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise

import formats as f
from checks.record import Record
from proofs import Invalid


def certificates_in(record: Record) -> Iterator[tuple[int, dict]]:
    """Every certificate that a client saw, with its epoch. That of one which came alone is the one that signed it."""
    blocks = [block for call in record.calls for block in call["answer"].get("blocks", [])]
    finalities = [value for value in record.proofs.values() if "header" in value] + [it["finality"] for it in blocks]
    epochs = {}
    for finality in finalities:
        epoch = epochs[finality["certificate"]["vote"]["target"]["hash"]] = f.epoch_of(finality["header"])
        carried = [header.get("parent_certificate") for header in (finality["header"], *finality["descendants"])]
        yield from ((epoch, each) for each in (finality["certificate"], *carried) if each)
    for alone in [it for it in record.proofs.values() if "signers" in it] + [it["justification"] for it in blocks]:
        target = alone["vote"]["target"]["hash"]
        yield epochs[target] if target in epochs else signing_epoch(record, alone), alone


def signing_epoch(record: Record, certificate: dict) -> int:
    """One that no epoch has signed is a breach of another check."""
    for epoch in record.verifier.epochs:
        with suppress(Invalid):
            epoch.signers(certificate)
            return epoch.number
    return 0


def votes_never_conflict(record):
    """Takes each validator's votes from its own trace, and from every certificate that a client saw.

    Only votes of one epoch can conflict. A node is believed about its epoch only if no certificate shows it."""
    votes, certified = defaultdict(dict), {}
    doubled = {record.validators[number] for number in record.doubled}
    for epoch, certificate in certificates_in(record):
        bits, vote = int.from_bytes(bytes.fromhex(certificate["signers"]), "little"), certificate["vote"]
        certified[vote["target"]["hash"]] = epoch
        for number, signer in record.verifier.epochs[: epoch + 1][-1].validators.items():
            if bits >> number & 1 and signer["name"] not in doubled:
                votes[signer["name"], epoch][f.vote(vote)] = vote
    holders, voters = {each["node"]: each["of"] for each in record["key_copied"]}, set()
    for epoch, event in record.in_epochs("sent"):
        node, vote = event["node"], event["vote"]
        # Each copy of a doubled key is honest code, and must at least agree with itself.
        signer = node if holders.get(node, node) in doubled else holders.get(node, node)
        votes[signer, certified.get(vote["target"]["hash"], epoch)][f.vote(vote)] = vote
        voters.add(signer)
    if record.form == "calls":
        due = [*record.validators, *(node for node, original in holders.items() if original in doubled)]
        yield from (f"{node} traced no votes, so they cannot be checked" for node in due if node not in voters)

    def numbers(vote):
        target = 2 * vote["target"]["round"]
        return (target, 2 * vote["source"]["round"]) if vote["kind"] == "justify" else (target + 1, target)

    def words(vote):
        source = f" on round {vote['source']['round']}" if "source" in vote else ""
        return f"{vote['kind']} {vote['target']['hash'][:12]} of round {vote['target']['round']}{source}"

    # In the order of their targets, votes that do not conflict have sources that never fall.
    for (signer, _), signed in sorted(votes.items()):
        for one, other in pairwise(sorted(signed.values(), key=numbers)):
            if f.conflict(one, other):
                yield f"{signer} voted to {words(one)}, and to {words(other)}"


def no_node_fails(record):
    """A node whose disk is damaged is judged by `damage_is_explained`. One that lacks the chain's rules must end.

    So must one that sees its key run twice, if the story has doubled that key."""

    def is_displaced(event):
        if event["node"] in record.upstreams or event["code"] != 1 or "do-not-sign" not in event["said"]:
            return False
        number = record.number(event["node"])
        return any(number in each["numbers"] and each["at"] < event["at"] for each in record["doubled"])

    def is_outdated(event):
        return any(event["node"] in it["nodes"] and it["words"] in str(event["said"]) for it in record["outdated"])

    for event in record["exited"]:
        if not (record.is_damaged(event) or is_outdated(event) or is_displaced(event)):
            yield f"{record.where(event)}: ended with {event['code']}: {event['said']}"
    for event in (event for event in record["error"] if not record.is_damaged(event)):
        yield f"{record.where(event)}: {event['path']} gave {event['http']} {event['said']}"
    for event in record["feed_closed"]:
        if event["code"] in ("internal", "undecided", "not_found") and not record.is_damaged(event):
            yield f"{record.where(event)}: the feed after {event['after']} closed with {event['code']}"
    for event, number, _, word in record.rows("internal", "malformed", "bad_signature", "wrong_chain", "fee_too_low"):
        if word != "internal" or not record.is_damaged(event):
            yield f"{record.where(event)}: the good transfer {number} is {word}"


def archives_lose_nothing(record):
    """An archive may pass over blocks that it has missed, to vote at once. It never gives up one that it has had, and
    by the end of the story it has them all."""
    statuses = [*record["status"], *(call | call["answer"] for call in record.calls if "phase" in call["answer"])]
    for node in {event["node"] for event in record["archive"]}:
        own = [each for each in statuses if each["node"] == node and not record.is_damaged(each)]
        for before, after in pairwise(own):
            is_same_disk = record.last(node, "replace_disk", after["at"]) < before["sent"]
            is_later = before["at"] < after["sent"]
            if is_same_disk and is_later and before["history_start"] < after["history_start"] <= before["height"] + 1:
                yield f"{record.where(after)}: an archive has given up the blocks before {after['history_start']}"
        if own and own[-1]["history_start"] > 1:
            yield f"{record.where(own[-1])}: at the end, an archive's history starts at {own[-1]['history_start']}"


def as_expected(record):
    """What only one story requires, and so judges itself."""
    yield from (f"{record.where(each)}: {each['otherwise']}" for each in record["expected"] if not each["is_so"])


CHECKS = [votes_never_conflict, no_node_fails, archives_lose_nothing, as_expected]
