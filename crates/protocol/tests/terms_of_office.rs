//! What a header must say of its term.

use tessel_protocol::{
    Chain, Header, Incumbency, Incumbents, Office, Parameters, Round, Rules, Term, fixture,
};

fn chain() -> Chain {
    let genesis = fixture::genesis_with(1_200, Parameters { rules: Rules::V10, ..Parameters::DEFAULT });
    Chain::with_scheme(genesis, Box::new(fixture::Credulous)).unwrap()
}

fn term(count: u32) -> Term {
    Term { period: 0, count }
}

#[test]
fn only_a_round_of_its_own_ends_a_term_and_no_block_ends_two() {
    let incumbents = Incumbents::of(&chain());
    let stranger = incumbents.draw(term(99));
    for (incumbency, parent) in [Incumbency::Awaited, Incumbency::Serving, Incumbency::Resigning]
        .into_iter()
        .flat_map(|it| (9..=16).map(move |round| (it, Round(round))))
    {
        let office = Office { term: term(3), incumbency, round: parent, period: 0 };
        for round in (parent.0 + 1..60).map(Round) {
            let has_had_a_round = incumbency != Incumbency::Awaited || round >= Round(17);
            let due = (term(3 + u32::from(has_had_a_round)), Incumbency::Awaited);
            assert_eq!(office.child(&incumbents, round, stranger), due, "{office:?} and {round}");
        }
    }
}

#[test]
fn a_period_begins_with_the_same_term_however_the_last_has_ended() {
    let (incumbents, first) = (Incumbents::of(&chain()), Term { period: 1, count: 0 });
    for (count, incumbency) in
        [(0, Incumbency::Serving), (5, Incumbency::Awaited), (9, Incumbency::Resigning)]
    {
        let office = Office { term: term(count), incumbency, round: Round(16), period: 1 };
        assert_eq!(
            office.child(&incumbents, Round(17), incumbents.draw(first)),
            (first, Incumbency::Serving)
        );
        assert_eq!(
            office.child(&incumbents, Round(17), incumbents.draw(term(count))),
            (first, Incumbency::Awaited)
        );
    }
}

#[test]
fn voters_admit_only_the_due_term_and_read_back_what_was_spelled() {
    let chain = chain();
    let incumbents = Incumbents::of(&chain);
    let parent = Office { term: term(3), incumbency: Incumbency::Serving, round: Round(11), period: 0 };
    let header = |office: Office, resigns| {
        let mut header = Header { proposer: incumbents.draw(term(3)), ..fixture::header(&chain, None, 12) };
        let said = office.spell_child(&incumbents, header.round, header.proposer, resigns);
        header.extension.as_mut().unwrap().reserved = Some(said);
        header
    };
    for (resigns, incumbency) in [(false, Incumbency::Serving), (true, Incumbency::Resigning)] {
        let child = header(parent, resigns);
        let read = Office::of(&chain, Some(&child));
        assert!(parent.admits(&incumbents, &child));
        assert_eq!((read.term, read.incumbency), (term(3), incumbency));
    }
    assert!(!parent.admits(&incumbents, &header(Office { term: term(4), ..parent }, false)));
}
