//! Finding 11 of the first audits: a peer padded one bitmap to 4.4 MB, and a node kept it.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::fixture::{self, finalize};
use tessel_protocol::{Certificate, Header, MAX_VALIDATORS, Offence, Proposal};
use tessel_protocol::{Signature, Signers, encode};

fn decodes<T: BorshSerialize + BorshDeserialize>(value: &T) -> bool {
    borsh::from_slice::<T>(&encode(value)).is_ok()
}

/// The largest thing that a peer sends in a type of this crate.
fn two_proposals(validators: usize) -> Offence {
    let signature = Signature([0; 96]);
    let header = Header {
        parent_certificate: Some(Certificate {
            vote: finalize(1, 0),
            signers: Signers::none(validators),
            signature,
        }),
        ..fixture::header(&fixture::credulous_chain(1), None, 2)
    };
    let proposal = Box::new(Proposal { header, signature });
    Offence::Proposals { first: proposal.clone(), second: proposal }
}

#[test]
fn nothing_larger_than_the_largest_chain_needs_decodes() {
    let largest = two_proposals(MAX_VALIDATORS);
    assert!(decodes(&largest) && encode(&largest).len() < 2_000);
    assert!(!decodes(&two_proposals(MAX_VALIDATORS + 1)));
    let parses = |validators| Signers::none(validators).to_string().parse::<Signers>().is_ok();
    assert!(parses(MAX_VALIDATORS) && !parses(MAX_VALIDATORS + 1));
}
