//! Around the rules: what they are told, and what is done with their actions.

use tessel_consensus::{Action, Signal};
use tessel_protocol::{Evidence, Time};
use tessel_signer::SignerError;

use super::*;
use crate::validator::unless_refused;

const PEER: ValidatorId = ValidatorId(1);

impl Starter {
    /// The messages that an action leads to.
    fn sent_for(&mut self, action: Action) -> Vec<(Recipients, Message)> {
        self.validator
            .act(&mut self.bench.cx, &self.bench.blocks, |_| Default::default(), |_, _| None, action)
            .unwrap();
        self.bench.effects().sent().into_iter().map(|(to, message)| (to.clone(), message.clone())).collect()
    }
}

#[test]
fn a_halted_validator_does_nothing_and_has_no_deadline() {
    let mut starter = Starter::new(Some(Marks::default()));
    let activity = |it: &mut Starter| {
        (it.sent_for(Action::Announce(Signal::Certified)).len(), it.validator.deadline(&it.bench.blocks))
    };
    assert_eq!(activity(&mut starter), (1, Some(starter.validator.rules.deadline())));
    starter.bench.blocks.on_accused(Arc::new(Evidence::new(&starter.bench.cx.chain)), true);
    assert_eq!(activity(&mut starter), (0, None));
}

#[test]
fn a_peer_gets_only_its_share_of_answers() {
    let mut starter = Starter::new(Some(Marks::default()));
    let pong = Action::Answer(PEER, Signal::Pong { sent: Time(1), leads_from: Some(Round(0)) });
    let answers: usize = (0..100).map(|_| starter.sent_for(pong.clone()).len()).sum();
    assert!((1..100).contains(&answers), "{answers} answers");
}

#[test]
fn a_skip_vote_shows_the_head_to_the_next_leader() {
    let mut starter = Starter::new(Some(Marks::default()));
    starter.see(START + 1);
    for round in (START + 2..START + 12).map(Round) {
        let next = Vec::from_iter(Some(starter.validator.rules.leader(round + 1)).filter(|&it| it != ME));
        let sent = starter.sent_for(Action::Skip { round, to: Vec::new(), again: true });
        assert!(matches!(&sent[0], (Recipients::Some(to), Message::Justified { .. }) if *to == next));
    }
}

#[test]
fn challenges_go_to_the_leaders_of_the_first_rounds_whose_blocks_are_unseen() {
    let mut starter = Starter::new(Some(Marks::default()));
    for round in START + 1..START + 9 {
        let header = starter.bench.child(Some(&starter.tip), round, &[]);
        starter.bench.offer(&header, &[]);
        // A starter will not lead its own.
        let leaders = (1..).map(|ahead| starter.validator.rules.leader(header.round + ahead));
        let others: std::collections::BTreeSet<_> = leaders.filter(|&leader| leader != ME).take(2).collect();
        starter.validator.look_ahead(&starter.bench.cx, &starter.bench.blocks);
        assert_eq!(starter.validator.stamping_leaders(&starter.bench.cx.chain), Vec::from_iter(others));
        starter.see(round);
    }
}

#[test]
fn a_refusal_costs_a_vote_and_a_failed_disk_stops_the_node() {
    assert!(matches!(unless_refused::<()>(Err(SignerError::NoRecord)), Ok(None)));
    assert!(unless_refused::<()>(Err(SignerError::Poisoned)).is_err());
}
