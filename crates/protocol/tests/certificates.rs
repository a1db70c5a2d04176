//! Certificates that are verified together pass exactly when each would alone.

use tessel_protocol::fixture::{self, certificate, finalize, justify, quorum};
use tessel_protocol::{
    Certificate, Round, Signature, Signers, SigningKey, SkipCertificate, Statement, ValidatorId,
};

#[test]
fn one_bad_certificate_anywhere_fails_the_batch() {
    let chain = fixture::chain(7);
    let good = vec![
        quorum(&chain, justify(1, 2, 0)),
        quorum(&chain, finalize(2, 0)),
        certificate(&chain, justify(2, 3, 0), 1..7),
        certificate(&chain, finalize(3, 0), 2..7),
    ];
    assert_eq!(Certificate::verify_all(good.clone(), &chain).map(|verified| verified.len()), Some(4));
    assert_eq!(Certificate::verify_all(Vec::new(), &chain), Some(Vec::new()));

    let (vote, mut identity) = (finalize(9, 0), [0; 96]);
    identity[0] = 0xc0;
    let mut padded = quorum(&chain, vote);
    padded.signers.insert(ValidatorId(6));
    let mut outsider = quorum(&chain, vote);
    outsider.signers.insert(ValidatorId(7));
    for bad in [
        Certificate { vote: finalize(9, 1), ..quorum(&chain, vote) },
        Certificate { signature: Signature([7; 96]), ..quorum(&chain, vote) },
        Certificate { signature: Signature(identity), ..quorum(&chain, vote) },
        certificate(&chain, vote, 0..4),
        quorum(&chain, justify(3, 3, 0)),
        padded,
        outsider,
    ] {
        assert!(bad.clone().verify(&chain).is_err());
        for place in 0..=good.len() {
            let mut batch = good.clone();
            batch.insert(place, bad.clone());
            assert_eq!(Certificate::verify_all(batch, &chain), None, "{bad:?} at {place}");
        }
    }
}

/// The two signatures add up to the right sum, so a batch without weights would take them.
#[test]
fn errors_that_cancel_out_are_caught() {
    let (chain, votes) = (fixture::chain(4), [finalize(1, 0), finalize(2, 0)]);
    let share = |signer, vote| fixture::key(signer).sign(&chain.message(&Statement::Vote(vote)));
    let forged = |vote, other| {
        let signature =
            chain.scheme().aggregate(&[&share(0, vote), &share(1, vote), &share(2, other)]).unwrap();
        Certificate { signature, ..quorum(&chain, vote) }
    };
    assert_eq!(
        Certificate::verify_all(vec![forged(votes[0], votes[1]), forged(votes[1], votes[0])], &chain),
        None
    );
}

#[test]
fn only_a_quorum_that_skipped_this_very_round_certifies_a_skip() {
    let chain = fixture::chain(7);
    let verifies = |claimed: &[u16], signed: &[u16], statement| {
        let signers = Signers::of(7, claimed.iter().copied().map(ValidatorId));
        let signature = fixture::signature(&chain, &statement, signed);
        SkipCertificate { round: Round(3), signers, signature }.verify(&chain).is_some()
    };
    let (five, four, skip) = ([0, 1, 2, 3, 4], [0, 1, 2, 3], Statement::Skip(Round(3)));
    assert!(verifies(&five, &five, skip));
    assert!(!verifies(&four, &four, skip));
    assert!(!verifies(&five, &four, skip));
    assert!(!verifies(&[0, 1, 2, 3, 7], &four, skip));
    assert!(!verifies(&five, &five, Statement::Skip(Round(4))));
    assert!(!verifies(&five, &five, Statement::Vote(finalize(3, 0))));
}

/// Few keys are added up, and many are found by taking the others from the total.
#[test]
fn a_sum_of_shares_verifies_for_its_own_signers_alone_however_many_they_are() {
    let (chain, statement) = (fixture::chain(5), Statement::Skip(Round(1)));
    let numbers = |bits: u16| Vec::from_iter((0..6).filter(|number| bits >> number & 1 == 1));
    for bits in 1..32 {
        let signature = fixture::signature(&chain, &statement, &numbers(bits));
        for claimed in (0..6).map(|flipped| bits ^ 1 << flipped).chain([bits]) {
            let signers = Signers::of(6, numbers(claimed).into_iter().map(ValidatorId));
            assert_eq!(
                chain.scheme().verify(&signers, &chain.message(&statement), &signature),
                claimed == bits
            );
        }
    }
}
