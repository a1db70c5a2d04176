use tessel_network::shards::{self, Shard};

use super::*;

/// A validator that awaits the leader's body of this length, and that body's shards.
fn awaiting(bytes: usize) -> (Rig, Vec<Shard>) {
    let mut rig = Rig::new();
    let (round, leader) = (rig.round, rig.leader);
    let (body, shards) = shards::encode(&rig.bench.cx.chain, round, leader, &vec![7; bytes]);
    rig.call(|it, cx, outlook| it.gather(cx, round, leader, body, outlook.rules.hop()));
    (rig, shards)
}

fn deliver<'a>(rig: &mut Rig, shards: impl IntoIterator<Item = &'a Shard>) -> Effects {
    let (from, messages) = (rig.other, shards.into_iter().cloned().map(Message::Shard).map(Arc::new));
    rig.call(|it, cx, outlook| messages.for_each(|message| it.on_shard(cx, outlook, from, &message)))
}

fn answer(rig: &mut Rig, to: ValidatorId, like: &Shard, indices: &[u16], most: u8) -> Vec<Shard> {
    let effects = rig.call(|it, cx, _| it.tell_shards(cx, to, (like.round, like.body), indices, most));
    let shard =
        |(_, sent): (_, &Message)| if let Message::Shard(it) = sent { Some(it.clone()) } else { None };
    effects.sent().into_iter().filter_map(shard).collect()
}

#[test]
fn a_validator_that_is_short_is_mended_by_a_peer_that_is_short_of_other_shards() {
    let ((mut asker, shards), (mut helper, _)) = (awaiting(50_000), awaiting(50_000));
    let few = shards::needed(Rules::V4, &shards[0].body) - 5;
    assert!(deliver(&mut asker, &shards[..few]).is_empty());
    assert!(deliver(&mut helper, &shards[5..][..few]).is_empty());
    let asked = asker.review().asked().into_iter().find(|(peer, _)| *peer == asker.other);
    let Some((_, Request::Shards { indices, most, .. })) = asked else { panic!("the relay was not asked") };
    let sent = answer(&mut helper, ME, &shards[0], &indices, most);
    assert!(rebuilds(deliver(&mut asker, &sent), &Body::new(Rules::V4, vec![7; 50_000].into())));
}

#[test]
fn a_peer_gets_no_more_than_it_asks_for_and_only_while_the_shards_are_current() {
    let ((mut rig, shards), all) = (awaiting(50_000), Vec::from_iter(0..200));
    deliver(&mut rig, &shards);
    assert_eq!(answer(&mut rig, ME, &shards[0], &all, 7).len(), 7);
    let round = rig.round + NEAR_ROUNDS + 1;
    rig.call(|it, _, _| it.enter(round));
    assert_eq!(answer(&mut rig, ME, &shards[0], &all, 7).len(), 0);
}

#[test]
fn a_greedy_peer_uses_up_only_its_own_allowance() {
    let (mut rig, shards) = awaiting(50_000);
    let (greedy, modest) = (rig.other, rig.leader);
    deliver(&mut rig, &shards);
    let sent: usize = (0..100).map(|_| answer(&mut rig, greedy, &shards[0], &[0; 500], u8::MAX).len()).sum();
    assert_eq!(sent, 2 * shards::share_of_block(&rig.bench.cx.chain));
    assert_eq!(answer(&mut rig, modest, &shards[0], &[0], 1).len(), 1);
}

#[test]
fn nothing_is_asked_for_while_shards_are_due_but_a_trickle_delays_no_further() {
    let (mut rig, shards) = awaiting(400_000);
    let (start, spread) = (rig.bench.cx.now, shards::spread_time(&rig.bench.cx.chain, &shards[0].body));
    for ms in (0..2_000).step_by(50) {
        rig.bench.cx.now = start + ms;
        deliver(&mut rig, &shards[..1]);
        let due = (start + ms + 100).clamp(start + 250, start + 400 + spread);
        assert_eq!(rig.part.mending.deadline(), Some(due));
    }
}

#[test]
fn a_header_is_asked_for_soon_after_its_first_shard() {
    let mut rig = Rig::new();
    rig.shards(rig.leader, &Ledger::large_body(1));
    assert!(rig.repair_after(119).is_empty());
    assert_eq!(rig.repair_after(120).asked()[0].1, Request::Proposal { round: rig.round });
}

#[test]
fn the_shards_that_came_count_towards_a_certified_body_even_if_its_proposal_was_lost() {
    let (mut rig, body) = (Rig::new(), Body::new(Rules::V4, vec![7; 50_000].into()));
    let header = Header { body: body.name(), ..rig.header(rig.leader, &Body::EMPTY) };
    let (_, shards) = shards::encode(&rig.bench.cx.chain, rig.round, rig.leader, body.bytes());
    deliver(&mut rig, &shards[1..shards::needed(Rules::V4, &header.body)]);
    rig.bench.blocks.add_candidate(header.clone().into());
    rig.bench.certify(header.link());
    rig.bench.effects();
    let notices = rig.call(|it, cx, outlook| it.review(cx, outlook)).notices;
    assert!(matches!(&notices[..], [Notice::Partial(_, it)] if it.short() == 1 && !it.is_empty()));
    assert!(rig.call(|it, cx, outlook| it.review(cx, outlook)).is_empty());
}
