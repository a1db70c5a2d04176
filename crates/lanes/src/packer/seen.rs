//! The transfers that some lane already has, so that each is spread once, and a replacement is known as one.

use foldhash::HashMap;
use tessel_ledger::Entry;
use tessel_protocol::Height;

use crate::context::Context;
use crate::interface::Held;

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
    /// For each sender and nonce, the transfer with the lowest fee, which no forger can raise.
    cheapest: HashMap<u64, Sighting>,
    /// Their rivals, by fingerprint. There are few.
    others: HashMap<u64, Sighting>,
}

impl Seen {
    pub fn on_held(&mut self, cx: &Context, held: &Held) {
        for entry in held.batch.entries() {
            let (fingerprint, fee) = (entry.fingerprint(), entry.signed().transfer.fee);
            let new =
                Sighting { fingerprint, fee, height: held.height, is_own: held.id.packer == cx.view.me };
            let cheapest = self.cheapest.entry(entry.contest()).or_insert(new);
            if cheapest.fingerprint != fingerprint && fee < cheapest.fee {
                let dearer = std::mem::replace(cheapest, new);
                self.others.insert(dearer.fingerprint, dearer);
            }
            let same = if cheapest.fingerprint == fingerprint {
                cheapest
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
            for all in [&mut self.cheapest, &mut self.others] {
                all.retain(|_, it| it.height + cx.bounds.lifetime > cx.view.head);
            }
        }
    }

    /// A batch that is about to expire may not be cited in time, and does not count.
    pub fn find(&self, cx: &Context, entry: &Entry) -> Option<&Sighting> {
        let cheapest = self.cheapest.get(&entry.contest()).filter(|it| it.fingerprint == entry.fingerprint());
        cheapest
            .or_else(|| self.others.get(&entry.fingerprint()))
            .filter(|it| it.height + cx.bounds.lifetime / 2 > cx.view.head)
    }

    /// Whether a lane has a cheaper rival, and not this one.
    pub fn is_replacement(&self, cx: &Context, entry: &Entry) -> bool {
        self.cheapest.get(&entry.contest()).is_some_and(|it| it.fee < entry.signed().transfer.fee)
            && self.find(cx, entry).is_none()
    }
}
