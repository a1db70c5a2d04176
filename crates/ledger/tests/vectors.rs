//! Pins `docs/vectors.json` and `docs/vectors-4.json`, against which other implementations of `docs/protocol/formats.md` are tested.
//!
//! A difference means that a format has changed, which needs a new version of it. To add a vector, run
//! this test with `TESSEL_WRITE_VECTORS=1`.

use serde_json::{Value, json};
use tessel_ledger::{Draft, Executed, State};
use tessel_protocol::fixture::{self, certificate, finalize, justify, proposal, quorum};
use tessel_protocol::*;

/// Wallet 0 pays nonces 0 to 2 in round 1, round 2 is skipped, and round 3 is final only through round 4.
/// Round 3 has the third beat of slot 4, and round 4 has the last, which closes that slot.
struct Story {
    chain: Chain,
    blocks: Vec<(Header, Executed)>,
}

fn transfer(chain: &Chain, from: u32, to: u32, amount: u64, nonce: u64) -> Transfer {
    let (from, to) = (Wallet::dev(from).address(), Wallet::dev(to).address());
    Transfer { chain: chain.id(), from, to, amount, fee: 1, nonce, last_valid_slot: Slot(4), tag: None }
}

impl Story {
    fn new(parameters: Parameters) -> Self {
        let account = |number| Account { address: Wallet::dev(number).address(), balance: 1 << 60, nonce: 0 };
        let mut state = State::new((0..2).map(account).collect(), 0).unwrap();
        let (start, supply) = (Time(1_800_000_000_000), 1 << 61);
        let chain = Chain::new(Genesis {
            start,
            supply,
            state: state.summary(),
            ..fixture::genesis_with(4, parameters)
        })
        .unwrap();
        let pay = |from, to, amount, nonce| transfer(&chain, from, to, amount, nonce);
        let tagged =
            Transfer { tag: Some(u64::MAX), fee: chain.fees().with_opening(), ..pay(0, 2, (1 << 53) + 1, 1) };
        let rounds = [
            (1, Beat(7), vec![(0, pay(0, 1, 5, 0)), (0, tagged), (0, pay(0, 0, 0, 2))]),
            (3, Beat(18), vec![(2, pay(2, 1, 7, 0))]),
            (4, Beat(19), vec![]),
        ];
        let mut blocks: Vec<(Header, Executed)> = Vec::new();
        for (round, beat, transfers) in rounds {
            let (mut draft, mut body) = (Draft::new(&state, &chain, chain.slot_of(beat)), Vec::new());
            for (wallet, transfer) in transfers {
                let signed = Wallet::dev(wallet).sign(transfer).verify(&chain).unwrap();
                assert!(draft.add(&signed, &mut body, MAX_BODY_BYTES));
            }
            let block = draft.finish();
            // A client does not open a body's commitment, so any hash will do for it.
            let body = match body.len() as u32 {
                0 => BodyRef::EMPTY,
                bytes => BodyRef { root: merkle::leaf(&[&body]), bytes },
            };
            let header = Header {
                beat,
                body,
                transfers: block.transfers.len() as u32,
                transfers_root: block.transfers.root(),
                state: block.state.summary(),
                ..fixture::header(&chain, blocks.last().map(|(header, _)| header), round)
            };
            state = block.state.clone();
            blocks.push((header, block));
        }
        Self { chain, blocks }
    }

    fn finality(&self, block: usize) -> FinalityProof {
        let header = self.blocks[block].0.clone();
        let descendants = Vec::from_iter((block == 1).then(|| self.blocks[2].0.clone()));
        let target = descendants.last().unwrap_or(&header).checkpoint();
        FinalityProof {
            header,
            descendants: descendants.into(),
            certificate: quorum(&self.chain, Vote::Finalize { target }),
        }
    }

    fn receipt(&self, block: usize, index: u32) -> Receipt {
        let transfers = &self.blocks[block].1.transfers;
        let (transfer, path) = (transfers.list()[index as usize], transfers.path(index));
        Receipt::new(transfer, index, path, self.finality(block).into())
    }

    fn account(&self, block: usize, number: u32) -> AccountProof {
        let state = &self.blocks[block].1.state;
        let (account, path) = (state.get(number).unwrap(), state.path(number));
        AccountProof::new(account, number, path, self.finality(block))
    }

    fn feed(&self, block: usize) -> FeedBlock {
        let finality = self.finality(block);
        let justification =
            quorum(&self.chain, finality.descendants.last().unwrap_or(&finality.header).link());
        FeedBlock::new(finality, justification, self.blocks[block].1.transfers.list().to_vec())
    }

    fn encodings(&self) -> Value {
        let chain = &self.chain;
        let wallet = |number| {
            let (seed, address) = (Hash::of("tessel/dev-wallet", &number), Wallet::dev(number).address());
            json!({ "dev": number, "seed": seed, "public_key": hex::encode(address.0), "address": address })
        };
        let transfer = |&transfer: &Transfer| {
            let (bytes, signature) =
                (encode(&("tessel/transfer", transfer)), Wallet::dev(0).sign(transfer).signature);
            json!({ "transfer": transfer, "bytes": hex::encode(bytes), "id": transfer.id(), "signature": signature })
        };
        let header = |(header, _): &(Header, Executed)| {
            let domain = if header.version() == 3 { "tessel/header" } else { "tessel/header4" };
            let bytes = hex::encode(encode(&(domain, header)));
            json!({ "header": header, "bytes": bytes, "hash": header.checkpoint().hash })
        };
        let statement = |(value, statement): (Value, Statement)| {
            let (bytes, signature) =
                (hex::encode(chain.message(&statement)), fixture::signature(chain, &statement, &[0]));
            json!({ "statement": value, "bytes": bytes, "signature_of_validator_0": signature })
        };
        let (link, target) = (self.blocks[0].0.link(), self.blocks[0].0.checkpoint());
        let vote = |vote| (json!({ "kind": "vote", "vote": vote }), Statement::Vote(vote));
        let proposed = (json!({ "kind": "proposal", "block": target }), Statement::Proposal(target));
        let skip = (json!({ "kind": "skip", "round": 2 }), Statement::Skip(Round(2)));
        let keep = (json!({ "kind": "keep", "round": 1 }), Statement::Keep(Round(1)));
        let enter = (json!({ "kind": "enter", "round": 3 }), Statement::Enter(Round(3)));
        json!({
            "wallets": ([0u32, 1].map(wallet)),
            "transfers": Vec::from_iter(self.blocks[0].1.transfers.list().iter().map(transfer)),
            "headers": Vec::from_iter(self.blocks.iter().map(header)),
            "statements": ([vote(link), vote(Vote::Finalize { target }), proposed, skip, keep, enter].map(statement)),
        })
    }

    fn case(&self, kind: &str, about: &str, valid: bool, verdict: bool, proof: Value) -> Value {
        assert_eq!(verdict, valid, "{kind}: {about}");
        json!({ "kind": kind, "about": about, "valid": valid, "proof": proof })
    }

    fn receipts(&self) -> Vec<Value> {
        let certified = |certificate| Receipt {
            finality: FinalityProof { certificate, ..self.finality(0) }.into(),
            ..self.receipt(0, 0)
        };
        let vote = self.finality(0).certificate.vote;
        let mut finality = self.finality(1);
        finality.descendants =
            vec![Header { beat: finality.header.beat, ..finality.descendants[0].clone() }].into();
        let target = finality.descendants[0].checkpoint();
        finality.certificate = quorum(&self.chain, Vote::Finalize { target });
        let elsewhere = Chain::new(fixture::genesis_with(4, *self.chain.parameters())).unwrap();
        let at_one_beat = Receipt { finality: finality.into(), ..self.receipt(1, 0) };
        let cases = [
            ("a tagged transfer", true, self.receipt(0, 1)),
            ("a leaf with no partner", true, self.receipt(0, 2)),
            ("final through a descendant", true, self.receipt(1, 0)),
            ("less than a quorum", false, certified(certificate(&self.chain, vote, [0, 1]))),
            ("justified, not finalized", false, certified(self.feed(0).justification)),
            ("a descendant at the same beat", false, at_one_beat),
            ("votes for another chain", false, certified(quorum(&elsewhere, vote))),
        ];
        let case = |(about, valid, proof): (_, _, Receipt)| {
            self.case("receipt", about, valid, proof.verify(&self.chain).is_ok(), json!(proof))
        };
        let balance = self.account(1, 2);
        let balance =
            self.case("balance", "a new wallet", true, balance.verify(&self.chain).is_ok(), json!(balance));
        cases.into_iter().map(case).chain([balance]).collect()
    }

    fn failures(&self) -> Vec<Value> {
        let pay = |amount, nonce| transfer(&self.chain, 0, 1, amount, nonce);
        let expired = |block, number| FailureReason::Expired { sender: self.account(block, number) };
        let replaced = || FailureReason::Replaced { rival: self.receipt(0, 0) };
        let cases = [
            ("expired", true, pay(9, 3), expired(2, 0)),
            ("replaced", true, pay(9, 0), replaced()),
            ("a later beat of its last slot can still pay it", false, pay(9, 3), expired(1, 0)),
            ("its nonce is used, here by itself", false, pay(5, 0), expired(2, 0)),
            ("somebody else's account", false, pay(5, 0), expired(2, 1)),
            ("its own receipt", false, pay(5, 0), replaced()),
            ("a rival with another nonce", false, pay(9, 3), replaced()),
        ];
        let case = |(about, valid, transfer, reason): (_, _, Transfer, _)| {
            let proof = FailureProof::claim(transfer, reason);
            self.case("failure", about, valid, proof.verify(&self.chain).is_ok(), json!(proof))
        };
        cases.map(case).into()
    }

    fn feeds(&self) -> Vec<Value> {
        let justified_by = |justification| FeedBlock { justification, ..self.feed(0) };
        let at_height = |height| {
            let header = Header { height: Height(height), ..self.blocks[2].0.clone() };
            fixture::feed_block(&self.chain, &[header])
        };
        let hiding = FeedBlock { transfers: self.feed(0).transfers[..2].to_vec(), ..self.feed(0) };
        let cases = [
            ("three blocks", true, vec![self.feed(0), self.feed(1), self.feed(2)]),
            ("a page that starts later", true, vec![self.feed(1), self.feed(2)]),
            ("a page with no block", false, vec![]),
            ("height 1, on another parent than the genesis", false, vec![at_height(1)]),
            ("height 0", false, vec![at_height(0)]),
            ("a block is skipped", false, vec![self.feed(0), self.feed(2)]),
            ("a block is repeated", false, vec![self.feed(0), self.feed(0)]),
            ("a transfer is hidden", false, vec![hiding]),
            (
                "finalized, never justified",
                false,
                vec![justified_by(certificate(&self.chain, self.blocks[0].0.link(), [0]))],
            ),
            ("another block's justification", false, vec![justified_by(self.feed(2).justification)]),
        ];
        let case = |(about, valid, blocks): (_, _, Vec<FeedBlock>)| {
            let page = BlockPage::of(blocks);
            self.case("feed", about, valid, page.verify(&self.chain).is_ok(), json!(page))
        };
        cases.map(case).into()
    }

    fn evidence(&self) -> Vec<Value> {
        let chain = &self.chain;
        let charge = |culprits: &[u16], offence| Charge {
            culprits: culprits.iter().copied().map(ValidatorId).collect(),
            offence,
        };
        let quorums =
            |first, second| Offence::votes(certificate(chain, first, 0..3), certificate(chain, second, 1..4));
        let double = || quorums(justify(1, 2, 0), justify(1, 2, 1));
        let rival = Header { transfers: 9, ..self.blocks[0].0.clone() };
        let (first, second) =
            (proposal(chain, self.blocks[0].0.clone()).into(), proposal(chain, rival).into());
        let proposals = Offence::Proposals { first, second };
        let cases = [
            ("a fork by double vote", true, vec![charge(&[1, 2], double())]),
            (
                "a fork by surround vote",
                true,
                vec![charge(&[1, 2], quorums(finalize(2, 0), justify(1, 3, 1)))],
            ),
            ("two proposals, then a fork", true, vec![charge(&[0], proposals), charge(&[1, 2], double())]),
            ("a culprit too many", false, vec![charge(&[0, 1, 2], double())]),
            ("the same vote twice", false, vec![charge(&[1, 2], quorums(finalize(2, 0), finalize(2, 0)))]),
            (
                "votes that do not conflict",
                false,
                vec![charge(&[1, 2], quorums(finalize(2, 0), justify(2, 3, 0)))],
            ),
            ("a charge that adds nothing", false, vec![charge(&[1, 2], double()), charge(&[], double())]),
        ];
        let case = |(about, valid, charges)| {
            let proof = Evidence { charges, ..Evidence::new(chain) };
            self.case("evidence", about, valid, proof.verify(chain).is_ok(), json!(proof))
        };
        cases.map(case).into()
    }
}

impl Story {
    /// Whole files, for what parsed JSON cannot show. One with no `genesis` of its own goes with the usual one.
    fn files(&self) -> Vec<Value> {
        let case = |about: &str, valid: bool, genesis: Option<String>, proof: String| {
            let text = genesis.clone().unwrap_or_else(|| json!(self.chain.genesis()).to_string());
            let chain = json::read(text.as_bytes()).ok().and_then(|genesis| Chain::new(genesis).ok());
            let read = json::read::<Receipt>(proof.as_bytes()).ok();
            let verdict = chain.zip(read).is_some_and(|(chain, receipt)| receipt.verify(&chain).is_ok());
            assert_eq!(verdict, valid, "{about}");
            json!({ "about": about, "valid": valid, "genesis": genesis, "proof": proof })
        };
        let (version, stated) = (self.chain.genesis().version, |version| format!(r#""version":{version}"#));
        let spelled = [
            ("white space and an escape", true, r#""index":0"#, r#" "\u0069ndex" : 0 "#),
            ("no kind", false, r#""kind":"receipt","#, ""),
            ("another kind", false, r#""kind":"receipt""#, r#""kind":"balance""#),
            ("an older version", false, &*stated(version), &*stated(version - 1)),
            ("a key is repeated, with the true value last", false, r#""amount""#, r#""amount":"9","amount""#),
            ("a key is repeated with the same value", false, r#""index":0"#, r#""index":0,"index":0"#),
            ("a key is repeated through an escape", false, r#""index":0"#, r#""\u0069ndex":1,"index":0"#),
            ("a number is not in plain digits", false, r#""index":0"#, r#""index":0.0"#),
            ("minus zero", false, r#""index":0"#, r#""index":-0"#),
        ];
        let receipt = json!(self.receipt(0, 0)).to_string();
        let spelled =
            spelled.map(|(about, valid, from, to)| case(about, valid, None, receipt.replace(from, to)));
        let founded = [
            ("the latest start", true, (1 << 53) - 1, &[0, 1, 3][..], 7),
            ("a start of 2^53", false, 1 << 53, &[0, 1, 3], 7),
            ("the signers' keys sum to the identity", false, 0, &[0, 1, 2], 0),
            ("only some of the signers' keys sum to the identity", true, 0, &[0, 1, 2, 3], 4),
        ];
        let founded = founded.map(|(about, valid, start, signers, secret)| {
            let (genesis, receipt) = self.on_cancelling_keys(Time(start), signers, secret);
            case(about, valid, Some(json!(genesis).to_string()), json!(receipt).to_string())
        });
        spelled.into_iter().chain(founded).collect()
    }

    /// A genesis whose secret keys are 1, 2, -3 and 4, and a receipt from signers whose keys add up to `secret`.
    fn on_cancelling_keys(&self, start: Time, signers: &[u16], secret: u8) -> (Genesis, Receipt) {
        const MINUS_THREE: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfefffffffefffffffe";
        let small = |secret| bls::SecretKey::from_bytes(&[&[0; 31][..], &[secret]].concat());
        let keys =
            [small(1), small(2), bls::SecretKey::from_bytes(&hex::decode(MINUS_THREE).unwrap()), small(4)];
        let mut genesis = Genesis { start, ..self.chain.genesis().clone() };
        for (entry, key) in genesis.validators.iter_mut().zip(keys.map(Option::unwrap)) {
            (entry.vote_key, entry.proof_of_possession) = (key.public_key(), key.proof_of_possession());
        }
        // The genesis may be invalid, and then has no `Chain` to make these.
        let transfer = Transfer { chain: genesis.id(), ..self.receipt(0, 0).transfer };
        let header = Header {
            parent: Checkpoint { round: Round(0), hash: Hash(genesis.id().0) },
            transfers: 1,
            transfers_root: merkle::leaf(&[&transfer.id().0]),
            ..self.blocks[0].0.clone()
        };
        let vote = Vote::Finalize { target: header.checkpoint() };
        let message = encode(&("tessel/statement", genesis.id(), Statement::Vote(vote)));
        let identity = Signature(std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 }));
        let signature = small(secret)
            .map_or(identity, |key| self.chain.scheme().aggregate(&[&key.sign(&message)]).unwrap());
        let signers = Signers::of(4, signers.iter().copied().map(ValidatorId));
        let certificate = Certificate { vote, signers, signature };
        let finality = FinalityProof { header, descendants: Vec::new().into(), certificate }.into();
        (genesis, Receipt { transfer, path: Vec::new(), finality, ..self.receipt(0, 0) })
    }
}

/// For a block at `beat` whose parent is at `parent_beat`: its slot, its room, and the last slot that it closes.
fn calendar(rules: Rules) -> Vec<Value> {
    let cases = |(blocks_per_slot, slot_bytes): (u8, u32)| {
        let parameters = Parameters { rules, blocks_per_slot, slot_bytes, ..Parameters::V3 };
        let chain = Chain::new(fixture::genesis_with(1, parameters)).unwrap();
        [(3, 4), (4, 5), (4, 7), (5, 8), (3, 11)].map(|(parent, beat)| {
            let (parent, beat) = (Beat(parent), Beat(beat));
            let mut case = json!({
                "blocks_per_slot": blocks_per_slot,
                "parent_beat": parent,
                "beat": beat,
                "slot": chain.slot_of(beat),
                "room": chain.room(parent, beat),
                "closes_slot": chain.slot_closed_by(beat),
            });
            if let Some(slot_bytes) = chain.genesis().slot_bytes {
                case["slot_bytes"] = slot_bytes.into();
            }
            case
        })
    };
    match rules {
        Rules::V3 => (1..=4).map(|blocks| (blocks, 2_000_000)).flat_map(cases).collect(),
        _ => [(1, 8_000_000), (3, 100_000), (4, 2_000_000), (20, 8_000_000), (40, 24_000_000)]
            .map(cases)
            .concat(),
    }
}

#[test]
fn the_published_vectors_of_version_3_are_what_the_code_makes() {
    compare("vectors.json", Parameters::V3);
}

#[test]
fn the_published_vectors_of_version_4_are_what_the_code_makes() {
    compare("vectors-4.json", Parameters { slot_bytes: 3_000_000, ..fixture::PARAMETERS });
}

fn compare(file: &str, parameters: Parameters) {
    let story = Story::new(parameters);
    let mut vectors = story.encodings();
    vectors["genesis"] = json!(story.chain.genesis());
    vectors["genesis_bytes"] = hex::encode(encode(&("tessel/genesis", story.chain.genesis()))).into();
    vectors["calendar"] = calendar(parameters.rules).into();
    vectors["weak_addresses"] = json!(fixture::weak_addresses());
    vectors["chain"] = json!(story.chain.id());
    vectors["proofs"] = [story.receipts(), story.failures(), story.feeds(), story.evidence()].concat().into();
    vectors["files"] = story.files().into();
    let path = format!("{}/../../docs/{file}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("TESSEL_WRITE_VECTORS").is_some() {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(published == vectors, "an encoding differs from the one published in {path}");
}
