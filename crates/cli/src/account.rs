//! Changing an account's settings.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_client::{Client, Payer};
use tessel_protocol::{Address, Chain, Choice, Rules};

use crate::orders::{self, Fees};
use crate::printout::Printout;
use crate::remote::Remote;
use crate::send::{Delivery, present_slot};
use crate::wallet::{self, Named};
use crate::{cold, explain};

/// An hour of 4 s slots, as for `tessel transfer build`.
const UNSIGNED_LIFE_SLOTS: u32 = 900;

/// Let an account take orders, require tags, or have a spending key.
#[derive(Subcommand)]
pub enum Command {
    Set(Set),
}

/// Change an account's settings, and wait until that is final. Those that you do not name stay as they are.
///
/// Only the account's own key can do this. `tessel balance` shows the settings. Once an account has any, clients before
/// release 0.4.0 refuse its balance and its statements.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("setting").required(true).multiple(true))]
pub struct Set {
    #[command(flatten)]
    remote: Remote,
    /// The account's own key file, or dev:K. With --out, its address will do.
    #[arg(long, value_name = "WALLET")]
    from: String,
    /// Take numbered orders, as from `tessel send --order`.
    #[arg(long, group = "setting")]
    orders: bool,
    /// Your books have closed the orders that the account paid before a fork. A command that needs this says so.
    // It gains orders on the chain that follows a fork. Off, since that chain would pay each old number again. See journal/616.
    #[arg(long, requires = "orders")]
    old_orders_closed: bool,
    /// Take none. The numbers that are used stay used.
    #[arg(long, group = "setting", conflicts_with = "orders")]
    no_orders: bool,
    /// Refuse transfers that have no tag. Those that are already on their way have three slots.
    #[arg(long, group = "setting")]
    require_tag: bool,
    /// Take transfers with no tag again.
    #[arg(long, group = "setting", conflicts_with = "require_tag")]
    no_require_tag: bool,
    /// Let this key pay from the account, in place of any earlier one, whose pending transfers then fail.
    #[arg(long, group = "setting", value_name = "ADDRESS")]
    spending_key: Option<String>,
    /// Let no other key pay from the account.
    #[arg(long, group = "setting", conflicts_with = "spending_key")]
    no_spending_key: bool,
    /// Only write the change to this new file, for `tessel transfer sign` on a machine with no network.
    #[arg(long, value_name = "FILE", conflicts_with = "receipt")]
    out: Option<PathBuf>,
    #[command(flatten)]
    fees: Fees,
    #[command(flatten)]
    delivery: Delivery,
}

impl Command {
    pub async fn run(self) -> Result<Printout> {
        let Self::Set(set) = self;
        set.run().await
    }
}

impl Set {
    async fn run(self) -> Result<Printout> {
        let from = Named::parse(&self.from).context("--from")?;
        let key = self.out.is_none().then(|| from.open()).transpose().context("--from")?;
        let account = key.as_ref().map_or_else(|| from.address(), |key| Ok(key.address()))?;
        let spender = self.spending_key.as_deref().map(Named::parse).transpose().context("--spending-key")?;
        self.delivery.check()?;
        let nodes = self.remote.connect_within(self.delivery.timeout).await?;
        let (chain, deadline) = (nodes.chain(), self.delivery.deadline());
        from.check_on(chain)?;
        let spender =
            spender.map(|it| check_spender(&it, account, chain)).transpose().context("--spending-key")?;
        let change = |old: Choice| Choice {
            takes_orders: self.orders || old.takes_orders && !self.no_orders,
            requires_tags: self.require_tag || old.requires_tags && !self.no_require_tag,
            spending_key: spender.or(old.spending_key.filter(|_| !self.no_spending_key)),
        };
        if self.orders && !self.old_orders_closed {
            nodes.check_no_old_orders(account, deadline).await.context("nothing was sent")?;
        }
        let Some(key) = key else {
            let node = nodes.freshest_first(account, deadline).await.0[0];
            return self.write_unsigned(node, account, change).await.map(|it| it.on(chain));
        };
        let payer = self.fees.apply(Payer::new(nodes.clone(), key)).with_old_orders_closed();
        let changed = payer.set(change, deadline).await;
        let receipt = match changed {
            Ok(receipt) => receipt,
            Err(error) => {
                return orders::failed(
                    error,
                    &nodes,
                    "the settings may still change; run this command again",
                )
                .await;
            }
        };
        self.delivery.show(receipt, nodes.home().verifier(), "", json!({}))
    }

    async fn write_unsigned(
        &self,
        node: &Client,
        account: Address,
        change: impl Fn(Choice) -> Choice,
    ) -> Result<Printout> {
        let proof =
            node.account_proof(account).await?.context("the account has never been paid; fund it first")?;
        let chain = node.present_chain().await?;
        ensure!(
            chain.rules() >= Rules::V9,
            "this chain has no settings until its validators change to version 9"
        );
        let choice = change(proof.settings.map(|it| it.policy.choice()).unwrap_or_default());
        let record = if proof.settings.is_some() { 0 } else { chain.fees().record() };
        let least = node.fee_for(choice.spending_key.unwrap_or(account)).await?.saturating_add(record);
        let present = present_slot(&chain, Some(chain.date_of(&proof.finality.header).slot));
        let (number, fee) = (proof.settings.map_or(0, |it| it.changes), self.fees.fee.unwrap_or(least));
        let transfer = choice.transfer(chain.id(), account, number, fee, present + UNSIGNED_LIFE_SLOTS);
        let (transfer, out) =
            transfer.zip(self.out.as_ref()).context("the account has made its last change")?;
        cold::write(out, &transfer)?;
        let text = format!("Wrote {}, to be signed:\n{}", out.display(), explain::transfer(&transfer));
        Ok(Printout::new(text, json!({ "id": transfer.id(), "transfer": transfer })))
    }
}

fn check_spender(spender: &Named, account: Address, chain: &Chain) -> Result<Address> {
    let key = spender.address_on(chain)?;
    ensure!(
        key != account,
        "that is the account's own key, which can always pay; to have no other, give --no-spending-key"
    );
    ensure!(!key.is_weak(), "that is a key of low order, for which anyone can sign; check the address");
    wallet::check_payee(key, chain).map(|()| key)
}
