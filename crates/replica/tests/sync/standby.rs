//! A node that waits for its signer's session follows, and does its seat's upkeep meanwhile.

use std::sync::Arc;

use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Chain, Genesis, Height, Slot, ValidatorId};
use tessel_replica::{Era, Input, Machine, Replica, Request, Role, Setup, Source};
use tessel_signer::Signatory;
use tessel_signer::remote::{Errand, Line, Served, Session};
use tessel_store::Heights;

use crate::follower::Follower;
use crate::history::History;
use crate::{MINUTE_MS, small};

const SEAT: ValidatorId = ValidatorId(2);
const BLOCKS: u32 = 160;
/// No era up to here is recent, or follows a snapshot that is kept.
const OLD: u32 = 96;

struct Waiting;

impl Line for Waiting {
    fn session(&self) -> Option<Session> {
        None
    }

    fn run(&self, _: Errand) -> Option<Served> {
        None
    }

    fn quit(&self, _: Session) {}
}

fn among_seven() -> History {
    let mut history = History::new(small(), 0, |_| true);
    let (state, supply) = (history.genesis.summary(), history.chain.genesis().supply);
    let genesis = Genesis { state, supply, ..fixture::genesis_with(7, fixture::PARAMETERS) };
    history.chain = Chain::with_scheme(genesis, Box::new(Credulous)).unwrap().into();
    (1..=BLOCKS).for_each(|slot| history.add(slot, true));
    history
}

fn restart_as_standby(node: &mut Follower, history: &History) {
    let (chain, store) = (Arc::clone(&history.chain), node.store.clone());
    let key = chain.members().get(SEAT).unwrap().vote_key;
    let role =
        Role::Remote { signer: Signatory::remote(Arc::clone(&chain), key, Arc::new(Waiting)), upstreams: 1 };
    let state = store.load_state(&chain, || Ok(history.genesis.clone())).unwrap();
    let setup = Setup { chain, role, store, state, seed: 0, settings: node.settings.clone() };
    node.replica = Replica::new(setup, node.now).unwrap();
}

/// The seat's old eras, and the others.
fn old_eras(history: &History) -> (Vec<Era>, Vec<Era>) {
    let eras = Era::covering(&history.limits, Height(1)..Height(OLD + 1));
    let (own, others): (Vec<_>, Vec<_>) = eras.partition(|era| era.is_kept_by(&history.chain, SEAT));
    assert!(own.len() > 1 && others.len() > 1);
    (own, others)
}

fn old_part(heights: &Heights) -> Heights {
    heights & &Heights::from([Height(1)..Height(OLD + 1)])
}

fn heights_of(eras: &[Era]) -> Heights {
    eras.iter().map(|era| era.heights()).collect()
}

#[test]
fn b2041_a_standby_with_a_new_disk_counts_its_seats_eras_as_lacking_until_it_has_fetched_them() {
    let history = among_seven();
    let (upstream, mut standby) = (history.store(), Follower::new(&history, 1, Some(8)));
    restart_as_standby(&mut standby, &history);
    let lacking = |it: &Follower| it.replica.status().history.lacking(&it.store, Height(BLOCKS));
    standby.run(MINUTE_MS, |_, request| {
        let is_for_history = matches!(request, Request::Pieces { source: Source::Record { .. }, .. });
        history.answer(&upstream, request).filter(|_| !is_for_history)
    });
    let own = heights_of(&old_eras(&history).0);
    // The first few bodies have come with the headers.
    let (held, missing) = (standby.store.held().unwrap(), old_part(&lacking(&standby)));
    assert!(standby.height() == BLOCKS && !missing.is_empty());
    assert_eq!(missing, own.iter().flat_map(|run| held.gaps(run)).collect());

    standby.run(20 * MINUTE_MS, |_, request| history.answer(&upstream, request));
    assert!(lacking(&standby).is_empty());
    assert_eq!(old_part(&standby.store.held().unwrap()), own);
}

#[test]
fn b2050_a_standby_prunes_all_but_its_seats_eras_and_those_that_it_has_proved() {
    let history = among_seven();
    let (mut kept, others) = old_eras(&history);
    let upstream = History { blocks: Vec::new(), ..history.clone() }.store();
    let mut standby = Follower::starting_at(history.chain.start_of(Slot(0)), &history, 1, Some(8));
    standby.settings.proved = Some(heights_of(&others[..1]));
    restart_as_standby(&mut standby, &history);
    for slot in 0..=BLOCKS + 20 {
        history.publish(&upstream, Slot(slot));
        standby.run(history.chain.slot_ms(), |_, request| history.answer(&upstream, request));
    }
    kept.push(others[0]);
    assert_eq!((standby.height(), old_part(&standby.store.held().unwrap())), (BLOCKS, heights_of(&kept)));

    // With no note, any era that it holds may have been proved.
    standby.settings.proved = None;
    restart_as_standby(&mut standby, &history);
    standby.run(MINUTE_MS, |_, request| history.answer(&upstream, request));
    assert_eq!(old_part(&standby.store.held().unwrap()), heights_of(&kept));
}

#[test]
fn b2201_a_standby_doubts_a_clock_that_has_jumped_ahead() {
    const DAY_MS: u64 = 86_400_000;
    let history = among_seven();
    let mut standby = Follower::new(&history, 1, Some(8));
    restart_as_standby(&mut standby, &history);
    let jump = Input::ClockSet { by_ms: DAY_MS as i64 };
    standby.replica.handle(standby.now + DAY_MS, jump, &mut Vec::new()).unwrap();
    assert_eq!(standby.replica.status().distrusted_clock.map(|it| it.ahead_ms), Some(DAY_MS));
}
