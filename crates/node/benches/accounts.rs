//! What many accounts cost a node: memory, blocks of 2,000 transfers between accounts drawn evenly, a snapshot, and
//! a start with as many blocks after that as there can be. Signatures are left out. The store goes in `TMPDIR`.
//!
//! `taskset -c 0-3 cargo bench -p tessel-node --bench accounts -- [ACCOUNTS [SNAPSHOTS]]`

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessel_ledger::{Draft, Pool, State};
use tessel_protocol::{Account, Address, Hash, Header, MAX_BODY_BYTES, SignedTransfer, Slot, Transfer};
use tessel_protocol::{Time, WalletSignature, fixture};
use tessel_store::{Batch, Store};

#[global_allocator]
static ALLOCATOR: tessel_node::Allocator = tessel_node::Allocator;

const TRANSFERS: usize = 2_000;
/// About as many come in one datagram.
const BATCH_TRANSFERS: usize = 8;
/// From one snapshot to the next, with 20 blocks in a slot.
const BLOCKS: u32 = 1_280;

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kb = |name| {
        status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
    };
    let [now, most] = ["VmRSS:", "VmHWM:"].map(|name| kb(name).unwrap_or(f64::NAN) * 1.024e-3);
    format!("{now:.0} MB, and at most {most:.0}")
}

fn open(folder: &Path) -> Result<Store> {
    Ok(Store::open(folder, fixture::credulous_chain(1).id())?)
}

/// Each step has a process of its own, so that the start finds no memory that was used before.
fn main() -> Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [step, folder, accounts, snapshots] if step == "fill" => {
            fill(folder.as_ref(), accounts.parse()?, snapshots.parse()?)
        }
        [step, folder, ..] if step == "start" => start(folder.as_ref()),
        words => {
            let mut numbers = words.iter().map(String::as_str).filter(|word| word.parse::<u32>().is_ok());
            let sizes = ["10000000", "1"].map(|usual| numbers.next().unwrap_or(usual));
            let (program, folder) = (std::env::current_exe()?, tempfile::tempdir()?);
            for step in ["fill", "start"] {
                ensure!(Command::new(&program).arg(step).arg(folder.path()).args(sizes).status()?.success());
            }
            Ok(())
        }
    }
}

fn start(folder: &Path) -> Result<()> {
    let (chain, began) = (fixture::credulous_chain(1), Instant::now());
    let store = open(folder)?;
    let _state = store.load_state(&chain, || unreachable!("it has a snapshot"))?;
    println!("a start: {:.1?}, {}", began.elapsed(), memory());
    Ok(())
}

fn fill(folder: &Path, accounts: u32, snapshots: u32) -> Result<()> {
    let (chain, store, began) = (fixture::credulous_chain(1), open(folder)?, Instant::now());
    let account =
        |number| Account { address: Address(Hash::of("wallet", &number).0), balance: 1 << 30, nonce: 0 };
    let mut state = State::load((0..accounts).map(account), 0)?;
    println!("{accounts} accounts: made in {:.1?}, {}", began.elapsed(), memory());

    let mut header = Arc::new(Header { state: state.summary(), ..fixture::header(&chain, None, 1) });
    let (mut batch, began) = (Batch::default(), Instant::now());
    batch.anchor(Arc::clone(&header));
    batch.skip_to(Arc::clone(&header), state.clone());
    store.write(batch)?;
    println!("a whole snapshot: {:.1?}", began.elapsed());

    let (mut times, mut waiting) = ([Duration::ZERO; 4], Vec::new());
    for round in 2..=snapshots * BLOCKS {
        let next = fixture::header(&chain, Some(&header), round);
        let (slot, mut pool) =
            (chain.slot_of(next.beat), Pool::new(&chain, Pool::DEFAULT_LIMIT, state.clone(), Slot(0)));
        let mut sent = Vec::new();
        for _ in 0..TRANSFERS {
            let [from, to] = [(); 2].map(|()| state.get(rand::random_range(0..accounts)));
            let (Account { address: from, nonce, .. }, to) = from.zip(to).context("an account is missing")?;
            let fee = chain.fees().least;
            let transfer = Transfer {
                chain: chain.id(),
                from,
                to: to.address,
                amount: 5,
                fee,
                nonce,
                last_valid_slot: slot + 1,
                tag: None,
            };
            sent.push(SignedTransfer::new(transfer, WalletSignature([0; 64])).verify(&chain)?);
        }
        // They are paid a block later, when drawing them has left no trace in the processor's cache.
        let sent = std::mem::replace(&mut waiting, sent);
        timed(&mut times[0], || {
            for (now, batch) in (0..).map(Time).zip(sent.chunks(BATCH_TRANSFERS)) {
                pool.prefetch(batch.iter().map(|it| &**it));
                // A sender that is drawn twice pays once.
                batch.iter().for_each(|it| _ = pool.admit(it.clone(), now));
            }
        });
        let body = timed(&mut times[1], || {
            let (mut draft, mut body) = (Draft::new(&state, &chain, slot), Vec::new());
            sent.iter().for_each(|it| _ = draft.add(it, &mut body, MAX_BODY_BYTES));
            bytes::Bytes::from(body)
        });
        drop(pool);
        let executed = timed(&mut times[2], || Draft::new(&state, &chain, slot).replay(&body))?;
        timed(&mut times[3], || state = executed.state);
        header = Arc::new(Header {
            body: tessel_network::shards::commit(chain.rules(), &body),
            transfers: executed.transfers.len() as u32,
            transfers_root: executed.transfers.root(),
            state: state.summary(),
            ..next
        });
        let mut batch = Batch::default();
        batch.block(Arc::clone(&header), body, Arc::clone(&executed.transfers));
        batch.anchor(Arc::clone(&header));
        batch.apply(Arc::clone(&header), executed.transfers);
        if round % BLOCKS == 1 {
            batch.snapshot(header.height, state.clone());
        }
        store.write(batch)?;
    }
    let [admitted, cut, executed, freed] = times.map(|time| time / (snapshots * BLOCKS - 2));
    println!(
        "a block: admitted in {admitted:.1?}, cut in {cut:.1?}, executed in {executed:.1?}, its parent freed in {freed:.1?}"
    );
    println!("at the end: {}", memory());
    Ok(())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (began, done) = (Instant::now(), work());
    *total += began.elapsed();
    done
}
