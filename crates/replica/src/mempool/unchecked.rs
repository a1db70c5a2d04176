//! Forwarded transfers that wait for a proposer to check their signatures.
//!
//! After a lost slot there are more than it can check in time. A busy wallet's nonces come through
//! every node, and each is of use only if all before it are checked too. So each peer's transfers wait
//! in the order of their *nonce gaps*, a gap being how many of the sender's nonces must be paid first,
//! and when room is short the widest gaps go. Nothing here is known to be genuine, so what one
//! peer sends never displaces what a peer with less has sent.
//!
//! Most of each batch goes by fee and age, as the block will. But those are only claims, so the rest is
//! drawn evenly from all peers, by gap.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{SignedTransfer, Time, ValidatorId};

/// The most that wait, from one peer and in all.
const MOST_TRANSFERS_PER_PEER: usize = 8_192;
const MOST_TRANSFERS: usize = 65_536;

/// A transfer, and since when it is said to have waited.
type Offered = (SignedTransfer, Time);
/// By nonce gap, and then by arrival.
type Line = BTreeMap<(u64, u64), Offered>;
/// By fee, age, and the place in some peer's line.
type Bid = (Reverse<u64>, Time, (u64, u64), ValidatorId);

fn bid(peer: ValidatorId, place: (u64, u64), (signed, since): &Offered) -> Bid {
    (Reverse(signed.transfer.fee), *since, place, peer)
}

#[derive(Default)]
pub struct Unchecked {
    lines: BTreeMap<ValidatorId, Line>,
    bids: BTreeSet<Bid>,
    arrivals: u64,
}

impl Unchecked {
    pub fn len(&self) -> usize {
        self.bids.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bids.is_empty()
    }

    pub fn has_room(&self, peer: ValidatorId, count: usize) -> bool {
        self.lines.get(&peer).map_or(0, Line::len) + count <= MOST_TRANSFERS_PER_PEER
    }

    pub fn push(&mut self, peer: ValidatorId, gap: u64, transfer: Offered) {
        self.bids.insert(bid(peer, (gap, self.arrivals), &transfer));
        self.lines.entry(peer).or_default().insert((gap, self.arrivals), transfer);
        self.arrivals += 1;
        if self.len() > MOST_TRANSFERS {
            self.shorten(MOST_TRANSFERS - MOST_TRANSFERS / 8);
        }
    }

    pub fn drop_all_of(&mut self, peer: ValidatorId) {
        for (place, offered) in self.lines.remove(&peer).unwrap_or_default() {
            self.bids.remove(&bid(peer, place, &offered));
        }
    }

    /// About `count` transfers, each with its peer.
    pub fn take(&mut self, count: usize) -> (Vec<ValidatorId>, Vec<Offered>) {
        let (share, mut taken) = ((count / 4).div_ceil(self.lines.len().max(1)), Vec::new());
        for (&peer, line) in &mut self.lines {
            for (place, offered) in std::iter::from_fn(|| line.pop_first()).take(share) {
                self.bids.remove(&bid(peer, place, &offered));
                taken.push((peer, offered));
            }
        }
        let by_bid = count.saturating_sub(taken.len()).max(count / 2);
        for (_, _, place, peer) in std::iter::from_fn(|| self.bids.pop_first()).take(by_bid) {
            taken.extend(self.lines.get_mut(&peer).and_then(|line| Some((peer, line.remove(&place)?))));
        }
        self.lines.retain(|_, line| !line.is_empty());
        taken.sort_by_key(|&(peer, _)| peer);
        taken.into_iter().unzip()
    }

    /// Cuts the longest lines to one length, so that at most `room` transfers are left.
    fn shorten(&mut self, mut room: usize) {
        let mut lines: Vec<_> = self.lines.iter_mut().collect();
        lines.sort_by_key(|(_, line)| line.len());
        for (left, (&peer, line)) in (1..=lines.len()).rev().zip(lines) {
            while line.len() > room / left
                && let Some((place, offered)) = line.pop_last()
            {
                self.bids.remove(&bid(peer, place, &offered));
            }
            room -= line.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has a peer send transfers with these gaps, which are also their nonces.
    fn offer(unchecked: &mut Unchecked, peer: u16, gaps: impl Iterator<Item = u64>) {
        offer_paying(unchecked, peer, gaps, 1);
    }

    fn offer_paying(unchecked: &mut Unchecked, peer: u16, gaps: impl Iterator<Item = u64>, fee: u64) {
        let mut signed =
            <SignedTransfer as borsh::BorshDeserialize>::deserialize(&mut &[0; 256][..]).unwrap();
        for gap in gaps {
            (signed.transfer.nonce, signed.transfer.fee) = (gap, fee);
            unchecked.push(ValidatorId(peer), gap, (signed, Time(0)));
        }
    }

    fn take(unchecked: &mut Unchecked, count: usize) -> Vec<(u16, u64)> {
        let (peers, transfers) = unchecked.take(count);
        peers.iter().zip(transfers).map(|(peer, (signed, _))| (peer.0, signed.transfer.nonce)).collect()
    }

    #[test]
    fn each_peers_narrowest_gaps_are_checked_first() {
        let mut unchecked = Unchecked::default();
        offer(&mut unchecked, 1, [900, 901, 2, 0].into_iter());
        offer(&mut unchecked, 2, [902, 3, 1].into_iter());
        assert_eq!(take(&mut unchecked, 4), [(1, 0), (1, 2), (2, 1), (2, 3)]);
        assert_eq!(unchecked.len(), 3);
    }

    #[test]
    fn a_busy_wallet_that_pays_more_gets_most_of_a_batch_and_every_peer_gets_some() {
        let mut unchecked = Unchecked::default();
        (0..16).for_each(|peer| offer(&mut unchecked, peer, std::iter::repeat_n(0, 1_000)));
        offer_paying(&mut unchecked, 3, 1..2_000, 2);
        let taken = take(&mut unchecked, 1_024);
        assert!(taken.iter().map(|&(_, nonce)| nonce).filter(|&nonce| nonce > 0).eq(1..=768));
        assert!((0..16).all(|peer| taken.iter().filter(|&&it| it == (peer, 0)).count() == 16));
    }

    #[test]
    fn a_backlog_loses_only_its_far_end_however_late_a_peer_comes() {
        let mut unchecked = Unchecked::default();
        (0..100).for_each(|peer| offer(&mut unchecked, peer, (u64::from(peer)..100_000).step_by(100)));
        assert!(unchecked.len() <= MOST_TRANSFERS);
        let mut nonces: Vec<_> = take(&mut unchecked, 50_000).into_iter().map(|(_, nonce)| nonce).collect();
        nonces.sort_unstable();
        assert!(nonces.into_iter().eq(0..50_000), "a gap makes all that follows it useless");
    }

    #[test]
    fn floods_displace_only_each_other() {
        let mut unchecked = Unchecked::default();
        offer(&mut unchecked, 0, 5_000..5_100);
        (1..400).for_each(|peer| offer(&mut unchecked, peer, std::iter::repeat_n(0, 1_000)));
        assert!(unchecked.len() <= MOST_TRANSFERS);
        assert_eq!(take(&mut unchecked, usize::MAX).iter().filter(|(peer, _)| *peer == 0).count(), 100);
        assert!(unchecked.is_empty());
    }
}
