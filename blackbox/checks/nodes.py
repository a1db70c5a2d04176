"""The promises that hold whoever the clients are. Each check takes a Record, and yields every breach that it finds."""

from collections import defaultdict
from itertools import pairwise

import formats as f


def votes_never_conflict(record):
    """Takes each validator's votes from its own trace, and from every certificate that a client saw.

    Only votes of one epoch can conflict."""
    votes = defaultdict(dict)
    for epoch, event in record.in_epochs("sent"):
        if event["node"] in record.newcomers:
            votes[event["node"], epoch][f.vote(event["vote"])] = event["vote"]
            continue
        number = record.number(event["node"])
        # Each copy of a doubled key is honest code, and must at least agree with itself.
        signer = event["node"] if number in record.doubled else record.validators[number]
        votes[signer, epoch][f.vote(event["vote"])] = event["vote"]
    if record.form == "calls":
        voters = [
            *record.validators,
            *(each["node"] for each in record["key_copied"] if record.number(each["node"]) in record.doubled),
        ]
        yield from (f"{node} traced no votes, so they cannot be checked" for node in voters if (node, 0) not in votes)
    blocks = [block for call in record.calls for block in call["answer"].get("blocks", [])]
    certificates = [value.get("certificate", value) for value in record.proofs.values()]
    certificates += [each for block in blocks for each in (block["justification"], block["finality"]["certificate"])]
    finalities = [value for value in record.proofs.values() if "header" in value]
    epochs = {it["certificate"]["vote"]["target"]["hash"]: f.epoch_of(it["header"]) for it in finalities}
    for certificate in (each for each in certificates if "signers" in each):
        bits, vote = int.from_bytes(bytes.fromhex(certificate["signers"]), "little"), certificate["vote"]
        epoch = epochs.get(vote["target"]["hash"], 0)
        for number, signer in record.verifier.epochs[: epoch + 1][-1].validators.items():
            if bits >> number & 1 and number not in record.doubled:
                votes[signer["name"], epoch][f.vote(vote)] = vote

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
    """A node whose disk is damaged is judged by `damage_is_explained`. One that lacks the chain's rules must end."""

    def is_outdated(event):
        return any(event["node"] in it["nodes"] and it["words"] in str(event["said"]) for it in record["outdated"])

    for event in (event for event in record["exited"] if not record.is_damaged(event) and not is_outdated(event)):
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
