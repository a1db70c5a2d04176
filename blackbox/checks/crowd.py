"""One function for each kind of breach. Each takes a Book, and yields every breach that it finds."""

from bisect import bisect_right, insort
from collections import defaultdict
from itertools import pairwise
from math import inf

import formats as f
from proofs import Invalid

# How long a node that nothing hampers may take to pass on a block that it has already shown to another client.
TELLING_S = 5
# How long after a fault has ended a node may take to be current again, or to vote. No document gives a figure.
RETURN_S = 60


def all_proofs_verify(book):
    verifier = book.verifier

    def attempt(event, check, *arguments):
        try:
            check(*arguments)
        except Invalid as error:
            yield f"{book.where(event)}: {error}"

    for event in book["proof"]:
        value = event["value"]
        if "header" in value:
            yield from attempt(event, verifier.finality, value)
        elif "kind" in value:
            yield from attempt(event, getattr(verifier, value["kind"]), value)
    for event in book["balance"]:
        if "proof" in event:
            yield from attempt(event, verifier.balance, event["rest"] | {"finality": book.proofs[event["proof"]]})

    def certified(finality, justification):
        headers = [finality["header"], *finality["descendants"]]
        for header in headers:
            verifier.well_formed(header)
            if certificate := header.get("parent_certificate"):
                verifier.quorum_for(certificate["vote"], certificate)
        verifier.quorum_for(f.link_of(headers[-1]), justification)

    for (one, other), event in {(each["finality"], each["justification"]): each for each in book["block"]}.items():
        yield from attempt(event, certified, book.proofs[one], book.proofs[other])


def one_block_at_each_height(book):
    first = {0: ({"at": book.zero}, book.verifier.id)}
    for event, height, hash in book.claims:
        earlier, other = first.setdefault(height, (event, hash))
        if hash != other:
            yield f"{book.where(event)}: height {height} is {hash[:12]}, and was {other[:12]} by {book.where(earlier)}"


def feed_streams_are_whole(book):
    """Each stream goes on from its cursor, each block follows the one before, and no transfer is hidden."""
    roots = {key: (len(numbers), f.root(map(book.id, numbers))) for key, numbers in book.bodies.items()}
    for event in book["block"]:
        header = book.header(event["finality"])
        if header["height"] != event["after"] + 1:
            yield f"{book.where(event)}: block {header['height']} came after {event['after']}"
        if roots[event["body"]] != (header["transfers"], header["transfers_root"]):
            yield f"{book.where(event)}: block {header['height']} came with other transfers"
    cursor, beat = book.verifier.origin, book.calendar.genesis_beat
    for header, _ in map(book.blocks.get, range(1, book.top + 1)):
        if header["parent"] != cursor or header["beat"] <= beat:
            yield f"block {header['height']} does not follow the one before"
        elif header["body"]["bytes"] > book.calendar.room(beat, header["beat"]):
            yield f"block {header['height']} is larger than its room"
        cursor, beat = f.checkpoint_of(header), header["beat"]


def feed_streams_keep_up(book):
    """A node's stream brings the blocks that its status shows, or says why not."""
    for node in book.nodes:
        news = sorted(event["at"] for kind in ("block", "feed_closed") for event in book[kind] if event["node"] == node)
        cursors = [(e["at"], e["after"] + 1) for e in book["block"] if e["node"] == node]
        # A client that is told of a hole asks again from its end. No hole excuses a block that was yet to come.
        for hole in (each for each in book["unavailable"] if each["node"] == node):
            end = min(hole["history_start"] - 1, book.final.before(hole["at"]))
            insort(cursors, (hole["at"], max(hole["height"] - 1, end)))
        for event in book["status"]:
            since, until = event["at"], event["at"] + TELLING_S
            if event["node"] != node or until > book.end or book.hampered(node, since, until):
                continue
            index = bisect_right(cursors, (until, inf))
            is_behind = event["height"] > (cursors[index - 1][1] if index else 0)
            if (
                is_behind
                and bisect_right(news, since) == bisect_right(news, until)
                and not book.is_crowded(since, until)
            ):
                yield f"{book.where(event)}: at height {event['height']}, and its stream brings nothing for {TELLING_S} s"


def receipts_are_true(book):
    """Only a receipt is a 200, and each is for the transfer that was asked about, where the feed has it."""
    for event in book["said"]:
        if event["http"] and (event["http"] == 200) != all(row[2] == "finalized" for row in event["rows"]):
            yield f"{book.where(event)}: status {event['http']} does not fit the receipts"
        for number, _, word, *receipt in event["rows"]:
            if word == "about_another":
                yield f"{book.where(event)}: an answer about another transfer than {number}"
            if word == "finalized":
                header, (_, index, top) = book.header(receipt[0]), receipt
                numbers = book.blocks.get(header["height"], (None, None))[1]
                if top != header["transfers_root"][:16]:
                    yield f"{book.where(event)}: the receipt of {number} leads to another root"
                elif numbers is not None and numbers[index : index + 1] != [number]:
                    yield f"{book.where(event)}: {number} has a receipt, and is not in block {header['height']}"


def confirmed_is_never_lost(book):
    """At the end, each node that serves has the nonce used of every transfer that got a receipt long before."""
    receipts = {}
    for event in book["said"]:
        for number, _, word, *_ in event["rows"]:
            if word == "finalized":
                receipts.setdefault(number, event["at"])
    highest = defaultdict(list)
    for number, at in receipts.items():
        highest[book.transfers[number][0]].append((at, book.transfers[number][4], number))
    for mark in book["audit"]:
        for event in (each for each in book["balance"] if mark["since"] < each["sent"] < mark["at"]):
            confirmed = [each[1:] for each in highest[event["wallet"]] if each[0] < mark["confirmed_by"]]
            if confirmed and event["amounts"][1] <= (last := max(confirmed))[0]:
                yield f"{book.where(event)}: nonce {event['amounts'][1]} is next, though {last[0]} had a receipt"


def ledger_adds_up(book):
    yield from book.execution[1]
    for event in book["balance"]:
        if event["height"] <= book.top and event["amounts"] != (true := book.account(event["wallet"], event["height"])):
            yield f"{book.where(event)}: wallet {event['wallet']} has {event['amounts']} at {event['height']}, not {true}"


def failures_are_true(book):
    """`expired`, `nonce_used`, `paid` and failure proofs mean what docs/api.md says."""
    said = list(book.rows("expired", "nonce_used", "history_unavailable"))
    said += [(event, event["number"], event["sent"], event["word"]) for event in book["failure"]]
    is_known = book.top >= book.final.before(inf) - 8
    for event, number, _, word in said:
        payer, *_, nonce, last = book.transfers[number]
        height, _ = book.used.get((payer, nonce), (None, None))
        can_tell = (
            is_known and book.final.before(event["at"] + TELLING_S) <= book.top and event["at"] < book.end - TELLING_S
        )
        if word in ("expired", "nonce_used", "failed") and number in book.paid:
            yield f"{book.where(event)}: {number} is {word}, and is in block {book.paid[number]}"
        elif word == "paid" and can_tell and number not in book.paid:
            yield f"{book.where(event)}: {number} is paid, and is in no block"
        elif word in ("nonce_used", "history_unavailable") and can_tell and height is None:
            yield f"{book.where(event)}: {number} is {word}, and no block has used its nonce"
        elif (
            word == "expired"
            and can_tell
            and book.closed.before(book.final.before(event["at"] + TELLING_S) + 1) <= last
        ):
            yield f"{book.where(event)}: {number} is expired, and slot {last} is not closed"
        if word == "failed" and book.proofs[event["proof"]]["id"] != book.id(number).hex():
            yield f"{book.where(event)}: a failure proof for another transfer than {number}"


def settled_at(book, number):
    """The height from which a transfer was paid, or could no longer be."""
    payer, *_, nonce, last = book.transfers[number]
    return min(book.used.get((payer, nonce), (inf,))[0], book.closed.reached(last + 1))


def stale_answers(book, floor_of, why):
    """Answers that rest on a state below a floor."""
    for event in book["balance"]:
        if event["height"] < (floor := floor_of(event["node"], event["sent"], event["at"])):
            yield f"{book.where(event)}: a balance of height {event['height']}, though {why} {floor}"
    for event in book["status"]:
        floor = floor_of(event["node"], event["sent"], event["at"])
        if event["phase"] in ("running", "waiting") and event["height"] < floor:
            yield f"{book.where(event)}: {event['phase']} at height {event['height']}, though {why} {floor}"
    said = [(e, e["number"], e["sent"], e["word"]) for e in book["failure"] if e["word"] == "undecided"]
    for event, number, sent, word in [*said, *book.rows("pending", "insufficient_funds")]:
        floor = floor_of(event["node"], sent, event["at"])
        if (height := settled_at(book, number)) <= floor and (word != "insufficient_funds" or number in book.paid):
            yield f"{book.where(event)}: {number} is {word}, though settled at height {height}, and {why} {floor}"
        elif word == "insufficient_funds" and floor <= book.top:
            payer, _, amount, fee, *_ = book.transfers[number]
            later = [each[1] for each in book.execution[0][payer] if each[0] > floor]
            if min([book.account(payer, floor)[0], *later]) >= amount + fee:
                yield f"{book.where(event)}: {number} lacks funds, though it has had them since {why} {floor}"


def never_goes_back(book):
    """With one disk, a node never answers from below a block that it has shown, across restarts too."""

    def floor(node, sent, at):
        return 0 if book.between(node, "replace_disk", sent, at) else book.own_floor(node, sent)

    yield from stale_answers(book, floor, "it had shown")


def catches_up_first(book):
    """A node that has started, with any disk, does not answer from below what was final before."""
    yield from stale_answers(book, lambda node, sent, _: book.start_floor(node, sent), "before it started a third had")


def keeps_what_it_says(book):
    """A node gives the blocks from its `history_start` on, and their receipts. An archive's history starts at 1."""
    starts, archives = defaultdict(list), {event["node"] for event in book["archive"]}
    for event in book["status"]:
        starts[event["node"]].append((event["sent"], event["history_start"]))
        if event["node"] in archives and event["history_start"] > 1:
            yield f"{book.where(event)}: an archive whose history starts at {event['history_start']}"

    def holds(node, height, sent, at):
        later = starts[node][bisect_right(starts[node], (at, inf)) :][:1]
        earlier = starts[node][max(0, bisect_right(starts[node], (sent, inf)) - 2) :][:1]
        if not later or book.between(node, "replace_disk", earlier[0][0], later[0][0]):
            return False
        return max(earlier[0][1], later[0][1]) <= height <= book.own_floor(node, sent)

    said = [
        (e, e["number"], e["sent"], e["word"])
        for e in book["failure"]
        if e["word"] in ("history_unavailable", "unprovable")
    ]
    for event, number, sent, word in [*said, *book.rows("not_found", "history_unavailable")]:
        if number in book.paid and holds(event["node"], book.paid[number], sent, event["at"]):
            yield f"{book.where(event)}: {number} is {word}, though it holds block {book.paid[number]}"
    for event in book["unavailable"]:
        if holds(event["node"], event["height"], event["at"] - 0.5, event["at"]):
            yield f"{book.where(event)}: no block {event['height']}, though its history starts at {event['history_start']}"


def waiters_are_told(book):
    """A stream or a look-up that waits hears of its transfer once the node has shown the block that settles it."""

    def knew(node, number, sent):
        return max(sent, book.shown[node, book.last(node, "replace_disk", sent)].reached(settled_at(book, number)))

    for event in book["stream_end"]:
        if event["how"] == "ended" and event["unsettled"]:
            yield f"{book.where(event)}: a stream ended with {len(event['unsettled'])} lines unsettled"
    waits = [(e, *line) for e in book["stream_end"] for line in e["unsettled"]]
    waits += [(e, n, sent) for e, n, sent, _ in book.rows("pending", "not_found") if e.get("wait_ms")]
    for event, number, sent in waits:
        since = knew(event["node"], number, sent)
        is_owed = event["kind"] == "stream_end" or (number in book.paid and since > sent)
        if not is_owed or (until := since + TELLING_S) > event["at"]:
            continue
        if not book.hampered(event["node"], sent, until) and not book.is_crowded(since, until):
            yield f"{book.where(event)}: no word of {number}, whose block it showed {event['at'] - since:.1f} s ago"


def pending_is_kept(book):
    """A node forgets a pending transfer only if it is restarted, or once it is settled."""
    held = {}
    for event in book["said"]:
        for number, sent, word, *_ in event["rows"]:
            key = event["node"], number
            if word == "not_found" and key in held and held[key][1] < sent:
                is_settled = settled_at(book, number) <= book.own_floor(event["node"], event["at"] + 1)
                if not is_settled and not book.between(event["node"], "kill", held[key][0], event["at"]):
                    yield f"{book.where(event)}: no longer knows {number}"
            if word == "pending":
                held[key] = sent, event["at"]
            elif word != "silence":
                held.pop(key, None)


def everything_is_settled(book):
    for mark in book["drained"]:
        if mark["unsettled"]:
            count, first = len(mark["unsettled"]), mark["unsettled"][0]
            yield f"{count} transfers have no receipt and no failure proof, {mark['at'] - mark['since']:.0f} s after the last fault. First: {first} {book.transfers[first]}"


def votes_never_conflict(book):
    """Takes each validator's votes from its own trace, and from every certificate that a client saw."""
    votes = defaultdict(dict)
    for event in book.traced("sent"):
        votes[book.validators.index(event["node"])][f.vote(event["vote"])] = event["vote"]
    certificates = [value.get("certificate", value) for value in book.proofs.values()]
    for certificate in (each for each in certificates if "signers" in each):
        bits, vote = int.from_bytes(bytes.fromhex(certificate["signers"]), "little"), certificate["vote"]
        for signer in (signer for signer in range(len(book.validators)) if bits >> signer & 1):
            votes[signer][f.vote(vote)] = vote

    def numbers(vote):
        target = 2 * vote["target"]["round"]
        return (target, 2 * vote["source"]["round"]) if vote["kind"] == "justify" else (target + 1, target)

    def words(vote):
        source = f" on round {vote['source']['round']}" if "source" in vote else ""
        return f"{vote['kind']} {vote['target']['hash'][:12]} of round {vote['target']['round']}{source}"

    # In the order of their targets, votes that do not conflict have sources that never fall.
    for signer, signed in sorted(votes.items()):
        for one, other in pairwise(sorted(signed.values(), key=numbers)):
            if f.conflict(one, other):
                yield f"v{signer} voted to {words(one)}, and to {words(other)}"


def proposes_once_in_a_round(book):
    first = {}
    for event in book.traced("proposed"):
        point = event["checkpoint"]
        if first.setdefault((event["node"], point["round"]), point) != point:
            yield f"{book.where(event)}: a second block for round {point['round']}"


def nobody_is_accused(book):
    """Every validator here is honest. So none is named or distrusted, no block is invalid, and no node halts.

    That leaves out a follower that was handed a fork, and what one thinks of an upstream that does lie."""
    told = {event["node"] for event in book["told"]}
    lied_to = {event["node"] for event in book["follower"] if event.get("has_liar")}
    for node in (node for node in book.nodes if node not in told):
        accusing = (e for e in book["status"] if e["node"] == node and (e["culprits"] or e["phase"] == "halted"))
        if event := next(accusing, None):
            yield f"{book.where(event)}: {event['phase']}, and names {event['culprits']} culprits"
    for event in (event for event in book.traced("distrusted", "invalid") if event["node"] not in lied_to):
        yield f"{book.where(event)}: {event['event']} {event.get('validator', event.get('checkpoint'))}"


def keeps_its_record(book):
    """A validator whose disk was never replaced is never shown a vote that its record lacks."""
    for event in book.traced("record_lost"):
        if not book.between(event["node"], "replace_disk", -inf, event["at"]):
            yield f"{book.where(event)}: its record lacks {event['vote']}"


def longest_gap(book, mark):
    """The longest time with no new final block at any node, by their own traces, and when it began."""
    heights = defaultdict(lambda: inf)
    for event in book.traced("reported"):
        heights[event["height"]] = min(heights[event["height"]], event["at"])
    moments = [mark["since"], *sorted(at for at in heights.values() if mark["since"] < at < mark["at"]), mark["at"]]
    return max((later - earlier, earlier) for earlier, later in pairwise(moments))


def finality_in_five_slots(book):
    """While over two thirds are up and connected, five slots never pass with no new final block at any node.

    This is the mildest reading of promise 5. Chains with short slots get the 20 s of a real one."""
    for mark in book["promised"]:
        gap, since = longest_gap(book, mark)
        if gap > 20:
            end = "" if since + gap < mark["at"] else ", and still nothing when the story gave up"
            yield f"{mark['after']}: nothing final for {gap:.1f} s from {since - book.zero:.1f} s{end} ({book.host(since, since + gap)})"


def finality_in_three_slots(book):
    """With no fault but delays under 2 s, each node has a block final within three slots of its proposal."""
    proposed = {event["checkpoint"]["hash"]: event["at"] for event in book.traced("proposed")}
    for mark in book["calm"]:
        for event in book.traced("reported"):
            since = proposed.get(event["checkpoint"]["hash"], -inf)
            if mark["since"] < since and event["at"] < mark["at"] and event["at"] - since > 12:
                took = f"{event['at'] - since:.1f} s ({book.host(since, event['at'])})"
                yield f"{mark['after']}: {book.where(event)} has block {event['height']} final after {took}"


def waits(book, mark):
    """How long each transfer that was first taken in a calm waited for its receipt."""
    first, paid = {}, {}
    for event, number, sent, word in book.rows("pending", "finalized"):
        first[number] = min(sent, first.get(number, inf))
        if word == "finalized":
            paid.setdefault(number, event["at"])
    plain = (n for n, sent in first.items() if mark["since"] < sent < mark["at"] and book.transfers[n][0] < 600)
    return sorted(paid[n] - first[n] for n in plain if paid.get(n, inf) < mark["at"])


def nodes_come_back(book):
    """Once a fault has ended, each node that is up gets level with the chain, and each validator votes again."""
    for mark in book["promised"]:
        if mark["at"] - mark["since"] > RETURN_S and longest_gap(book, mark)[0] <= 20:
            for node, said in mark["laggards"].items():
                yield f"{mark['after']}: {node} is still {said} after {mark['at'] - mark['since']:.0f} s ({book.host(mark['since'], mark['at'])})"


def ready_means_current(book):
    """`/ready` is a 200 only from a node whose last final block was final at most five slots ago."""
    for event in book["status"]:
        if event["path"] == "/ready" and event["height"]:
            since = book.ever_shown[event["node"]].reached(event["height"])
            if event["phase"] not in ("running", "waiting") or event["sent"] - since > 6 * book.slot_s:
                yield f"{book.where(event)}: ready while {event['phase']}, {event['sent'] - since:.1f} s after its last block"


def ready_means_caught_up(book):
    """Nor is it a 200 from a node that lacks a block which others showed over five slots ago, if nothing excuses it."""
    strict = {event["node"] for event in book["excused_nothing"]}
    for event in (each for each in book["status"] if each["node"] in strict and each["path"] == "/ready"):
        if (age := event["sent"] - book.final.reached(event["height"] + 1)) > 6 * book.slot_s:
            yield f"{book.where(event)}: ready at height {event['height']}, {age:.1f} s after the next was final"


def no_node_fails(book):
    """A node whose disk is damaged is judged by `damage_is_explained`."""
    for event in (event for event in book["exited"] if not book.is_damaged(event)):
        yield f"{book.where(event)}: ended with {event['code']}: {event['said']}"
    for event in (event for event in book["error"] if not book.is_damaged(event)):
        yield f"{book.where(event)}: {event['path']} gave {event['http']} {event['said']}"
    for event in book["feed_closed"]:
        if event["code"] in ("internal", "undecided", "not_found") and not book.is_damaged(event):
            yield f"{book.where(event)}: the feed after {event['after']} closed with {event['code']}"
    for event, number, _, word in book.rows("internal", "malformed", "bad_signature", "wrong_chain", "fee_too_low"):
        if word != "internal" or not book.is_damaged(event):
            yield f"{book.where(event)}: the good transfer {number} is {word}"


def damage_is_explained(book):
    """A node whose sync fails stops. One that stops on damage says why, and does not crash."""
    for event in book["failed_sync"]:
        if not event["ended"]:
            yield f"{book.where(event)}: runs on after a failed sync"
    for event in filter(book.is_damaged, book["exited"]):
        if event["code"] not in (1, 2) or "error" not in event["said"].rpartition("\n")[2].lower():
            yield f"{book.where(event)}: after {book.damage(event)}, ended with {event['code']}: {event['said']}"


def reboots_lose_nothing_shown(book):
    """In any phase, a node has each block that it had shown before it lost its page cache."""
    for event in book["status"]:
        moment = book.last(event["node"], "lose_cache", event["sent"])
        if event["height"] < (floor := book.own_floor(event["node"], moment)):
            yield f"{book.where(event)}: back at height {event['height']}, though it had shown {floor}"


def a_halt_outlasts_damage(book):
    for mark in book["halted"]:
        for event in (each for each in book["status"] if each["node"] == mark["node"] and each["sent"] > mark["at"]):
            if event["phase"] != "halted" or not event["culprits"]:
                yield f"{book.where(event)}: {event['phase']} with {event['culprits']} culprits, after {book.damage(event)}"


def archives_take_what_is_left(book):
    for event in book["compared"]:
        if lacking := event["lacking"]:
            yield f"{book.where(event)}: lacks {len(lacking)} of the {event['offered']} bodies that its upstream serves"


def garbage_is_cheap(book):
    """Twice `buffer_megabytes` leaves room for the allocator."""
    for event in book["garbage"]:
        if event["grown_mb"] > 2 * 48:
            yield f"{book.where(event)}: garbage took {event['grown_mb']} MB"
        yield from (f"{book.where(event)}: for garbage, {each}" for each in event["taken"])


def a_gigabyte_is_enough(book):
    """Only among these few validators and wallets, so it can refute the promise and cannot prove it."""
    for node in book.validators:
        if event := next((each for each in book["memory"] if each["peak_mb"].get(node, 0) > 1000), None):
            yield f"{node} at {event['at'] - book.zero:.0f} s: has taken {event['peak_mb'][node]} MB"


def deposits_are_credited_once(book):
    """The example's books hold each deposit up to their cursor once, and nothing else. They catch up with the chain.

    By docs/exchanges.md, a transfer from the address to itself is no deposit."""
    for event in book["credited"]:
        paid = (number for number, height in book.paid.items() if height <= event["height"])
        rows = ((str(book.tags.get(number, number)), book.transfers[number]) for number in paid)
        # An order of the queue may pay this wallet too, under a deposit's tag.
        sums = defaultdict(int)
        for tag, row in (each for each in rows if each[1][1] == event["wallet"] != each[1][0]):
            sums[tag] += row[2]
        true = {tag: str(amount) for tag, amount in sums.items()}
        if event["height"] <= book.top and (wrong := true.items() ^ event["balances"].items()):
            yield f"{book.where(event)}: the books and the chain differ in {sorted(wrong)[:4]}"
        if event["height"] < event.get("owed", 0):
            late = f"{event['within']:.0f} s after {event['owed']} was final ({event.get('effort')})"
            yield f"{book.where(event)}: at height {event['height']}, {late}"
    for event in book["fork_shown"]:
        if "Forked" not in event["said"]:
            yield f"{book.where(event)}: a feed that was shown a fork did not throw Forked: {event['said']}"


def orders_are_paid_once(book):
    """Each order is paid at most once, and never if `cancel` was true. One that `pay` returned for was paid."""
    payments, ordered = defaultdict(list), {event["order"]: event for event in book["ordered"]}
    for number, tag in book.tags.items():
        payer, payee, amount = book.transfers[number][:3]
        # The queue's marks move nothing.
        if (payee, amount) != (payer, 0):
            payments[int(tag or -1)].append([payee, amount])
    for order, paid in payments.items():
        if order not in ordered or paid != [[ordered[order]["payee"], ordered[order]["amount"]]]:
            yield f"order {order} was paid as {paid}"
    unwanted = {event["order"] for event in book["cancelling"]}
    for event in book["queue"]:
        if event["word"] == "cancelled" and event["order"] not in unwanted:
            yield f"{book.where(event)}: order {event['order']} was cancelled, which nobody had asked for"
        if event["word"] == "cancelled" and event["order"] in payments:
            yield f"{book.where(event)}: cancel was true of order {event['order']}, which was paid"
        if event["word"] == "paid" and event["order"] not in payments:
            yield f"{book.where(event)}: pay returned for order {event['order']}, which is in no block"


def the_queue_gets_through(book):
    for event in book["queue_drained"]:
        if event["open"]:
            yield f"{event['after']}: {len(event['open'])} orders are still open, and the queue said {event['said']}"


CHECKS = [
    all_proofs_verify,
    one_block_at_each_height,
    feed_streams_are_whole,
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
    votes_never_conflict,
    proposes_once_in_a_round,
    nobody_is_accused,
    keeps_its_record,
    finality_in_five_slots,
    finality_in_three_slots,
    nodes_come_back,
    ready_means_current,
    ready_means_caught_up,
    no_node_fails,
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
    votes_never_conflict,
    nobody_is_accused,
    no_node_fails,
]
