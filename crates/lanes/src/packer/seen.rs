//! The transfers that some lane already has, so that each is spread once, and a replacement runs before what it replaces.

use foldhash::HashMap;
use tessel_ledger::Entry;
use tessel_protocol::Height;

use crate::context::Context;
use crate::interface::Held;

/// A batch with a replacement is dated back by so many blocks at most, which come out of its lifetime.
const MOST_BACKDATED: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct Sighting {
    fingerprint: u64,
    fee: u64,
    /// Of its batch.
    pub height: Height,
    pub is_own: bool,
}

#[derive(Default)]
pub(super) struct Seen {
    /// For each sender and nonce, the transfer with the highest fee.
    best: HashMap<u64, Sighting>,
    /// Their rivals, by fingerprint. There are few.
    others: HashMap<u64, Sighting>,
}

/// Whoever makes two of these equal only makes two transfers count as rivals.
fn place(entry: &Entry) -> u64 {
    let transfer = &entry.signed().transfer;
    u64::from_le_bytes(transfer.from.0.as_chunks().0[0]).wrapping_add(transfer.nonce)
}

impl Seen {
    pub fn on_held(&mut self, cx: &Context, held: &Held) {
        for entry in held.batch.entries() {
            let (fingerprint, fee) = (entry.fingerprint(), entry.signed().transfer.fee);
            let new =
                Sighting { fingerprint, fee, height: held.height, is_own: held.id.packer == cx.view.me };
            if self.best.get(&place(entry)).is_some_and(|it| it.fingerprint == fingerprint) { tessel_ledger::dbg::add("dup16", 1); }
 let best = self.best.entry(place(entry)).or_insert(new);
            if best.fingerprint != fingerprint
                && (best.fee < fee || best.height + MOST_BACKDATED < new.height)
            {
                let outbid = std::mem::replace(best, new);
                self.others.insert(outbid.fingerprint, outbid);
            }
            let same = if best.fingerprint == fingerprint {
                best
            } else {
                self.others.entry(fingerprint).or_insert(new)
            };
            // A packer that shows it here again and again, and to no leader, must not keep it out for good.
            if new.is_own || same.height + cx.bounds.lifetime <= new.height {
                *same = new;
            }
        }
    }

    /// A pass over them all is made only now and then, so each look-up checks the height too.
    pub fn on_final(&mut self, cx: &Context) {
        if cx.view.height.0.is_multiple_of(4) {
            for all in [&mut self.best, &mut self.others] {
                all.retain(|_, it| it.height + cx.bounds.lifetime > cx.view.head);
            }
        }
    }

    /// A batch that is about to expire may not be cited in time, and does not count.
    pub fn find(&self, cx: &Context, entry: &Entry) -> Option<&Sighting> {
        let best = self.best.get(&place(entry)).filter(|it| it.fingerprint == entry.fingerprint());
        best.or_else(|| self.others.get(&entry.fingerprint()))
            .filter(|it| it.height + cx.bounds.lifetime / 2 > cx.view.head)
    }

    /// The height of a batch in which this runs before a cheaper rival (C2).
    pub fn height_for(&self, cx: &Context, entry: &Entry) -> Height {
        let rival = self.best.get(&place(entry)).filter(|it| it.fee < entry.signed().transfer.fee);
        rival.map_or(cx.view.head, |it| (it.height - 1).clamp(cx.view.head - MOST_BACKDATED, cx.view.head))
    }
}
