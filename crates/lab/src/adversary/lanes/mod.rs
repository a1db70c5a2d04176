//! Tactics against lanes.
//!
//! `holding` draws clients' transfers and keeps them from the chain, and `splitting` shows validators different batches.
//! `stuffing` fills a lane with what cannot be paid. `relaying`, `citing` and `flooding` need no lane of their own.

mod citing;
mod flooding;
mod holding;
mod relaying;
mod splitting;
mod stuffing;

use rand::RngExt;
use tessel_lanes::{MOST_MESSAGE_BYTES, Message as Lane, Shard};
use tessel_ledger::Entry;
use tessel_protocol::{AccountNumber, Transfer, Wallet};
use tessel_replica::{Message, Output};

pub use self::citing::{Cite, outline_in};
pub use self::flooding::{FloodParcels, FloodRepairs};
pub use self::holding::{Beckon, Dawdle, Keep};
pub use self::relaying::{BadRelay, CryLoss};
pub use self::splitting::SplitBatches;
pub use self::stuffing::{Stuff, Stuffing};
use super::{Hand, sent};

/// The bytes of a shard's piece, and the most that a batch holds.
const PIECE_BYTES: usize = 1_024;
pub const BATCH_BYTES: usize = 14 * PIECE_BYTES;
pub const PARCEL_BYTES: usize = MOST_MESSAGE_BYTES - 20;
/// No transfer of [`junk`] takes more.
const JUNK_BYTES: usize = 112;

/// The message of an output that sends one to other validators' lanes.
fn said(output: &Output) -> Option<&Lane> {
    if let Message::Lane(message) = sent(output)? { Some(message) } else { None }
}

fn shard_in(message: &Lane) -> Option<&Shard> {
    match message {
        Lane::Deal(shard) | Lane::Shard(shard) | Lane::Repair(shard) => Some(shard),
        _ => None,
    }
}

/// The shard of this validator's own lane that an output sends.
fn own_shard<'a>(hand: &Hand, output: &'a Output) -> Option<&'a Shard> {
    shard_in(said(output)?).filter(|shard| shard.label.id.packer == hand.me)
}

/// A row of up to so many bytes of new transfers. They are well signed and cost nothing, since their sender has no
/// account. `None` until a block is final.
fn junk(hand: &mut Hand, most_bytes: usize) -> Option<Vec<u8>> {
    let state = hand.last_final.as_ref()?.state.clone();
    let (wallet, to) = (Wallet::from_seed(&hand.rng.random()), state.get(0)?.address);
    let (chain, from, last_valid_slot) = (hand.chain.id(), wallet.address(), hand.slot() + 100);
    let (fee, mut row) = (hand.chain.fees().least, Vec::new());
    for nonce in 0..(most_bytes / JUNK_BYTES) as u64 {
        let transfer = Transfer { chain, from, to, amount: 1, fee, nonce, last_valid_slot, tag: None };
        Entry::new((hand.purse.sign)(&wallet, transfer), &state, AccountNumber::MAX).write(&mut row);
    }
    Some(row)
}

/// The same row with a false signature on its last transfer.
pub fn forged(mut row: Vec<u8>) -> Vec<u8> {
    row.iter_mut().rev().take(64).for_each(|byte| *byte = !*byte);
    row
}

/// So many shards restore a row.
pub fn needed(bytes: usize) -> usize {
    bytes.div_ceil(PIECE_BYTES)
}
