//! E4 to E6: what a record is worth after a handover.

use std::sync::Arc;

use tessel_protocol::fixture::{self, Credulous, checkpoint};
use tessel_protocol::{Chain, Marks, Parameters, Round, ValidatorId};
use tessel_signer::{MemoryMedium, Signer, SignerError};

fn genesis() -> Arc<Chain> {
    let genesis = fixture::genesis_with(1, Parameters::DEFAULT.with_epoch_slots(5));
    Chain::with_scheme(genesis, Box::new(Credulous)).unwrap().into()
}

/// The next epoch, whose origin is of this round.
fn after(chain: &Chain, round: u32) -> Arc<Chain> {
    let handover = fixture::handover(chain, fixture::header(chain, None, round), chain.next_terms(), 0);
    chain.after(&handover).unwrap().into()
}

/// As a start does it: from the genesis to the store's epoch.
fn start(disk: &MemoryMedium, store: &Arc<Chain>, is_witnessed: bool) -> Signer {
    let mut signer =
        Signer::open(genesis(), ValidatorId(0), Box::new(Credulous), Box::new(disk.clone())).unwrap();
    signer.enter(Arc::clone(store), is_witnessed).unwrap();
    signer
}

fn founded() -> MemoryMedium {
    let disk = MemoryMedium::default();
    start(&disk, &genesis(), false).found().unwrap();
    disk
}

#[test]
fn a_founders_record_is_carried_with_blank_marks_and_then_binds_it() {
    let (disk, next) = (founded(), after(&genesis(), 7));
    let mut signer = start(&disk, &genesis(), false);
    assert_eq!(signer.witness(), Some(genesis().origin()));
    signer.raise(Marks::floor(Round(9), Round(9))).unwrap();
    signer.enter(Arc::clone(&next), true).unwrap();
    assert_eq!(signer.marks(), Some(Marks::default()));
    signer.sign_proposal(checkpoint(8, 0)).unwrap();
    drop(signer);
    assert!(start(&disk, &next, true).sign_proposal(checkpoint(8, 1)).is_err());
}

#[test]
fn a_record_that_is_not_witnessed_counts_as_none_until_its_run_crosses() {
    let (disk, next) = (founded(), after(&genesis(), 7));
    let mut signer = start(&disk, &next, false);
    assert_eq!(signer.marks(), None);
    assert!(signer.sign_proposal(checkpoint(8, 0)).is_err());
    signer.cross(next.origin()).unwrap();
    assert_eq!((signer.marks(), signer.witness()), (Some(Marks::default()), Some(next.origin())));
}

#[test]
fn a_record_made_by_rejoining_has_no_witness_until_a_challenge_is_met() {
    let disk = MemoryMedium::default();
    let mut signer = start(&disk, &genesis(), false);
    signer.rejoin(Marks::floor(Round(3), Round(3)), Round(3)).unwrap();
    assert_eq!(signer.witness(), None);
    [5, 6].into_iter().for_each(|round| signer.note_witness(checkpoint(round, 0)).unwrap());
    drop(signer);
    assert_eq!(start(&disk, &genesis(), false).witness(), Some(checkpoint(5, 0)));
}

#[test]
fn known_b242_a_record_that_was_made_just_before_a_handover_is_none_after_it() {
    let disk = MemoryMedium::default();
    let mut signer = start(&disk, &genesis(), false);
    signer.rejoin(Marks::floor(Round(3), Round(3)), Round(3)).unwrap();
    signer.enter(after(&genesis(), 7), signer.witness().is_some()).unwrap();
    assert_eq!(signer.marks(), None, "B242 seems to be mended");
}

#[test]
fn a_record_never_goes_back_to_an_earlier_epoch_or_over_to_a_rival() {
    let (disk, next) = (founded(), after(&genesis(), 7));
    start(&disk, &next, true).sign_proposal(checkpoint(8, 0)).unwrap();
    for store in [genesis(), after(&genesis(), 6)] {
        let mut signer = start(&disk, &store, true);
        assert_eq!(signer.marks(), None);
        assert!(matches!(signer.cross(store.origin()), Err(SignerError::OtherEpoch { record: 1, .. })));
        assert!(signer.rejoin(Marks::default(), Round(0)).is_err());
        assert!(signer.sign_proposal(checkpoint(store.origin().round.0 + 1, 0)).is_err());
    }
    assert_eq!(start(&disk, &next, true).marks().unwrap().proposal, Round(8));
}

#[test]
fn a_history_takes_its_epoch_and_its_witness_to_another_machine() {
    let (disk, next) = (founded(), after(&genesis(), 7));
    let early = start(&disk, &genesis(), false).export().unwrap();
    let mut signer = start(&disk, &next, true);
    signer.sign_proposal(checkpoint(8, 0)).unwrap();
    let moved = MemoryMedium::default();
    start(&moved, &genesis(), false).import(&signer.export().unwrap()).unwrap();
    let mut there = start(&moved, &next, true);
    assert_eq!((there.marks(), there.witness()), (signer.marks(), signer.witness()));
    assert!(there.import(&early).is_err());
}

#[test]
fn b675_a_second_export_has_the_witness_too_and_lends_it_to_no_other_history() {
    let disk = founded();
    let first = start(&disk, &genesis(), false).export().unwrap();
    start(&disk, &genesis(), false).hand_over().unwrap();
    assert_eq!(start(&disk, &genesis(), false).export().unwrap().to_json(), first.to_json());

    let mut elsewhere = start(&MemoryMedium::default(), &genesis(), false);
    elsewhere.rejoin(Marks::floor(Round(3), Round(3)), Round(3)).unwrap();
    let mut back = start(&disk, &genesis(), false);
    back.import(&elsewhere.export().unwrap()).unwrap();
    assert_eq!(back.witness(), None);
}

#[test]
fn b1055_a_standing_word_vouches_for_no_record_that_has_crossed_a_handover_unused() {
    let (disk, next) = (founded(), after(&genesis(), 7));
    let mut signer = start(&disk, &next, true);
    let now = next.genesis().start + 3_600_000;
    assert!(!signer.takes_standing_word(now));
    signer.sign_proposal(checkpoint(8, 0)).unwrap();
    assert!(signer.takes_standing_word(now));
}

#[test]
fn b1302_a_standing_word_vouches_for_a_used_record_that_has_just_crossed_a_handover() {
    let (disk, next) = (founded(), after(&genesis(), 7));
    start(&disk, &genesis(), false).sign_proposal(checkpoint(1, 0)).unwrap();
    assert_eq!(start(&disk, &next, true).marks(), Some(Marks::default()));
    assert!(start(&disk, &genesis(), false).takes_standing_word(next.genesis().start + 3_600_000));
}
