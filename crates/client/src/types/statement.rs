//! An account's transfers, and balances, as a node sends them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessel_protocol::{Account, AccountNumber, FinalityProof, Hash, Height, Settings, Transfer};
use utoipa::{IntoParams, ToSchema};

use crate::{Problem, Utc};

/// The most addresses in a request for balances, or in a feed.
pub const MAX_ADDRESSES: usize = 100;
/// The most entries in an [`EntryPage`].
pub const MAX_PAGE_ENTRIES: usize = 1_000;

/// A run of blocks. Each limit that is given narrows it, so the default is the whole chain.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The height of the first block.
    pub from: Option<Height>,
    /// The height of the last block.
    pub to: Option<Height>,
    /// Only blocks of this time or later: a date in UTC, such as `2027-01-31`, or a time as in RFC 3339.
    #[param(value_type = Option<String>)]
    pub since: Option<Utc>,
    /// Only blocks before this date or time.
    #[param(value_type = Option<String>)]
    pub before: Option<Utc>,
}

/// A transfer in a block. With that block's `finality` it makes a receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub transfer: Transfer,
    pub index: u32,
    pub path: Vec<Hash>,
}

/// Some transfers of one final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EntryBlock {
    pub finality: FinalityProof,
    pub entries: Vec<Entry>,
}

/// Part of the transfers from and to an account, in the blocks from `from` to `to`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EntryPage {
    pub from: Height,
    pub to: Height,
    pub blocks: Vec<EntryBlock>,
    /// Unless this is null there may be more, however short the page. Ask again with it as `cursor`, and with `from` and `to`.
    #[schema(value_type = Option<String>, required)]
    pub next: Option<Position>,
}

/// A transfer's place in the chain, written `HEIGHT-INDEX`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Position {
    pub height: Height,
    pub index: u32,
}

impl Position {
    pub fn start_of(height: Height) -> Self {
        Self { height, index: 0 }
    }

    pub fn end_of(height: Height) -> Self {
        Self { height, index: u32::MAX }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.height, self.index)
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.to_string()
    }
}

impl TryFrom<String> for Position {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let numbers = text.split_once('-').map(|(height, index)| [height, index].map(u32::from_str));
        let Some([Ok(height), Ok(index)]) = numbers else { return Err("expected the `next` of a page") };
        Ok(Self { height: Height(height), index })
    }
}

/// An account after a block. With that block's `finality` it makes a balance proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProvedAccount {
    pub account: Account,
    /// Present once the account has changed its settings.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<Settings>,
    #[schema(value_type = u32)]
    pub number: AccountNumber,
    pub path: Vec<Hash>,
}

/// Some accounts after one final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Balances {
    /// Null at height 0, whose state is in the genesis.
    #[schema(required)]
    pub finality: Option<FinalityProof>,
    /// An address that had no account then is left out.
    pub accounts: Vec<ProvedAccount>,
}

/// The final blocks on either side of a time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Neighbours {
    /// The last that is earlier, if any is.
    #[schema(required)]
    pub before: Option<FinalityProof>,
    /// The next, if the node has one.
    #[schema(required)]
    pub after: Option<FinalityProof>,
}

/// One line of the feed for chosen addresses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum AccountUpdate {
    Block {
        block: Box<EntryBlock>,
    },
    /// Every transfer up to this block has been sent, and they add up to these balances.
    Balances {
        balances: Box<Balances>,
    },
    /// The node is alive, and has no news.
    Heartbeat,
    /// The node ends the stream. Resume from the last balances received, here or at another node.
    Closed {
        problem: Problem,
    },
}
