//! When to call another node, and which. There is no IO here, so the lab's clients run the same code.
//!
//! A node can freeze, or say "pending" and do nothing, and neither is a lie that can be caught. Sending
//! a transfer twice is harmless. So a client calls another node as soon as a working one would have
//! answered, and goes on listening to the first. Nodes are numbered by their place in the client's list.
//!
//! When the chain itself is slow, more calls only add load and scatter a wallet's nonces. So a home that has served a
//! client well keeps its late transfers for a while, and only a few *probes* go elsewhere. If those are paid and nothing
//! else is, the home was at fault. Until then the client is *calm:* it gives further nodes their whole time, and does not
//! blame one for a transfer that was already late when it came.

use std::ops::RangeInclusive;

use tessel_protocol::{Chain, Time};

/// However short the slots, a round trip takes time.
const MIN_SILENCE_MS: u64 = 500;
const MIN_HURRIED_MS: u64 = 400;
/// Patience grows up to this factor, so that a stalled chain is not flooded with what it already holds.
const MAX_GROWTH: u64 = 4;
/// A third of the nodes may say "pending" and do nothing, and it takes five to leave under one transfer in a hundred with
/// only those. So once one has had its time, the next three to say that get this part of it.
const HURRIED_HOLDERS: RangeInclusive<u32> = 2..=4;
const HURRIED_PART: u64 = 4;
/// A client that has seen prompt receipts expects them, and asks another node sooner. Each moves its patience down by the
/// first of these, and each late one up by the second, so that one transfer in ten at most is sent twice for that.
const HASTE_STEP_MS: u64 = 2;
const CALM_STEP_MS: u64 = 9 * HASTE_STEP_MS;
/// Each receipt that the home brings unaided earns it one, and each probe that is paid halves what it has. From the first
/// of these it is trusted, so two rounds of probes expose any home.
const TRUSTED_CREDIT: u32 = 8;
const MOST_CREDIT: u32 = 64;
const MOST_PROBES: u32 = 2;
/// So many calls may be turned away by a node that is behind. Then any node must do, since all may be.
const CHOOSY_CALLS: usize = 2;

/// The code of that refusal.
pub const BEHIND: &str = "behind";

/// Whether a call, after so many `earlier` ones for its transfer, asks to be refused by a node that is behind.
pub fn is_choosy(earlier: usize, nodes: usize) -> bool {
    earlier < CHOOSY_CALLS && earlier + 1 < nodes
}

/// How long after calling a node to call another too. Only the genesis bounds it, so no node can stretch it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Patience {
    /// While the node has said nothing. One that works answers at once, and this is two round trips across the Earth.
    pub silent_ms: u64,
    /// Once it has said "pending": the gap between two blocks, and the time to finalize one.
    pub pending_ms: u64,
    /// The least that prompt receipts bring that down to.
    pub prompt_ms: u64,
    /// The longest pause after a node has failed.
    pub pause_ms: u64,
}

impl Patience {
    pub fn of(chain: &Chain) -> Self {
        Self::new(chain.slot_ms(), chain.beats_per_slot().into())
    }

    pub fn new(slot_ms: u64, blocks_per_slot: u64) -> Self {
        let silent_ms = (3 * slot_ms / 20).max(MIN_SILENCE_MS);
        // However short the beats, a round around the world takes a good part of a second.
        let pending_ms = (slot_ms / blocks_per_slot.min(4) + 3 * slot_ms / 16).max(silent_ms);
        let prompt_ms = (slot_ms / blocks_per_slot + slot_ms / 5).clamp(silent_ms, pending_ms);
        Self { silent_ms, pending_ms, prompt_ms, pause_ms: slot_ms / 2 }
    }

    /// What is left of `pending_ms` for a node that is hurried.
    pub fn hurried_ms(&self) -> u64 {
        (self.pending_ms / HURRIED_PART).max(MIN_HURRIED_MS)
    }
}

/// What a client remembers between calls. It keeps to its home node until that lets it down, and then
/// moves to the other with the best record.
#[derive(Debug, Clone)]
pub struct Roster {
    /// How often in a row each node has lost its place as the home.
    strikes: Vec<u32>,
    home: usize,
    /// How much less than [`Patience::pending_ms`] the first node to take a transfer gets.
    haste_ms: u64,
    /// A new home inherits it, or a client that moved while the chain was slow would never settle.
    credit: u32,
    /// How many of the home's transfers are being probed.
    probes: u32,
}

impl Roster {
    pub fn new(nodes: usize) -> Self {
        Self { strikes: vec![0; nodes], home: 0, haste_ms: 0, credit: 0, probes: 0 }
    }

    pub fn home(&self) -> usize {
        self.home
    }

    /// For a home that answers, and is behind.
    pub(crate) fn move_to(&mut self, node: usize) {
        self.let_down(self.home);
        self.home = node;
    }

    /// The home, or else the node with the fewest strikes that comes soonest after it.
    fn best(&self, is_wanted: impl Fn(usize) -> bool) -> Option<usize> {
        let nodes = (self.home..self.strikes.len()).chain(0..self.home).filter(|&node| is_wanted(node));
        nodes.min_by_key(|&node| (node != self.home, self.strikes[node]))
    }

    /// Only the home is struck, so all the calls that one slow block delays count once. It always loses
    /// its place, or a node could keep it by serving one call in a hundred.
    fn let_down(&mut self, node: usize) {
        if node == self.home {
            self.strikes[node] = self.strikes[node].saturating_add(1);
            self.home = self.best(|other| other != node).unwrap_or(node);
            self.probes = 0;
        }
    }
}

/// What a node has done with a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    Pending,
    /// It gave a verified answer.
    Served,
    /// It could not be reached, refused or lied.
    Failed,
}

/// One request, from its first node until it is answered.
#[derive(Debug, Clone)]
pub struct Failover {
    /// The node that was called last, and when.
    node: usize,
    called: Time,
    /// The other nodes that were called, the longest ago first.
    earlier: Vec<usize>,
    extra_calls: u32,
    /// How many calls have been answered with "pending", and whether the last is one.
    holders: u32,
    is_held: bool,
    has_failed: bool,
    /// When the first of those has had all its time.
    overdue: Time,
    wake: Time,
    lateness: Lateness,
    /// When it was last late, the client put that down to the chain.
    is_calm: bool,
}

/// What a client has done about a transfer that is late at a trusted home.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Lateness {
    None,
    Borne,
    Probed { home: usize },
}

impl Failover {
    /// `node` has just been called.
    pub fn new(node: usize, now: Time, patience: &Patience) -> Self {
        Self {
            node,
            called: now,
            earlier: Vec::new(),
            extra_calls: 0,
            holders: 0,
            is_held: false,
            has_failed: false,
            overdue: now,
            wake: now + patience.silent_ms,
            lateness: Lateness::None,
            is_calm: false,
        }
    }

    /// The node that was called last.
    pub fn node(&self) -> usize {
        self.node
    }

    pub fn extra_calls(&self) -> u32 {
        self.extra_calls
    }

    /// When it is time for [`Self::bears_with_home`], and then [`Self::call_another`].
    pub fn wake(&self) -> Time {
        self.wake
    }

    /// Only the node that was called last counts. One that sat on a transfer can be the first with the
    /// receipt that another has earned.
    pub fn hear(&mut self, now: Time, node: usize, heard: Heard, patience: &Patience, roster: &mut Roster) {
        if heard == Heard::Served && self.lateness == (Lateness::Probed { home: roster.home }) {
            (roster.credit, roster.probes) = (roster.credit / 2, roster.probes.saturating_sub(1));
        }
        match heard {
            _ if node != self.node => {}
            Heard::Pending if self.is_held && self.lateness == Lateness::Borne => {}
            Heard::Pending => {
                self.holders += u32::from(!std::mem::replace(&mut self.is_held, true));
                let whole = self.called + patience.pending_ms * self.growth();
                (self.wake, self.overdue) = match self.holders {
                    1 => (whole - roster.haste_ms, whole),
                    holders if HURRIED_HOLDERS.contains(&holders) && !self.is_calm => {
                        (self.overdue.max(self.called + patience.hurried_ms()), self.overdue)
                    }
                    _ => (whole, self.overdue),
                };
            }
            Heard::Served => {
                roster.strikes[node] = 0;
                if self.is_with_first_holder() {
                    roster.credit = match self.lateness {
                        _ if !self.is_at_home(roster) => roster.credit,
                        // It was late, and needed no help.
                        Lateness::Borne => MOST_CREDIT,
                        _ => MOST_CREDIT.min(roster.credit + 1),
                    };
                    // A caller that had no other node to call, or chose to call none, has waited too long all the same.
                    roster.haste_ms = match now <= self.wake && self.lateness == Lateness::None {
                        true => (roster.haste_ms + HASTE_STEP_MS)
                            .min(patience.pending_ms.saturating_sub(patience.prompt_ms)),
                        false => roster.haste_ms.saturating_sub(CALM_STEP_MS),
                    };
                }
            }
            // If the first few choices all fail, every node may, so the client slows down.
            Heard::Failed => {
                self.has_failed = true;
                self.wake = now + (12 * ((1 << self.extra_calls.min(16)) - 1)).min(patience.pause_ms)
            }
        }
    }

    /// Whether to leave a late transfer with the home until the next [`Self::wake`]. No home keeps one for longer than
    /// the greatest patience, however many others it serves.
    pub fn bears_with_home(&mut self, now: Time, patience: &Patience, roster: &mut Roster) -> bool {
        let until = self.called + patience.pending_ms * MAX_GROWTH;
        let is_probe = matches!(self.lateness, Lateness::Probed { .. });
        self.is_calm = roster.credit >= TRUSTED_CREDIT && self.is_held && !self.has_failed && !is_probe;
        if !(self.is_calm && self.is_at_home(roster) && now < until) {
            return false;
        }
        if roster.probes < MOST_PROBES {
            (self.lateness, roster.probes) = (Lateness::Probed { home: self.node }, roster.probes + 1);
            self.is_calm = false;
            return false;
        }
        (self.lateness, self.wake) = (Lateness::Borne, until.min(now + patience.hurried_ms()));
        true
    }

    /// The node to call now, if any is free: the best that was not called yet, or else the one called
    /// longest ago.
    pub fn call_another(
        &mut self,
        now: Time,
        is_free: impl Fn(usize) -> bool,
        patience: &Patience,
        roster: &mut Roster,
    ) -> Option<usize> {
        let is_excused = self.is_calm && self.holders > 1;
        if !is_excused && self.lateness != (Lateness::Probed { home: self.node }) {
            roster.let_down(self.node);
        }
        if self.is_with_first_holder() {
            roster.haste_ms = roster.haste_ms.saturating_sub(CALM_STEP_MS);
        }
        let called = || self.earlier.iter().copied().chain([self.node]);
        let fresh = roster.best(|node| is_free(node) && called().all(|other| other != node));
        let next = fresh.or_else(|| called().find(|&node| is_free(node)))?;
        self.earlier.push(self.node);
        self.earlier.retain(|&node| node != next);
        (self.node, self.called, self.extra_calls) = (next, now, self.extra_calls.saturating_add(1));
        (self.wake, self.is_held) = (now + patience.silent_ms * self.growth(), false);
        Some(next)
    }

    /// The home holds it, and nobody else has been called.
    fn is_at_home(&self, roster: &Roster) -> bool {
        self.is_held && !self.has_failed && self.extra_calls == 0 && self.node == roster.home
    }

    fn is_with_first_holder(&self) -> bool {
        self.is_held && self.holders == 1
    }

    fn growth(&self) -> u64 {
        u64::from(self.extra_calls).saturating_sub(1).clamp(1, MAX_GROWTH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nodes that one payment calls and when, if all but those that `work` say "pending" and no more.
    fn pay(roster: &mut Roster, works: impl Fn(usize) -> bool) -> Vec<(usize, u64)> {
        let patience = Patience::new(4_000, 4);
        let mut call = Failover::new(roster.home(), Time(0), &patience);
        let mut calls = vec![(call.node(), 0)];
        while !works(call.node()) && calls.len() < 8 {
            call.hear(call.called, call.node(), Heard::Pending, &patience, roster);
            let now = call.wake();
            calls.push((call.call_another(now, |_| true, &patience, roster).unwrap(), now.0));
        }
        // The idle first node is the quickest with the receipt.
        for node in [calls[0].0, call.node()].into_iter().filter(|_| works(calls.last().unwrap().0)) {
            call.hear(call.called, node, Heard::Served, &patience, roster);
        }
        calls
    }

    #[test]
    fn idle_nodes_delay_one_payment_and_are_then_left_alone() {
        let mut roster = Roster::new(4);
        assert_eq!(pay(&mut roster, |node| node >= 2), [(0, 0), (1, 1_750), (2, 2_187)]);
        assert_eq!(pay(&mut roster, |node| node >= 2), [(2, 0)]);
        assert_eq!(roster.strikes, [1, 1, 0, 0]);
    }

    #[test]
    fn a_stalled_chain_is_called_node_by_node_and_less_and_less_often() {
        let (nodes, times): (Vec<_>, Vec<_>) = pay(&mut Roster::new(3), |_| false).into_iter().unzip();
        assert_eq!(nodes, [0, 1, 2, 0, 1, 2, 0, 1]);
        assert_eq!(times, [0, 1_750, 2_187, 2_624, 3_061, 8_311, 15_311, 22_311]);
    }

    #[test]
    fn the_first_node_to_take_a_transfer_has_all_its_time_however_many_failed_before() {
        let (patience, mut roster) = (Patience::new(4_000, 4), Roster::new(4));
        let mut call = Failover::new(0, Time(0), &patience);
        call.hear(Time(10), 0, Heard::Failed, &patience, &mut roster);
        assert_eq!(call.call_another(call.wake(), |_| true, &patience, &mut roster), Some(1));
        (0..2).for_each(|_| call.hear(Time(20), 1, Heard::Pending, &patience, &mut roster));
        assert_eq!(call.wake(), Time(1_760));
    }

    /// For each of these waits at whichever node is first, when a second was called, if one was.
    fn second_calls(roster: &mut Roster, waits: impl Iterator<Item = u64>) -> Vec<u64> {
        let patience = Patience::new(4_000, 20);
        let pay = |wait| {
            let (first, mut call) = (roster.home(), Failover::new(roster.home(), Time(0), &patience));
            call.hear(Time(0), first, Heard::Pending, &patience, roster);
            let second = Some(call.wake()).filter(|&wake| wake < Time(wait));
            if let Some(node) = second.and_then(|now| call.call_another(now, |_| true, &patience, roster)) {
                call.hear(call.called, node, Heard::Pending, &patience, roster);
                assert!(call.wake() >= Time(1_750), "a third is called no sooner than a second ever was");
            }
            call.hear(Time(wait), first, Heard::Served, &patience, roster);
            second.map(|it| it.0)
        };
        waits.filter_map(pay).collect()
    }

    #[test]
    fn prompt_receipts_bring_the_second_call_forward_and_a_slow_chain_puts_it_off_again() {
        let mut roster = Roster::new(4);
        assert_eq!(
            second_calls(&mut roster, [1_500].into_iter().chain([900; 1_000]).chain([1_500])),
            [1_000]
        );
        let slow = second_calls(&mut roster, (0..10_000).map(|payment| 1_100 + payment * 37 % 500));
        assert!(slow.len() < 1_100, "{} of 10,000", slow.len());
        let stalled = second_calls(&mut roster, [9_000; 100].into_iter());
        assert_eq!(stalled.last(), Some(&1_750));
    }

    #[test]
    fn a_late_receipt_counts_as_late_though_no_other_node_was_called() {
        let (patience, mut roster) = (Patience::new(4_000, 20), Roster { haste_ms: 750, ..Roster::new(4) });
        let mut call = Failover::new(0, Time(0), &patience);
        call.hear(Time(0), 0, Heard::Pending, &patience, &mut roster);
        call.hear(Time(1_200), 0, Heard::Served, &patience, &mut roster);
        assert_eq!(roster.haste_ms, 750 - CALM_STEP_MS);
    }

    /// A home serves a hundred payments, and then takes a hundred that are paid by `paid_at` or 0.7 s after a second node
    /// has them. Returns how many calls those took beyond their first, when the last was paid, and the home.
    fn late_payments(paid_at: u64) -> (u32, u64, usize) {
        let (patience, mut roster) = (Patience::new(4_000, 4), Roster::new(4));
        for _ in 0..100 {
            let mut call = Failover::new(0, Time(0), &patience);
            [Heard::Pending, Heard::Served]
                .into_iter()
                .for_each(|it| call.hear(Time(0), 0, it, &patience, &mut roster));
        }
        let mut open = vec![(Failover::new(0, Time(0), &patience), paid_at); 100];
        open.iter_mut().for_each(|(call, _)| call.hear(Time(0), 0, Heard::Pending, &patience, &mut roster));
        let (mut calls, mut now) = (0, Time(0));
        while !open.is_empty() {
            now = now + 1;
            for (mut call, _) in open.extract_if(.., |(_, paid_at)| *paid_at <= now.0) {
                call.hear(now, 0, Heard::Served, &patience, &mut roster);
            }
            for (call, paid) in open.iter_mut().filter(|(call, _)| call.wake() <= now) {
                if !call.bears_with_home(now, &patience, &mut roster) {
                    let node = call.call_another(now, |_| true, &patience, &mut roster).unwrap();
                    call.hear(now, node, Heard::Pending, &patience, &mut roster);
                    calls += 1;
                    *paid = if paid_at == u64::MAX { (now.0 + 700).min(*paid) } else { paid_at };
                }
            }
        }
        (calls, now.0, roster.home())
    }

    #[test]
    fn b1531_a_slow_chain_makes_a_busy_client_probe_and_not_move() {
        assert_eq!(late_payments(6_000), (8, 6_000, 0));
    }

    #[test]
    fn b1541_a_client_that_has_left_a_slow_chains_home_stays_at_the_next_one() {
        let (calls, _, home) = late_payments(8_500);
        assert_eq!((calls, home), (2 * 5 + 98, 1));
    }

    #[test]
    fn a_trusted_home_that_stops_working_is_left_after_two_rounds_of_probes() {
        let (_, last_ms, home) = late_payments(u64::MAX);
        assert!(last_ms < 4_500 && home != 0, "{last_ms} ms, {home}");
        assert_ne!(late_payments(7_500).2, 0, "trust does not outlast the greatest patience");
    }

    #[test]
    fn slow_blocks_do_not_keep_bringing_a_client_back_to_a_dead_node() {
        let (mut roster, mut visits) = (Roster::new(4), 0);
        for _slow_block in 0..20 {
            let home = roster.home();
            match home {
                1 => visits += 1,
                _ => drop(pay(&mut roster, |_| true)),
            }
            (0..100).for_each(|_call| roster.let_down(home));
        }
        assert_eq!(visits, 2);
    }
}
