use tessel_protocol::fixture;

use super::*;
use crate::testing::context;

const ROUND: Round = Round(9);
const PROPOSER: ValidatorId = ValidatorId(0);

fn proposer(bytes: usize) -> (Mending, BodyRef, Vec<(ValidatorId, Shard)>) {
    let chain = fixture::credulous_chain(16);
    let (body, shards) = shards::encode(&chain, ROUND, PROPOSER, &vec![7; bytes]);
    let mut mending = Mending::new(&chain);
    for (relay, shard) in shards.clone() {
        mending.keep((relay != PROPOSER).then_some(relay), &Arc::new(Message::Shard(shard)));
    }
    (mending, body, shards)
}

fn answers(mending: &mut Mending, to: ValidatorId, body: BodyRef, asked: &[u16]) -> usize {
    let mut cx = context(&mending.chain);
    mending.answer(&mut cx, to, ROUND, body, asked);
    cx.effects().count()
}

#[test]
fn a_peer_gets_only_shards_that_were_meant_for_it_and_only_while_they_are_current() {
    let (mut mending, body, shards) = proposer(50_000);
    let (peer, all) = (ValidatorId(3), Vec::from_iter(0..200));
    let meant = shards.iter().filter(|(relay, _)| [PROPOSER, peer].contains(relay)).count();
    assert_eq!(answers(&mut mending, peer, body, &all), meant);
    mending.forget_before(ROUND + 1);
    assert_eq!(answers(&mut mending, peer, body, &all), 0);
}

#[test]
fn a_greedy_peer_uses_up_only_its_own_allowance() {
    let (mut mending, body, shards) = proposer(50_000);
    let index = shards.iter().find(|(relay, _)| *relay == PROPOSER).unwrap().1.index;
    let sent: usize = (0..100).map(|_| answers(&mut mending, ValidatorId(3), body, &[index; 1_000])).sum();
    assert_eq!(sent, SHARES_ANSWERED * shards::share_of_block(&mending.chain));
    assert_eq!(answers(&mut mending, ValidatorId(4), body, &[index]), 1);
}

#[test]
fn nothing_is_asked_for_while_shards_are_due_but_a_trickle_delays_no_further() {
    let (mut mending, body, shards) = proposer(400_000);
    let ((relay, shard), last_due) = (
        &shards[0],
        shards::spread_interval(tessel_protocol::Rules::V4, &body).plus(QUIET_INTERVAL).as_millis(),
    );
    mending.expect(ROUND, PROPOSER, body, Time(0));
    for now in (0..2_000).step_by(100) {
        mending.hear(*relay, shard, Time(now));
        assert_eq!(mending.deadline(), Some(Time(last_due.min(now + QUIET_INTERVAL.as_millis()))));
    }
}
