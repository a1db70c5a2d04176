//! What the clients send: the rows of a `transfers.csv`, or of the generator.

pub(crate) mod firms;
mod generator;

use std::{io::Write, path::Path};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Genesis, ValidatorId};

pub(crate) use self::generator::generate;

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
    /// What it pays, apart from any fee for opening an account.
    pub fee: u64,
    /// Rows with different numbers come from different addresses, and are reported apart.
    pub client: u8,
    pub tag: Option<u64>,
    /// The wallet that signs as the sender's spending key.
    pub key: Option<u32>,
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
    /// A well-signed row of client 0, with a fee of 1.
    pub fn new(at_ms: u32, from: u32, to: u32, amount: u64, nonce: u64, node: ValidatorId) -> Self {
        Self { at_ms, from, to, amount, nonce, node, kind: Kind::Ok, fee: 1, client: 0, tag: None, key: None }
    }

    /// What the row burns. Every row that pays a wallet with no account at the start adds the opening
    /// fee, even once the wallet has one: equal rows must be one transfer, whenever they are sent.
    pub fn whole_fee(&self, genesis: &Genesis) -> u64 {
        self.fee.saturating_add(if self.to < genesis.state.accounts { 0 } else { genesis.fees.opening })
    }

    /// Unless its kind is `ok`, the signature is a well-formed one by the wrong wallet.
    pub fn signer(&self) -> u32 {
        if self.kind == Kind::Ok { self.key.unwrap_or(self.from) } else { !self.from }
    }

    /// Rows that agree on this are one transfer, whichever key signs it.
    pub fn identity(&self) -> (u32, u64, u32, u64, u64, Option<u64>) {
        (self.from, self.nonce, self.to, self.amount, self.fee, self.tag)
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
    fee: Option<u64>,
    client: Option<u8>,
    tag: Option<u64>,
    key: Option<u32>,
}

impl Line {
    fn row(self, number: u32) -> Result<Row> {
        let Self { at_ms, from, to, amount, nonce, node, kind, fee, client, tag, key } = self;
        let (fee, client) = (fee.unwrap_or(1), client.unwrap_or(0));
        match (from.parse(), to.parse(), amount.parse(), nonce.parse()) {
            (Ok(from), Ok(to), Ok(amount), Ok(nonce)) => {
                Ok(Row { at_ms, from, to, amount, nonce, node, kind, fee, client, tag, key })
            }
            _ if kind == Kind::Garbage => Ok(Row {
                at_ms,
                from: u32::MAX,
                to: number,
                amount: 0,
                nonce: 0,
                node,
                kind,
                fee,
                client,
                tag,
                key,
            }),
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
