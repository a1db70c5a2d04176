//! Orders and changes of settings as wallets sign them, proofs of accounts that have settings, and tagged addresses.

mod common;

use common::assert_only_the_original_is_valid;
use proptest::prelude::*;
use tessel_protocol::fixture::{self, chain};
use tessel_protocol::*;

fn address(wallet: u32) -> Address {
    Wallet::dev(wallet).address()
}

fn transfer(chain: &Chain, serial: Serial) -> Transfer {
    let (from, to, nonce) = (address(0), address(1), serial.nonce().unwrap());
    Transfer { chain: chain.id(), from, to, amount: 0, fee: 1, nonce, last_valid_slot: Slot(2), tag: Some(3) }
}

const SERIALS: [Serial; 3] = [Serial::Plain(5), Serial::Settings(5), Serial::Order(5)];

#[test]
fn every_nonce_is_in_exactly_one_series() {
    let last = (1 << 62) - 1;
    let ends = [
        (0, Serial::Plain(0)),
        (last, Serial::Plain(last)),
        (1 << 62, Serial::Settings(0)),
        ((1 << 63) - 1, Serial::Settings(last)),
        (1 << 63, Serial::Order(0)),
        (u64::MAX, Serial::Order(Serial::LAST_ORDER)),
    ];
    for (nonce, serial) in ends {
        assert_eq!((Serial::of(nonce), serial.nonce()), (serial, Some(nonce)));
    }
    for beyond in [Serial::Plain(last + 1), Serial::Settings(last + 1), Serial::Order(1 << 63)] {
        assert_eq!(beyond.nonce(), None);
    }
}

#[test]
fn a_wallet_that_signs_the_id_can_make_only_a_plain_transfer() {
    let (chain, key) = (chain(1), ed25519_zebra::SigningKey::from_bytes(&Wallet::dev_seed(0)));
    for serial in SERIALS {
        let transfer = transfer(&chain, serial);
        let of_the_id = SignedTransfer::new(transfer, WalletSignature(key.sign(&transfer.id().0).to_bytes()));
        assert_eq!(of_the_id.verify(&chain).is_ok(), serial == SERIALS[0]);
        assert!(Wallet::dev(0).sign(transfer).verify(&chain).is_ok());
        assert!(Wallet::dev(0).sign_with_salt(transfer, [1; 32]).verify(&chain).is_ok());
    }
}

#[test]
fn a_signature_is_checked_under_the_key_that_is_named() {
    let chain = chain(1);
    let [plain, change, order] = SERIALS.map(|it| Wallet::dev(2).sign_for(transfer(&chain, it)));
    let own = Wallet::dev(0).sign_for(order.transfer);
    let weak = SignedTransfer { signer: Some(Address::MINT), signature: WalletSignature([0; 64]), ..order };
    let cases = [
        (plain, None),
        (order, None),
        (own, None),
        (SignedTransfer { signer: None, ..order }, Some(TransferError::BadSignature)),
        (SignedTransfer { signer: Some(address(3)), ..order }, Some(TransferError::BadSignature)),
        (SignedTransfer { signer: Some(address(0)), ..own }, Some(TransferError::BadSignature)),
        (weak, Some(TransferError::BadSignature)),
        (change, Some(TransferError::MalformedChange)),
    ];
    let verdicts = SignedTransfer::verify_all(&cases.map(|(signed, _)| signed), &chain);
    for ((signed, error), together) in cases.into_iter().zip(verdicts) {
        assert_eq!((signed.verify(&chain).err(), together.err()), (error, error), "{signed:?}");
    }
}

#[test]
fn a_change_says_one_choice_and_moves_no_money() {
    let chain = chain(1);
    for flags in 0..8 {
        let spending_key = (flags & 4 != 0).then(|| address(1));
        let choice = Choice { takes_orders: flags & 1 != 0, requires_tags: flags & 2 != 0, spending_key };
        let change = choice.transfer(chain.id(), address(0), 7, 1, Slot(2)).unwrap();
        assert_eq!((change.serial(), change.tag), (Serial::Settings(7), Some(flags % 4)));
        assert_eq!(Choice::of(&change), Some(choice));
        assert_eq!(Policy::default().after(choice, Slot(1)).choice(), choice);
        for bad in [
            Transfer { amount: 1, ..change },
            Transfer { tag: Some(4), ..change },
            Transfer { tag: None, ..change },
        ] {
            assert_eq!(Wallet::dev(0).sign(bad).verify(&chain).err(), Some(TransferError::MalformedChange));
        }
    }
}

#[test]
fn only_a_signed_transfer_that_names_a_signer_takes_more_bytes() {
    let own = Wallet::dev(0).sign(transfer(&chain(1), SERIALS[0]));
    assert_eq!(encode(&own), encode(&(own.transfer, own.signature)));
    assert!(serde_json::json!(own).get("signer").is_none());
    let of_no_chain = Wallet::dev(0).sign(Transfer { chain: ChainId([0; 32]), ..own.transfer });
    let all = vec![Wallet::dev(2).sign_for(own.transfer), of_no_chain, own];
    assert_eq!(borsh::from_slice::<Vec<SignedTransfer>>(&encode(&all)).unwrap(), all);
    assert!(borsh::from_slice::<SignedTransfer>(&[&[0; 33][..], &encode(&own)].concat()).is_err());
}

/// Of an account with the nonce 5, after a block that closes slot 2.
fn proof(chain: &Chain, settings: Option<Settings>) -> AccountProof {
    let account = |wallet| Account { address: address(wallet), balance: 90, nonce: 5 };
    let tree = merkle::Tree::new(vec![account(0).leaf_with(settings.as_ref()), account(1).leaf()]);
    let state = StateSummary { root: tree.root(), accounts: 2, burned: 5 };
    let header = Header { state, ..fixture::header(chain, Some(&fixture::header(chain, None, 1)), 2) };
    let finality = fixture::feed_block(chain, &[header]).finality;
    AccountProof::new(account(0), 0, tree.path(0), finality).with_settings(settings)
}

fn settings() -> Settings {
    let policy = Policy { takes_orders: true, tags_from: Some(Slot(4)), spending_key: Some(address(2)) };
    Settings { policy, changes: 2, orders: 3, fees: 40, pieces: 1, used: Hash([7; 32]) }
}

#[test]
fn settings_can_be_neither_altered_nor_left_out_of_a_proof() {
    let chain = chain(4);
    let proof = proof(&chain, Some(settings()));
    assert_only_the_original_is_valid(&proof, |proof| proof.verify(&chain).is_ok());
    let policy = Policy { takes_orders: false, ..settings().policy };
    assert!(proof.with_settings(Some(Settings { policy, ..settings() })).verify(&chain).is_err());
}

#[test]
fn a_change_expires_by_its_own_series_and_an_order_never_does() {
    let chain = chain(4);
    let cases = [
        (Some(settings()), Serial::Plain(4), false),
        (Some(settings()), Serial::Plain(5), true),
        (Some(settings()), Serial::Settings(1), false),
        (Some(settings()), Serial::Settings(2), true),
        (None, Serial::Settings(0), true),
        (Some(settings()), Serial::Order(9), false),
    ];
    for (settings, serial, is_valid) in cases {
        let reason = FailureReason::Expired { sender: proof(&chain, settings) };
        assert_eq!(
            FailureProof::claim(transfer(&chain, serial), reason).verify(&chain).is_ok(),
            is_valid,
            "{serial:?}"
        );
    }
}

#[test]
fn a_tag_beside_a_tagged_address_must_be_the_same() {
    let [plain, tagged] = [None, Some(7)].map(|tag| Payee { address: address(0), tag });
    assert_eq!([plain.with_tag(Some(7)), tagged.with_tag(None), tagged.with_tag(Some(7))], [Ok(tagged); 3]);
    assert_eq!(tagged.with_tag(Some(8)), Err(TwoTags { carried: 7, given: 8 }));
    assert_eq!((plain.to_string(), plain.to_string().parse()), (address(0).to_string(), Ok(plain)));
}

#[test]
fn b2019_a_good_address_with_a_tag_is_no_typing_mistake() {
    let tagged = Payee { address: address(0), tag: Some(7) }.to_string();
    let why = |text: &str| Address::entered(text).unwrap_err().to_string();
    assert!(why(&tagged).contains("carries a tag") && !why(&tagged).contains("mistake"));
    assert!(why(&tagged[..74]).contains("typing mistake"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(9), ..Default::default() })]

    #[test]
    fn a_tagged_address_is_read_whole_or_refused(key: [u8; 32], tag: u64, at in 0..75usize, typed in "[a-z0-9]") {
        let payee = Payee { address: Address(key), tag: Some(tag) };
        let text = payee.to_string();
        prop_assert!(text.len() == 75 && text.starts_with("tslt1"));
        prop_assert_eq!([text.parse(), Payee::entered(&text.to_uppercase())], [Ok(payee), Ok(payee)]);
        prop_assert!(Address::entered(&text).is_err());
        let mistyped = format!("{}{typed}{}", &text[..at], &text[at + 1..]);
        prop_assert!(mistyped == text || Payee::entered(&mistyped).is_err());
        prop_assert!(Payee::entered(&text[..at]).is_err());
    }
}
