//! Two firms that pay by order, replace their spending keys and require tags, and a thief who has each key.
//!
//! The firms are wallets 0 and 1. Orders leave their nonces alone, so any other traffic can use those wallets too.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_protocol::{Serial, ValidatorId};

use super::Row;
use crate::scenario::Scenario;

/// The wallets that the firms open are numbered from here, below those that the generator opens.
const FIRST_WALLET: u32 = 1 << 29;
const WALLETS_PER_FIRM: u32 = 1 << 24;
/// The tags of changes of settings.
const TAKES_ORDERS: u64 = 1;
const REQUIRES_TAGS: u64 = 2;
/// It pays ahead for a hundred records.
const FIRST_FEE: u64 = 3_000;
/// With one record.
const RECORD_FEE: u64 = 31;
/// Each key is in use for so many slots, at the least and at the most.
const KEY_SLOTS: std::ops::Range<u32> = 2..6;
/// Workers take their orders from among so many, in any order.
const WINDOW: usize = 20;

struct Firm {
    wallet: u32,
    rng: Xoshiro256PlusPlus,
    validators: u16,
    rows: Vec<Row>,
    /// How many changes it has made. Its spending key is that of the last.
    changes: u32,
    open_orders: Vec<u64>,
    next_order: u64,
    sweeps: u64,
}

/// In no order.
pub(crate) fn generate(scenario: &Scenario, seed: u64) -> impl Iterator<Item = Row> {
    let (slot_ms, end_ms) = (scenario.slot_ms, scenario.duration_ms() as u32);
    let gap_ms = 2_000.0 / scenario.orders_per_second;
    (0..2).filter(move |_| gap_ms.is_finite()).flat_map(move |wallet| {
        let mut firm = Firm {
            wallet,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed ^ (0xf1a0 + u64::from(wallet))),
            validators: scenario.validators as u16,
            rows: Vec::new(),
            changes: 1,
            open_orders: Vec::new(),
            next_order: 1,
            sweeps: 0,
        };
        firm.open(slot_ms);
        let mut next_key_ms = slot_ms / 2;
        for at_ms in
            (0..).map(|it| slot_ms / 2 + (f64::from(it) * gap_ms) as u32).take_while(|&it| it < end_ms)
        {
            if at_ms >= next_key_ms {
                firm.replace_key(at_ms);
                next_key_ms = at_ms + firm.rng.random_range(KEY_SLOTS) * slot_ms;
            }
            firm.act(at_ms, slot_ms);
        }
        firm.rows.into_iter().filter(move |row| row.at_ms < end_ms)
    })
}

impl Firm {
    /// The account for its customers' deposits, which requires tags.
    fn till(&self) -> u32 {
        FIRST_WALLET + self.wallet * WALLETS_PER_FIRM
    }

    /// The spending key that a change named.
    fn key(&self, change: u32) -> Option<u32> {
        (change > 0).then(|| self.till() + change)
    }

    fn row(&mut self, at_ms: u32, (from, to): (u32, u32), amount: u64, serial: Serial) -> Row {
        let node = ValidatorId(self.rng.random_range(0..self.validators));
        Row::new(at_ms, from, to, amount, serial.nonce().expect("its number is in range"), node)
    }

    fn open(&mut self, slot_ms: u32) {
        let (wallet, till) = (self.wallet, self.till());
        let first = self.row(0, (wallet, wallet), 0, Serial::Settings(0));
        let funding = self.row(slot_ms / 2, (wallet, till), 100_000, Serial::Order(0));
        let tags = self.row(2 * slot_ms, (till, wallet), 0, Serial::Settings(0));
        self.rows.extend([
            Row { fee: FIRST_FEE, tag: Some(TAKES_ORDERS), ..first },
            funding,
            Row { fee: RECORD_FEE, tag: Some(REQUIRES_TAGS), ..tags },
        ]);
    }

    fn replace_key(&mut self, at_ms: u32) {
        let key = self.till() + self.changes;
        let change = self.row(at_ms, (self.wallet, key), 0, Serial::Settings(self.changes.into()));
        self.rows.push(Row { tag: Some(TAKES_ORDERS), ..change });
        self.changes += 1;
    }

    fn act(&mut self, at_ms: u32, slot_ms: u32) {
        let (wallet, till, other) = (self.wallet, self.till(), 1 - self.wallet);
        let (key, old_key) = (self.key(self.changes - 1), self.key(self.changes - 2));
        while self.open_orders.len() < WINDOW {
            self.open_orders.push(self.next_order);
            self.next_order += 1;
        }
        let number = self.open_orders.swap_remove(self.rng.random_range(0..WINDOW));
        let amount = self.rng.random_range(1..=100);
        let order = Row { key, ..self.row(at_ms, (wallet, other), amount, Serial::Order(number)) };
        // At another node, and at once or after the first is final.
        let later_ms = at_ms + self.rng.random_range(0..2) * self.rng.random_range(0..2 * slot_ms);
        let again =
            Row { at_ms: later_ms, node: ValidatorId(self.rng.random_range(0..self.validators)), ..order };
        let far = Serial::Order(self.rng.random_range(1 << 40..=Serial::LAST_ORDER));
        let far = self.row(at_ms, (wallet, other), 7, far);
        let second = match self.rng.random_range(0..12) {
            0 => again,
            1 | 2 => Row { fee: 2, ..again },
            3 => Row { amount: amount + 1, ..again },
            4 => Row { to: wallet, amount: 0, key: None, ..again },
            // The same transfer, so the two signings share an id.
            5 => Row { key: old_key, ..again },
            // The thief has the present key, and keeps it when it is replaced.
            6 => Row { at_ms: later_ms, fee: RECORD_FEE, key, ..far },
            7 => Row { fee: RECORD_FEE, key: old_key, ..far },
            8 => Row { to: till, tag: Some(amount), ..again },
            9 => Row { to: till, fee: RECORD_FEE, key: None, ..far },
            10 if at_ms > 4 * slot_ms => {
                self.sweeps += 1;
                Row {
                    key: Some(wallet),
                    ..self.row(at_ms, (till, wallet), 3, Serial::Plain(self.sweeps - 1))
                }
            }
            _ => return self.rows.push(order),
        };
        self.rows.extend([order, second]);
    }
}
