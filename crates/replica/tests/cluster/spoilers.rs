//! A collector adds shares up unchecked, so a bad one costs its search only when another completes the sum.

use tessel_consensus::Signal;
use tessel_protocol::{Round, SigningKey, Statement, fixture};
use tessel_replica::Message;

use crate::harness::Cluster;

/// B60. The second search finds a liar who is distrusted already.
#[test]
fn the_search_for_a_spoilt_share_is_charged_to_its_sender() {
    let mut cluster = Cluster::healthy(4);
    let rounds = [1, 2].map(|ahead| cluster.status(0).round + ahead);
    let mut payer_of = |from: u16, round: Round, signed: Statement| {
        let share = fixture::key(from).sign(&cluster.chain.message(&signed));
        let signal = Signal::Skip { round, share, again: false };
        cluster.tell(0, from, Message::Signal { signal, best: None });
        cluster.payer(0, from).unwrap()
    };
    assert_eq!(rounds.map(|round| payer_of(1, round, Statement::Probe)), [1, 1]);
    for round in rounds {
        assert_eq!([2, 3].map(|from| payer_of(from, round, Statement::Skip(round))), [2, 1]);
    }
}

/// B290. A collector's every certificate cost it its place in the inbox for seconds, and the debt never ended.
#[test]
fn nobody_is_charged_for_the_message_that_ends_a_round_but_its_copy_is() {
    let mut cluster = Cluster::healthy(4);
    let round = cluster.status(0).round + 1;
    let payers = [1, 2, 3, 3].map(|from| {
        let share = fixture::key(from).sign(&cluster.chain.message(&Statement::Skip(round)));
        cluster.tell(
            0,
            from,
            Message::Signal { signal: Signal::Skip { round, share, again: false }, best: None },
        );
        cluster.payer(0, from)
    });
    assert_eq!(payers, [Some(1), Some(2), None, Some(3)]);
}
