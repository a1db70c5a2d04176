use tessel_protocol::Signers;

use super::*;

fn sharded(rig: &Rig) -> Header {
    rig.header(rig.leader, &Ledger::large_body(1))
}

fn withheld(effects: &Effects) -> Vec<Signers> {
    let holders = |notice: &Notice| match notice {
        Notice::Withheld { holders, .. } => Some(holders.clone()),
        _ => None,
    };
    effects.notices.iter().filter_map(holders).collect()
}

#[test]
fn a_coming_leader_is_heeded_once_and_only_for_a_recent_round() {
    let mut rig = Rig::new();
    let (round, teller) = (rig.round, rig.rules.leader_after_a_skip(rig.round + 1));
    let voters = rig.bench.cx.chain.members().set_of([rig.other]);
    let tell = |rig: &mut Rig, round| {
        rig.call(|it, cx, outlook| {
            it.on_voters(cx, outlook, teller, round, &voters);
            it.chase(cx, outlook);
        })
    };
    for far in [round - 2, round + 1] {
        assert!(tell(&mut rig, far).sent().is_empty());
    }
    let asked = tell(&mut rig, round);
    assert!(withheld(&asked).is_empty());
    assert!(
        matches!(asked.sent()[..], [(&Recipients::One(to), Message::Ask(Request::Proposal { .. }))] if to == rig.other)
    );

    rig.propose(&sharded(&rig));
    assert_eq!(withheld(&rig.call(|it, cx, outlook| it.chase(cx, outlook))), std::slice::from_ref(&voters));
    let again = tell(&mut rig, round);
    assert!(withheld(&again).is_empty() && again.sent().is_empty());
}

#[test]
fn b421_a_later_list_of_voters_does_not_replace_the_first() {
    let with_tellers = |rig: Rig| {
        let mut tellers =
            Vec::from_iter((1..=4).map(|ahead| rig.rules.leader_after_a_skip(rig.round + ahead)));
        tellers.retain(|teller| ![rig.leader, ME].contains(teller));
        tellers.iter().any(|&teller| teller != tellers[0]).then_some((rig, tellers))
    };
    let (mut rig, tellers) = (10..).map(Rig::from_round).find_map(with_tellers).unwrap();
    rig.propose(&sharded(&rig));
    let (round, mut heeded) = (rig.round, Vec::new());
    for &teller in &tellers {
        let voters = rig.bench.cx.chain.members().set_of([teller]);
        heeded.extend(withheld(&rig.call(|it, cx, outlook| {
            it.on_voters(cx, outlook, teller, round, &voters);
            it.chase(cx, outlook);
        })));
    }
    assert_eq!(heeded, [rig.bench.cx.chain.members().set_of([tellers[0]])]);
}
