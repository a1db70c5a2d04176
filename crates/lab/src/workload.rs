//! What the clients send: the rows of a `transfers.csv`, or of the generator.

use std::{io::Write, path::Path};

use anyhow::{Result, bail, ensure};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};
use tessel_protocol::{Genesis, ValidatorId};

use crate::scenario::{Load, Scenario, ms};

/// One call that a client makes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub at_ms: u32,
    pub from: u32,
    pub to: u32,
    pub amount: u64,
    pub nonce: u64,
    /// The validator that the client calls first.
    pub node: ValidatorId,
    pub kind: Kind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Well signed, though perhaps an overdraft, a repeat or a double spend.
    Ok,
    Badsig,
    Garbage,
}

impl Row {
    /// What the row burns. Every row that pays a wallet with no account at the start adds the opening
    /// fee, even once the wallet has one: equal rows must be one transfer, whenever they are sent.
    pub fn fee(&self, genesis: &Genesis) -> u64 {
        if self.to < genesis.state.accounts { genesis.fees.least } else { genesis.fees.with_opening() }
    }

    /// Rows that agree on this are one transfer.
    pub fn identity(&self) -> (u32, u64, u32, u64) {
        (self.from, self.nonce, self.to, self.amount)
    }
}

/// A row as it is written. Garbage need not spell a transfer.
#[derive(Deserialize)]
struct Line {
    at_ms: u32,
    from: String,
    to: String,
    amount: String,
    nonce: String,
    node: ValidatorId,
    kind: Kind,
}

impl Line {
    fn row(self, number: u32) -> Result<Row> {
        let Self { at_ms, from, to, amount, nonce, node, kind } = self;
        match (from.parse(), to.parse(), amount.parse(), nonce.parse()) {
            (Ok(from), Ok(to), Ok(amount), Ok(nonce)) => {
                Ok(Row { at_ms, from, to, amount, nonce, node, kind })
            }
            _ if kind == Kind::Garbage => {
                Ok(Row { at_ms, from: u32::MAX, to: number, amount: 0, nonce: 0, node, kind })
            }
            _ => bail!(
                "row {number} needs whole numbers: wallets below 2^32, and an amount and a nonce below 2^64"
            ),
        }
    }
}

pub fn read_csv(path: &Path) -> Result<Vec<Row>> {
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?;
    let rows = (0..).zip(reader.into_deserialize()).map(|(number, line)| Line::row(line?, number));
    let rows = rows.collect::<Result<Vec<_>>>()?;
    ensure!(rows.is_sorted_by_key(|row| row.at_ms), "its rows must be sorted by time");
    Ok(rows)
}

pub fn write_csv(mut rows: impl Iterator<Item = Row>, out: impl Write) -> Result<()> {
    let mut writer = csv::Writer::from_writer(out);
    rows.try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}

/// Evenly spaced payments that can all succeed, each sent to a node drawn at random.
///
/// Senders and recipients follow Zipf's law, each with a ranking of their own: of 400,000 wallets,
/// the busiest sends 7% of everything.
pub(crate) fn generate(scenario: &Scenario, load: Load, seed: u64) -> impl Iterator<Item = Row> + use<> {
    let load =
        Load { wallets: scenario.adversary_wallets().into_iter().fold(load.wallets, u32::min), ..load };
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let [senders, recipients] = [(); 2].map(|()| {
        let mut ranking: Vec<u32> = (0..load.wallets).collect();
        ranking.shuffle(&mut rng);
        ranking
    });
    let zipf = Zipf::new(f64::from(load.wallets), 1.0).expect("a valid scenario has wallets");
    let mut nonces = vec![0; senders.len()];
    let validators = scenario.validators as u16;
    due_times(scenario, load).map(move |at_ms| {
        let [sender, recipient] = [(); 2].map(|()| (rng.sample(zipf) as usize - 1).min(senders.len() - 1));
        let (from, to) = (senders[sender], recipients[recipient]);
        nonces[sender] += 1;
        Row {
            at_ms,
            from,
            to: if to == from { (to + 1) % load.wallets } else { to },
            amount: rng.random_range(1..=100),
            nonce: nonces[sender] - 1,
            node: ValidatorId(rng.random_range(0..validators)),
            kind: Kind::Ok,
        }
    })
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
