//! Pins `docs/vectors-settings.json`: an order, a change and a wage of each spelling, and the proofs that they lead to.

use serde_json::{Value, json};
use tessel_ledger::{Draft, Executed, State};
use tessel_protocol::*;

const LAST_SLOT: Slot = Slot(2);

fn address(wallet: u32) -> Address {
    Wallet::dev(wallet).address()
}

/// A chain is founded under rules 7, and hands over to rules 9 at once. In its next block wallet 0 names wallet 2 as its
/// spending key and pays, and wallet 1 gets a wage.
struct Story {
    chain: Chain,
    handover: Handover,
    signed: Vec<(SignedTransfer, Vec<u8>)>,
    wage: (Transfer, Vec<u8>),
    block: Executed,
    feed: FeedBlock,
}

impl Story {
    fn new() -> Self {
        let account = |wallet| Account { address: address(wallet), balance: 1_000, nonce: 0 };
        let state = State::new((0..2).map(account).collect(), 0).unwrap();
        let parameters = Parameters { rules: Rules::V7, ..fixture::PARAMETERS.with_seats(8, 100, 4) };
        let genesis =
            Genesis { supply: 2_000, state: state.summary(), ..fixture::genesis_with(4, parameters) };
        let founded = Chain::new(genesis).unwrap();
        let terms = fixture::terms(&founded, Parameters { rules: Rules::V9, ..parameters }, &[], &[]);
        let handover = fixture::handover(&founded, fixture::header(&founded, None, 1), terms, 0);
        let chain = founded.after(&handover).unwrap();

        let choice = Choice { takes_orders: true, requires_tags: true, spending_key: Some(address(2)) };
        let pay = |serial, fee| Transfer { fee, ..Self::transfer(&chain, serial) };
        let transfers = [
            (0, choice.transfer(chain.id(), address(0), 0, 41, LAST_SLOT).unwrap()),
            (2, pay(Serial::Plain(0), 1)),
            (0, pay(Serial::Order(7), 100)),
            (2, Transfer { tag: Some(42), ..pay(Serial::Order(Serial::LAST_ORDER), 31) }),
            (2, Transfer { to: address(0), amount: 0, ..pay(Serial::Order(300), 1) }),
        ];
        let mut draft = Draft::new(&state, &chain, LAST_SLOT);
        let signed = Vec::from_iter(transfers.map(|(key, transfer)| {
            let (signed, mut bytes) = (Wallet::dev(key).sign_for(transfer), Vec::new());
            assert!(draft.add(&signed.verify(&chain).unwrap(), &mut bytes, usize::MAX));
            (signed, bytes)
        }));
        let wage = Transfer::wage(chain.id(), address(1), 20, 2_048 + 3).unwrap();
        let (wage, bytes, block) = ((wage, draft.pay(&[wage])), draft.bytes() as u32, draft.finish());
        let header = Header {
            body: BodyRef { root: Hash([1; 32]), bytes },
            transfers: block.transfers.len() as u32,
            transfers_root: block.transfers.root(),
            state: block.state.summary(),
            ..fixture::header(&chain, None, LAST_SLOT.0)
        };
        let feed = FeedBlock {
            transfers: block.transfers.list().to_vec(),
            ..fixture::feed_block(&chain, &[header])
        };
        Self { chain, handover, signed, wage, block, feed }
    }

    fn transfer(chain: &Chain, serial: Serial) -> Transfer {
        let (chain, from, to, nonce) = (chain.id(), address(0), address(1), serial.nonce().unwrap());
        Transfer { chain, from, to, amount: 5, fee: 1, nonce, last_valid_slot: LAST_SLOT, tag: None }
    }

    fn receipt(&self, index: u32) -> Receipt {
        let (transfer, path) = (self.feed.transfers[index as usize], self.block.transfers.path(index));
        Receipt::new(transfer, index, path, self.feed.finality.clone().into())
    }

    fn account(&self, number: u32) -> AccountProof {
        let (state, finality) = (&self.block.state, self.feed.finality.clone());
        AccountProof::new(state.get(number).unwrap(), number, state.path(number), finality)
            .with_settings(state.records().settings(number))
    }

    /// Each as a saved file, with its handover.
    fn proofs(&self) -> Vec<Value> {
        let (chain, handovers) = (&self.chain, || vec![self.handover.clone()]);
        let case = |kind: &str, about: &str, valid: bool, verdict: bool, proof: Value| {
            assert_eq!(verdict, valid, "{kind}: {about}");
            json!({ "kind": kind, "about": about, "valid": valid, "proof": proof })
        };
        let receipts = [(0, "a change"), (1, "by the spending key"), (3, "the last order"), (5, "a wage")]
            .map(|(index, about)| {
                let proof = self.receipt(index);
                case(
                    "receipt",
                    about,
                    true,
                    proof.verify(chain).is_ok(),
                    json!(Receipt { handovers: handovers(), ..proof }),
                )
            });
        let balances = [
            ("with settings", true, self.account(0)),
            ("beside one with settings", true, self.account(1)),
            ("its settings are left out", false, self.account(0).with_settings(None)),
            (
                "it is given another's settings",
                false,
                self.account(1).with_settings(self.account(0).settings),
            ),
        ];
        let balances = balances.map(|(about, valid, proof)| {
            let verdict = proof.verify(chain).is_ok();
            case("balance", about, valid, verdict, json!(AccountProof { handovers: handovers(), ..proof }))
        });
        let (of, expired) =
            (|serial| Self::transfer(chain, serial), || FailureReason::Expired { sender: self.account(0) });
        let change =
            |number| Choice::default().transfer(chain.id(), address(0), number, 1, LAST_SLOT).unwrap();
        let failures = [
            (
                "an order that was cancelled",
                true,
                of(Serial::Order(300)),
                FailureReason::Replaced { rival: self.receipt(4) },
            ),
            (
                "an order that another signing paid on the same terms",
                false,
                Transfer { fee: 99, ..self.feed.transfers[2] },
                FailureReason::Replaced { rival: self.receipt(2) },
            ),
            ("a plain transfer of an account with settings", true, of(Serial::Plain(1)), expired()),
            ("a change that expired", true, change(1), expired()),
            ("a change that was made", false, self.feed.transfers[0], expired()),
            ("an order that was paid", false, self.feed.transfers[2], expired()),
            ("an order that could be signed again", false, of(Serial::Order(8)), expired()),
        ];
        let failures = failures.map(|(about, valid, transfer, reason)| {
            let mut proof = FailureProof::claim(transfer, reason);
            let verdict = proof.verify(chain).is_ok();
            *proof.reason.handovers_mut() = handovers();
            case("failure", about, valid, verdict, json!(proof))
        });
        let page = BlockPage { handovers: handovers(), ..BlockPage::of(vec![self.feed.clone()]) };
        let feed = case(
            "feed",
            "transfers of every kind",
            true,
            page.verify(chain.at_genesis()).is_ok(),
            json!(page),
        );
        let respelled = ["/transfer", "/reason/rival/transfer"].map(|side| {
            let mut proof = failures[1]["proof"].clone();
            proof.pointer_mut(side).unwrap()["tag"] = Value::Null;
            let mut read: FailureProof = json::read(proof.to_string().as_bytes()).unwrap();
            read.reason.handovers_mut().clear();
            let about = format!("an order that another signing paid, with a tag of null in {side}");
            case("failure", &about, false, read.verify(chain).is_ok(), proof)
        });
        [&receipts[..], &balances, &failures, &[feed], &respelled].concat()
    }
}

#[test]
fn the_published_vectors_of_settings_are_what_the_code_makes() {
    let story = Story::new();
    let signed = story.signed.iter().map(|(signed, bytes)| {
        json!({ "signed": signed, "id": signed.transfer.id(), "message": signed.transfer.message(), "in_a_body": hex::encode(bytes) })
    });
    let (AccountProof { account, settings, .. }, record) =
        (story.account(0), story.block.state.records().get(0).unwrap());
    let tagged = [0, 42, u64::MAX].map(|tag| {
        let text = Payee { address: address(0), tag: Some(tag) }.to_string();
        json!({ "address": address(0), "tag": tag.to_string(), "tagged": text })
    });
    let change = Change {
        share: Some(ShareChange { from: 50, to: 30 }),
        ..fixture::change(&story.chain, *story.chain.parameters())
    };
    let vectors = json!({
        "genesis": story.chain.genesis(),
        "transfers": Vec::from_iter(signed),
        "wage": { "transfer": story.wage.0, "in_a_body": hex::encode(&story.wage.1) },
        "leaf": { "account": account, "settings": settings, "content": hex::encode(encode(&(account, settings.unwrap()))) },
        "pieces": Vec::from_iter(record.used.pieces().map(|piece| hex::encode(encode(&piece)))),
        "tagged_addresses": tagged,
        "change": { "change": change, "bytes": hex::encode(encode(&change)), "id": change.id() },
        "proofs": story.proofs(),
    });
    fixture::pin("vectors-settings.json", &vectors);
}
