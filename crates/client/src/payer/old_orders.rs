//! A chain that is founded after a fork has the old one's balances, and none of its used numbers.
//!
//! It pays no order until the account's own key allows that, so that one step is guarded, and paying costs nothing more.

use std::time::Instant;

use tessel_protocol::{AccountProof, Address, mark_of_old_orders};

use super::{PayError, refusal};
use crate::{Client, Error, Nodes, Problem};

const DENIED: &str = "denied";

impl Nodes {
    /// For before an account is allowed orders. Refuses if the genesis marks it as having paid some on another chain, and
    /// it has taken none here.
    pub async fn check_no_old_orders(&self, account: Address, deadline: Instant) -> Result<(), PayError> {
        let is_first =
            |own: AccountProof| own.settings.is_none_or(|it| !it.policy.takes_orders && it.orders == 0);
        if self.first_account(account, deadline).await?.is_some_and(is_first)
            && self.first_account(mark_of_old_orders(account), deadline).await?.is_some()
        {
            return Err(refusal(
                "old_orders",
                "this account paid orders on the chain from whose balances this one was founded, and each could be paid \
                 again here; close them in your books, and then run `tessel account set --orders --old-orders-closed`",
            ));
        }
        Ok(())
    }

    /// The present proof of an account that the genesis lists.
    async fn first_account(
        &self,
        address: Address,
        deadline: Instant,
    ) -> Result<Option<AccountProof>, Error> {
        // A denial has no proof, so it counts as a refusal, which stands only once all nodes have been asked.
        let denied = || Error::Node(Problem::new(DENIED, "it has no such account", false));
        let find = async |node: &Client| node.account_proof(address).await?.ok_or_else(denied);
        match self.ask(deadline, find).await {
            Err(Error::Node(problem)) if problem.code == DENIED => Ok(None),
            found => Ok(Some(found?).filter(|it| it.number < self.chain().genesis().state.accounts)),
        }
    }
}
