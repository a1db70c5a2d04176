//! How long a packet each path takes.
//!
//! A datagram costs both ends much the same whatever its length. So while shards go to a peer, padded probes go there now
//! and then, as long as this host's own route allows. Shards leave whole for as long as probes of their length come back.
//! Votes, answers and repairs never count on that, so a path that has narrowed costs only shards, and only until the next probe.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Budget, MAX_SHORT_MESSAGE_BYTES, PACKET_OVERHEAD_BYTES, Width};

/// The next trial follows after this, and up to half as long again.
const TRIAL_GAP: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(1);
/// Probes leave beside the outbox's pace. All of them together take 9 Mbit/s at most.
const TRIAL_COST: Duration = Duration::from_millis(5);
const TRIAL_BURST: Duration = Duration::from_millis(100);

/// The longest packets that a path is known to take.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Mtu {
    /// 1,280 bytes, which every path is taken to.
    #[default]
    Tunnel,
    /// 1,500 bytes, as most of the Internet does.
    Ethernet,
    /// 3,883 bytes, as within one cloud or data centre.
    Jumbo,
}

impl Mtu {
    /// The longest message that is one datagram.
    pub const fn message_bytes(self) -> usize {
        match self {
            Self::Tunnel => Width::Narrow.whole_bytes(),
            Self::Ethernet => MAX_SHORT_MESSAGE_BYTES,
            Self::Jumbo => 3_800,
        }
    }

    /// The longest that over two thirds of `among` paths take, of which these are the known ones.
    pub fn of_most(known: impl Iterator<Item = Self>, among: usize) -> Self {
        let mut counts = [0; 3];
        known.for_each(|mtu| counts[mtu as usize] += 1);
        let is_usual = |mtu: &Self| 3 * counts[*mtu as usize..].iter().sum::<usize>() > 2 * among;
        [Self::Jumbo, Self::Ethernet].into_iter().find(is_usual).unwrap_or_default()
    }
}

/// The last probes of one path.
pub(super) struct Trial {
    /// A probe's token is this, plus the number of its [`Mtu`].
    token: u64,
    next: Instant,
    /// Until when the path counts as taking each.
    ethernet_until: Instant,
    jumbo_until: Instant,
}

/// What all trials share.
pub(super) fn allowance(now: Instant) -> Budget {
    Budget::new(TRIAL_BURST, now)
}

impl Trial {
    pub fn new(now: Instant) -> Self {
        Self { token: tessel_protocol::new_secret(), next: now, ethernet_until: now, jumbo_until: now }
    }

    /// The probes to send, if a trial is due and `all` has room for it. The kernel would fragment one that is longer
    /// than `route_bytes`, and it would then pass for whole.
    pub fn begin(
        &mut self,
        all: &mut Budget,
        route_bytes: impl FnOnce() -> usize,
        now: Instant,
    ) -> Vec<(Mtu, u64)> {
        if now < self.next || !all.try_spend(TRIAL_COST, now) {
            return Vec::new();
        }
        let (least, route_bytes) = (self.mtu(now), route_bytes());
        (self.token, self.next) =
            (tessel_protocol::new_secret(), now + TRIAL_GAP.mul_f32(rand::random_range(1.0..1.5)));
        [&mut self.ethernet_until, &mut self.jumbo_until]
            .into_iter()
            .for_each(|it| *it = (now + PATIENCE).min(*it));
        let fits = |mtu: &Mtu| *mtu >= least && mtu.message_bytes() + PACKET_OVERHEAD_BYTES < route_bytes;
        [Mtu::Ethernet, Mtu::Jumbo].into_iter().filter(fits).map(|mtu| (mtu, self.token_of(mtu))).collect()
    }

    fn token_of(&self, mtu: Mtu) -> u64 {
        self.token.wrapping_add(mtu as u64)
    }

    /// A path that is seldom used keeps its width for a while without a probe.
    pub fn on_echo(&mut self, token: u64) {
        if token == self.token_of(Mtu::Ethernet) {
            self.ethernet_until = self.next + TRIAL_GAP;
        } else if token == self.token_of(Mtu::Jumbo) {
            self.jumbo_until = self.next + TRIAL_GAP;
        }
    }

    pub fn mtu(&self, now: Instant) -> Mtu {
        match (now < self.jumbo_until, now < self.ethernet_until) {
            (true, _) => Mtu::Jumbo,
            (false, true) => Mtu::Ethernet,
            (false, false) => Mtu::Tunnel,
        }
    }

    /// Whether shards have lately taken this path.
    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_wide_only_while_its_probes_come_back() {
        let mut now = Instant::now();
        let (mut trial, mut all) = (Trial::new(now), allowance(now));
        // The route's length, the path's, and how many probes leave.
        let paths = [
            (9_000, Mtu::Jumbo, 2),
            (9_000, Mtu::Jumbo, 1),
            (9_000, Mtu::Tunnel, 1),
            (9_000, Mtu::Ethernet, 2),
            (1_500, Mtu::Ethernet, 1),
            (1_499, Mtu::Tunnel, 0),
        ];
        for (route_bytes, path, count) in paths {
            let (before, old) = (trial.mtu(now), trial.token_of(Mtu::Jumbo));
            let probes = trial.begin(&mut all, || route_bytes, now);
            assert_eq!((probes.len(), trial.mtu(now)), (count, before));
            trial.on_echo(old);
            probes.into_iter().filter(|(mtu, _)| *mtu <= path).for_each(|(_, token)| trial.on_echo(token));
            assert_eq!(trial.mtu(now + PATIENCE), path);
            assert_eq!(trial.begin(&mut all, || route_bytes, now + TRIAL_GAP / 2), []);
            now += TRIAL_GAP * 3 / 2;
        }
    }

    #[test]
    fn the_first_shard_for_a_whole_group_brings_few_probes() {
        let now = Instant::now();
        let mut all = allowance(now);
        assert_eq!((0..500).flat_map(|_| Trial::new(now).begin(&mut all, || 1_500, now)).count(), 21);
    }
}
