//! Promise 2, for random pairs of histories. Two real replicas start from their disks, with no
//! quorum and no culprit in reach, and have five slots to find out.

mod halting;
mod history;

use std::collections::VecDeque;
use std::sync::Arc;

use history::{Author, Branch, conflict};
use proptest::prelude::*;
use tessel_ledger::State;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{
    Account, Address, Certificate, Chain, Fees, Genesis, Marks, Signers, Time, ValidatorId,
};
use tessel_replica::{
    Certificates, Event, Input, Machine, Message, Observed, Output, Phase, Piece, Recipients, Replica, Role,
    Setup, Wait,
};
use tessel_signer::{Assurance, MemoryMedium, Signer};
use tessel_store::{Batch, MemoryFs, Store};

const SLOT_MS: u64 = 4_000;

fn author(validators: u16, seed: u64) -> Author {
    let state = State::new(vec![Account { address: Address([1; 32]), balance: 0, nonce: 0 }], 0).unwrap();
    let fees = Fees { least: 0, opening: 0 };
    let genesis =
        Genesis { fees, state: state.summary(), slot_ms: SLOT_MS as u32, ..fixture::genesis(validators) };
    Author::new(Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap()), state, seed)
}

/// Validator `me`, started from `store` and with this signing record.
fn start(author: &mut Author, me: u16, store: &Store, record: Option<Marks>, now: Time) -> Replica {
    start_with(Assurance::Unsure, author, me, store, record, now)
}

fn start_with(
    word: Assurance,
    author: &mut Author,
    me: u16,
    store: &Store,
    record: Option<Marks>,
    now: Time,
) -> Replica {
    let chain = author.chain.clone();
    let (key, medium) = (Box::new(Credulous), Box::new(MemoryMedium::default()));
    let mut signer = Signer::open(chain.clone(), ValidatorId(me), key, medium).unwrap();
    record.into_iter().for_each(|marks| signer.raise(marks).and_then(|()| signer.vouch(word)).unwrap());
    let state = store.load_state(&chain, || Ok(author.state.clone())).unwrap();
    let (role, seed) = (Role::Validator(signer), author.rng.random());
    Replica::new(Setup { chain, role, store: store.clone(), state, seed, settings: Default::default() }, now)
        .unwrap()
}

/// Validator 0's record is from the chain's first day. Validator 1's is good, or its answers would not count.
fn record_of(me: u16, branch: &Branch) -> Option<Marks> {
    Some(if me == 0 { Marks::default() } else { Marks::floor(branch.round, branch.round) })
}

/// Runs validators 0 and 1 for five slots, with no records.
fn meet(author: &mut Author, stores: &[Store; 2], now: Time) {
    let mut replicas = [0, 1].map(|me| start(author, me, &stores[usize::from(me)], None, now));
    run(&mut replicas, stores, now, 5, |_| ());
}

/// Runs two replicas for `slots` slots, and returns the first one's events. Each message takes a tenth of a
/// slot, and `trim` may take things out of an answer on its way. Blocks that are shown unasked are lost.
fn run(
    replicas: &mut [Replica; 2],
    stores: &[Store; 2],
    now: Time,
    slots: u64,
    trim: impl Fn(&mut Vec<Piece>),
) -> Vec<Event> {
    run_by(replicas, stores, [now; 2], slots, trim)
}

/// The same, with a clock for each.
fn run_by(
    replicas: &mut [Replica; 2],
    stores: &[Store; 2],
    mut clocks: [Time; 2],
    slots: u64,
    trim: impl Fn(&mut Vec<Piece>),
) -> Vec<Event> {
    let mut events = Vec::new();
    let mut mail = VecDeque::new();
    for _ in 0..10 * slots {
        let mut inputs = std::mem::take(&mut mail);
        inputs.extend([(0, Input::Tick), (1, Input::Tick)]);
        while let Some((me, input)) = inputs.pop_front() {
            let (mut outputs, other) = (Vec::new(), ValidatorId(1 - me as u16));
            replicas[me].handle(clocks[me], input, &mut outputs).unwrap();
            for output in outputs {
                match output {
                    Output::Work(job) => inputs.push_back((me, Input::Done(job.run()))),
                    Output::Write(batch) => {
                        inputs.push_back((me, stores[me].write(batch).map(|()| Input::Written).unwrap()))
                    }
                    Output::Send { message, .. } if matches!(*message, Message::Justified { .. }) => {}
                    Output::Send { to, mut message } if reaches(&to, other) => {
                        if let Message::Pieces(pieces) = Arc::make_mut(&mut message) {
                            trim(pieces);
                        }
                        mail.push_back((
                            other.index(),
                            Input::Message { from: ValidatorId(me as u16), message },
                        ));
                    }
                    Output::Event(event) if me == 0 => events.push(event),
                    _ => {}
                }
            }
        }
        clocks = clocks.map(|now| now + SLOT_MS / 10);
    }
    events
}

fn reaches(recipients: &Recipients, validator: ValidatorId) -> bool {
    match recipients {
        Recipients::Everyone => true,
        Recipients::One(one) => *one == validator,
        Recipients::Some(some) => some.contains(&validator),
    }
}

/// Mostly short, and now and then longer than one answer to a peer that is catching up.
fn length() -> impl Strategy<Value = usize> {
    prop_oneof![10 => 1..6usize, 4 => 6..30usize, 1 => 130..200usize, 1 => 750..800usize]
}

/// The old disk may have lost a finalize vote for the last justified block. A link from the last
/// final block would surround it. No certificate names the validator, so it cannot find that out.
#[test]
fn an_old_disk_that_is_slow_to_catch_up_on_a_stalled_chain_waits_for_the_last_justified_block() {
    let (resumed, lock) = catch_up_slowly([Assurance::Risked, Assurance::Sure]);
    assert_eq!(resumed, Some(lock));
}

/// Of three, only the absent one may know what the old disk has forgotten.
#[test]
fn known_b850_an_old_disk_of_three_waits_for_the_third() {
    assert_eq!(catch_up_slowly([Assurance::Unsure; 2]).0, None);
}

/// Returns the source mark that it resumes with, and the one that it must have.
fn catch_up_slowly(words: [Assurance; 2]) -> (Option<u64>, u64) {
    let (mut author, mut branch) = (author(3, 0), Branch::default());
    author.unheard = Some(ValidatorId(0));
    let old = author.disk(&branch);
    author.grow(&mut branch, 9);
    let stores = [old, author.disk(&branch)];
    branch.round = branch.round + 1;
    let (justified, mut batch) = (author.child(&branch), Batch::default());
    batch.certificate(author.certify(justified.link()).verify(&author.chain).unwrap());
    author.store_block(justified.into(), &mut batch);
    stores[1].write(batch).unwrap();

    let now = author.chain.start_of(branch.slot() + 10);
    let mut replicas = [0, 1].map(|me| {
        start_with(
            words[usize::from(me)],
            &mut author,
            me,
            &stores[usize::from(me)],
            record_of(me, &branch),
            now,
        )
    });
    let mut events = run(&mut replicas, &stores, now, 5, Vec::clear);
    let only_final = |pieces: &mut Vec<Piece>| {
        pieces.retain(|piece| !matches!(piece, Piece::Block(block) if block.header.round >= branch.round));
    };
    events.extend(run(&mut replicas, &stores, now + 5 * SLOT_MS, 2, only_final));
    events.extend(run(&mut replicas, &stores, now + 7 * SLOT_MS, 3, |_| ()));
    let resumed = events.iter().find_map(|event| match event {
        Event::Resumed { marks, .. } => Some(marks.source),
        _ => None,
    });
    assert_eq!(replicas[0].status().few_witnesses.is_some(), resumed.is_none());
    (resumed, 2 * u64::from(branch.round.0))
}

/// Only the oldest certificates name it, so it learns of them by catching up, or else from its own store.
#[test]
fn a_record_is_lost_once_any_certificate_shows_it_to_be_behind() {
    for has_the_chain in [false, true] {
        let (mut author, mut branch) = (author(3, 0), Branch::default());
        let empty = author.disk(&branch);
        author.unheard = Some(ValidatorId(2));
        author.grow(&mut branch, 2);
        author.unheard = Some(ValidatorId(0));
        author.grow(&mut branch, 20);
        let stores = [if has_the_chain { author.disk(&branch) } else { empty }, author.disk(&branch)];
        let now = author.chain.start_of(branch.slot() + 10);
        let mut replicas =
            [0, 1].map(|me| start(&mut author, me, &stores[usize::from(me)], record_of(me, &branch), now));
        let events = run(&mut replicas, &stores, now, 10, |_| ());
        assert!(!events.iter().any(|event| matches!(event, Event::Resumed { .. })));
        assert_eq!(replicas[0].status().wait, Some(Wait::RecordBehind));
    }
}

/// Its clock is ten slots behind at the start, and is put right too gently to count as a jump. No block
/// is justified after the start, so its earlier life may have cast any vote.
#[test]
fn an_empty_disk_whose_clock_creeps_right_waits_on_a_stalled_chain() {
    let (mut author, mut branch) = (author(3, 0), Branch::default());
    branch.round = branch.round + 20;
    let empty = author.disk(&branch);
    author.grow(&mut branch, 9);
    let stores = [empty, author.disk(&branch)];
    let (mut now, mut behind) = (author.chain.start_of(branch.slot() + 2), 10 * SLOT_MS);
    let mut replicas = [
        start(&mut author, 0, &stores[0], None, now - behind),
        start(&mut author, 1, &stores[1], record_of(1, &branch), now),
    ];
    for _ in 0..50 {
        for event in run_by(&mut replicas, &stores, [now - behind, now], 1, |_| ()) {
            assert!(!matches!(event, Event::Resumed { .. }), "{event:?}");
        }
        (now, behind) = (now + SLOT_MS, behind.saturating_sub(SLOT_MS / 4));
    }
    assert_eq!(replicas[0].status().wait, Some(Wait::NoRecord));
    let advice = replicas[0].status().explain_doubt().unwrap();
    assert!(advice.split_once("signer init").unwrap().0.contains("first start every validator"), "{advice}");
}

/// Validator 0 has the certificate of a block of long ago, and validator 1 has that block on its disk.
/// Nobody else is up. Says whether validator 0 comes to hold the block.
fn fetches_a_late_block(voters: [u16; 2], holder_knows_it_is_justified: bool) -> bool {
    let (mut author, mut branch) = (author(3, 0), Branch::default());
    author.grow(&mut branch, 3);
    let stores = [(); 2].map(|()| author.disk(&branch));
    branch.round = branch.round + 1;
    let [mut lacking, mut holding] = [(); 2].map(|()| Batch::default());
    let block = author.store_child_with_body(&branch, &mut holding);
    let signers = Signers::of(3, voters.map(ValidatorId));
    let certificate = Certificate { signers, ..author.certify(block.link()) }.verify(&author.chain).unwrap();
    lacking.certificate(certificate.clone());
    if holder_knows_it_is_justified {
        holding.certificate(certificate);
    }
    stores.iter().zip([lacking, holding]).for_each(|(store, batch)| store.write(batch).unwrap());

    let now = author.chain.start_of(branch.slot() + 20);
    let mut replicas = [0, 1].map(|me| start(&mut author, me, &stores[usize::from(me)], None, now));
    let only_headers = |pieces: &mut Vec<Piece>| {
        pieces.retain_mut(|piece| {
            if let Piece::Block(block) = piece {
                block.body = None;
            }
            !matches!(piece, Piece::Shard(_))
        })
    };
    // A peer that has just told of a block is asked for it anyway. So at first only the header gets through.
    run(&mut replicas, &stores, now, 2, only_headers);
    run(&mut replicas, &stores, now + 2 * SLOT_MS, 10, |_| ());
    stores[0].body(&block.checkpoint()).unwrap().is_some()
}

/// Whoever is bound to that block could otherwise never vote again.
#[test]
fn a_voter_serves_a_block_that_it_gave_up_on_before_its_certificate_turned_up() {
    assert!(fetches_a_late_block([1, 2], false));
}

#[test]
fn a_block_is_found_with_a_peer_that_did_not_vote_for_it() {
    assert!(fetches_a_late_block([0, 2], true));
}

proptest! {
    #[test]
    fn a_fork_convicts_a_third_at_both_nodes_and_nobody_who_kept_to_s5(
        validators in 3..40u16, seed: u64, shared in 0..6usize, lengths in [length(), length()],
    ) {
        let (mut author, mut trunk) = (author(validators, seed), Branch::default());
        author.grow(&mut trunk, shared);
        let mut branches = [trunk.clone(), trunk];
        branches.iter_mut().zip(lengths).for_each(|(branch, length)| author.grow(branch, length));
        prop_assume!(!branches[0].agrees_with(&branches[1]));

        let (chain, stores) = (author.chain.clone(), branches.each_ref().map(|branch| author.disk(branch)));
        let now = chain.start_of(branches[0].slot().max(branches[1].slot()) + 1);
        meet(&mut author, &stores, now);
        for (me, store) in (0..).zip(&stores) {
            let evidence = store.evidence().unwrap();
            prop_assert!(evidence.as_ref().is_some_and(|it| it.proves_fork(&chain)), "node {me} has no evidence");
            let culprits = evidence.unwrap().verify(&chain).unwrap();
            prop_assert!(3 * culprits.count() >= chain.size());
            prop_assert!(culprits.iter().all(|culprit| author.offenders.contains(&culprit)));
            prop_assert_eq!(start(&mut author, me, store, None, now).status().phase, Phase::Halted);
        }
    }

    #[test]
    fn lagging_and_abandoned_blocks_convict_nobody(validators in 3..40u16, seed: u64, lengths in [length(), length()]) {
        let (mut author, mut branch) = (author(validators, seed), Branch::default());
        let stores = lengths.map(|length| {
            author.grow(&mut branch, length);
            author.disk(&branch)
        });
        prop_assert!(author.offenders.is_empty());
        let now = author.chain.start_of(branch.slot() + 1);
        meet(&mut author, &stores, now);
        prop_assert!(stores.iter().all(|store| store.evidence().unwrap().is_none()));
    }

    /// The index looks only at a newcomer's neighbours. That must find all that a full search does.
    #[test]
    fn the_index_finds_every_conflict_in_any_order_and_across_restarts(
        votes in prop::collection::vec((0..40u32, 0..5u32, 0..2u8, prop::option::weighted(0.2, 0..50u32)), 1..60),
    ) {
        let mut author = author(1, 0);
        let store = Store::new(Arc::new(MemoryFs::default()), author.chain.id()).unwrap();
        let mut index = Certificates::load(store.clone(), Default::default()).unwrap();
        let (mut kept, mut unsynced) = (Vec::new(), Batch::default());
        for (round, jump, branch, restart_at) in votes {
            if let Some(anchored) = restart_at {
                store.write(std::mem::take(&mut unsynced)).unwrap();
                index = Certificates::load(store.clone(), tessel_protocol::Round(anchored)).unwrap();
            }
            let vote = if jump == 0 { fixture::finalize(round, branch) } else { fixture::justify(round, round + jump * jump, branch) };
            let certificate = author.certify(vote).verify(&author.chain).unwrap();
            let expected: std::collections::BTreeSet<_> = kept.iter().copied().filter(|other| conflict(other, &vote)).collect();
            match index.observe(&certificate).unwrap() {
                Observed::Known => prop_assert!(kept.contains(&vote)),
                Observed::Conflicts(found) => prop_assert_eq!(expected, found.iter().map(|it| it.vote).collect()),
                Observed::New => {
                    prop_assert!(expected.is_empty() && !kept.contains(&vote));
                    kept.push(vote);
                    unsynced.certificate(certificate);
                }
            }
        }
    }
}
