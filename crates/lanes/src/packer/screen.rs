//! Keeping junk out of this lane.
//!
//! A transfer that no block takes costs its sender nothing, and every validator a signature check. No packer can tell it
//! beforehand, since one rival can void any number. So a lane takes everything until much of it has been left over.
//! It is then *strict:* it takes a wallet's next transfer, and further ones in step with what that wallet has lately paid.
//!
//! From any node it takes whatever a pool finds within a wallet's credit. So being strict by mistake
//! costs a burst a slow start, and nothing else.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use tessel_ledger::{Entry, Transfers};
use tessel_protocol::{Address, Height, Serial, ValidatorId};

use crate::bounds::{Allowance, Pace};
use crate::context::Context;
use crate::survey::Fading;

/// The lane is strict while what was left over in about the last ten seconds is more than this part of a second's quota.
const WASTED_PART: f32 = 2.0;
/// A wallet may then have so many packed for each that it has paid, and so many more. A pool allows it less.
const PAID_FACTOR: u32 = 3;
const LEAST_DRAWN: u32 = 2;
/// Each page lasts for a third of a batch's lifetime. So one is judged with the two after it, and all outlast a pool's memory.
const PAGES: usize = 9;
const JUDGED_PAGES: usize = 3;
/// All nodes together have this part of the quota for what the lane would refuse, and may save it up for so long.
/// What is left over of a node's uses its part up, so it is honest nodes that have something saved.
const SPARE_PART: usize = 16;
const SPARE_S: usize = 32;
const ENTRY_BYTES: usize = 78;

/// Counts of one wallet's transfers.
#[derive(Default, Clone, Copy)]
struct Tab {
    paid: u32,
    packed: u32,
    /// Taken on its credit.
    drawn: u32,
    /// Who sent the last that was packed.
    node: Option<ValidatorId>,
}

#[derive(Default)]
pub(super) struct Screen {
    /// The newest first, which lasts until this height.
    pages: VecDeque<HashMap<u64, Tab>>,
    turns_at: Height,
    wasted: Fading<8_000>,
    spare: BTreeMap<ValidatorId, Allowance>,
}

fn short(wallet: &Address) -> u64 {
    u64::from_le_bytes(wallet.0.as_chunks().0[0])
}

fn sparing(cx: &Context) -> Pace {
    let per_second = (cx.bounds.lane_bytes_s / SPARE_PART / cx.view.chain.size()).max(1);
    Pace { per_second, burst: SPARE_S * per_second }
}

impl Screen {
    pub fn is_strict(&self, cx: &Context) -> bool {
        self.wasted.get(cx.now) * WASTED_PART > (cx.bounds.lane_bytes_s / ENTRY_BYTES) as f32
    }

    /// Takes room for a transfer out of its wallet's credit, if the final state has nothing against it.
    pub fn draw(&mut self, cx: &Context, entry: &Entry) -> bool {
        let (chain, state, transfer) = (&cx.view.chain, &cx.view.state, &entry.signed().transfer);
        let Some((_, account)) = state.find(&transfer.from) else { return false };
        let tabs = self.pages.iter().filter_map(|page| page.get(&short(&transfer.from)));
        let (credit, drawn) = tabs.fold((0, 0), |sum, it| (sum.0 + PAID_FACTOR * it.paid, sum.1 + it.drawn));
        let is_plain = matches!(transfer.serial(), Serial::Plain(_));
        let has_room = drawn < LEAST_DRAWN + credit
            && (!is_plain || transfer.nonce.saturating_sub(account.nonce) <= credit.into())
            && transfer.cost().is_some_and(|cost| cost <= account.balance)
            && transfer.fee >= chain.fees().least
            && (transfer.fee >= chain.fees().with_opening() || state.number_of(&transfer.to).is_some())
            && state.check_settings(chain, entry.signed()).is_ok();
        if has_room {
            self.tab(&transfer.from).drawn += 1;
        }
        has_room
    }

    /// Takes room for one out of this node's allowance.
    pub fn spare(&mut self, cx: &Context, node: ValidatorId) -> bool {
        self.favour(cx, node, ENTRY_BYTES)
    }

    /// The same allowance bounds how much of a node's may go ahead of its turn.
    pub fn favour(&mut self, cx: &Context, node: ValidatorId, bytes: usize) -> bool {
        self.spare.entry(node).or_default().try_spend(bytes, sparing(cx), cx.now)
    }

    fn tab(&mut self, wallet: &Address) -> &mut Tab {
        self.pages.resize_with(PAGES, HashMap::default);
        self.pages[0].entry(short(wallet)).or_default()
    }

    /// These are about to be packed.
    pub fn on_packing(&mut self, cx: &Context, node: ValidatorId, entries: &[Entry]) {
        for signed in entries.iter().map(Entry::signed) {
            // Anyone can sign a busy wallet's transfers with a key of their own.
            match signed.signer.is_some() && cx.view.state.check_settings(&cx.view.chain, signed).is_err() {
                true => self.wasted.add(1.0, cx.now),
                false => {
                    let tab = self.tab(&signed.transfer.from);
                    (tab.packed, tab.node) = (tab.packed + 1, Some(node));
                }
            }
        }
    }

    pub fn on_paid(&mut self, transfers: &Transfers) {
        transfers.list().iter().for_each(|transfer| self.tab(&transfer.from).paid += 1);
    }

    pub fn on_final(&mut self, cx: &Context) {
        if cx.view.height < self.turns_at || self.pages.is_empty() {
            return;
        }
        self.turns_at = cx.view.height + cx.bounds.lifetime.div_ceil(3);
        let paid = |wallet| {
            self.pages.range(..JUDGED_PAGES).filter_map(|it| Some(it.get(wallet)?.paid)).sum::<u32>()
        };
        for (wallet, tab) in self.pages[JUDGED_PAGES - 1].iter().filter(|(_, tab)| tab.packed > tab.paid) {
            if let (left @ 1.., Some(node)) = (tab.packed.saturating_sub(paid(wallet)), tab.node) {
                let (spare, pace) = (self.spare.entry(node).or_default(), sparing(cx));
                spare.spend(spare.left(pace, cx.now).min(left as usize * ENTRY_BYTES), pace, cx.now);
                self.wasted.add(left as f32, cx.now);
            }
        }
        self.pages.rotate_right(1);
        self.pages[0].clear();
    }
}
