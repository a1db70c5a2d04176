//! Blocks that the nodes' own ledger built, with real signatures, and then one thing wrong in each.

use bytes::Bytes;
use tessel_lab::check::{execute, execute_some};
use tessel_lab::epochs::Epochs;
use tessel_lab::record::Execution;
use tessel_lab::stores::StoredBlock;
use tessel_ledger::{Draft, State};
use tessel_network::shards;
use tessel_node::devnet::{Devnet, Plan};
use tessel_protocol::{
    Beat, BodyRef, Header, Incumbents, Office, Parameters, Rules, Transfer, Wallet, fixture,
};

use super::*;

static DEVNET: LazyLock<Devnet> = LazyLock::new(|| {
    Devnet::derive(Plan {
        seed: 1,
        validators: 1,
        wallets: 5,
        start: Time(0),
        slot_ms: 4000,
        parameters: fixture::PARAMETERS,
    })
    .unwrap()
});

/// What the first transfer of each block takes.
const FIRST_BYTES: usize = 70;

/// In each block wallet 0 pays 1, 1 pays itself with a tag, and 2 opens an account.
fn blocks(count: u32) -> Vec<StoredBlock> {
    let (chain, mut state) = (&DEVNET.chain, State::new(DEVNET.accounts.clone(), 0).unwrap());
    let (mut blocks, mut parent) = (Vec::new(), chain.origin());
    for height in 1..=count {
        let (slot, nonce) = (Slot(2 * height), u64::from(height - 1));
        let (mut draft, mut body) = (Draft::new(&state, chain, slot), Vec::new());
        for (from, to, tag) in [(0, 1, None), (1, 1, Some(u64::MAX)), (2, 10 + height, None)] {
            let row = Row { from, to, nonce, ..row(0, 0, 100, Kind::Ok) };
            let transfer = Transfer { tag, ..FUNDS.wallets.transfer(&row, chain, Slot(500)) };
            assert!(draft.add(&Wallet::dev(from).sign(transfer).verify(chain).unwrap(), &mut body, 1_000));
        }
        let body = Bytes::from(body);
        let executed = draft.finish();
        let header = Header {
            extension: chain.extension(),
            round: Round(height),
            beat: Beat(4 * slot.0 + 1),
            height: Height(height),
            proposer: ValidatorId(0),
            parent,
            parent_certificate: None,
            body: shards::commit(Rules::V4, &body),
            transfers: 3,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
        };
        (state, parent) = (executed.state, header.checkpoint());
        blocks.push(StoredBlock { header, body: Some(body) });
    }
    blocks
}

fn flaws(blocks: &[StoredBlock]) -> Vec<String> {
    execute(&Epochs::new(&DEVNET.chain), DEVNET.accounts.clone(), blocks)
        .into_iter()
        .filter_map(|it| it.flaw)
        .collect()
}

/// Changes the second block, and expects just that flaw.
#[track_caller]
fn flawed(words: &str, change: impl FnOnce(&mut StoredBlock)) {
    let mut blocks = blocks(2);
    change(&mut blocks[1]);
    let flaws = flaws(&blocks);
    assert!(flaws.len() == 1 && flaws[0].contains(words), "{flaws:?}");
}

/// The same, with a header that commits to the changed body. That begins with wallet 0's transfer:
/// sender, recipient, amount and fee in a byte each, then the lifetime and the signature.
#[track_caller]
fn flawed_body(words: &str, change: impl FnOnce(&mut Vec<u8>)) {
    flawed(words, |StoredBlock { header, body }| {
        let mut bytes = body.take().unwrap().to_vec();
        change(&mut bytes);
        (header.body, *body) = (shards::commit(Rules::V4, &bytes), Some(bytes.into()));
    });
}

#[test]
fn a_beat_that_is_not_after_the_parents_and_a_body_beyond_its_room() {
    flawed("its beat is 9, and its parent's 9", |block| block.header.beat = Beat(9));
    // The block is in the second beat of its slot, and its parent in an earlier slot.
    flawed_body("998001 bytes, and room for 998000", |body| body.resize(998_001, 0));
    flawed_body("transfer 3", |body| body.resize(998_000, 0));
    flawed_body("brings its slot to", |body| body.resize(2_000_000, 0));
    flawed("498001 bytes, and room for 498000", |StoredBlock { header, body }| {
        let bytes = Bytes::from(vec![0; 498_001]);
        (header.beat, header.body, *body) = (Beat(10), shards::commit(Rules::V4, &bytes), Some(bytes));
    });
}

#[test]
fn the_two_ledgers_agree_on_good_blocks_in_any_order_and_on_both_sides_of_a_fork() {
    let mut blocks = blocks(12);
    let mut rival = blocks[5].clone();
    rival.header.proposer = ValidatorId(1);
    blocks.push(rival);
    blocks.reverse();
    let executions = execute(&Epochs::new(&DEVNET.chain), DEVNET.accounts.clone(), &blocks);
    assert_eq!(executions.len(), 13);
    assert!(executions.iter().all(|it| it.flaw.is_none() && it.transfers.len() == 3), "{executions:?}");
}

#[test]
fn a_host_that_checks_only_some_heights_finds_their_flaws_and_any_wrong_body() {
    let some = |blocks: &[StoredBlock]| {
        let executions =
            execute_some(&Epochs::new(&DEVNET.chain), DEVNET.accounts.clone(), blocks, |it| it.0 % 4 == 0);
        Vec::from_iter(executions.into_iter().map(|it| (it.block.height.0, it.flaw.is_some())))
    };
    let mut blocks = blocks(12);
    assert_eq!(some(&blocks), [(4, false), (8, false), (12, false)]);
    blocks[11].header.state.root = Hash::ZERO;
    assert_eq!(some(&blocks), [(4, false), (8, false), (12, true)]);
    blocks[5].body = blocks[6].body.clone();
    assert_eq!(some(&blocks), [(6, true), (4, false)]);
}

#[test]
fn a_header_that_is_not_what_its_body_gives() {
    flawed("state root", |block| block.header.state.root = Hash::ZERO);
    flawed("accounts", |block| block.header.state.accounts += 1);
    flawed("as burned", |block| block.header.state.burned -= 1);
    flawed("transfers root", |block| block.header.transfers_root = Hash::ZERO);
    flawed("height", |block| block.header.height = Height(3));
    flawed("counts 3 transfers, and its body holds 0", |block| {
        (block.header.body, block.body) = (BodyRef::EMPTY, Some(Bytes::new()))
    });
}

/// Each block names what voters would admit, but for the last, which `change` is given.
fn flaws_of_terms(rounds: &[u32], change: impl Fn(&mut Header)) -> Vec<String> {
    let parameters = Parameters { rules: Rules::V10, ..Parameters::DEFAULT };
    let chain = Arc::new(Chain::new(fixture::genesis_with(4, parameters)).unwrap());
    let (incumbents, mut headers) = (Incumbents::of(&chain), Vec::new());
    for &round in rounds {
        let office = Office::of(&chain, headers.last());
        let mut header = fixture::header(&chain, headers.last(), round);
        header.proposer = incumbents.draw(office.term);
        header.extension.as_mut().unwrap().reserved =
            Some(office.spell_child(&incumbents, header.round, header.proposer, false));
        headers.push(header);
    }
    change(headers.last_mut().unwrap());
    let stored = headers.into_iter().map(|header| StoredBlock { header, body: Some(Bytes::new()) });
    let executions = execute(&Epochs::new(&chain), Vec::new(), &Vec::from_iter(stored));
    assert_eq!(executions.len(), rounds.len());
    executions.into_iter().filter_map(|it| it.flaw).collect()
}

#[test]
fn b1821_a_header_that_names_a_term_which_is_not_due() {
    let flip = |byte: usize, bits: u8| {
        move |it: &mut Header| it.extension.as_mut().unwrap().reserved.as_mut().unwrap().0[byte] ^= bits
    };
    let is_flawed = |flaws: Vec<String>| matches!(&flaws[..], [only] if only.contains("its term"));
    // Going on, losing a round, waiting for an opening, passing over one, and outlasting a period.
    for rounds in [&[1, 2][..], &[1, 3], &[2, 5], &[2, 9], &[2, 10], &[57, 64, 65], &[65, 73, 74]] {
        assert_eq!(flaws_of_terms(rounds, |_| {}), [""; 0], "{rounds:?}");
        for (byte, bits) in [(0, 1), (4, 1), (8, 1), (8, 4), (31, 1)] {
            assert!(is_flawed(flaws_of_terms(rounds, flip(byte, bits))), "{rounds:?}, byte {byte}");
        }
    }
    assert_eq!(flaws_of_terms(&[1, 2], flip(8, 3)), [""; 0], "an incumbent may resign");
    for rounds in [&[1][..], &[1, 2]] {
        assert!(is_flawed(flaws_of_terms(rounds, |it| it.proposer.0 ^= 1)), "{rounds:?}");
    }
}

#[test]
fn a_stored_body_that_is_missing_or_another() {
    flawed("no body", |block| block.body = None);
    flawed("commits to", |block| block.body = block.body.take().map(|body| body.slice(1..)));
    let mut blocks = blocks(1);
    blocks.push(StoredBlock { body: Some(Bytes::from_static(b"other")), ..blocks[0].clone() });
    assert_eq!(flaws(&blocks).len(), 1);
}

#[test]
fn a_transfer_that_breaks_a_rule() {
    let replayed = blocks(1).remove(0).body.unwrap();
    flawed_body("not signed", |body| *body = replayed[..FIRST_BYTES].to_vec());
    flawed_body("not signed", |body| body[2] += 1);
    flawed_body("no account 50", |body| body[0] = 100);
    flawed_body("Overdraft", |body| _ = body.splice(2..3, [0xff, 0xff, 0xff, 0xff, 0x7f]));
    flawed_body("second account", |body| {
        _ = body.splice(1..2, [&[0][..], &DEVNET.accounts[1].address.0].concat())
    });
    flawed_body("FeeTooLow", |body| body[3] = 0);
    flawed_body("FeeTooLow", |body| _ = body.splice(1..2, [&[0][..], &[7; 32]].concat()));
    flawed_body("WeakRecipient", |body| _ = body.splice(1..2, [0; 33]));
    flawed_body("padded", |body| _ = body.splice(3..4, [0x81, 0]));
    flawed_body("cut short", |body| body.push(0));
}

#[test]
fn a_flaw_is_a_violation_and_so_is_a_receipt_for_another_transfer() {
    let mut case = Case::good();
    case.record.executions[3].flaw = Some("it is wrong".into());
    case.breaks(Promise::Validity, "is final, but it is wrong");

    let mut case = Case::good();
    let stored = case.record.executions.iter_mut().flat_map(|it: &mut Execution| it.transfers.values_mut());
    stored.for_each(|transfer| transfer.tag = Some(1));
    case.breaks(Promise::Acknowledgment, "the stored body holds another transfer");
}

#[test]
fn transfers_that_no_client_sent_are_no_violation() {
    let mut case = Case::simulate(json!({"validators": 4, "duration_s": 20}), vec![row(0, 0, 5, Kind::Ok)]);
    case.scenario.transfers.clear();
    case.record.answers.clear();
    let verdict = check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record);
    assert_eq!((verdict.violations, verdict.notes), (vec![], vec![]));
}
