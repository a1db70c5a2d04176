//! What a handover to other parameters does to the pool.

use tessel_protocol::{Chain, TransferId};

use super::{Market, Pool, rank};
use crate::Refusal;

impl Pool {
    /// Goes by this epoch from now on, and returns the transfers whose fees no longer do. Every block before it
    /// must be settled, since one of those may have paid them.
    pub fn follow(&mut self, chain: &Chain) -> Vec<(TransferId, Refusal)> {
        if self.chain.parameters() == chain.parameters() {
            return Vec::new();
        }
        (self.chain, self.market, self.spacing_us) =
            (chain.clone(), Market::new(chain), rank::spacing_us(chain));
        self.limit = Self::limit_on(chain, self.given_limit).max(self.len());
        let short = self.entries.iter().filter_map(|(&key, entry)| Some((key, self.bar(&entry.signed)?)));
        self.fail_all(short.collect())
    }
}
