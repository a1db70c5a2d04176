//! Who owns what, and how a block changes it. Nothing here does IO or reads a clock, and threads are started
//! only to load a large state, or for a caller that grants [`Threads`] or calls [`free_states_aside`].
//!
//! A [`State`] holds every account and never changes. A [`Draft`] lays a block's transfers over one,
//! and ends as an [`Executed`] block with a new state that shares all that the block
//! left alone. A block is valid only if every transfer in it succeeds.
//!
//! Until then a node's clients' transfers wait in its [`Pool`], and travel in each validator's [`Batch`]es.

mod addresses;
mod balances;
mod batch;
mod checked;
mod chunk;
mod compact;
mod directory;
mod draft;
mod escrow;
mod excerpt;
mod loading;
mod payers;
mod pool;
mod prefetch;
mod refusal;
mod replay;
mod rewind;
mod settings;
mod slabs;
mod state;
mod taking;
mod threads;
mod touched;
mod transfers;
mod tree;

pub use addresses::Addresses;
pub use balances::Balances;
pub use batch::{Batch, Entry, Unreadable};
pub use chunk::{Chunk, Page, Subtree};
pub use compact::{STAMP_BYTES, body_lengths, operations, record_length, split_stamp};
pub use draft::{Draft, Executed};
pub use excerpt::{GROUP_TRANSFERS, Guide, positions_naming};
pub use loading::BATCH_ACCOUNTS;
pub use pool::{Pool, Released, Ticket};
pub use refusal::{InvalidBlock, Refusal};
pub use replay::Replay;
pub use rewind::{RANGE_ACCOUNTS, Ranges, Sums, take_back};
pub use settings::{Piece, Record, Records, Run, Used};
pub use state::{PREFETCHED_TRANSFERS, State, StateError};
pub use taking::Taken;
pub use threads::Threads;
pub use transfers::Transfers;
pub use tree::free_states_aside;
#[allow(missing_docs)]
pub mod dbg {
    use std::collections::BTreeMap;
    use std::io::Write;
    use std::sync::{LazyLock, Mutex};
    static ALL: LazyLock<Option<Mutex<BTreeMap<&'static str, (u64, u64)>>>> = LazyLock::new(|| {
        let dir = std::env::var("DBG").ok()?;
        std::thread::spawn(move || {
            let mut f = std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap();
            loop {
                let now = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64;
                std::thread::sleep(std::time::Duration::from_millis(2000 - now % 2000));
                let all = std::mem::take(&mut *ALL.as_ref().unwrap().lock().unwrap());
                let mut s = format!("{}", now / 2000);
                for (k, (v, n)) in all { s += &format!(" {k}={v}/{n}"); }
                writeln!(f, "{s}").ok();
            }
        });
        Some(Mutex::default())
    });
    pub fn add(name: &'static str, v: usize) {
        if let Some(all) = &*ALL { let mut all = all.lock().unwrap(); let e = all.entry(name).or_default(); e.0 += v as u64; e.1 += 1; }
    }
    static KNOBS: LazyLock<BTreeMap<String, u64>> = LazyLock::new(|| std::env::var("K").unwrap_or_default().split(',').filter(|it| !it.is_empty()).map(|it| it.split_once('=').map_or((it.to_owned(), 1), |(k, v)| (k.to_owned(), v.parse().unwrap()))).collect());
    pub fn k(name: &str) -> bool { KNOBS.contains_key(name) }
    pub fn v(name: &str, d: u64) -> u64 { KNOBS.get(name).copied().unwrap_or(d) }
}
