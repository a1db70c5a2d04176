//! Proofs from after a handover, checked from the genesis alone. This also pins `docs/vectors-handovers.json`: to add
//! a vector, run it with `TESSEL_WRITE_VECTORS=1`.

mod common;

use serde_json::{Value, json};
use tessel_protocol::fixture::{self, certificate, handover, in_role, justify, quorum, terms};
use tessel_protocol::*;

const LATER: Parameters = Parameters {
    rules: Rules(5),
    blocks_per_slot: 20,
    slot_bytes: 8_000_000,
    epoch_slots: 9,
    ..Parameters::V3
};

/// Four founders, of whom none is left after two handovers. The first also brings 20 beats in place of 4.
struct Story {
    /// In epochs 0, 1 and 2.
    chains: [Chain; 3],
    /// The only block of epoch 0 before its closing one.
    first: Header,
    handovers: [Handover; 2],
}

fn account() -> Account {
    Account { address: Wallet::dev(0).address(), balance: 9, nonce: 0 }
}

fn transfer(chain: &Chain, last_valid_slot: u32) -> Transfer {
    let (from, to, last_valid_slot) = (account().address, Wallet::dev(1).address(), Slot(last_valid_slot));
    Transfer { chain: chain.id(), from, to, amount: 5, fee: 11, nonce: 0, last_valid_slot, tag: None }
}

/// A header that commits to one transfer, and to a state of one account.
fn paying(chain: &Chain, header: Header) -> Header {
    let state = StateSummary { root: account().leaf(), accounts: 1, burned: 0 };
    Header { transfers: 1, transfers_root: merkle::leaf(&[&transfer(chain, 99).id().0]), state, ..header }
}

fn finality(chain: &Chain, header: Header) -> FinalityProof {
    fixture::feed_block(chain, &[header]).finality
}

fn receipt(chain: &Chain, finality: FinalityProof, handovers: &[Handover]) -> Receipt {
    Receipt {
        handovers: handovers.to_vec(),
        ..Receipt::new(transfer(chain, 99), 0, Vec::new(), finality.into())
    }
}

/// A receipt from the first block of the chain's epoch.
fn first_receipt(chain: &Chain, handovers: &[Handover]) -> Receipt {
    let header = fixture::header(chain, None, chain.origin().round.0 + 1);
    receipt(chain, finality(chain, paying(chain, header)), handovers)
}

fn expiry(
    chain: &Chain,
    finality: FinalityProof,
    last_valid_slot: u32,
    handovers: &[Handover],
) -> FailureProof {
    let sender = AccountProof {
        handovers: handovers.to_vec(),
        ..AccountProof::new(account(), 0, Vec::new(), finality)
    };
    FailureProof::claim(transfer(chain, last_valid_slot), FailureReason::Expired { sender })
}

/// Verifies a file as `tessel verify` does.
fn verdict(genesis: &Chain, proof: &Value) -> Result<(), String> {
    fn read<T: serde::de::DeserializeOwned + serde::Serialize>(
        proof: &Value,
    ) -> Result<T, serde_json::Error> {
        json::read(proof.to_string().as_bytes())
    }
    let check = || -> Result<(), Box<dyn std::error::Error>> {
        match proof["kind"].as_str() {
            Some("receipt") => {
                let mut proof: Receipt = read(proof)?;
                let chain = genesis.following(&mut proof.handovers)?;
                proof.verify(&chain)?;
            }
            Some("failure") => {
                let mut proof: FailureProof = read(proof)?;
                let chain = genesis.following(proof.reason.handovers_mut())?;
                proof.verify(&chain)?;
            }
            Some("evidence") => {
                let mut proof: Evidence = read(proof)?;
                let chain = genesis.following(&mut proof.handovers)?;
                proof.verify(&chain)?;
            }
            _ => drop(read::<BlockPage>(proof)?.verify(genesis)?),
        }
        Ok(())
    };
    check().map_err(|error| error.to_string())
}

/// What it is about, a part of the reason for refusing it unless it is valid, and the file.
type Case = (&'static str, Option<&'static str>, Value);

impl Story {
    fn new(parameters: Parameters) -> Self {
        let mut genesis = fixture::genesis_with(4, parameters);
        genesis.state = StateSummary { root: account().leaf(), accounts: 1, burned: 0 };
        let founded = Chain::new(genesis).unwrap();
        let first = fixture::header(&founded, None, 1);
        let closing = Header { beat: Beat(9), ..fixture::header(&founded, Some(&first), 2) };
        let one = handover(&founded, closing, terms(&founded, LATER, &[1], &[4, 5]), 1);
        let second = founded.after(&one).unwrap();
        let closing = fixture::header(&second, None, 3);
        let two = handover(&second, closing, terms(&second, LATER, &[0, 2, 3], &[8, 9]), 0);
        let third = second.after(&two).unwrap();
        Self { chains: [founded, second, third], first, handovers: [one, two] }
    }

    /// The first closing block, before it has its role.
    fn closing(&self) -> Header {
        self.handovers[0].finality.header.clone()
    }

    fn receipts(&self) -> Vec<Case> {
        let Self { chains: [founded, second, third], handovers: all @ [one, two], .. } = self;
        let last = first_receipt(third, all);
        let certified = |certificate| {
            json!(receipt(third, FinalityProof { certificate, ..(*last.finality).clone() }, all))
        };
        let vote = last.finality.certificate.vote;
        let by_signers = |signers: &[u16]| {
            let (signature, signers) =
                (fixture::signature(third, &Statement::Vote(vote), signers), signers.iter());
            certified(Certificate {
                vote,
                signers: Signers::of(10, signers.copied().map(ValidatorId)),
                signature,
            })
        };
        let under_old_origin = Certificate {
            signature: fixture::signature(second, &Statement::Vote(vote), &[4, 5, 8]),
            ..last.finality.certificate.clone()
        };
        let extended = |extension: Extension| {
            let header = Header { extension: Some(extension.into()), ..last.finality.header.clone() };
            json!(receipt(third, finality(third, header), all))
        };
        let (heard, reserved) = (Some(third.only(ValidatorId(9))), Some(Hash([7; 32])));
        let closing = handover(founded, paying(founded, self.closing()), one.terms.clone(), 2).finality;
        let plain_child = fixture::header(founded, Some(&closing.header), 5);
        let plain_child = fixture::feed_block(founded, &[closing.header.clone(), plain_child]).finality;
        let with = |handovers: &[&Handover]| {
            json!(first_receipt(third, &Vec::from_iter(handovers.iter().copied().cloned())))
        };
        vec![
            ("after one handover", None, json!(first_receipt(second, &all[..1]))),
            ("after every founder has left", None, json!(last)),
            ("a closing block, final through trailing ones", None, json!(receipt(founded, closing, &[]))),
            (
                "every optional field",
                None,
                extended(Extension { registry: Hash([3; 32]), heard, reserved, ..Extension::plain(2) }),
            ),
            (
                "a vacant number was heard",
                Some("does not follow"),
                extended(Extension { heard: Some(third.only(ValidatorId(0))), ..Extension::plain(2) }),
            ),
            (
                "a closing block's child that does not trail",
                Some("does not follow"),
                json!(receipt(founded, plain_child, &[])),
            ),
            ("no handovers", Some("of epoch 2 cannot be checked in epoch 0"), with(&[])),
            ("the last handover is missing", Some("of epoch 2 cannot be checked in epoch 1"), with(&[one])),
            ("the first handover is missing", Some("of epoch 1 cannot be checked in epoch 0"), with(&[two])),
            (
                "a handover too many",
                Some("of epoch 1 cannot be checked in epoch 2"),
                json!(first_receipt(second, all)),
            ),
            ("signed over the previous origin", Some("signature"), certified(under_old_origin)),
            ("a leaver among the signers", Some("signature"), by_signers(&[0, 4, 5, 8])),
            ("less than the new quorum", Some("a quorum is 3"), by_signers(&[4, 5])),
        ]
    }

    /// Each has a first handover that is wrong in one way, and is then as if that were not.
    fn bad_handovers(&self) -> Vec<Case> {
        let (founded, true_terms) = (&self.chains[0], &self.handovers[0].terms);
        let after = |bad: Handover| {
            // Any chain will do for signing, if it has the new members and that origin.
            let mut header = paying(founded, fixture::header(&self.chains[1], None, 3));
            header.parent = bad.finality.header.checkpoint();
            let vote = Vote::Finalize { target: header.checkpoint() };
            let message = encode(&("tessel/statement", header.parent.hash, Statement::Vote(vote)));
            let shares = [0, 2, 3, 5].map(|number| fixture::key(number).sign(&message));
            let signature = founded.scheme().aggregate(&shares.each_ref()).unwrap();
            let certificate =
                Certificate { vote, signers: Signers::of(6, [0, 2, 3, 5].map(ValidatorId)), signature };
            json!(receipt(
                founded,
                FinalityProof { header, descendants: Descendants::default(), certificate },
                &[bad]
            ))
        };
        let on = |change: fn(&mut Terms)| {
            let mut terms = true_terms.clone();
            change(&mut terms);
            after(handover(founded, self.closing(), terms, 0))
        };
        let good = handover(founded, self.closing(), true_terms.clone(), 0);
        let certified = |certificate| {
            after(Handover {
                finality: FinalityProof { certificate, ..good.finality.clone() },
                ..good.clone()
            })
        };
        let other_terms = Terms { blocks: Hash([1; 32]), ..true_terms.clone() };
        let (numbers, validators) = (Some("not free, or are out of order"), Some("a genesis could not have"));
        vec![
            ("the model of those that follow", None, on(|_| ())),
            (
                "a handover that is only justified",
                Some("does not finalize"),
                certified(quorum(founded, good.finality.header.link())),
            ),
            (
                "a handover by less than a quorum",
                Some("a quorum is 3"),
                certified(certificate(founded, good.finality.certificate.vote, [0, 1])),
            ),
            (
                "other terms than were committed to",
                Some("on these terms"),
                after(Handover { terms: other_terms, ..good.clone() }),
            ),
            (
                "terms of another origin",
                Some("follow another epoch"),
                on(|terms| terms.previous_origin = Hash::ZERO),
            ),
            ("terms that skip an epoch", Some("follow another epoch"), on(|terms| terms.epoch = 2)),
            (
                "terms with the rules of version 3",
                Some("before version 4"),
                on(|terms| terms.parameters = Parameters::V3),
            ),
            ("terms with no beats", Some("0 blocks"), on(|terms| terms.parameters.blocks_per_slot = 0)),
            ("a leaver with no seat", numbers, on(|terms| terms.left.push(ValidatorId(7)))),
            ("newcomers out of order", numbers, on(|terms| terms.seated.reverse())),
            ("a newcomer at a leaver's number", numbers, on(|terms| terms.seated[0].number = ValidatorId(1))),
            (
                "a newcomer with a member's key",
                validators,
                on(|terms| {
                    terms.seated[0].validator = ValidatorEntry {
                        name: "twin".into(),
                        network_key: fixture::entry(4).network_key,
                        ..fixture::entry(0)
                    }
                }),
            ),
            (
                "a newcomer with a member's name",
                validators,
                on(|terms| terms.seated[0].validator.name = fixture::entry(0).name),
            ),
            (
                "a newcomer with a weak network key",
                validators,
                on(|terms| terms.seated[0].validator.network_key = NetworkKey([0; 32])),
            ),
            (
                "a newcomer that has not proved its key",
                validators,
                on(|terms| {
                    terms.seated[0].validator.proof_of_possession = fixture::entry(0).proof_of_possession
                }),
            ),
            (
                "nobody is left",
                validators,
                on(|terms| (terms.left, terms.seated) = ([0, 1, 2, 3].map(ValidatorId).into(), Vec::new())),
            ),
        ]
    }

    fn failures(&self) -> Vec<Case> {
        let Self { chains: [founded, second, _], handovers, .. } = self;
        let trailing = handovers[0].finality.at(Height(3)).unwrap();
        // Beat 79 closes slot 3 here, and would close slot 19 by the calendar of the genesis.
        let later = || finality(second, fixture::header(second, None, 3));
        vec![
            ("expired by the new calendar", None, json!(expiry(founded, later(), 3, &handovers[..1]))),
            (
                "expired only by the old calendar",
                Some("does not rule"),
                json!(expiry(founded, later(), 4, &handovers[..1])),
            ),
            ("expired by a trailing block", Some("trails"), json!(expiry(founded, trailing, 3, &[]))),
        ]
    }

    fn evidence(&self) -> Vec<Case> {
        let Self { chains: [founded, second, third], handovers, .. } = self;
        let fork = |other: &Chain, handovers: &[Handover]| {
            let first = certificate(third, justify(3, 4, 0), [4, 5, 8]);
            let signature = fixture::signature(other, &Statement::Vote(justify(3, 4, 1)), &[5, 8, 9]);
            let second = Certificate { signature, ..certificate(third, justify(3, 4, 1), [5, 8, 9]) };
            Evidence { handovers: handovers.to_vec(), ..Evidence::of(Offence::votes(first, second), third) }
        };
        let misnamed = Evidence { epoch: Some(second.epoch().id()), ..fork(third, handovers) };
        let [first, second_closing] =
            [0, 1].map(|transfers| fixture::proposal(founded, Header { transfers, ..self.closing() }).into());
        let closings = Evidence::of(Offence::Proposals { first, second: second_closing }, founded);
        vec![
            (
                "two proposals to close epoch 0",
                (founded.rules() == Rules::V3).then_some("a proposal"),
                json!(closings),
            ),
            ("a fork among newcomers", None, json!(fork(third, handovers))),
            ("votes under two origins", Some("signature"), json!(fork(second, handovers))),
            ("a fork with no handovers", Some("another epoch"), json!(fork(third, &[]))),
            ("a fork that names another epoch", Some("another epoch"), json!(misnamed)),
        ]
    }

    fn feeds(&self) -> Vec<Case> {
        let Self { chains: [founded, second, third], first, handovers: all @ [one, two] } = self;
        let fed = |chain, proof: &FinalityProof| {
            fixture::feed_block(chain, &Vec::from_iter(proof.headers().cloned()))
        };
        let alone = |chain, header| fixture::feed_block(chain, &[header]);
        let whole = [
            alone(founded, first.clone()),
            fed(founded, &one.finality),
            fed(second, &two.finality),
            alone(third, fixture::header(third, None, 4)),
        ];
        let page = |blocks: &[FeedBlock], handovers: &[Handover]| {
            json!(BlockPage { handovers: handovers.to_vec(), ..BlockPage::of(blocks.to_vec()) })
        };
        let then = |header| page(&[whole[1].clone(), alone(founded, header)], &[]);
        let at_height =
            |height| alone(third, Header { height: Height(height), ..fixture::header(third, None, 4) });
        vec![
            ("three epochs from the genesis", None, page(&whole, all)),
            ("a page that starts in a later epoch", None, page(&whole[2..], all)),
            ("a page that ends with a closing block", None, page(&whole[..2], &[])),
            (
                "a page that lacks a handover",
                Some("of epoch 2 cannot be checked in epoch 1"),
                page(&whole, &all[..1]),
            ),
            (
                "a page with a handover too many",
                Some("of epoch 1 cannot be checked in epoch 2"),
                page(&whole[..3], all),
            ),
            ("a trailing block in the feed", Some("trails"), then(one.finality.last().clone())),
            (
                "the old set goes on after closing",
                Some("does not follow"),
                then(fixture::header(founded, Some(&self.closing()), 3)),
            ),
            ("an origin's child at the wrong height", Some("does not follow"), page(&[at_height(7)], all)),
        ]
    }

    fn cases(&self) -> Vec<Case> {
        [self.receipts(), self.bad_handovers(), self.failures(), self.evidence(), self.feeds()].concat()
    }
}

#[test]
fn each_file_is_judged_for_its_own_reason_on_a_chain_of_either_version() {
    for story in [Parameters::V3, fixture::PARAMETERS].map(Story::new) {
        for (about, refusal, proof) in story.cases() {
            match (verdict(&story.chains[0], &proof), refusal) {
                (Ok(()), None) => {}
                (Err(reason), Some(expected)) if reason.contains(expected) => {}
                (verdict, _) => panic!("{about}: {verdict:?}"),
            }
        }
    }
}

#[test]
fn the_published_vectors_are_what_the_code_makes() {
    let story = Story::new(Parameters::V3);
    let vector = |(about, refusal, proof): Case| {
        json!({ "kind": proof["kind"], "about": about, "valid": refusal.is_none(), "proof": proof })
            .to_string()
    };
    let (genesis, terms) = (json!(story.chains[0].genesis()), &story.handovers[0].terms);
    let terms = json!({ "terms": terms, "bytes": hex::encode(encode(&("tessel/terms", terms))), "hash": terms.hash() });
    let proofs = Vec::from_iter(story.cases().into_iter().map(vector)).join(",\n");
    let vectors = format!("{{\n\"genesis\": {genesis},\n\"terms\": {terms},\n\"proofs\": [\n{proofs}\n]}}\n");
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors-handovers.json");
    if std::env::var_os("TESSEL_WRITE_VECTORS").is_some() {
        std::fs::write(path, &vectors).unwrap();
    }
    let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    assert!(
        parse(&std::fs::read_to_string(path).unwrap()) == parse(&vectors),
        "an encoding differs from {path}"
    );
}

#[test]
fn b1152_an_expiry_is_judged_by_its_own_blocks_calendar_in_a_later_epoch() {
    let Story { chains, handovers: [one, _], .. } = Story::new(Parameters::V3);
    let closing = finality(&chains[0], Header { beat: Beat(43), ..one.finality.header });
    let closed = chains[0].slot_closed_by(closing.header.beat).0;
    assert_ne!(chains[1].slot_closed_by(closing.header.beat).0, closed);
    for (chain, later) in chains.iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let FailureProof { transfer, reason, .. } = expiry(&chains[0], closing.clone(), closed + later, &[]);
        assert_eq!(FailureProof::new(chain, transfer, reason).is_some(), later == 0, "{chain:?}");
    }
}

#[test]
fn no_part_of_a_handover_can_be_altered() {
    let Story { chains: [founded, ..], handovers: [one, _], .. } = Story::new(Parameters::V3);
    common::assert_only_the_original_is_valid(&one, |handover| founded.after(handover).is_ok());
}

#[test]
fn handovers_are_followed_from_the_genesis_and_only_when_asked() {
    let Story { chains: [founded, second, third], handovers, .. } = Story::new(Parameters::V3);
    let mut receipt = first_receipt(&second, &handovers[..1]);
    // A client that took this from a node would read its beat by the wrong calendar.
    assert!(receipt.verify(&founded).is_err());
    assert_eq!(receipt.verify(&second), Err(ProofError::Unfollowed));
    let chain = third.following(&mut receipt.handovers).unwrap();
    assert_eq!((chain.epoch(), receipt.verify(&chain)), (second.epoch(), Ok(())));
}

#[test]
fn a_receipt_may_leave_out_the_handovers_that_a_checkpoint_has_and_no_others() {
    let Story { chains, handovers, .. } = Story::new(Parameters::V3);
    for (kept, epoch) in (0..3).flat_map(|kept| (0..3).map(move |epoch| (kept, epoch))) {
        let known = KnownEpochs::new(&chains[0], handovers[..kept].to_vec()).unwrap();
        for first in 0..=epoch {
            let mut receipt = first_receipt(&chains[epoch], &handovers[first..epoch]);
            let followed = known.following(&mut receipt.handovers, epoch as u32);
            let verdict = followed.and_then(|(chain, all)| receipt.verify(&chain).map(|()| all));
            let whole = Ok(handovers[..epoch].to_vec());
            assert_eq!(verdict, if first <= kept { whole } else { Err(ProofError::Shortened(first as u32)) });
        }
    }
}

#[test]
fn a_checkpoint_rules_out_another_past_and_excuses_no_false_handover() {
    let Story { chains: [founded, second, _], handovers, .. } = Story::new(Parameters::V3);
    let known = KnownEpochs::new(&founded, handovers.to_vec()).unwrap();
    let other = handover(&founded, fixture::header(&founded, None, 7), terms(&founded, LATER, &[], &[]), 0);
    assert_eq!(known.following(&mut vec![other.clone()], 1).err(), Some(ProofError::OtherPast(1)));
    common::assert_only_the_original_is_valid(&handovers[0], |it| {
        known.following(&mut vec![it.clone()], 1).is_ok()
    });

    // Signatures are skipped only on the way to the very origin that was checked.
    let unsigned = |mut handover: Handover| {
        handover.finality.certificate.signature = handovers[1].finality.certificate.signature;
        KnownEpochs::reopen(&founded, vec![handover], second.epoch().id()).is_ok()
    };
    assert_eq!([unsigned(handovers[0].clone()), unsigned(other)], [true, false]);
}

#[test]
fn a_proof_of_a_closing_block_proves_none_that_trail_it() {
    let Story { chains: [founded, ..], handovers: [one, _], .. } = Story::new(fixture::PARAMETERS);
    let (proof, trailing) = (one.finality.clone().verify(&founded).unwrap(), one.finality.last().clone());
    assert!(proof.of_descendant(Height(2)).is_some() && proof.of_descendant(Height(3)).is_none());
    let finalized_by = fixture::feed_block(&founded, std::slice::from_ref(&trailing)).finalization();
    let checkpoint = TrustedCheckpoint::new(trailing.clone(), finalized_by);
    assert_eq!(checkpoint.verify(&founded).err(), Some(ProofError::Trailing));
    let (parent, plain) = (Some(&proof.header), in_role(proof.header.clone(), Role::Plain {}));
    assert!(trailing.extends(&founded, parent) && !paying(&founded, trailing).extends(&founded, parent));
    let early = in_role(fixture::header(&founded, Some(&plain), 3), Role::Trailing {});
    assert!(!early.extends(&founded, Some(&plain)));
}

#[test]
fn a_new_epoch_begins_in_no_beat_or_slot_that_its_origin_has_used() {
    for (old, new) in [(4, 20), (20, 4), (3, 7), (7, 3), (1, 40), (40, 1), (4, 4)] {
        let parameters = |blocks_per_slot| Parameters { blocks_per_slot, ..fixture::PARAMETERS };
        let genesis = fixture::genesis_with(1, parameters(old));
        let chain = Chain::with_scheme(genesis, Box::new(fixture::Credulous)).unwrap();
        let model = fixture::header(&chain, None, 1);
        for beat in (40..81).map(Beat) {
            let closing = Header { beat, ..model.clone() };
            let next =
                chain.after(&handover(&chain, closing, terms(&chain, parameters(new), &[], &[]), 0)).unwrap();
            let child = fixture::header(&next, None, 2);
            let first =
                (0..).map(Beat).find(|&beat| Header { beat, ..child.clone() }.extends(&next, None)).unwrap();
            assert!(next.slot_of(first) > chain.slot_closed_by(beat), "{old} to {new} at {beat}");
            assert!(
                next.time_of(first - 1) < chain.time_of(beat + 1)
                    && chain.time_of(beat + 1) <= next.time_of(first)
            );
        }
    }
}

#[test]
fn both_versions_come_back_from_borsh() {
    let Story { chains, first, handovers } = Story::new(Parameters::V3);
    let stored = (first, handovers, chains.each_ref().map(Evidence::new));
    assert_eq!(borsh::from_slice(&encode(&stored)).ok(), Some(stored));
    // As a node of version 3 stored it: the version, the chain and no charges.
    assert_eq!(encode(&Evidence::new(&chains[0])), encode(&(3u32, chains[0].id(), 0u32)));
}
