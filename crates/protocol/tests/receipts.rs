//! Receipts and account proofs hold as issued, and under no alteration.

mod common;

use common::assert_only_the_original_is_valid;
use tessel_protocol::fixture::{certificate, chain, header, quorum};
use tessel_protocol::{Account, AccountProof, Address, CertificateError, Chain, FinalityProof, Hash, Header};
use tessel_protocol::{BodyRef, ProofError, Receipt, SignedTransfer, Slot, StateSummary, Transfer};
use tessel_protocol::{TransferError, Vote, Wallet, merkle};

fn transfer(chain: &Chain, nonce: u64) -> Transfer {
    let (from, to) = (Wallet::dev(0).address(), Wallet::dev(1).address());
    Transfer { chain: chain.id(), from, to, amount: 5, fee: 1, nonce, last_valid_slot: Slot(9), tag: Some(7) }
}

/// Proofs from a block that is final through `descendants` later blocks.
fn proofs(chain: &Chain, descendants: u32) -> (Receipt, AccountProof) {
    let account = |number| Account { address: Wallet::dev(number).address(), balance: 90, nonce: 5 };
    let accounts = merkle::Tree::new((0..6).map(|number| account(number).leaf()).collect());
    let transfers =
        merkle::Tree::new((0..5).map(|nonce| merkle::leaf(&[&transfer(chain, nonce).id().0])).collect());
    let mut headers = vec![Header {
        body: BodyRef { root: Hash::ZERO, bytes: 400 },
        transfers: 5,
        transfers_root: transfers.root(),
        state: StateSummary { root: accounts.root(), accounts: 6, burned: 5 },
        ..header(chain, Some(&header(chain, None, 1)), 3)
    }];
    for round in 4..4 + descendants {
        headers.push(header(chain, headers.last(), round));
    }
    let certificate = quorum(chain, Vote::Finalize { target: headers.last().unwrap().checkpoint() });
    let finality = FinalityProof { header: headers.remove(0), descendants: headers.into(), certificate };
    let (transfer, path) = (transfer(chain, 2), transfers.path(2));
    (
        Receipt::new(transfer, 2, path, finality.clone().into()),
        AccountProof::new(account(4), 4, accounts.path(4), finality),
    )
}

#[test]
fn no_field_can_be_altered() {
    let chain = chain(7);
    for descendants in [0, 2] {
        let (receipt, account) = proofs(&chain, descendants);
        assert_only_the_original_is_valid(&receipt, |receipt| receipt.verify(&chain).is_ok());
        assert_only_the_original_is_valid(&account, |account| account.verify(&chain).is_ok());
    }
}

#[test]
fn only_a_quorum_of_finalize_votes_on_this_chain_will_do() {
    let (chain, other_chain) = (chain(7), chain(8));
    let (receipt, _) = proofs(&chain, 0);
    let with = |certificate| {
        let finality = FinalityProof { certificate, ..FinalityProof::clone(&receipt.finality) }.into();
        Receipt { finality, ..receipt.clone() }.verify(&chain)
    };
    let vote = receipt.finality.certificate.vote;
    assert_eq!(with(certificate(&chain, vote, 2..7)), Ok(()));
    assert_eq!(
        with(certificate(&chain, vote, 3..7)),
        Err(CertificateError::NoQuorum { signers: 4, quorum: 5 }.into())
    );
    assert_eq!(with(certificate(&other_chain, vote, 2..7)), Err(CertificateError::BadSignature.into()));
    assert_eq!(with(quorum(&chain, receipt.finality.header.link())), Err(ProofError::NotFinalized));
    assert!(receipt.verify(&other_chain).is_err());
}

#[test]
fn a_receipt_cannot_borrow_the_finality_of_another_block() {
    let chain = chain(4);
    let other_block = FinalityProof::clone(&proofs(&chain, 1).0.finality).verify(&chain).unwrap();
    assert_eq!(proofs(&chain, 0).0.verify_with(&chain, &other_block), Err(ProofError::NotFinalized));
}

#[test]
fn a_batch_tells_good_transfers_from_bad_ones() {
    let (chain, other_chain) = (chain(1), chain(2));
    let good = Wallet::dev(0).sign(transfer(&chain, 0));
    let batch = [
        good,
        Wallet::dev(1).sign(good.transfer),
        SignedTransfer { transfer: Transfer { tag: None, ..good.transfer }, ..good },
        Wallet::dev(0).sign(transfer(&other_chain, 0)),
    ];
    let errors: Vec<_> = SignedTransfer::verify_all(&batch, &chain).into_iter().map(Result::err).collect();
    let bad_signature = Some(TransferError::BadSignature);
    assert_eq!(errors, [None, bad_signature, bad_signature, Some(TransferError::WrongChain)]);
}

#[test]
fn b706_each_salt_gives_a_valid_signature_whose_nonce_no_other_transfer_has() {
    let chain = chain(1);
    let sign = |nonce, salt| Wallet::dev(0).sign_with_salt(transfer(&chain, nonce), [salt; 32]);
    let all = [sign(0, 0), sign(0, 1), sign(1, 0), Wallet::dev(0).sign(transfer(&chain, 0))];
    assert!(all.iter().all(|it| it.verify(&chain).is_ok()));
    let commitments = std::collections::BTreeSet::from_iter(all.iter().map(|it| &it.signature.0[..32]));
    assert_eq!((commitments.len(), sign(0, 1)), (all.len(), all[1]));
}

#[test]
fn a_forgery_among_many_is_refused_however_often_it_and_the_genuine_transfer_are_seen() {
    let chain = chain(1);
    let good: Vec<_> =
        (0..100).map(|nonce| Wallet::dev(0).sign(Transfer { nonce, ..transfer(&chain, 0) })).collect();
    let mut mixed = good.clone();
    for place in [0, 31, 32, 70, 99] {
        mixed[place] = Wallet::dev(1).sign(good[place].transfer);
    }
    mixed[5].transfer.chain.0[0] ^= 1;
    let refused = |batch| {
        let verdicts = SignedTransfer::verify_all(batch, &chain).into_iter().enumerate();
        Vec::from_iter(verdicts.filter_map(|(place, verdict)| verdict.is_err().then_some(place)))
    };
    for _ in 0..2 {
        assert_eq!([refused(&mixed), refused(&mixed)], [[0, 5, 31, 32, 70, 99]; 2]);
        assert!(refused(&good).is_empty());
    }
}

#[test]
fn a_mistyped_address_is_refused() {
    let text = Wallet::dev(0).address().to_string();
    assert_eq!(text.parse(), Ok(Wallet::dev(0).address()));
    for at in 0..text.len() {
        let other = if &text[at..=at] == "q" { "p" } else { "q" };
        assert!(format!("{}{other}{}", &text[..at], &text[at + 1..]).parse::<Address>().is_err());
    }
}
