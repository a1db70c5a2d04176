//! Evidence convicts those who signed conflicting messages, and no forgery convicts anyone.

mod common;

use common::assert_only_the_original_is_valid;
use tessel_protocol::fixture::{certificate, chain, finalize, header, justify, proposal, signature};
use tessel_protocol::{Certificate, CertificateError, Chain, Charge, Conflict, Evidence, EvidenceError};
use tessel_protocol::{Header, Marks, Offence, Proposal, Signers, Statement, ValidatorId, Vote};

const BAD_SIGNATURE: Result<Vec<u16>, EvidenceError> =
    Err(EvidenceError::Vote(CertificateError::BadSignature));

/// Two quorums of seven validators, which share validators 2, 3 and 4.
fn quorums(chain: &Chain, first: Vote, second: Vote) -> (Certificate, Certificate) {
    (certificate(chain, first, 0..5), certificate(chain, second, 2..7))
}

/// Checks a file that claims all that the offence would show if it were genuine.
fn judge(chain: &Chain, offence: Offence) -> Result<Vec<u16>, EvidenceError> {
    let charge = Charge { culprits: offence.culprits(chain).iter().collect(), offence };
    let culprits = Evidence { charges: vec![charge], ..Evidence::new(chain) }.verify(chain)?;
    Ok(culprits.iter().map(|culprit| culprit.0).collect())
}

fn judge_votes(chain: &Chain, first: Vote, second: Vote) -> Result<Vec<u16>, EvidenceError> {
    let (first, second) = quorums(chain, first, second);
    judge(chain, Offence::votes(first, second))
}

fn proposals(first: Proposal, second: Proposal) -> Offence {
    Offence::Proposals { first: first.into(), second: second.into() }
}

/// Two different headers for round 2.
fn rivals(chain: &Chain) -> (Header, Header) {
    (header(chain, None, 2), header(chain, Some(&header(chain, None, 1)), 2))
}

fn evidence_of(chain: &Chain, offences: impl IntoIterator<Item = Offence>) -> Evidence {
    let mut evidence = Evidence::new(chain);
    for offence in offences {
        evidence.add(&offence.verify(chain).unwrap(), chain);
    }
    evidence
}

#[test]
fn s5_each_offence_convicts_those_who_signed_both() {
    let chain = chain(7);
    for (first, second, conflict) in [
        (justify(1, 2, 0), justify(1, 2, 1), Conflict::DoubleVote),
        (justify(1, 3, 0), justify(2, 3, 0), Conflict::DoubleVote),
        (finalize(2, 0), finalize(2, 1), Conflict::DoubleVote),
        (finalize(2, 0), justify(1, 3, 0), Conflict::SurroundVote),
        (justify(1, 5, 0), justify(2, 4, 0), Conflict::SurroundVote),
    ] {
        assert_eq!(first.conflict(&second), Some(conflict));
        assert_eq!(judge_votes(&chain, first, second), Ok(vec![2, 3, 4]));
        assert_eq!(judge_votes(&chain, second, first), Ok(vec![2, 3, 4]));
    }
    let (first, second) = rivals(&chain);
    assert_eq!(judge(&chain, proposals(proposal(&chain, first), proposal(&chain, second))), Ok(vec![0]));
}

#[test]
fn s5_no_vote_that_the_marks_permit_conflicts_with_one_below_them() {
    let links = (0..7).flat_map(|source| (0..7).map(move |target| (source, target)));
    let votes: Vec<_> =
        links.flat_map(|(s, t)| [justify(s, t, 0), justify(s, t, 1), finalize(t, s as u8 % 2)]).collect();
    for earlier in &votes {
        let marks = Marks::default().after(earlier);
        assert!(votes.iter().filter(|vote| marks.permit(vote)).all(|vote| vote.conflict(earlier).is_none()));
    }
}

#[test]
fn identical_and_compatible_votes_convict_nobody() {
    let chain = chain(7);
    for (first, second) in [
        (justify(1, 2, 0), justify(1, 2, 0)),
        (finalize(2, 0), finalize(2, 0)),
        (justify(1, 2, 0), finalize(2, 0)),
        (justify(1, 2, 0), finalize(2, 1)),
        (justify(1, 2, 0), justify(1, 3, 1)),
        (finalize(2, 0), justify(2, 9, 0)),
        (justify(1, 3, 0), justify(2, 4, 1)),
    ] {
        assert_eq!(judge_votes(&chain, first, second), Err(EvidenceError::NoConflict));
    }
    let backward = Err(CertificateError::Backward.into());
    assert_eq!(judge_votes(&chain, justify(1, 5, 0), justify(4, 3, 0)), backward);
    let apart =
        Offence::votes(certificate(&chain, finalize(2, 0), 0..3), certificate(&chain, finalize(2, 1), 3..7));
    assert_eq!(judge(&chain, apart), Err(EvidenceError::Idle));
    assert_eq!(Evidence::new(&chain).verify(&chain), Err(EvidenceError::Idle));
}

#[test]
fn every_other_bitmap_is_rejected() {
    let chain = chain(7);
    let (first, second) = quorums(&chain, finalize(2, 0), finalize(2, 1));
    let one_byte = (0..=u8::MAX).map(|byte| format!("{byte:02x}"));
    for text in one_byte.chain([String::new(), format!("{}00", second.signers)]) {
        let signers: Signers = text.parse().unwrap();
        if signers != second.signers {
            let offence = Offence::votes(first.clone(), Certificate { signers, ..second.clone() });
            assert_eq!(judge(&chain, offence), BAD_SIGNATURE);
        }
    }
}

#[test]
fn a_signature_for_another_chain_or_kind_is_no_vote() {
    let (chain, other_chain) = (chain(7), chain(8));
    let (first, second) = quorums(&chain, finalize(2, 0), finalize(2, 1));
    let (block, signers) = (second.vote.target(), [2, 3, 4, 5, 6]);
    for signature in [
        signature(&other_chain, &Statement::Vote(second.vote), &signers),
        signature(&chain, &Statement::Vote(justify(1, 2, 1)), &signers),
        signature(&chain, &Statement::Proposal(block), &signers),
        signature(&chain, &Statement::Probe, &signers),
        signature(&chain, &Statement::Skip(block.round), &signers),
    ] {
        let offence = Offence::votes(first.clone(), Certificate { signature, ..second.clone() });
        assert_eq!(judge(&chain, offence), BAD_SIGNATURE);
    }
    let evidence = evidence_of(&chain, [Offence::votes(first, second)]);
    assert_eq!(evidence.verify(&other_chain), Err(EvidenceError::WrongChain));
    assert!(Evidence { chain: other_chain.id(), ..evidence }.verify(&other_chain).is_err());
}

#[test]
fn the_culprits_are_exactly_those_that_the_signatures_support() {
    let chain = chain(7);
    let (first, second) = quorums(&chain, finalize(2, 0), justify(1, 3, 1));
    let mut evidence = evidence_of(&chain, [Offence::votes(first, second)]);
    for culprits in [&[2, 3, 4, 5][..], &[2, 3, 4, 4], &[2, 3, 4, 9_999], &[2, 3], &[]] {
        evidence.charges[0].culprits = culprits.iter().copied().map(ValidatorId).collect();
        assert_eq!(evidence.verify(&chain), Err(EvidenceError::WrongCulprits));
    }
}

#[test]
fn honest_proposals_convict_nobody() {
    let chain = chain(7);
    let (first, second) = rivals(&chain);
    let against_first = |second| judge(&chain, proposals(proposal(&chain, first.clone()), second));
    let by_another = proposal(&chain, Header { proposer: ValidatorId(1), ..second.clone() });
    for innocent in [proposal(&chain, first.clone()), proposal(&chain, header(&chain, None, 3)), by_another] {
        assert_eq!(against_first(innocent), Err(EvidenceError::NoConflict));
    }
    let framed = signature(&chain, &Statement::Proposal(second.checkpoint()), &[1]);
    assert_eq!(against_first(Proposal { header: second, signature: framed }), Err(EvidenceError::Proposal));
}

#[test]
fn no_field_can_be_altered() {
    let chain = chain(7);
    let ((a, b), (first, second)) = (rivals(&chain), quorums(&chain, finalize(2, 0), justify(1, 3, 1)));
    // Each file has one charge, since a file without its last charge is rightly still valid.
    for offence in [Offence::votes(first, second), proposals(proposal(&chain, a), proposal(&chain, b))] {
        assert_only_the_original_is_valid(&evidence_of(&chain, [offence]), |it| it.verify(&chain).is_ok());
    }
}

#[test]
fn an_offender_is_charged_once_and_only_two_quorums_prove_a_fork() {
    let chain = chain(7);
    let alone = |round, culprit| {
        let [first, second] = [0, 1].map(|branch| certificate(&chain, finalize(round, branch), [culprit]));
        Offence::votes(first, second)
    };
    let mut evidence =
        evidence_of(&chain, (1..20).flat_map(|round| [2, 3, 4].map(|culprit| alone(round, culprit))));
    assert_eq!(evidence.charges.len(), 3);
    assert!(!evidence.proves_fork(&chain));

    // The fork names nobody new, and is news all the same.
    let (first, second) = quorums(&chain, finalize(2, 0), finalize(2, 1));
    let fork = Offence::votes(first, second).verify(&chain).unwrap();
    assert_eq!([evidence.add(&fork, &chain), evidence.add(&fork, &chain)], [true, false]);
    assert!(evidence.proves_fork(&chain));
    assert_eq!(evidence.verify(&chain).unwrap().count(), 3);
}

#[test]
fn a_fork_among_1200_names_400_in_under_16_kb() {
    let chain = chain(1_200);
    let offence = Offence::votes(
        certificate(&chain, justify(4_000_000, 4_000_001, 0), 0..800),
        certificate(&chain, justify(4_000_000, 4_000_001, 1), 400..1_200),
    );
    let mut evidence = evidence_of(&chain, [offence]);
    assert_eq!(evidence.verify(&chain).unwrap(), Signers::of(1_200, (400..800).map(ValidatorId)));
    assert!(serde_json::to_string(&evidence).unwrap().len() <= 16_000);

    // The longest that the list can be.
    evidence.charges[0].culprits = chain.validators().collect();
    assert!(serde_json::to_string(&evidence).unwrap().len() <= 16_000);
}

#[test]
fn only_two_genuine_quorums_make_evidence_between_two_chains() {
    let chain = chain(7);
    let (ours, theirs) = quorums(&chain, finalize(1, 0), finalize(1, 1));
    let forged = Certificate { signature: ours.signature, ..theirs.clone() };
    let few = certificate(&chain, theirs.vote, [2]);
    let is_evidence = |theirs| Evidence::between(&[&ours], [theirs], &chain).is_some();
    assert_eq!([&theirs, &forged, &few].map(is_evidence), [true, false, false]);
}

#[test]
fn a_second_proof_of_a_fork_that_names_nobody_new_is_out_of_form() {
    let chain = chain(7);
    let (first, second) = quorums(&chain, finalize(1, 0), finalize(1, 1));
    let mut evidence = Evidence::of(Offence::votes(first, second), &chain);
    assert_eq!(evidence.check_form(&chain), Ok(()));
    evidence.charges.push(Charge { culprits: Vec::new(), ..evidence.charges[0].clone() });
    assert_eq!(evidence.check_form(&chain), Err(EvidenceError::Idle));
}
