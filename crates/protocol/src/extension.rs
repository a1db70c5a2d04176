//! What a header of version 4 holds besides the fields of version 3.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Beat, BodyRef, Chain, Hash, Header, Rules, Signers};

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Extension {
    pub epoch: u32,
    /// Commits to the seats, their owners and their queue after this block. All zeros until an operation changes them.
    pub registry: Hash,
    pub role: Role,
    /// The validators whom the proposer says that it has heard from lately.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heard: Option<Signers>,
    /// From version 10 of the rules, it names the term. It is hashed, and no verifier reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserved: Option<Hash>,
}

/// A block's part in the end of its epoch. The braces make JSON readers refuse a field that does not belong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Role {
    Plain {},
    /// The epoch's last block, and the next one's origin. `terms` is the hash of that one's terms.
    Closing {
        terms: Hash,
    },
    /// An empty descendant of a closing block, which serves only to make that final. It is not part of the chain.
    Trailing {},
}

impl Extension {
    pub fn plain(epoch: u32) -> Self {
        Self { epoch, registry: Hash::ZERO, role: Role::Plain {}, heard: None, reserved: None }
    }
}

impl Chain {
    /// That of a block which neither closes the epoch nor trails.
    pub fn extension(&self) -> Option<Box<Extension>> {
        self.extension_in(Role::Plain {})
    }

    /// E2, E3: the one extension that is valid in a child of `parent` at this beat, while the registry is empty and no change is made.
    pub fn extension_after(&self, parent: Option<&Header>, beat: Beat) -> Option<Box<Extension>> {
        let role = match self.unless_origin(parent).map_or(Role::Plain {}, Header::role) {
            Role::Plain {} if self.closing_slot().is_some_and(|slot| slot <= self.slot_of(beat)) => {
                Role::Closing { terms: self.next_terms().hash() }
            }
            Role::Plain {} => Role::Plain {},
            Role::Closing { .. } | Role::Trailing {} => Role::Trailing {},
        };
        self.extension_in(role)
    }

    /// Under rules 3, only the blocks that end the epoch have one.
    pub fn extension_in(&self, role: Role) -> Option<Box<Extension>> {
        let is_extended = self.rules() != Rules::V3 || role != Role::Plain {};
        let reserved = self.has_incumbents().then_some(Hash::ZERO);
        is_extended.then(|| Extension { role, reserved, ..Extension::plain(self.epoch().number) }.into())
    }

    /// To its epoch the origin is as the genesis is to the first: it has no header, no certificate and no role.
    pub fn unless_origin<'a>(&self, block: Option<&'a Header>) -> Option<&'a Header> {
        block.filter(|block| block.round != self.origin().round || block.checkpoint() != self.origin())
    }
}

impl Header {
    /// The version of its format, which is also that of a proof about it.
    pub fn version(&self) -> u32 {
        if self.extension.is_some() { 4 } else { 3 }
    }

    pub fn epoch(&self) -> u32 {
        self.extension.as_ref().map_or(0, |extension| extension.epoch)
    }

    pub fn role(&self) -> Role {
        self.extension.as_ref().map_or(Role::Plain {}, |extension| extension.role)
    }

    /// The hash of the registry after this block.
    pub fn registry(&self) -> Hash {
        self.extension.as_ref().map_or(Hash::ZERO, |extension| extension.registry)
    }

    /// Whether it has this extension, whichever term it names. Only voters judge that.
    pub fn has_extension(&self, due: Option<&Extension>) -> bool {
        let masked = |it: &Extension| Extension { reserved: it.reserved.map(|_| Hash::ZERO), ..it.clone() };
        self.extension.as_deref().map(masked) == due.map(masked)
    }

    pub fn is_trailing(&self) -> bool {
        self.role() == Role::Trailing {}
    }

    /// Whether a block of this epoch could have this extension, under any rules. That is all that a verifier asks.
    pub(crate) fn fits_epoch(&self, chain: &Chain) -> bool {
        let is_of_version_3 = chain.rules() == Rules::V3 && self.role() == Role::Plain {};
        let heard = self.extension.as_ref().and_then(|extension| extension.heard.as_ref());
        let is_empty = self.body == BodyRef::EMPTY && self.transfers == 0;
        self.epoch() == chain.epoch().number
            && self.extension.is_none() == is_of_version_3
            && heard.is_none_or(|heard| chain.members().fits(heard))
            && (is_empty || !self.is_trailing())
    }
}
