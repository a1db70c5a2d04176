//! A chunk without its addresses, for a node that has those from an earlier state.
//!
//! An account's address never changes, and is most of its size. So this takes a sixth of the bytes of the chunk's pages.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Account, Hash, Settings, bounded_list, encode};

use crate::chunk::{MAX_PATH_HASHES, read_index, write_index};
use crate::compact::{read_number, write_number};
use crate::{Chunk, Page, State};

/// Two numbers of ten bytes for each account.
const MAX_NUMBERS_BYTES: usize = 20 * Chunk::ACCOUNTS as usize;
/// Settings go along only if all of it then fits one message.
const MOST_BYTES_WITH_SETTINGS: usize = 5_400;

#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Balances {
    /// The chunk's.
    pub index: u32,
    /// Each account's balance and then its nonce, spelled as in a body. Empty if the chunk must be fetched by its pages.
    pub numbers: Vec<u8>,
    pub settings: Vec<(u32, Settings)>,
    pub path: Vec<Hash>,
}

impl BorshSerialize for Balances {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_index(self.index, &self.settings, writer)?;
        (&self.numbers, &self.path).serialize(writer)
    }
}

impl BorshDeserialize for Balances {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (index, settings) = read_index(reader)?;
        let numbers = bounded_list::<MAX_NUMBERS_BYTES, _>(reader)?;
        Ok(Self { index, numbers, settings, path: bounded_list::<MAX_PATH_HASHES, _>(reader)? })
    }
}

impl From<Chunk> for Balances {
    fn from(Chunk { index, accounts, settings, path }: Chunk) -> Self {
        let mut numbers = Vec::new();
        accounts.iter().flat_map(|it| [it.balance, it.nonce]).for_each(|it| write_number(it, &mut numbers));
        let whole = Self { index, numbers, settings, path };
        let fits = whole.settings.is_empty() || encode(&whole).len() <= MOST_BYTES_WITH_SETTINGS;
        if fits { whole } else { Self { index, ..Self::default() } }
    }
}

impl Balances {
    /// A chunk with more settings than this never fits.
    pub const MOST_SETTINGS: u64 = MOST_BYTES_WITH_SETTINGS as u64 / Chunk::SETTINGS_BYTES;

    /// Whether those of the chunk of these pages fit one message, however long its path is.
    pub fn would_fit<'a>(pages: impl Iterator<Item = &'a Page>) -> bool {
        let mut chunk = Chunk { path: vec![Hash::ZERO; MAX_PATH_HASHES], ..Chunk::default() };
        for page in pages {
            chunk.accounts.extend(&page.accounts);
            chunk.settings.extend(&page.settings);
        }
        chunk.settings.len() as u64 <= Self::MOST_SETTINGS && !Self::from(chunk).numbers.is_empty()
    }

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
        rest.is_empty().then(|| Chunk {
            index: self.index,
            accounts,
            settings: self.settings.clone(),
            path: self.path.clone(),
        })
    }
}
