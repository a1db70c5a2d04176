use super::*;
use crate::message::{Ahead, Carriage, PartList};
use crate::testing::body_of;

fn names(parts: &[Body]) -> Vec<BodyRef> {
    parts.iter().map(Body::name).collect()
}

/// A front and three parts, and the header that names them all.
fn block(rig: &Rig) -> ([Body; 4], Header) {
    let pieces = [Ledger::payment(1), Ledger::large_body(2), Ledger::large_body(3), Ledger::large_body(4)];
    let header = rig.header(rig.leader, &body_of(&pieces));
    (pieces, header)
}

impl Rig {
    fn name_ahead(&mut self, from: ValidatorId, parts: &[Body]) {
        let (round, parent, beat) = (self.round, self.bench.cx.chain.origin(), Default::default());
        self.call(|it, cx, outlook| {
            it.on_ahead(cx, outlook, from, &Ahead { round, parent, beat, parts: names(parts) })
        });
    }

    /// Has a header come with an outline, whose front is the first piece.
    fn outline(&mut self, from: ValidatorId, header: &Header, pieces: &[Body]) {
        let parts =
            Carriage::Parts(PartList { front: pieces[0].bytes().clone(), parts: names(&pieces[1..]) });
        self.propose(header);
        let effects = self.call(|it, cx, outlook| it.on_carriage(cx, outlook, from, header, Some(&parts)));
        self.work(effects);
    }

    /// Has a part's shards come, and says whether a job came of it.
    fn bring(&mut self, part: &Body) -> bool {
        let effects = self.shards(self.leader, part);
        self.work(effects)
    }

    fn work(&mut self, effects: Effects) -> bool {
        let outcomes = effects.run_jobs();
        for outcome in &outcomes {
            let Outcome::Body { round, body: Some(body) } = outcome else { panic!("no body came of a job") };
            let effects = self.call(|it, cx, _| it.on_body(cx, *round, body.clone()));
            self.work(effects);
        }
        !outcomes.is_empty()
    }

    fn is_whole(&self, header: &Header) -> bool {
        self.bench.blocks.get(&header.checkpoint()).unwrap().is_whole()
    }
}

#[test]
fn parts_are_rebuilt_before_their_header_and_make_its_body_in_any_order() {
    let mut rig = Rig::new();
    let (pieces, header) = block(&rig);
    assert!(!rig.bring(&pieces[3]), "nobody has named it");
    rig.name_ahead(rig.leader, &pieces[1..3]);
    assert!(rig.bring(&pieces[2]));
    rig.outline(rig.leader, &header, &pieces);
    assert!(!rig.is_whole(&header));
    assert!(rig.bring(&pieces[1]) && rig.is_whole(&header));
}

#[test]
fn only_the_leader_names_parts_and_it_can_only_add_to_them_up_to_the_bound() {
    let [first, second] = [1, 2].map(Ledger::large_body);
    let huge = Body::new(Rules::V4, vec![7; Ahead::MOST_BYTES].into());
    for (is_leader, before, last, is_gathered) in [
        (true, &first, &second, true),
        (false, &first, &second, false),
        (true, &second, &second, false),
        (true, &first, &huge, false),
    ] {
        let mut rig = Rig::new();
        let from = if is_leader { rig.leader } else { rig.other };
        rig.name_ahead(from, std::slice::from_ref(&first));
        rig.name_ahead(from, &[before.clone(), last.clone()]);
        assert_eq!(rig.bring(last), is_gathered);
    }
}

#[test]
fn a_peer_that_brings_the_header_first_with_a_false_outline_only_has_the_leader_asked() {
    let mut rig = Rig::new();
    let (pieces, header) = block(&rig);
    rig.name_ahead(rig.leader, &pieces[1..]);
    pieces[1..].iter().for_each(|part| assert!(rig.bring(part)));
    rig.outline(rig.other, &header, &[0, 2, 1, 3].map(|at| pieces[at].clone()));
    assert!(rig.repair_after(1_000).asked().contains(&(rig.leader, Request::Proposal { round: rig.round })));
    rig.outline(rig.leader, &header, &pieces);
    assert!(rig.is_whole(&header));
}

#[test]
fn a_leader_has_one_outline_and_a_false_one_makes_no_body() {
    let mut rig = Rig::new();
    let (pieces, header) = block(&rig);
    rig.outline(rig.leader, &header, &[0, 2, 1, 3].map(|at| pieces[at].clone()));
    let joining = |rig: &Rig| rig.part.joining(&rig.bench.cx.chain);
    assert!(rig.bring(&pieces[1]) && rig.bring(&pieces[2]) && joining(&rig).is_empty());
    let rebuilding = rig.shards(rig.leader, &pieces[3]);
    assert_eq!(joining(&rig), [rig.round]);
    rig.work(rebuilding);
    assert_eq!(joining(&rig), [], "the body may now be fetched");
    rig.outline(rig.leader, &header, &pieces);
    assert!(!rig.is_whole(&header));
}

#[test]
fn a_lost_outline_is_asked_for_soon_after_the_last_part_and_a_peers_counts_until_the_leaders_comes() {
    for (order, is_true) in [([0, 1, 2, 3], true), ([0, 2, 1, 3], false)] {
        let mut rig = Rig::new();
        let (pieces, header) = block(&rig);
        rig.name_ahead(rig.leader, &pieces[1..3]);
        pieces[1..].iter().for_each(|part| _ = rig.bring(part));
        assert!(rig.repair_after(119).is_empty());
        assert!(rig.repair_after(120).asked().contains(&(rig.other, Request::Proposal { round: rig.round })));
        rig.outline(rig.other, &header, &order.map(|at| pieces[at].clone()));
        assert_eq!(rig.is_whole(&header), is_true);
        rig.outline(rig.leader, &header, &pieces);
        assert!(rig.is_whole(&header));
    }
}

#[test]
fn b455_a_part_whose_shards_do_not_fit_together_does_not_bar_fetching_the_body() {
    for is_early in [false, true] {
        let mut rig = Rig::new();
        let (pieces, header) = block(&rig);
        rig.name_ahead(rig.leader, &pieces[1..]);
        if !is_early {
            rig.outline(rig.leader, &header, &pieces);
        }
        assert!(rig.bring(&pieces[1]) && rig.bring(&pieces[2]));
        rig.shards(rig.leader, &pieces[3]);
        rig.part.on_misfit(rig.round);
        rig.outline(rig.leader, &header, &pieces);
        assert_eq!(rig.part.joining(&rig.bench.cx.chain), []);
    }
}

#[test]
fn b456_a_part_that_comes_while_a_peers_outline_omits_it_is_kept_for_the_leaders() {
    let mut rig = Rig::new();
    let (pieces, header) = block(&rig);
    rig.name_ahead(rig.leader, &pieces[1..3]);
    assert!(rig.bring(&pieces[1]) && !rig.bring(&pieces[3]));
    assert!(rig.repair_after(1_000).asked().contains(&(rig.other, Request::Proposal { round: rig.round })));
    rig.outline(rig.other, &header, &pieces[..2]);
    assert!(rig.bring(&pieces[2]));
    rig.outline(rig.leader, &header, &pieces);
    assert!(rig.is_whole(&header));
}
