//! What a handover to other parameters does to the pool.

use tessel_protocol::{Chain, TransferId};

use super::{Allowance, Market, Pool};
use crate::Refusal;

impl Pool {
    /// Goes by this epoch from now on, and returns the clients' transfers whose fees no longer do. Every block before it
    /// must be settled, since one of those may have paid them.
    pub fn follow(&mut self, chain: &Chain) -> Vec<(TransferId, Refusal)> {
        if std::mem::replace(&mut self.parameters, *chain.parameters()) == self.parameters {
            return Vec::new();
        }
        (self.fees, self.market, self.allowance) = (chain.fees(), Market::new(chain), Allowance::new(chain));
        self.fit(chain);
        let short = Vec::from_iter(self.entries.iter().filter_map(|(&key, entry)| {
            let refusal = self.screen(&entry.signed.transfer).err()?;
            matches!(refusal, Refusal::FeeTooLow { .. } | Refusal::OpeningFeeMissing { .. })
                .then_some((key, refusal))
        }));
        self.fail_all(short)
    }
}
