//! A chunk without its addresses, for a node that has those from an earlier state.
//!
//! An account's address never changes, and is most of its size. So this takes a sixth of the bytes of the chunk's pages.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Account, Hash, bounded_list};

use crate::chunk::MAX_PATH_HASHES;
use crate::compact::{read_number, write_number};
use crate::{Chunk, State};

/// Two numbers of ten bytes for each account.
const MAX_NUMBERS_BYTES: usize = 20 * Chunk::ACCOUNTS as usize;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balances {
    /// The chunk's.
    pub index: u32,
    /// Each account's balance and then its nonce, spelled as in a body.
    #[borsh(deserialize_with = "bounded_list::<MAX_NUMBERS_BYTES, _>")]
    pub numbers: Vec<u8>,
    #[borsh(deserialize_with = "bounded_list::<MAX_PATH_HASHES, _>")]
    pub path: Vec<Hash>,
}

impl From<Chunk> for Balances {
    fn from(Chunk { index, accounts, path }: Chunk) -> Self {
        let mut numbers = Vec::new();
        accounts.iter().flat_map(|it| [it.balance, it.nonce]).for_each(|it| write_number(it, &mut numbers));
        Self { index, numbers, path }
    }
}

impl Balances {
    /// For how many chunks this state has every address.
    pub fn count_known_to(earlier: &State) -> u32 {
        earlier.summary().accounts / Chunk::ACCOUNTS
    }

    /// The full chunk that these numbers make with an earlier state's addresses. It has yet to be verified.
    pub fn with_addresses_of(&self, earlier: &State) -> Option<Chunk> {
        let (first, mut rest) = (self.index.checked_mul(Chunk::ACCOUNTS)?, &self.numbers[..]);
        let account = |place| {
            let address = earlier.get(first + place)?.address;
            Some(Account { address, balance: read_number(&mut rest)?, nonce: read_number(&mut rest)? })
        };
        let accounts = (0..Chunk::ACCOUNTS).map(account).collect::<Option<_>>()?;
        rest.is_empty().then(|| Chunk { index: self.index, accounts, path: self.path.clone() })
    }
}
