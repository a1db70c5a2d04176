"""The promises to a crowd of clients. Each takes a Record, and yields every breach that it finds."""

from bisect import bisect_right, insort
from collections import defaultdict
from itertools import pairwise
from math import inf

import formats as f
from checks.statements import statements_are_whole
from harness.stage import RETURN_S
from proofs import Invalid

# How long a node that nothing hampers may take to pass on a block that it has already shown to another client.
TELLING_S = 5


def all_proofs_verify(record):
    verifier = record.verifier

    def attempt(event, check, *arguments):
        try:
            check(*arguments)
        except Invalid as error:
            yield f"{record.where(event)}: {error}"

    for event in record["proof"]:
        value = event["value"]
        if "header" in value:
            yield from attempt(event, verifier.finality, value)
        elif "handovers" in value and value.get("kind") == "evidence":
            yield from attempt(event, verifier.saved, value)
        elif "kind" in value:
            yield from attempt(event, getattr(verifier, value["kind"]), value)
    for event in record["balance"]:
        if "proof" in event:
            yield from attempt(event, verifier.balance, event["rest"] | {"finality": record.proofs[event["proof"]]})

    for (one, other), event in {(each["finality"], each["justification"]): each for each in record["block"]}.items():
        yield from attempt(event, verifier.certified, record.proofs[one], record.proofs[other])


def one_block_at_each_height(record):
    first = {0: ({"at": record.zero}, record.verifier.id)}
    for event, height, hash in record.claims:
        earlier, other = first.setdefault(height, (event, hash))
        if hash != other:
            yield f"{record.where(event)}: height {height} is {hash[:12]}, and was {other[:12]} by {record.where(earlier)}"


def feed_streams_are_whole(record):
    """Each stream goes on from its cursor, each block follows the one before, and no transfer is hidden."""
    roots = {key: (len(numbers), f.root(map(record.id, numbers))) for key, numbers in record.bodies.items()}
    for event in record["block"]:
        header = record.header(event["finality"])
        if header["height"] != event["after"] + 1:
            yield f"{record.where(event)}: block {header['height']} came after {event['after']}"
        if roots[event["body"]] != (header["transfers"], header["transfers_root"]):
            yield f"{record.where(event)}: block {header['height']} came with other transfers"
    cursor, beat, before = record.verifier.origin, record.calendar.genesis_beat, record.calendar
    for header, _ in map(record.blocks.get, range(1, record.top + 1)):
        calendar = record.verifier.of(header).calendar
        beat, before = calendar.recount(beat, before), calendar
        if header["parent"] != cursor or header["beat"] <= beat:
            yield f"block {header['height']} does not follow the one before"
        elif header["body"]["bytes"] > calendar.room(beat, header["beat"]):
            yield f"block {header['height']} is larger than its room"
        cursor, beat = f.checkpoint_of(header), header["beat"]


def feed_streams_keep_up(record):
    """A node's stream brings the blocks that its status shows, or says why not."""
    for node in record.nodes:
        news = sorted(
            event["at"] for kind in ("block", "feed_closed") for event in record[kind] if event["node"] == node
        )
        cursors = [(e["at"], e["after"] + 1) for e in record["block"] if e["node"] == node]
        # A client that is told of a hole asks again from its end. No hole excuses a block that was yet to come.
        for hole in (each for each in record["unavailable"] if each["node"] == node):
            end = min(hole["history_start"] - 1, record.final.before(hole["at"]))
            insort(cursors, (hole["at"], max(hole["height"] - 1, end)))
        for event in record["status"]:
            since, until = event["at"], event["at"] + TELLING_S
            if event["node"] != node or until > record.end or record.hampered(node, since, until):
                continue
            index = bisect_right(cursors, (until, inf))
            is_behind = event["height"] > (cursors[index - 1][1] if index else 0)
            if (
                is_behind
                and bisect_right(news, since) == bisect_right(news, until)
                and not record.is_crowded(since, until)
            ):
                yield f"{record.where(event)}: at height {event['height']}, and its stream brings nothing for {TELLING_S} s"


def receipts_are_true(record):
    """Only a receipt is a 200, and each is for the transfer that was asked about, where the feed has it."""
    for event in record["said"]:
        if event["http"] and (event["http"] == 200) != all(row[2] == "finalized" for row in event["rows"]):
            yield f"{record.where(event)}: status {event['http']} does not fit the receipts"
        for number, _, word, *receipt in event["rows"]:
            if word == "about_another":
                yield f"{record.where(event)}: an answer about another transfer than {number}"
            if word == "finalized":
                header, (_, index, top) = record.header(receipt[0]), receipt
                numbers = record.blocks.get(header["height"], (None, None))[1]
                if top != header["transfers_root"][:16]:
                    yield f"{record.where(event)}: the receipt of {number} leads to another root"
                elif numbers is not None and numbers[index : index + 1] != [number]:
                    yield f"{record.where(event)}: {number} has a receipt, and is not in block {header['height']}"


def confirmed_is_never_lost(record):
    """At the end, each node that serves has the nonce used of every transfer that got a receipt long before."""
    receipts = {}
    for event in record["said"]:
        for number, _, word, *_ in event["rows"]:
            if word == "finalized":
                receipts.setdefault(number, event["at"])
    highest = defaultdict(list)
    for number, at in receipts.items():
        highest[record.transfers[number][0]].append((at, record.transfers[number][4], number))
    for mark in record["audit"]:
        for event in (each for each in record["balance"] if mark["since"] < each["sent"] < mark["at"]):
            confirmed = [each[1:] for each in highest[event["wallet"]] if each[0] < mark["confirmed_by"]]
            if confirmed and event["amounts"][1] <= (last := max(confirmed))[0]:
                yield f"{record.where(event)}: nonce {event['amounts'][1]} is next, though {last[0]} had a receipt"


def ledger_adds_up(record):
    yield from record.execution[1]
    for event in record["balance"]:
        if event["height"] <= record.top and event["amounts"] != (
            true := record.account(event["wallet"], event["height"])
        ):
            yield f"{record.where(event)}: wallet {event['wallet']} has {event['amounts']} at {event['height']}, not {true}"


def failures_are_true(record):
    """`expired`, `nonce_used`, `paid` and failure proofs mean what docs/use/api.md says."""
    said = list(record.rows("expired", "nonce_used", "history_unavailable"))
    said += [(event, event["number"], event["sent"], event["word"]) for event in record["failure"]]
    is_known = record.top >= record.final.before(inf) - 8
    for event, number, _, word in said:
        payer, *_, nonce, last = record.transfers[number]
        height, _ = record.used.get((payer, nonce), (None, None))
        can_tell = (
            is_known
            and record.final.before(event["at"] + TELLING_S) <= record.top
            and event["at"] < record.end - TELLING_S
        )
        if word in ("expired", "nonce_used", "failed") and number in record.paid:
            yield f"{record.where(event)}: {number} is {word}, and is in block {record.paid[number]}"
        elif word == "paid" and can_tell and number not in record.paid:
            yield f"{record.where(event)}: {number} is paid, and is in no block"
        elif word in ("nonce_used", "history_unavailable") and can_tell and height is None:
            yield f"{record.where(event)}: {number} is {word}, and no block has used its nonce"
        elif (
            word == "expired"
            and can_tell
            and record.closed.before(record.final.before(event["at"] + TELLING_S) + 1) <= last
        ):
            yield f"{record.where(event)}: {number} is expired, and slot {last} is not closed"
        if word == "failed" and record.proofs[event["proof"]]["id"] != record.id(number).hex():
            yield f"{record.where(event)}: a failure proof for another transfer than {number}"


def settled_at(record, number):
    """The height from which a transfer was paid, or could no longer be."""
    payer, *_, nonce, last = record.transfers[number]
    return min(record.used.get((payer, nonce), (inf,))[0], record.closed.reached(last + 1))


def stale_answers(record, floor_of, why):
    """Answers that rest on a state below a floor."""
    for event in record["balance"]:
        if event["height"] < (floor := floor_of(event["node"], event["sent"], event["at"])):
            yield f"{record.where(event)}: a balance of height {event['height']}, though {why} {floor}"
    for event in record["status"]:
        floor = floor_of(event["node"], event["sent"], event["at"])
        if event["phase"] in ("running", "waiting") and event["height"] < floor:
            yield f"{record.where(event)}: {event['phase']} at height {event['height']}, though {why} {floor}"
    said = [(e, e["number"], e["sent"], e["word"]) for e in record["failure"] if e["word"] == "undecided"]
    for event, number, sent, word in [*said, *record.rows("pending", "insufficient_funds")]:
        floor = floor_of(event["node"], sent, event["at"])
        if (height := settled_at(record, number)) <= floor and (word != "insufficient_funds" or number in record.paid):
            yield f"{record.where(event)}: {number} is {word}, though settled at height {height}, and {why} {floor}"
        elif word == "insufficient_funds" and floor <= record.top:
            payer, _, amount, fee, *_ = record.transfers[number]
            later = [each[1] for each in record.execution[0][payer] if each[0] > floor]
            if min([record.account(payer, floor)[0], *later]) >= amount + fee:
                yield f"{record.where(event)}: {number} lacks funds, though it has had them since {why} {floor}"


def never_goes_back(record):
    """With one disk, a node never answers from below a block that it has shown, across restarts too."""

    def floor(node, sent, at):
        return 0 if record.between(node, "replace_disk", sent, at) else record.own_floor(node, sent)

    yield from stale_answers(record, floor, "it had shown")


def catches_up_first(record):
    """A node that has started, with any disk, does not answer from below what was final before."""
    yield from stale_answers(
        record, lambda node, sent, _: record.start_floor(node, sent), "before it started a third had"
    )


def keeps_what_it_says(record):
    """A node gives the blocks from its `history_start` on, and their receipts."""
    starts = defaultdict(list)
    for event in record["status"]:
        starts[event["node"]].append((event["sent"], event["history_start"]))

    def holds(node, height, sent, at):
        """By every status from the last but one before the question to the first after the answer."""
        first, last = max(0, bisect_right(starts[node], (sent, inf)) - 2), bisect_right(starts[node], (at, inf))
        around = starts[node][first : last + 1]
        if last == len(starts[node]) or record.between(node, "replace_disk", around[0][0], around[-1][0]):
            return False
        return max(start for _, start in around) <= height <= record.own_floor(node, sent)

    said = [
        (e, e["number"], e["sent"], e["word"])
        for e in record["failure"]
        if e["word"] in ("history_unavailable", "unprovable")
    ]
    for event, number, sent, word in [*said, *record.rows("not_found", "history_unavailable")]:
        if number in record.paid and holds(event["node"], record.paid[number], sent, event["at"]):
            yield f"{record.where(event)}: {number} is {word}, though it holds block {record.paid[number]}"
    for event in record["unavailable"]:
        if holds(event["node"], event["height"], event["at"] - 0.5, event["at"]):
            yield f"{record.where(event)}: no block {event['height']}, though its history starts at {event['history_start']}"


def waiters_are_told(record):
    """A stream or a look-up that waits hears of its transfer once the node has shown the block that settles it."""

    def knew(node, number, sent):
        return max(
            sent, record.shown[node, record.last(node, "replace_disk", sent)].reached(settled_at(record, number))
        )

    for event in record["stream_end"]:
        if event["how"] == "ended" and event["unsettled"]:
            yield f"{record.where(event)}: a stream ended with {len(event['unsettled'])} lines unsettled"
    waits = [(e, *line) for e in record["stream_end"] for line in e["unsettled"]]
    waits += [(e, n, sent) for e, n, sent, _ in record.rows("pending", "not_found") if e.get("wait_ms")]
    for event, number, sent in waits:
        since = knew(event["node"], number, sent)
        is_owed = event["kind"] == "stream_end" or (number in record.paid and since > sent)
        if not is_owed or (until := since + TELLING_S) > event["at"]:
            continue
        if not record.hampered(event["node"], sent, until) and not record.is_crowded(since, until):
            yield f"{record.where(event)}: no word of {number}, whose block it showed {event['at'] - since:.1f} s ago"


def pending_is_kept(record):
    """A node forgets a pending transfer only if it is restarted, or once it is settled."""
    held = {}
    for event in record["said"]:
        for number, sent, word, *_ in event["rows"]:
            key = event["node"], number
            if word == "not_found" and key in held and held[key][1] < sent:
                is_settled = settled_at(record, number) <= record.own_floor(event["node"], event["at"] + 1)
                if not is_settled and not record.between(event["node"], "kill", held[key][0], event["at"]):
                    yield f"{record.where(event)}: no longer knows {number}"
            if word == "pending":
                held[key] = sent, event["at"]
            elif word != "silence":
                held.pop(key, None)


def everything_is_settled(record):
    for mark in record["drained"]:
        if mark["unsettled"]:
            count, first = len(mark["unsettled"]), mark["unsettled"][0]
            yield f"{count} transfers have no receipt and no failure proof, {mark['at'] - mark['since']:.0f} s after the last fault. First: {first} {record.transfers[first]}"


def proposes_once_in_a_round(record):
    first = {}
    for epoch, event in record.in_epochs("proposed"):
        point = event["checkpoint"]
        if first.setdefault((event["node"], epoch, point["round"]), point) != point:
            yield f"{record.where(event)}: a second block for round {point['round']}"


def nobody_is_accused(record):
    """Every validator here is honest. So none is named or distrusted, no block is invalid, and no node halts.

    That leaves out a follower that was handed a fork, and what one thinks of an upstream that does lie."""
    told = {event["node"] for event in record["told"]}
    lied_to = {event["node"] for event in record["follower"] if event.get("has_liar")}
    for node in (node for node in record.nodes if node not in told):
        accusing = (e for e in record["status"] if e["node"] == node and (e["culprits"] or e["phase"] == "halted"))
        if event := next(accusing, None):
            yield f"{record.where(event)}: {event['phase']}, and names {event['culprits']} culprits"
    for event in (event for event in record.traced("distrusted", "invalid") if event["node"] not in lied_to):
        yield f"{record.where(event)}: {event['event']} {event.get('validator', event.get('checkpoint'))}"


def keeps_its_record(record):
    """A validator whose disk was never replaced is never shown a vote that its record lacks."""
    for event in record.traced("record_lost"):
        if not record.between(event["node"], "replace_disk", -inf, event["at"]):
            yield f"{record.where(event)}: its record lacks {event['vote']}"


def longest_gap(record, mark):
    """The longest time with no new final block at any node, by their own traces, and when it began."""
    heights = defaultdict(lambda: inf)
    for event in record.traced("reported"):
        heights[event["height"]] = min(heights[event["height"]], event["at"])
    moments = [mark["since"], *sorted(at for at in heights.values() if mark["since"] < at < mark["at"]), mark["at"]]
    return max((later - earlier, earlier) for earlier, later in pairwise(moments))


def finality_in_five_slots(record):
    """While over two thirds are up and connected, five slots never pass with no new final block at any node.

    This is the mildest reading of promise 5. Chains with short slots get the 20 s of a real one."""
    for mark in record["promised"]:
        gap, since = longest_gap(record, mark)
        if gap > 20:
            end = "" if since + gap < mark["at"] else ", and still nothing when the story gave up"
            yield f"{mark['after']}: nothing final for {gap:.1f} s from {since - record.zero:.1f} s{end} ({record.host(since, since + gap)})"


def finality_in_three_slots(record):
    """With no fault but delays under 2 s, each node has a block final within three slots of its proposal."""
    proposed = {event["checkpoint"]["hash"]: event["at"] for event in record.traced("proposed")}
    for mark in record["calm"]:
        for event in record.traced("reported"):
            since = proposed.get(event["checkpoint"]["hash"], -inf)
            if mark["since"] < since and event["at"] < mark["at"] and event["at"] - since > 12:
                took = f"{event['at'] - since:.1f} s ({record.host(since, event['at'])})"
                yield f"{mark['after']}: {record.where(event)} has block {event['height']} final after {took}"


def waits(record, mark):
    """How long each transfer that was first taken in a calm waited for its receipt."""
    first, paid = {}, {}
    for event, number, sent, word in record.rows("pending", "finalized"):
        first[number] = min(sent, first.get(number, inf))
        if word == "finalized":
            paid.setdefault(number, event["at"])
    plain = (n for n, sent in first.items() if mark["since"] < sent < mark["at"] and record.transfers[n][0] < 600)
    return sorted(paid[n] - first[n] for n in plain if paid.get(n, inf) < mark["at"])


def nodes_come_back(record):
    """Once a fault has ended, each node that is up gets level with the chain, and each validator votes again."""
    for mark in record["promised"]:
        if mark["at"] - mark["since"] > RETURN_S and longest_gap(record, mark)[0] <= 20:
            for node, said in mark["laggards"].items():
                yield f"{mark['after']}: {node} is still {said} after {mark['at'] - mark['since']:.0f} s ({record.host(mark['since'], mark['at'])})"


def ready_means_current(record):
    """`/ready` is a 200 only from a node whose last final block was final at most five slots ago."""
    for event in record["status"]:
        if event["path"] == "/ready" and event["height"]:
            since = record.ever_shown[event["node"]].reached(event["height"])
            if event["phase"] not in ("running", "waiting") or event["sent"] - since > 6 * record.slot_s:
                yield f"{record.where(event)}: ready while {event['phase']}, {event['sent'] - since:.1f} s after its last block"


def ready_means_caught_up(record):
    """Nor is it a 200 from a node that lacks a block which others showed over five slots ago, if nothing excuses it."""
    strict = {event["node"] for event in record["excused_nothing"]}
    for event in (each for each in record["status"] if each["node"] in strict and each["path"] == "/ready"):
        if (age := event["sent"] - record.final.reached(event["height"] + 1)) > 6 * record.slot_s:
            yield f"{record.where(event)}: ready at height {event['height']}, {age:.1f} s after the next was final"


def damage_is_explained(record):
    """A node whose sync fails stops. One that stops on damage says why, and does not crash."""
    for event in record["failed_sync"]:
        if not event["ended"]:
            yield f"{record.where(event)}: runs on after a failed sync"
    for event in filter(record.is_damaged, record["exited"]):
        if event["code"] not in (1, 2) or "error" not in event["said"].rpartition("\n")[2].lower():
            yield f"{record.where(event)}: after {record.damage(event)}, ended with {event['code']}: {event['said']}"


def reboots_lose_nothing_shown(record):
    """In any phase, a node has each block that it had shown before it lost its page cache.

    If its store is spoilt or replaced after that, it may be lower until it is mended, while it says that it is behind."""
    for event in record["status"]:
        node = event["node"]
        moment, spoilt = record.last(node, "lose_cache", event["sent"]), record.last(node, "replace_disk", event["at"])
        is_mending = spoilt > max(moment, record.last(node, "repair", event["sent"]))
        if is_mending and event["phase"] in ("starting", "catching_up"):
            continue
        if event["height"] < (floor := record.own_floor(node, moment)):
            yield f"{record.where(event)}: back at height {event['height']}, though it had shown {floor}"


def a_halt_outlasts_damage(record):
    for mark in record["halted"]:
        for event in (each for each in record["status"] if each["node"] == mark["node"] and each["sent"] > mark["at"]):
            if event["phase"] != "halted" or not event["culprits"]:
                yield f"{record.where(event)}: {event['phase']} with {event['culprits']} culprits, after {record.damage(event)}"


def archives_take_what_is_left(record):
    for event in record["compared"]:
        if lacking := event["lacking"]:
            yield f"{record.where(event)}: lacks {len(lacking)} of the {event['offered']} bodies that others in its reach hold"


def garbage_is_cheap(record):
    """Twice `buffer_megabytes` leaves room for the allocator."""
    for event in record["garbage"]:
        if event["grown_mb"] > 2 * 48:
            yield f"{record.where(event)}: garbage took {event['grown_mb']} MB"
        yield from (f"{record.where(event)}: for garbage, {each}" for each in event["taken"])


def a_gigabyte_is_enough(record):
    """Only among these few validators and wallets, so it can refute the promise and cannot prove it."""
    for node in record.validators:
        if event := next((each for each in record["memory"] if each["peak_mb"].get(node, 0) > 1000), None):
            yield f"{node} at {event['at'] - record.zero:.0f} s: has taken {event['peak_mb'][node]} MB"


def deposits_are_credited_once(record):
    """The example's books hold each deposit up to their cursor once, and nothing else. They catch up with the chain.

    By docs/use/exchanges.md, a transfer from the address to itself is no deposit."""
    for event in record["credited"]:
        paid = (number for number, height in record.paid.items() if height <= event["height"])
        rows = ((str(record.tags.get(number, number)), record.transfers[number]) for number in paid)
        # An order of the queue may pay this wallet too, under a deposit's tag.
        sums = defaultdict(int)
        for tag, row in (each for each in rows if each[1][1] == event["wallet"] != each[1][0]):
            sums[tag] += row[2]
        true = {tag: str(amount) for tag, amount in sums.items()}
        if event["height"] <= record.top and (wrong := true.items() ^ event["balances"].items()):
            yield f"{record.where(event)}: the books and the chain differ in {sorted(wrong)[:4]}"
        if event["height"] < event.get("owed", 0):
            late = f"{event['within']:.0f} s after {event['owed']} was final ({event.get('effort')})"
            yield f"{record.where(event)}: at height {event['height']}, {late}"
    for event in record["fork_shown"]:
        if "Forked" not in event["said"]:
            yield f"{record.where(event)}: a feed that was shown a fork did not throw Forked: {event['said']}"


def orders_are_paid_once(record):
    """Each order is paid at most once, and never if `cancel` was true. One that `pay` returned for was paid."""
    payments, ordered = defaultdict(list), {event["order"]: event for event in record["ordered"]}
    for event in record["adopted"]:
        payer, payee, amount = record.transfers[event["number"]][:3]
        # The queue's marks move nothing.
        if (payee, amount) != (payer, 0):
            payments[int(event["tag"] or -1)].append([payee, amount])
    for order, paid in payments.items():
        if order not in ordered or paid != [[ordered[order]["payee"], ordered[order]["amount"]]]:
            yield f"order {order} was paid as {paid}"
    unwanted = {event["order"] for event in record["cancelling"]}
    for event in record["queue"]:
        if event["word"] == "cancelled" and event["order"] not in unwanted:
            yield f"{record.where(event)}: order {event['order']} was cancelled, which nobody had asked for"
        if event["word"] == "cancelled" and event["order"] in payments:
            yield f"{record.where(event)}: cancel was true of order {event['order']}, which was paid"
        if event["word"] == "paid" and event["order"] not in payments:
            yield f"{record.where(event)}: pay returned for order {event['order']}, which is in no block"


def the_queue_gets_through(record):
    for event in record["queue_drained"]:
        if event["open"]:
            yield f"{event['after']}: {len(event['open'])} orders are still open, and the queue said {event['said']}"


CHECKS = [
    all_proofs_verify,
    one_block_at_each_height,
    feed_streams_are_whole,
    statements_are_whole,
    feed_streams_keep_up,
    receipts_are_true,
    confirmed_is_never_lost,
    ledger_adds_up,
    failures_are_true,
    never_goes_back,
    catches_up_first,
    keeps_what_it_says,
    waiters_are_told,
    pending_is_kept,
    everything_is_settled,
    proposes_once_in_a_round,
    nobody_is_accused,
    keeps_its_record,
    finality_in_five_slots,
    finality_in_three_slots,
    nodes_come_back,
    ready_means_current,
    ready_means_caught_up,
    damage_is_explained,
    reboots_lose_nothing_shown,
    a_halt_outlasts_damage,
    archives_take_what_is_left,
    garbage_is_cheap,
    a_gigabyte_is_enough,
    deposits_are_credited_once,
    orders_are_paid_once,
    the_queue_gets_through,
]
# The others take for granted that there is one chain.
AMID_A_FORK = [
    all_proofs_verify,
    one_block_at_each_height,
    confirmed_is_never_lost,
    catches_up_first,
    nobody_is_accused,
]
