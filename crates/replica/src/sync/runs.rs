//! The numbers of the orders in a snapshot that is on its way. Each run is checked alone, against its account's page.

use std::collections::BTreeMap;

use tessel_ledger::{Page, Piece, Run};
use tessel_protocol::{AccountNumber, Height, Settings};

use super::asking::Want;
use crate::message::{MAX_PIECES, Source};

/// No more are asked for at once. An account's count of them is only the word of a quorum.
const MOST_ASKED_RUNS: usize = 1 << 13;

#[derive(Default)]
pub(super) struct Runs {
    /// The accounts that lack any.
    open: BTreeMap<AccountNumber, Open>,
    fetched: BTreeMap<(AccountNumber, u32), Vec<Piece>>,
    lacking: usize,
}

struct Open {
    settings: Settings,
    first_lacking: u32,
}

impl Runs {
    /// Call it once for each verified page. Returns how many more runs are now lacking.
    pub fn expect(&mut self, page: &Page) -> usize {
        let before = self.lacking;
        for (account, &settings) in page.numbered_settings().filter(|(_, it)| it.pieces > 0) {
            self.open.insert(account, Open { settings, first_lacking: 0 });
            self.lacking = self.lacking.saturating_add(Run::count(&settings) as usize);
        }
        self.lacking - before
    }

    pub fn lacking(&self) -> usize {
        self.lacking
    }

    /// Those that are known of.
    pub fn count(&self) -> usize {
        self.lacking.saturating_add(self.fetched.len())
    }

    /// For about the first so many that are lacking.
    pub fn wants(&self, height: Height, room: usize) -> Vec<Want> {
        let (mut wants, mut room) = (Vec::new(), room.min(MOST_ASKED_RUNS));
        for (&account, Open { settings, first_lacking }) in &self.open {
            if room == 0 {
                break;
            }
            let indices = *first_lacking..Run::count(settings);
            let lacking =
                Vec::from_iter(indices.filter(|&it| !self.fetched.contains_key(&(account, it))).take(room));
            let stripe = |index: u32| index / MAX_PIECES as u32;
            let want = |indices: &[u32]| {
                Want::all(Source::Runs { height, account }, stripe(indices[0]), indices.to_vec(), 1)
            };
            wants.extend(lacking.chunk_by(|&one, &next| stripe(one) == stripe(next)).map(want));
            room -= lacking.len();
        }
        wants
    }

    /// Whether it is true. `None` if it is not lacking.
    pub fn add(&mut self, account: AccountNumber, index: u32, run: &Run) -> Option<bool> {
        let open = self.open.get_mut(&account).filter(|_| !self.fetched.contains_key(&(account, index)))?;
        if !run.verify(index, &open.settings) {
            return Some(false);
        }
        self.fetched.insert((account, index), run.pieces.clone());
        self.lacking -= 1;
        while self.fetched.contains_key(&(account, open.first_lacking)) {
            open.first_lacking += 1;
        }
        if open.first_lacking == Run::count(&open.settings) {
            self.open.remove(&account);
        }
        Some(true)
    }

    /// Those of all accounts, in order.
    pub fn take_pieces(&mut self) -> Vec<Piece> {
        std::mem::take(&mut self.fetched).into_values().flatten().collect()
    }
}
