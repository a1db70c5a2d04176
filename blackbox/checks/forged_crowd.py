"""Forgeries of the record of the story `plain`. Each is given a `Forger`."""

import copy

from checks import crowd, nodes, statements
from checks.record import Record
from harness.stage import RETURN_S

FORGERIES: list[tuple] = []


def against(check):
    def register(forge):
        FORGERIES.append((check, forge))
        return forge

    return register


@against(crowd.all_proofs_verify)
def a_certificate_with_another_signer(r):
    certificate = r.last("proof", lambda event: "header" in event["value"])["value"]["certificate"]
    certificate["signers"] = f"{int(certificate['signers'], 16) ^ 1:02x}"


@against(crowd.all_proofs_verify)
def a_balance_proof_for_more(r):
    r.last("balance", lambda event: "proof" in event)["rest"]["account"]["balance"] = "7"


@against(crowd.one_block_at_each_height)
def another_final_block(r):
    r.last("status")["finalized"]["hash"] = "00" * 32


@against(crowd.feed_streams_are_whole)
def a_stream_that_skips(r):
    r.last("block")["after"] -= 1


@against(crowd.feed_streams_are_whole)
def a_hidden_transfer(r):
    r.last("body", lambda event: event["numbers"])["numbers"].pop()


def true_statement(r):
    """Adds the busy wallet's, and returns its lines. It must pass as it is, or its forgeries would show nothing."""
    postings = list(statements.postings_of(r.true, 0))
    r.add("statement", wallets=[0], period={"to": r.true.top}, postings=postings, said="")
    if any(statements.statements_are_whole(Record(r.events))):
        raise ValueError("a true statement is refused")
    return postings


@against(statements.statements_are_whole)
def a_statement_that_skips_a_line(r):
    del true_statement(r)[1]


@against(statements.statements_are_whole)
def a_statement_with_a_line_twice(r):
    (postings := true_statement(r)).append(postings[-1])


@against(statements.statements_are_whole)
def a_statement_with_another_balance(r):
    true_statement(r)[1][-1] += 1


@against(statements.statements_are_whole)
def a_statement_that_ends_early_in_silence(r):
    true_statement(r).pop()


def with_idle_cores(r):
    """Full ones excuse a late stream, and the true record may have had some."""
    for event in r.every("host"):
        event["idle"] = 1


@against(crowd.feed_streams_keep_up)
def a_stream_that_falls_silent(r):
    with_idle_cores(r)
    r.drop(lambda event: event["kind"] == "block" and event["node"] == "v3" and event["after"] > 5)


@against(crowd.feed_streams_keep_up)
def a_stream_that_stays_silent_after_a_hole(r):
    a_stream_that_falls_silent(r)
    r.add("unavailable", height=7, history_start=10**6, at=r.true.final.reached(8))


@against(crowd.receipts_are_true)
def a_200_without_a_receipt(r):
    r.say(r.unpaid(), "pending", http=200)


@against(crowd.receipts_are_true)
def a_receipt_for_what_no_block_holds(r):
    r.receipts()["rows"][0][0] = r.unpaid()


@against(crowd.confirmed_is_never_lost)
def a_nonce_that_went_back(r):
    r.last("balance", lambda event: event["wallet"] == 0 and event["sent"] < r.true["audit"][0]["at"])["amounts"][
        1
    ] -= 1


@against(crowd.ledger_adds_up)
def a_balance_that_is_one_off(r):
    r.last("balance", lambda event: event["height"] <= r.true.top)["amounts"][0] += 1


@against(crowd.ledger_adds_up)
def a_transfer_paid_twice(r):
    r.last("body", lambda event: event["numbers"])["numbers"].append(r.early())


@against(crowd.failures_are_true)
def expired_though_paid(r):
    r.say(r.early(), "expired")


@against(crowd.failures_are_true)
def paid_though_failed(r):
    r.add("failure", number=r.unpaid(), word="paid", proof=None, at=r.true.end - 20)


@against(crowd.never_goes_back)
def pending_though_final_there(r):
    r.say(r.early(), "pending")


@against(crowd.never_goes_back)
def a_balance_from_before(r):
    r.last("balance")["height"] = 1


@against(crowd.catches_up_first)
def an_empty_disk_that_answers(r):
    sent = r.true.last("v0", "start", r.true.end) + 0.001
    r.add("balance", node="v0", sent=sent, at=sent, wallet=0, height=0, amounts=[r.true.balance, 0])


@against(crowd.keeps_what_it_says)
def a_receipt_that_is_not_found(r):
    r.say(r.early(), "not_found", ago=5)


@against(nodes.archives_lose_nothing)
def an_archive_that_prunes_and_fetches_again(r):
    r.last("status", lambda event: event["node"] == "archive" and event["at"] < r.true.end - 3)["history_start"] = 9


@against(nodes.archives_lose_nothing)
def an_archive_with_a_gap(r):
    r.last("status", lambda event: event["node"] == "archive")["history_start"] = 9


@against(crowd.waiters_are_told)
def a_stream_that_never_tells(r):
    with_idle_cores(r)
    r.add("stream_end", how="open", unsettled=[[r.early(), r.true.zero]])


@against(crowd.pending_is_kept)
def a_pending_transfer_that_is_forgotten(r):
    r.add("signed", rows=[[1, 2, 3, 1, 10**9, 10**6]])
    r.say(len(r.true.transfers), "pending", ago=1)
    r.say(len(r.true.transfers), "not_found")


@against(crowd.everything_is_settled)
def a_transfer_left_over(r):
    r.last("drained")["unsettled"] = [0]


@against(nodes.votes_never_conflict)
def a_double_vote(r):
    vote = copy.deepcopy(r.true.traced("sent")[-1])
    vote["vote"]["target"]["hash"] = "00" * 32
    r.events.insert(-1, vote)


@against(nodes.votes_never_conflict)
def a_surround_vote(r):
    source, target = {"round": 1, "hash": "00" * 32}, {"round": 9999, "hash": "00" * 32}
    r.add("traced", event="sent", vote={"kind": "justify", "source": source, "target": target})


@against(crowd.proposes_once_in_a_round)
def a_second_proposal(r):
    proposal = r.true.traced("proposed")[-1]
    r.events.insert(-1, proposal | {"checkpoint": proposal["checkpoint"] | {"hash": "00" * 32}})


@against(crowd.nobody_is_accused)
def a_culprit(r):
    r.last("status")["culprits"] = 1


@against(crowd.keeps_its_record)
def a_record_lost_in_a_plain_restart(r):
    r.add("traced", node="v1", event="record_lost", vote={})


@against(crowd.finality_in_five_slots)
def twenty_one_seconds_of_nothing(r):
    r.last("promised")["at"] = r.true.end + 21


@against(crowd.finality_in_three_slots)
def a_block_that_took_long(r):
    calm = r.true["calm"][0]
    r.last("calm")["at"] += 13
    r.last("traced", lambda event: event["event"] == "reported" and event["at"] < calm["at"])["at"] += 12.1


@against(crowd.nodes_come_back)
def a_node_that_stays_behind(r):
    mark = r.last("promised")
    mark["since"], mark["laggards"] = mark["at"] - RETURN_S - 1, {"v0": "catching_up"}
    for height, ago in enumerate(range(5, RETURN_S, 5), 9000):
        r.add("traced", event="reported", height=height, at=mark["at"] - ago)


@against(crowd.ready_means_current)
def ready_in_a_stall(r):
    r.last("status", lambda event: event["path"] == "/ready")["sent"] += 25


@against(crowd.ready_means_caught_up)
def ready_in_the_past(r):
    status = r.last("status", lambda event: event["path"] == "/ready")
    status["height"], status["sent"] = 1, status["sent"] + 25
    r.add("excused_nothing", node=status["node"])


@against(nodes.no_node_fails)
def a_crash(r):
    r.add("exited", code=101, said="panicked")


@against(crowd.damage_is_explained)
def a_panic_on_damage(r):
    r.add("fault", action="damage", by="a bit", at=r.true.end - 2)
    r.add("exited", code=101, said="panicked")


@against(crowd.reboots_lose_nothing_shown)
def a_block_gone_after_a_reboot(r):
    status = r.last("status")
    status["height"] = 1
    r.add("fault", action="lose_cache", node=status["node"], at=status["sent"] - 0.1)


@against(crowd.a_halt_outlasts_damage)
def running_after_a_halt(r):
    r.add("halted", at=r.true.zero)


@against(crowd.archives_take_what_is_left)
def a_body_passed_over(r):
    r.add("compared", offered=9, lacking=[7])


@against(crowd.garbage_is_cheap)
def garbage_that_took_memory(r):
    r.add("garbage", grown_mb=97, taken=[])


@against(crowd.a_gigabyte_is_enough)
def a_validator_that_swells(r):
    r.last("memory")["peak_mb"]["v3"] = 1001


@against(crowd.deposits_are_credited_once)
def a_transfer_to_itself_that_is_credited(r):
    row = next(r.every("signed"))["rows"][r.early()]
    row[0] = row[1] = wallet = r.true.wallets - 1
    r.add("credited", wallet=wallet, height=r.true.top, balances={str(r.early()): str(row[2])})


@against(crowd.deposits_are_credited_once)
def a_deposit_that_is_missed(r):
    r.add("credited", wallet=r.true.transfers[r.early()][1], height=r.true.top, balances={})


@against(crowd.orders_are_paid_once)
def an_order_paid_twice(r):
    _, payee, amount, *_ = row = r.true.transfers[0]
    r.add("ordered", order=1, payee=payee, amount=amount)
    r.add("signed", rows=[row])
    for number in 0, len(r.true.transfers):
        r.add("adopted", number=number, tag="1")


@against(crowd.orders_are_paid_once)
def an_order_cancelled_unasked(r):
    r.add("queue", node="the queue", word="cancelled", order=1)


@against(crowd.the_queue_gets_through)
def an_order_left_open(r):
    r.add("queue_drained", after="a restore", open=[1], said=[])


@against(nodes.as_expected)
def something_unexpected(r):
    r.add("expected", is_so=False, otherwise="it is not so")
