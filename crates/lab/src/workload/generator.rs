//! The lab's own traffic: payments that can all succeed.
//!
//! Senders and recipients follow Zipf's law, each with a ranking of their own: of 400,000 wallets,
//! the busiest sends 7% of everything.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use rand_distr::Zipf;
use tessel_protocol::ValidatorId;

use super::Row;
use crate::scenario::{Load, Scenario, Traffic, ms};

/// One payment in so many opens a new wallet, with this amount. A sweep leaves enough for its fee.
const PAYMENTS_PER_DEPOSIT: u32 = 50;
const DEPOSIT_AMOUNT: u64 = 1_000;
const SWEPT_AMOUNT: u64 = 900;
/// New wallets are numbered from somewhere above this, by the seed, so that two loads on one chain share none.
const FIRST_NEW_WALLET: u32 = 1 << 30;
/// So often, the rows of the next stretch are all sent at once: in turn one wallet's payouts, and a sweep.
const BURST_GAP_MS: u32 = 10_000;
const BURST_MS: u32 = 250;
/// A new wallet is swept once its deposit is this old, and so final on a healthy chain.
const SWEPT_AFTER_MS: u32 = 15_000;

struct Generator {
    rng: Xoshiro256PlusPlus,
    zipf: Zipf<f64>,
    validators: u16,
    /// Wallets, by rank.
    senders: Vec<u32>,
    recipients: Vec<u32>,
    /// By a sender's rank.
    nonces: Vec<u64>,
    next_new: u32,
    /// The new wallets that are not swept yet, with when each was paid.
    deposits: VecDeque<(u32, u32)>,
}

pub(crate) fn generate(scenario: &Scenario, load: Load, seed: u64) -> impl Iterator<Item = Row> + use<> {
    let wallets = scenario.free_wallets().min(load.wallets);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let [senders, recipients] = [(); 2].map(|()| {
        let mut ranking: Vec<u32> = (0..wallets).collect();
        ranking.shuffle(&mut rng);
        ranking
    });
    let mut generator = Generator {
        next_new: FIRST_NEW_WALLET + rng.clone().random_range(0..FIRST_NEW_WALLET),
        rng,
        zipf: Zipf::new(f64::from(wallets), 1.0).expect("a valid scenario has wallets"),
        validators: scenario.validators as u16,
        senders,
        recipients,
        nonces: vec![0; wallets as usize],
        deposits: VecDeque::new(),
    };
    due_times(scenario, load).map(move |at_ms| match load.traffic {
        Traffic::Home => generator.at_home(at_ms),
        Traffic::Scattered => generator.scattered(at_ms),
    })
}

impl Generator {
    fn scattered(&mut self, at_ms: u32) -> Row {
        let sender = self.draw_rank();
        let row = self.payment(at_ms, sender);
        Row { node: ValidatorId(self.rng.random_range(0..self.validators)), ..row }
    }

    fn at_home(&mut self, at_ms: u32) -> Row {
        let (burst, into_ms) = (at_ms / BURST_GAP_MS, at_ms % BURST_GAP_MS);
        if burst > 0 && into_ms < BURST_MS {
            let (at_ms, rank) = (at_ms - into_ms, burst as usize % self.senders.len());
            if burst % 2 == 1 {
                return self.payment(at_ms, rank);
            }
            if let Some((_, from)) =
                self.deposits.pop_front_if(|&mut (paid, _)| paid + SWEPT_AFTER_MS <= at_ms)
            {
                return Row::new(
                    at_ms,
                    from,
                    self.senders[rank],
                    SWEPT_AMOUNT,
                    0,
                    self.home(self.senders[rank]),
                );
            }
        }
        let sender = self.draw_rank();
        let row = self.payment(at_ms, sender);
        if self.rng.random_range(0..PAYMENTS_PER_DEPOSIT) > 0 {
            return row;
        }
        self.next_new += 1;
        self.deposits.push_back((at_ms, self.next_new));
        Row { to: self.next_new, amount: DEPOSIT_AMOUNT, ..row }
    }

    fn payment(&mut self, at_ms: u32, sender: usize) -> Row {
        let recipient = self.draw_rank();
        let (from, to) = (self.senders[sender], self.recipients[recipient]);
        let to = if to == from { (to + 1) % self.senders.len() as u32 } else { to };
        self.nonces[sender] += 1;
        Row::new(at_ms, from, to, self.rng.random_range(1..=100), self.nonces[sender] - 1, self.home(from))
    }

    fn draw_rank(&mut self) -> usize {
        (self.rng.sample(self.zipf) as usize - 1).min(self.senders.len() - 1)
    }

    fn home(&self, wallet: u32) -> ValidatorId {
        ValidatorId((wallet % u32::from(self.validators)) as u16)
    }
}

fn due_times(scenario: &Scenario, load: Load) -> impl Iterator<Item = u32> + use<> {
    let end = scenario.duration_ms();
    let mut rates = vec![(0, load.per_second)];
    for phase in &scenario.phases {
        rates.push((ms(phase.at_s).min(end), phase.per_second.unwrap_or(load.per_second)));
    }
    let ends: Vec<u64> = rates.iter().skip(1).map(|&(from, _)| from).chain([end]).collect();
    rates.into_iter().zip(ends).flat_map(|((from, rate), to)| {
        let count = (to.saturating_sub(from) as f64 * rate / 1000.0).round() as u64;
        (0..count).map(move |i| (from + (i as f64 * 1000.0 / rate) as u64) as u32)
    })
}
