//! Anyone can sign for a key of low order, so no transfer may name one.

use tessel_protocol::fixture::{self, weak_addresses};
use tessel_protocol::{SignedTransfer, Slot, Transfer, TransferError, Wallet, WalletSignature};

#[test]
fn no_spelling_of_such_a_key_pays_or_is_paid_alone_or_in_a_batch() {
    let (chain, wallet) = (fixture::chain(1), Wallet::dev(0));
    let (from, last_valid_slot) = (wallet.address(), Slot(9));
    let good = Transfer {
        chain: chain.id(),
        from,
        to: from,
        amount: 5,
        fee: 1,
        nonce: 0,
        last_valid_slot,
        tag: None,
    };
    assert_eq!(weak_addresses().len(), 14);
    for weak in weak_addresses() {
        let theft = SignedTransfer::new(Transfer { from: weak, ..good }, WalletSignature([0; 64]));
        assert!(weak.verify(&theft.transfer.id().0, &theft.signature), "ZIP-215 accepts 64 zeros");
        for signed in [theft, wallet.sign(Transfer { to: weak, ..good })] {
            assert_eq!(signed.verify(&chain).err(), Some(TransferError::WeakAddress));
            let verdicts = SignedTransfer::verify_all(&[wallet.sign(good), signed], &chain);
            let errors: Vec<_> = verdicts.into_iter().map(Result::err).collect();
            assert_eq!(errors, [None, Some(TransferError::WeakAddress)]);
        }
    }
}
