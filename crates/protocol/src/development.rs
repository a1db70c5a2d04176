//! Development wallets, whose keys anyone can derive, work only on a development chain.

use std::collections::HashMap;

use once_cell::race::OnceBox;

use crate::{Address, Chain, Wallet};

/// The name of every development chain.
pub const DEVELOPMENT_CHAIN: &str = "devnet";

/// An address does not show that its key is public, so this many development wallets are derived to compare:
/// all that a devnet funds by default.
const KNOWN_WALLETS: u32 = 1_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "anyone can derive the key of dev:{0}, so it works only on a development chain, whose name is {DEVELOPMENT_CHAIN:?}"
)]
pub struct DevelopmentWallet(pub u32);

impl DevelopmentWallet {
    pub fn at(address: Address) -> Option<Self> {
        static KNOWN: OnceBox<HashMap<Address, u32>> = OnceBox::new();
        let derive = || (0..KNOWN_WALLETS).map(|number| (Wallet::dev(number).address(), number)).collect();
        KNOWN.get_or_init(|| Box::new(derive())).get(&address).copied().map(Self)
    }
}

impl Chain {
    pub fn is_development(&self) -> bool {
        self.genesis().name == DEVELOPMENT_CHAIN
    }

    /// Refuses a development wallet on a real chain, as when its address is left in a program from a trial.
    pub fn check_use(&self, address: Address) -> Result<(), DevelopmentWallet> {
        (!self.is_development()).then(|| DevelopmentWallet::at(address)).flatten().map_or(Ok(()), Err)
    }
}
