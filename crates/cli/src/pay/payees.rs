//! What the chain proves of a file's payees.

use std::collections::{HashMap, HashSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_client::{Client, Error, MAX_ADDRESSES};
use tessel_protocol::Address;

use crate::journal::Terms;

const AT_ONCE: usize = 16;
pub const TAG_MISSING: &str = "the payee takes only transfers that have a tag (tag_missing); ask it for one";

#[derive(Default)]
pub struct Payees {
    /// Those that have accounts, and whether each requires tags.
    open: HashMap<Address, bool>,
    /// Those that were said to have none. So a long look-up that is cut short goes on at the next node.
    absent: HashSet<Address>,
}

impl Payees {
    pub fn is_open(&self, payee: Address) -> bool {
        self.open.contains_key(&payee)
    }

    pub fn lacks_tag(&self, payer: Address, Terms { to, tag, .. }: Terms) -> bool {
        tag.is_none() && to != payer && self.open.get(&to) == Some(&true)
    }

    pub fn take_in(&mut self, other: Self) {
        self.open.extend(other.open);
    }

    /// Its settings may have changed.
    pub fn forget(&mut self, payee: Address) {
        self.open.remove(&payee);
    }

    /// They may have been paid since.
    pub fn forget_absent(&mut self) {
        self.absent.clear();
    }

    pub async fn look_up(
        &mut self,
        node: &Client,
        payees: impl Iterator<Item = Address>,
    ) -> Result<(), Error> {
        let unknown = HashSet::<Address>::from_iter(
            payees.filter(|it| !self.is_open(*it) && !self.absent.contains(it)),
        );
        let unknown = Vec::from_iter(unknown);
        // Each on a task, so that the proofs are read on all cores.
        let ask = |some: &[Address]| {
            let (node, some) = (node.clone(), some.to_vec());
            tokio::spawn(async move { node.balances(&some, None).await.map(|standing| (some, standing)) })
        };
        let mut answers = stream::iter(unknown.chunks(MAX_ADDRESSES)).map(ask).buffer_unordered(AT_ONCE);
        while let Some(answer) =
            answers.try_next().await.map_err(|error| Error::Unreachable(error.to_string()))?
        {
            let (some, standing) = answer?;
            for payee in some {
                match standing.find(payee) {
                    Some(_) => _ = self.open.insert(payee, standing.requires_tags(payee)),
                    None => _ = self.absent.insert(payee),
                }
            }
        }
        Ok(())
    }
}
