//! Forwarded transfers that wait for a proposer to check their signatures.
//!
//! After a lost slot there are more than it can check in time. A busy wallet's nonces come through
//! every node, and each is of use only if all before it are checked too. So each peer's transfers wait
//! by their [`Standing`] and then their *nonce gaps*, a gap being how many of the sender's nonces must be paid
//! first, and when room is short the last go. Nothing here is known to be genuine, so what one
//! peer sends never displaces what a peer with less has sent.
//!
//! A quarter of each batch is drawn evenly from all peers. Half of the rest is for earned transfers, by fee
//! and age, as the block will take them. Any other fee is a mere claim. However high, it buys its peer
//! only an equal turn at the other half. What one kind leaves goes to the next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use tessel_protocol::{Address, SignedTransfer, Time, Transfer, ValidatorId};

/// The most that wait, from one peer and in all.
const MOST_TRANSFERS_PER_PEER: usize = 16_384;
const MOST_TRANSFERS: usize = 65_536;

/// What speaks for a transfer. The lesser comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It is within its sender's credit, and the first with its nonce.
    Earned,
    /// Its peer expects it to run, and it offers more than the crowd pays.
    Dear,
    /// Its peer expects it to run.
    Due,
    Far,
}

/// A transfer, and since when it is said to have waited.
type Offered = (SignedTransfer, Time);
/// By standing, nonce gap and arrival.
type Place = (Standing, u64, u64);
/// By fee, age, and the place in some peer's line.
type Bid = (Reverse<u64>, Time, Place, ValidatorId);
type Batch = Vec<(ValidatorId, Offered)>;

fn bid(peer: ValidatorId, place: Place, (signed, since): &Offered) -> Bid {
    (Reverse(signed.transfer.fee), *since, place, peer)
}

#[derive(Default)]
pub struct Unchecked {
    lines: BTreeMap<ValidatorId, BTreeMap<Place, Offered>>,
    len: usize,
    arrivals: u64,
    /// Those of the earned transfers.
    bids: BTreeSet<Bid>,
    nonces: HashSet<(Address, u64)>,
    /// For each standing, the peer that last had a turn. There may be more peers than a batch has places.
    served: BTreeMap<Standing, ValidatorId>,
}

impl Unchecked {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn has_room(&self, peer: ValidatorId, count: usize) -> bool {
        self.lines.get(&peer).map_or(0, BTreeMap::len) + count <= MOST_TRANSFERS_PER_PEER
    }

    pub fn has_earned_rival(&self, transfer: &Transfer) -> bool {
        self.nonces.contains(&(transfer.from, transfer.nonce))
    }

    pub fn push(&mut self, peer: ValidatorId, standing: Standing, gap: u64, offered: Offered) {
        let place = (standing, gap, self.arrivals);
        if standing == Standing::Earned {
            self.bids.insert(bid(peer, place, &offered));
            self.nonces.insert((offered.0.transfer.from, offered.0.transfer.nonce));
        }
        self.lines.entry(peer).or_default().insert(place, offered);
        (self.len, self.arrivals) = (self.len + 1, self.arrivals + 1);
        if self.len > MOST_TRANSFERS {
            self.shorten(MOST_TRANSFERS - MOST_TRANSFERS / 8);
        }
    }

    pub fn drop_all_of(&mut self, peer: ValidatorId) {
        self.cut(peer, 0);
    }

    /// About `count` transfers, each with its peer.
    pub fn take(&mut self, count: usize) -> (Vec<ValidatorId>, Vec<Offered>) {
        let (share, mut batch) = ((count / 4).div_ceil(self.lines.len().max(1)), Batch::new());
        for peer in Vec::from_iter(self.lines.keys().copied()) {
            let firsts = Vec::from_iter(self.lines[&peer].keys().take(share).copied());
            batch.extend(firsts.into_iter().filter_map(|place| self.remove(peer, place)));
        }
        let rest = count.saturating_sub(batch.len()).max(count / 2);
        let (half, full) = (batch.len() + rest / 2, batch.len() + rest);
        self.take_by_bid(&mut batch, half);
        self.take_in_turn(Standing::Dear, &mut batch, full);
        self.take_by_bid(&mut batch, full);
        self.take_in_turn(Standing::Due, &mut batch, full);
        self.take_in_turn(Standing::Far, &mut batch, full);
        batch.sort_by_key(|&(peer, _)| peer);
        batch.into_iter().unzip()
    }

    fn take_by_bid(&mut self, batch: &mut Batch, full: usize) {
        while batch.len() < full
            && let Some((.., place, peer)) = self.bids.pop_first()
        {
            batch.extend(self.remove(peer, place));
        }
    }

    fn take_in_turn(&mut self, standing: Standing, batch: &mut Batch, full: usize) {
        let mut turns: VecDeque<_> = self.lines.keys().copied().collect();
        turns.rotate_left(turns.partition_point(|peer| Some(peer) <= self.served.get(&standing)));
        while batch.len() < full
            && let Some(peer) = turns.pop_front()
        {
            let first = self.lines.get(&peer).and_then(|line| line.range((standing, 0, 0)..).next());
            if let Some((&place, _)) = first.filter(|(place, _)| place.0 == standing) {
                batch.extend(self.remove(peer, place));
                self.served.insert(standing, peer);
                turns.push_back(peer);
            }
        }
    }

    fn remove(&mut self, peer: ValidatorId, place: Place) -> Option<(ValidatorId, Offered)> {
        let line = self.lines.get_mut(&peer)?;
        let offered = line.remove(&place)?;
        if line.is_empty() {
            self.lines.remove(&peer);
        }
        if place.0 == Standing::Earned {
            self.bids.remove(&bid(peer, place, &offered));
            self.nonces.remove(&(offered.0.transfer.from, offered.0.transfer.nonce));
        }
        self.len -= 1;
        Some((peer, offered))
    }

    /// Drops the end of a peer's line.
    fn cut(&mut self, peer: ValidatorId, length: usize) {
        while let Some(line) = self.lines.get(&peer).filter(|line| line.len() > length)
            && let Some((&place, _)) = line.last_key_value()
        {
            self.remove(peer, place);
        }
    }

    /// Cuts the longest lines to one length, so that at most `room` transfers are left. Earned ones are cut only
    /// if they fill half of it: among 1,200 peers an equal share would be no use to a busy wallet.
    fn shorten(&mut self, room: usize) {
        let spares_earned = self.bids.len() <= room / 2;
        let measure = |(&peer, line): (&ValidatorId, &BTreeMap<Place, Offered>)| {
            let spared = if spares_earned { line.range(..(Standing::Dear, 0, 0)).count() } else { 0 };
            (line.len() - spared, spared, peer)
        };
        let mut lines: Vec<_> = self.lines.iter().map(measure).collect();
        lines.sort_unstable();
        let mut room = room - lines.iter().map(|&(_, spared, _)| spared).sum::<usize>();
        for (left, (length, spared, peer)) in (1..=lines.len()).rev().zip(lines) {
            let kept = length.min(room / left);
            self.cut(peer, spared + kept);
            room -= kept;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STANDINGS: [Standing; 4] = [Standing::Earned, Standing::Dear, Standing::Due, Standing::Far];

    /// Has a peer send transfers with these gaps, which are also their nonces.
    fn offer(unchecked: &mut Unchecked, peer: u16, gaps: impl Iterator<Item = u64>) {
        offer_paying(unchecked, peer, gaps, 1);
    }

    fn offer_paying(unchecked: &mut Unchecked, peer: u16, gaps: impl Iterator<Item = u64>, fee: u64) {
        offer_as(unchecked, peer, Standing::Earned, gaps, fee);
    }

    fn offer_as(
        unchecked: &mut Unchecked,
        peer: u16,
        standing: Standing,
        gaps: impl Iterator<Item = u64>,
        fee: u64,
    ) {
        let mut signed =
            <SignedTransfer as borsh::BorshDeserialize>::deserialize(&mut &[0; 256][..]).unwrap();
        for gap in gaps {
            (signed.transfer.nonce, signed.transfer.fee) = (gap, fee);
            unchecked.push(ValidatorId(peer), standing, gap, (signed, Time(0)));
        }
    }

    fn take(unchecked: &mut Unchecked, count: usize) -> Vec<(u16, u64)> {
        let (peers, transfers) = unchecked.take(count);
        peers.iter().zip(transfers).map(|(peer, (signed, _))| (peer.0, signed.transfer.nonce)).collect()
    }

    #[test]
    fn each_peers_narrowest_gaps_are_checked_first() {
        for standing in STANDINGS {
            let mut unchecked = Unchecked::default();
            offer_as(&mut unchecked, 1, standing, [900, 901, 2, 0].into_iter(), 1);
            offer_as(&mut unchecked, 2, standing, [902, 3, 1].into_iter(), 1);
            assert_eq!(take(&mut unchecked, 4), [(1, 0), (1, 2), (2, 1), (2, 3)], "{standing:?}");
            assert_eq!(unchecked.len(), 3);
        }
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
        for standing in STANDINGS {
            let mut unchecked = Unchecked::default();
            for peer in 0..100 {
                offer_as(&mut unchecked, peer, standing, (u64::from(peer)..100_000).step_by(100), 1);
            }
            assert!(unchecked.len() <= MOST_TRANSFERS);
            let mut nonces = Vec::from_iter(take(&mut unchecked, 50_000).into_iter().map(|(_, nonce)| nonce));
            nonces.sort_unstable();
            assert!(
                nonces.into_iter().eq(0..50_000),
                "{standing:?}: a gap makes all that follows it useless"
            );
        }
    }

    #[test]
    fn a_claimed_fee_buys_an_equal_turn_among_claimants_however_many_they_are() {
        let mut unchecked = Unchecked::default();
        (0..1_000).for_each(|peer| offer_as(&mut unchecked, peer, Standing::Dear, 1..50, u64::MAX));
        offer_as(&mut unchecked, 1_000, Standing::Dear, 1..50, 2);
        let taken: Vec<_> = (0..10).flat_map(|_| take(&mut unchecked, 1_024)).collect();
        assert!((0..=1_000).all(|peer| (15..=16).contains(&taken.iter().filter(|it| it.0 == peer).count())));
    }

    #[test]
    fn claims_leave_what_is_earned_its_room_and_its_part_of_each_batch() {
        let mut unchecked = Unchecked::default();
        offer(&mut unchecked, 0, 0..2_000);
        (1..1_200).for_each(|peer| offer_as(&mut unchecked, peer, Standing::Dear, 1..100, u64::MAX));
        let taken = (0..8).flat_map(|_| take(&mut unchecked, 1_024));
        assert!(taken.filter(|it| it.0 == 0).map(|it| it.1).eq(0..2_000));
    }

    #[test]
    fn floods_displace_only_each_other() {
        for (honest, flood) in STANDINGS.into_iter().flat_map(|it| STANDINGS.map(|flood| (it, flood))) {
            let mut unchecked = Unchecked::default();
            offer_as(&mut unchecked, 0, honest, 5_000..5_100, 1);
            (1..400).for_each(|peer| offer_as(&mut unchecked, peer, flood, std::iter::repeat_n(0, 1_000), 1));
            assert!(unchecked.len() <= MOST_TRANSFERS);
            let kept = take(&mut unchecked, usize::MAX).iter().filter(|(peer, _)| *peer == 0).count();
            assert_eq!(kept, 100, "{honest:?} beside {flood:?}");
            assert!(unchecked.is_empty());
        }
    }
}
