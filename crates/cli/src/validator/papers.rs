//! The files that go to an owner's offline machine and back. The machine that wrote the first is not trusted.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Chain, Newcomer, SeatAction, SeatOrder, SeatRequest, SignedTransfer, Transfer};
use tessel_protocol::{Wallet, WalletSignature, escrow};

use crate::{cold, fees};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    /// What the owner must first pay into its escrow.
    pub deposit: Option<Transfer>,
    pub order: SeatOrder,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    pub deposit: Option<SignedTransfer>,
    pub order: SeatOrder,
    pub signature: WalletSignature,
}

impl Draft {
    /// Refuses whatever [`Self::describe`] would not show.
    pub fn check(&self, chain: &Chain, max_fee: Option<u64>) -> Result<()> {
        let SeatOrder { chain: id, owner, fee, last_valid_slot, .. } = self.order;
        ensure!(id == chain.id(), "the order is for another chain than this genesis");
        if let Some(paid) = self.deposit {
            ensure!(
                paid == Transfer {
                    chain: id,
                    from: owner,
                    to: escrow(id, owner),
                    last_valid_slot,
                    tag: None,
                    ..paid
                },
                "the file holds a payment that is not this order's deposit, so do not trust the machine that wrote it"
            );
            fees::check(paid.fee, chain, max_fee)?;
        }
        fees::check(fee, chain, max_fee)
    }

    pub fn sign(&self, wallet: &Wallet) -> Signed {
        let SeatRequest::Order { order, signature } = wallet.sign_order(self.order.clone()) else {
            unreachable!("a wallet signs only orders")
        };
        Signed { deposit: self.deposit.map(|transfer| wallet.sign(transfer)), order, signature }
    }

    pub fn describe(&self, chain: &Chain) -> String {
        let pays = self.deposit.map(|it| {
            format!("  pays    {} into the escrow first (fee {}, nonce {})\n", it.amount, it.fee, it.nonce)
        });
        let validity = cold::validity(self.order.last_valid_slot, chain);
        format!("{}\n{}{validity}", describe(&self.order), pays.unwrap_or_default())
    }
}

pub fn describe(order: &SeatOrder) -> String {
    let key = |Newcomer { validator, address, .. }: &Newcomer| {
        format!(
            "{:?} at {address}\n  key     {}\n  network {}",
            validator.name, validator.vote_key, validator.network_key
        )
    };
    let action = match &order.action {
        SeatAction::Join { newcomer } => format!("join as {}", key(newcomer)),
        SeatAction::Rotate { newcomer } => format!("give the seat to {}", key(newcomer)),
        SeatAction::Claim { validator, .. } => format!("own the seat of founder #{validator}"),
        SeatAction::Leave {} => "leave".into(),
        SeatAction::Withdraw { amount } => format!("withdraw {amount}"),
    };
    let SeatOrder { chain, owner, fee, nonce, .. } = *order;
    format!(
        "  order   {action}\n  owner   {owner}\n  escrow  {} (fee {fee}, nonce {nonce})",
        escrow(chain, owner)
    )
}
