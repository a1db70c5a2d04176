//! What a block of batches costs on one thread once its signatures are checked, in microseconds of processor time for each transfer.
//! The caches are emptied before each block, as neighbours on a shared host would do.
//!
//! `cargo bench -p tessel-ledger --bench state -- [ACCOUNTS [TRANSFERS [BLOCKS [N]]]]`, where one transfer in N opens an account.

use std::collections::{HashMap, VecDeque};
use std::hint::black_box;
use std::time::Duration;

use bytes::Bytes;
use nix::time::ClockId;
use tessel_ledger::{Batch, Draft, Entry, Guide, Pool, State};
use tessel_network::shards::Body;
use tessel_protocol::{Account, Address, Chain, Hash, MAX_BODY_BYTES, SignedTransfer, Slot, Transfer};
use tessel_protocol::{Time, WalletSignature, fixture};

use self::common::{WALLETS, wallet_among};

#[allow(dead_code)]
mod common;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A node keeps the states of the blocks that are not final, and of the last second.
const KEPT_STATES: usize = 8;
/// So many share the clients.
const NODES: usize = 300;
const BLOCKS_IN_A_SLOT: u32 = 20;
const BATCH_BYTES: usize = 8_000;
const SWEPT_BYTES: usize = 64 << 20;

fn timed<T>(times: &mut Vec<f64>, work: impl FnOnce() -> T) -> T {
    let now = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("the clock exists"));
    let (start, result) = (now(), work());
    times.push((now() - start).as_secs_f64() * 1e3);
    result
}

fn rows(block: u32, [accounts, transfers, opening]: [u32; 3], state: &State, chain: &Chain) -> Vec<Vec<u8>> {
    let mut nonces = HashMap::new();
    let entries = Vec::from_iter((0..transfers).map(|place| {
        let [from, to] = ["from", "to"].map(|purpose| wallet_among(accounts, purpose, (block, place)));
        let [sender, recipient] = [from, to].map(|number| state.get(number).expect("it is in range"));
        let opens = opening > 0 && place % opening == 0;
        let transfer = Transfer {
            chain: chain.id(),
            from: sender.address,
            to: if opens { Address(Hash::of("new", &(block, place)).0) } else { recipient.address },
            amount: 1_000,
            fee: if opens { chain.fees().with_opening() } else { chain.fees().least },
            nonce: *nonces.entry(from).and_modify(|nonce| *nonce += 1).or_insert(sender.nonce),
            last_valid_slot: Slot(10 + block / BLOCKS_IN_A_SLOT),
            tag: None,
        };
        Entry::new(SignedTransfer::new(transfer, WalletSignature([place as u8; 64])), state, accounts)
    }));
    Entry::write_rows(entries.iter(), BATCH_BYTES).into_iter().map(|(row, _)| row).collect()
}

fn main() {
    let mut numbers = std::env::args().filter_map(|word| word.parse().ok());
    let [accounts, transfers, blocks, opening] =
        [WALLETS, 7_000, 100, 0].map(|usual| numbers.next().unwrap_or(usual));
    let account = |it| Account { address: Address(Hash::of("bench", &it).0), balance: 1 << 34, nonce: 0 };
    let state = State::load((0..accounts).map(account), 0).expect("the addresses differ");
    let (chain, mut kept, mut swept) = (fixture::credulous_chain(1), VecDeque::new(), vec![0u8; SWEPT_BYTES]);
    let mut sweep = || black_box(&mut swept).iter_mut().step_by(64).for_each(|it| *it = it.wrapping_add(1));
    let (mut times, mut names): ([Vec<f64>; 11], _) = (Default::default(), Vec::new());
    let [read, take, hash, name, round, nonces, prepare, guide, settle, drop, replay] = &mut times;
    let mut pool = Pool::new(&chain, Pool::DEFAULT_LIMIT, state.clone(), Slot(0));
    kept.push_front(state);
    for block in 0..blocks {
        let rows = rows(block, [accounts, transfers, opening], &kept[0], &chain);
        sweep();
        let batches = timed(read, || {
            let read =
                |row: &Vec<u8>| Entry::read_row(row, chain.id(), kept[0].as_ref()).expect("it is whole");
            Batch::check_all(rows.iter().map(read).collect(), &chain)
        });
        let batches = Vec::from_iter(batches.iter().flatten());
        sweep();
        let (body, executed) = timed(round, || {
            let (mut draft, mut body) = (Draft::new(&kept[0], &chain, Slot(1)), Vec::new());
            timed(take, || draft.take(&batches, &mut body, MAX_BODY_BYTES));
            (timed(name, || Body::new(chain.rules(), Bytes::from(body))), timed(hash, || draft.finish()))
        });
        assert_eq!(executed.transfers.len(), transfers as usize);
        names.push((body.name(), executed.transfers.root(), executed.state.summary()));
        timed(nonces, || executed.transfers.nonces());
        timed(prepare, || executed.transfers.prepare());
        timed(guide, || Guide::of(body.bytes(), &executed.transfers));
        for entry in batches.iter().flat_map(|batch| batch.entries()).step_by(NODES) {
            _ = pool.admit(entry.signed().verify(&chain).expect("any signature will do"), Time(0));
        }
        sweep();
        timed(settle, || pool.settle(Slot(block / BLOCKS_IN_A_SLOT), &executed));
        if block % 4 == 0 {
            sweep();
            let again = timed(replay, || Draft::new(&kept[0], &chain, Slot(1)).replay(body.bytes()));
            assert_eq!(again.expect("it was made here").state.summary(), executed.state.summary());
        }
        kept.push_front(executed.state);
        sweep();
        timed(drop, || kept.truncate(KEPT_STATES));
    }
    let steps = [
        "before: read the batches",
        "execute",
        "hash the state and the transfers",
        "code and name the body",
        "all inside the round",
        "after: list the nonces",
        "after: sort the ids, and sum up the payers",
        "after: make the guide",
        "after: settle one node's pool, on the thread that votes",
        "after: drop an old state",
        "instead: execute and hash a fetched body",
    ];
    for (step, mut times) in steps.into_iter().zip(times) {
        times.sort_by(f64::total_cmp);
        let [median, worse] =
            [5, 9].map(|tenths| times[times.len() * tenths / 10] * 1e3 / f64::from(transfers));
        println!("{median:.3}, and {worse:.3} at p90: {step}");
    }
    println!("all roots: {}", Hash::of("bench", &names));
}
