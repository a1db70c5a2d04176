//! The signer's rules, and records that are missing, rotten, foreign, shared or moved.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use serde_json::json;
use tessel_protocol::fixture::{
    self, Credulous, chain, checkpoint, credulous_chain, finalize, justify, key, quorum,
};
use tessel_protocol::{Chain, Marks, Round, Signers, SkipCertificate, Statement, ValidatorId};
use tessel_signer::{FileMedium, Interchange, InterchangeError, Medium, MemoryMedium, Signer, SignerError};

fn open(chain: &Arc<Chain>, me: u16, medium: impl Medium + 'static) -> Result<Signer, SignerError> {
    let mut signer = Signer::open(chain.clone(), ValidatorId(me), Box::new(key(me)), Box::new(medium))?;
    signer.see_certificate(&quorum(chain, justify(3, 5, 0)).verify(chain).unwrap());
    Ok(signer)
}

/// Validator 0, having proposed, justified and finalized round 5.
fn veteran(chain: &Arc<Chain>, medium: impl Medium + 'static) -> Signer {
    let mut signer = open(chain, 0, medium).unwrap();
    signer.raise(Marks::default()).unwrap();
    signer.sign_proposal(checkpoint(5, 0)).unwrap();
    signer.sign_vote(justify(3, 5, 0)).unwrap();
    signer.sign_vote(finalize(5, 0)).unwrap();
    signer
}

const VETERAN: Marks = Marks { source: 10, target: 11, proposal: Round(5) };

fn assert_refuses_conflicts(signer: &mut Signer) {
    for vote in [
        justify(3, 5, 1),
        justify(4, 5, 0),
        finalize(5, 1),
        justify(4, 6, 0),
        finalize(4, 0),
        justify(7, 7, 0),
    ] {
        assert!(matches!(signer.sign_vote(vote), Err(SignerError::UnsafeVote { .. })), "{vote:?}");
    }
    for block in [checkpoint(5, 1), checkpoint(4, 0)] {
        assert!(matches!(signer.sign_proposal(block), Err(SignerError::UnsafeProposal { .. })));
    }
}

#[test]
fn a_restarted_signer_repeats_itself_refuses_conflicts_and_goes_on() {
    let (chain, folder) = (chain(2), tempfile::tempdir().unwrap());
    let path = folder.path().join("data/record");
    drop(veteran(&chain, FileMedium::open(&path).unwrap()));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);

    let mut signer = open(&chain, 0, FileMedium::open(&path).unwrap()).unwrap();
    signer.raise(Marks::default()).unwrap();
    assert_eq!(signer.marks(), Some(VETERAN));
    assert_refuses_conflicts(&mut signer);
    let is_mine =
        |statement, signature| chain.is_signed_by(&chain.only(ValidatorId(0)), &statement, &signature);
    assert!(is_mine(Statement::Proposal(checkpoint(5, 0)), signer.sign_proposal(checkpoint(5, 0)).unwrap()));
    for vote in [justify(3, 5, 0), finalize(5, 0), justify(5, 6, 0), finalize(5, 0), justify(5, 6, 0)] {
        let share = signer.sign_vote(vote).unwrap();
        assert!(is_mine(Statement::Vote(vote), chain.scheme().aggregate(&[&share]).unwrap()));
    }
}

#[test]
fn a_second_holder_of_the_record_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("record");
    let first = FileMedium::open(&path).unwrap();
    assert!(matches!(FileMedium::open(&path), Err(SignerError::Locked(_))));
    drop(first);
    assert!(FileMedium::open(&path).is_ok());
}

#[test]
fn a_missing_record_is_not_a_clean_one() {
    let mut signer = open(&chain(1), 0, MemoryMedium::default()).unwrap();
    assert_eq!(signer.marks(), None);
    assert!(matches!(signer.sign_vote(justify(0, 1, 0)), Err(SignerError::NoRecord)));
    assert!(matches!(signer.sign_proposal(checkpoint(1, 0)), Err(SignerError::NoRecord)));
    assert!(matches!(signer.export(), Err(SignerError::NoRecord)));
    signer.raise(Marks::floor(Round(5), Round(5))).unwrap();
    assert_refuses_conflicts(&mut signer);
}

#[test]
fn nothing_is_signed_in_a_round_until_a_certificate_ends_the_one_before() {
    let chain = chain(3);
    let mut signer = veteran(&chain, MemoryMedium::default());
    let assert_too_early = |signer: &mut Signer, round| {
        for vote in [justify(5, round, 0), finalize(round - 1, 0)] {
            assert!(matches!(signer.sign_vote(vote), Err(SignerError::TooEarly { .. })), "{vote:?}");
        }
        assert!(matches!(signer.sign_proposal(checkpoint(round, 0)), Err(SignerError::TooEarly { .. })));
        assert_eq!(signer.marks(), Some(VETERAN));
    };
    assert_too_early(&mut signer, 7);

    let skip = Statement::Skip(Round(7));
    let (signers, signature) =
        (Signers::of(3, [0, 1].map(ValidatorId)), fixture::signature(&chain, &skip, &[0, 1]));
    signer.see_skip(&SkipCertificate { round: Round(7), signers, signature }.verify(&chain).unwrap());
    // An older certificate takes nothing back.
    signer.see_certificate(&quorum(&chain, finalize(2, 0)).verify(&chain).unwrap());
    assert_too_early(&mut signer, 9);
    signer.sign_vote(justify(5, 8, 0)).unwrap();
    signer.sign_proposal(checkpoint(8, 0)).unwrap();
    signer.check().unwrap();
}

#[test]
fn a_skip_vote_needs_no_record_and_bars_nothing() {
    let chain = chain(1);
    let share = open(&chain, 0, MemoryMedium::default()).unwrap().sign_skip(Round(6));
    let signature = chain.scheme().aggregate(&[&share]).unwrap();
    assert!(chain.is_signed_by(&chain.only(ValidatorId(0)), &Statement::Skip(Round(6)), &signature));

    let mut signer = veteran(&chain, MemoryMedium::default());
    signer.sign_skip(Round(6));
    assert_eq!(signer.marks(), Some(VETERAN));
    signer.sign_vote(justify(5, 6, 0)).unwrap();
}

#[test]
fn a_record_denies_every_vote_above_its_marks_after_a_restart_or_a_move() {
    let (chain, medium) = (chain(1), MemoryMedium::default());
    let history = veteran(&chain, medium.clone()).export().unwrap();
    let mut moved = open(&chain, 0, MemoryMedium::default()).unwrap();
    moved.import(&history).unwrap();
    for signer in [open(&chain, 0, medium).unwrap(), moved] {
        for signed in [justify(3, 5, 0), finalize(5, 0)] {
            assert!(!signer.denies(&signed), "{signed:?}");
        }
        for unknown in [justify(5, 6, 0), justify(5, 7, 0), finalize(11, 0)] {
            assert!(signer.denies(&unknown), "{unknown:?}");
        }
    }
}

#[test]
fn a_record_that_was_given_up_is_none_until_someone_vouches_for_new_marks() {
    let (chain, medium) = (chain(1), MemoryMedium::default());
    veteran(&chain, medium.clone()).give_up_record(&finalize(7, 0)).unwrap();
    let mut signer = open(&chain, 0, medium).unwrap();
    assert!(signer.marks().is_none() && signer.record_is_behind());
    assert!(matches!(signer.sign_vote(finalize(5, 0)), Err(SignerError::NoRecord)));
    assert!(matches!(signer.sign_proposal(checkpoint(6, 0)), Err(SignerError::NoRecord)));
    assert!(matches!(signer.export(), Err(SignerError::NoRecord)));

    // As by an import. It settles only the votes that it covers, and lowers no mark that the old copy had.
    let vouched = Marks::default().after(&finalize(7, 0));
    signer.raise(vouched).unwrap();
    assert!(!signer.denies(&finalize(7, 0)) && signer.denies(&justify(7, 8, 0)));
    assert_eq!(signer.marks(), Some(Marks { proposal: VETERAN.proposal, ..vouched }));
}

#[test]
fn an_import_must_cover_the_vote_for_which_the_record_was_given_up() {
    let (chain, medium) = (chain(1), MemoryMedium::default());
    let mut signer = veteran(&chain, medium.clone());
    let stale = signer.export().unwrap();
    signer.give_up_record(&justify(5, 6, 0)).unwrap();

    let mut signer = open(&chain, 0, medium).unwrap();
    assert!(matches!(signer.import(&stale), Err(InterchangeError::TooOld { .. })));
    assert!(signer.record_is_behind());
    let mut original = veteran(&chain, MemoryMedium::default());
    original.sign_vote(justify(5, 6, 0)).unwrap();
    assert_eq!(signer.import(&original.export().unwrap()).unwrap(), Marks { target: 12, ..VETERAN });
}

#[test]
fn another_validators_record_or_key_is_an_error() {
    let (chain, other_chain, medium) = (chain(2), chain(3), MemoryMedium::default());
    veteran(&chain, medium.clone());
    assert!(matches!(open(&chain, 1, medium.clone()), Err(SignerError::Foreign { .. })));
    assert!(matches!(open(&other_chain, 0, medium.clone()), Err(SignerError::Foreign { .. })));
    let with_wrong_key = Signer::open(chain, ValidatorId(0), Box::new(key(1)), Box::new(medium));
    assert!(matches!(with_wrong_key, Err(SignerError::WrongKey(_))));
}

#[test]
fn rot_never_brings_back_an_older_entry() {
    let (chain, medium) = (credulous_chain(1), MemoryMedium::default());
    veteran(&chain, medium.clone());
    let marks_after = |rot: &dyn Fn(&mut Vec<u8>)| {
        let copy = medium.duplicate();
        rot(&mut copy.bytes());
        Signer::open(chain.clone(), ValidatorId(0), Box::new(Credulous), Box::new(copy)).unwrap().marks()
    };
    let length = medium.bytes().len();
    for at in 0..length {
        assert_eq!(marks_after(&|file| file[at] ^= 1), Some(VETERAN));
        assert_eq!(marks_after(&|file| file.truncate(at)).unwrap_or(VETERAN), VETERAN);
    }
    // Each set of pages, in part and in whole. Some sets hold both copies of the newest entry.
    for (pages, bytes) in (0..16u8).flat_map(|pages| [(pages, 20..21), (pages, 0..4096)]) {
        let marks = marks_after(&|file| {
            for (_, page) in file.chunks_mut(4096).enumerate().filter(|(i, _)| pages >> i & 1 == 1) {
                page[bytes.clone()].iter_mut().for_each(|byte| *byte = !*byte);
            }
        });
        assert!(marks == Some(VETERAN) || (marks.is_none() && pages.count_ones() > 1), "{pages:04b}");
    }
}

#[test]
fn a_validator_moves_with_its_history() {
    let chain = chain(2);
    let json = veteran(&chain, MemoryMedium::default()).export().unwrap().to_json();
    let expected = json!({
        "metadata": {"interchange_format_version": "5", "genesis_validators_root": format!("0x{}", chain.id())},
        "data": [{
            "pubkey": format!("0x{}", key(0).public_key()),
            "signed_blocks": [{"slot": "5"}],
            "signed_attestations": [{"source_epoch": "10", "target_epoch": "11"}],
            "witness": chain.origin(),
        }],
    });
    assert_eq!(json.parse::<serde_json::Value>().unwrap(), expected);

    let medium = MemoryMedium::default();
    open(&chain, 0, medium.clone()).unwrap().import(&Interchange::from_json(&json).unwrap()).unwrap();
    let mut moved = open(&chain, 0, medium).unwrap();
    assert_refuses_conflicts(&mut moved);
    moved.sign_vote(justify(5, 6, 0)).unwrap();
}

#[test]
fn an_import_takes_the_highest_numbers_for_this_key_and_lowers_nothing() {
    let chain = chain(2);
    let mut signer = veteran(&chain, MemoryMedium::default());
    let mut import = |version: &str, root: String, data| {
        let metadata = json!({"interchange_format_version": version, "genesis_validators_root": root});
        signer.import(&Interchange::from_json(&json!({"metadata": metadata, "data": data}).to_string())?)
    };
    let entry = |owner: u16, round: u64, source: u64, target: u64| {
        json!({
            "pubkey": format!("0x{}", key(owner).public_key().to_string().to_uppercase()),
            "signed_blocks": [{"slot": round.to_string(), "signing_root": "0x00"}],
            "signed_attestations": [{"source_epoch": source.to_string(), "target_epoch": target.to_string()}],
        })
    };
    let root = || format!("0x{}", chain.id());
    assert!(matches!(import("4", root(), json!([entry(0, 9, 90, 99)])), Err(InterchangeError::Version(_))));
    assert!(matches!(
        import("5", "0x00".into(), json!([entry(0, 9, 90, 99)])),
        Err(InterchangeError::WrongChain(_))
    ));
    assert!(matches!(import("5", root(), json!([entry(1, 9, 90, 99)])), Err(InterchangeError::NotListed)));
    assert!(matches!(
        import("5", root(), json!([entry(0, 9, 0, u64::MAX)])),
        Err(InterchangeError::OutOfRange(_))
    ));
    assert!(matches!(import("5", root(), json!([{"pubkey": 1}])), Err(InterchangeError::Malformed(_))));
    assert_eq!(import("5", root(), json!([entry(0, 1, 0, 2)])).unwrap(), VETERAN);
    let several = json!([entry(0, 2, 12, 20), entry(1, 99, 98, 99), entry(0, 8, 14, 15)]);
    assert_eq!(import("5", root(), several).unwrap(), Marks { source: 14, target: 20, proposal: Round(8) });
}

#[test]
fn b183_nothing_that_an_import_forbids_is_repeated() {
    let (chain, medium) = (chain(1), MemoryMedium::default());
    let mut elsewhere = open(&chain, 0, MemoryMedium::default()).unwrap();
    elsewhere.raise(Marks { proposal: Round(10), ..Marks::default().after(&justify(8, 10, 1)) }).unwrap();
    let mut signer = veteran(&chain, medium.clone());
    let ended = quorum(&chain, justify(9, 10, 0)).verify(&chain).unwrap();
    signer.see_certificate(&ended);
    signer.sign_vote(justify(9, 10, 0)).unwrap();
    signer.sign_proposal(checkpoint(10, 0)).unwrap();

    signer.import(&elsewhere.export().unwrap()).unwrap();
    drop(signer);
    let mut signer = open(&chain, 0, medium).unwrap();
    assert!(matches!(signer.sign_vote(justify(9, 10, 0)), Err(SignerError::UnsafeVote { .. })));
    assert!(matches!(signer.sign_vote(finalize(5, 0)), Err(SignerError::UnsafeVote { .. })));
    assert!(matches!(signer.sign_proposal(checkpoint(10, 0)), Err(SignerError::UnsafeProposal { .. })));

    // A history that ends below a vote leaves it to be repeated.
    signer.see_certificate(&ended);
    signer.sign_vote(finalize(10, 0)).unwrap();
    signer.import(&elsewhere.export().unwrap()).unwrap();
    signer.sign_vote(finalize(10, 0)).unwrap();
}

#[test]
fn b183_a_key_that_has_never_signed_exports_empty_lists() {
    let chain = chain(1);
    let mut signer = open(&chain, 0, MemoryMedium::default()).unwrap();
    signer.found().unwrap();
    let history = signer.export().unwrap();
    let entry = &json!(history)["data"][0];
    assert_eq!([&entry["signed_blocks"], &entry["signed_attestations"]], [&json!([]); 2]);
    assert_eq!(open(&chain, 0, MemoryMedium::default()).unwrap().import(&history).unwrap(), Marks::default());
}
