//! A validator to which no lane is open, as when every packer runs a release without lanes.

use tessel_ledger::Refusal;
use tessel_protocol::{Parameters, Rules, Slot, ValidatorId};
use tessel_replica::Message;

use crate::harness::Cluster;

/// Slots have one block, so that its turns are far apart.
#[test]
fn b2066_a_validator_with_no_lane_pays_what_it_accepts_and_says_busy_while_its_turn_is_far() {
    for rules in [Rules::V7, Rules::USUAL] {
        let parameters = Parameters::paced(4_000, Some(1), None).with_seats(1_000, 1, 40);
        let mut cluster = Cluster::under(20, Parameters { rules, ..parameters });
        let packs = |it: &ValidatorId| {
            (0..90).any(|slot| tessel_lanes::packers(&cluster.chain, Slot(slot)).contains(it))
        };
        let me = cluster.chain.validators().find(|it| !packs(it)).unwrap().index();
        cluster.link = Box::new(|_, _, message| !matches!(message, Message::Lane(_)));
        let slot_ms = cluster.chain.slot_ms();
        cluster.run(10 * slot_ms);
        let (mut paid, mut refused) = (0, 0);
        while paid == 0 || refused == 0 {
            assert!(paid + refused < 40, "{paid} were paid, and {refused} refused");
            // They are more than travel with a header.
            cluster.pay(me, 100);
            if cluster.nodes[me].verdicts == [Err(Refusal::Busy); 100] {
                (refused, cluster.nonce) = (refused + 1, cluster.nonce - 100);
                cluster.run(slot_ms);
            } else {
                assert_eq!(cluster.nodes[me].verdicts, [Ok(()); 100]);
                assert!(cluster.run_until(15 * slot_ms, |it| it.status(me).pending == 0));
                paid += 1;
            }
        }
    }
}

/// It has a lane, but the other leaders take nothing from it.
#[test]
fn b2207_among_leaders_without_lanes_a_validator_pays_a_payroll_in_its_own_turns() {
    let parameters = Parameters::paced(4_000, Some(1), None).with_seats(1_000, 1, 40);
    let mut cluster = Cluster::under(16, Parameters { rules: Rules::V7, ..parameters });
    cluster.link = Box::new(|_, _, message| !matches!(message, Message::Lane(_)));
    let slot_ms = cluster.chain.slot_ms();
    cluster.run(10 * slot_ms);
    for me in 0..3 {
        cluster.pay_within(me, 3_000, 200);
        assert_eq!(cluster.nodes[me].verdicts, [Ok(()); 3_000]);
        cluster.run(3 * slot_ms);
        let before = cluster.status(me).pending;
        assert!(cluster.run_until(60 * slot_ms, |it| before == 0 || it.status(me).pending < before));
        assert_eq!(cluster.status(me).pending, 0);
    }
}
