//! Drafting an order from what a node shows, and trying it by the chain's rules before any deposit is paid.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tessel_client::{Client, Nodes};
use tessel_node::files::{SMALL, read_json};
use tessel_node::{Keys, config::KEY_FILE};
use tessel_protocol::{Account, Address, Chain, Enactment, Newcomer, Operation, Registry, Rules, SeatAction};
use tessel_protocol::{SeatError, SeatOrder, SeatRequest, Slot, Transfer, WalletSignature, escrow};

use super::papers::{Draft, Signed};
use crate::keys::{ENTRY_FILE, Entry};
use crate::send::present_slot;

/// Orders pay their fees from the escrow. When that is filled, it gets so many on top.
const SPARE_FEES: u64 = 10;

/// Each path is a node's home.
pub enum Wish {
    Join(PathBuf),
    Claim(PathBuf),
    Rotate(PathBuf),
    Leave,
    Withdraw,
}

/// The accounts are proved. A false registry can only hold an order back, or let one through that the chain refuses.
struct Sight {
    chain: Chain,
    slot: Slot,
    own: Option<Account>,
    escrow: Option<Account>,
    registry: Registry,
}

impl Sight {
    async fn at(client: &Client, owner: Address) -> Result<Self, tessel_client::Error> {
        let chain = client.present_chain().await?;
        // With the owner's nonce first, a deposit that is paid meanwhile cannot be paid again.
        let own = client.account_proof(owner).await?;
        let escrow = client.account_proof(escrow(chain.id(), owner)).await?.map(|it| it.account);
        let proved = own.as_ref().map(|it| client.verifier().latest().date_of(&it.finality.header).slot);
        let (slot, registry) = (present_slot(&chain, proved), client.endpoint().seats().await?.registry);
        Ok(Self { chain, slot, own: own.map(|it| it.account), escrow, registry })
    }

    fn held(&self) -> u64 {
        self.escrow.map_or(0, |it| it.balance)
    }

    fn deposit_for(&self, order: &SeatOrder) -> Option<Transfer> {
        let (needed, fees) = match order.action {
            SeatAction::Join { .. } => (self.chain.parameters().deposit.max(order.fee), self.chain.fees()),
            SeatAction::Withdraw { .. } => return None,
            _ => (order.fee.max(1), self.chain.fees()),
        };
        (self.held() < needed).then(|| Transfer {
            chain: order.chain,
            from: order.owner,
            to: escrow(order.chain, order.owner),
            amount: (needed - self.held()).saturating_add(order.fee.saturating_mul(SPARE_FEES)),
            fee: if self.escrow.is_some() { fees.least } else { fees.with_opening() },
            nonce: self.own.map_or(0, |it| it.nonce),
            last_valid_slot: order.last_valid_slot,
            tag: None,
        })
    }

    fn try_out(&self, Draft { deposit, order }: &Draft) -> Result<()> {
        let (address, balance) =
            (order.transfer().from, self.held().saturating_add(deposit.map_or(0, |it| it.amount)));
        let nonce = self.escrow.map_or(0, |it| it.nonce);
        let accounts = |it: &Address| {
            if *it == address { Some(Account { address, balance, nonce }) } else { self.own }
        };
        let request = SeatRequest::Order { order: order.clone(), signature: WalletSignature([0; 64]) };
        let beat = self.chain.beat_at(self.chain.start_of(self.slot));
        Enactment::new(&self.chain, None, self.registry.clone().into(), beat)
            .take(&Operation::Request(request.into()), accounts)?;
        let (cost, funds) =
            (deposit.map_or(0, |it| it.cost().unwrap_or(u64::MAX)), self.own.map_or(0, |it| it.balance));
        ensure!(cost <= funds, "the owner {} must pay {cost} for this, and holds {funds}", order.owner);
        Ok(())
    }
}

impl Signed {
    /// The chain may have changed since the order was drafted. Once its deposit is paid, a refusal costs nothing more.
    pub async fn try_out(&self, nodes: &Nodes, deadline: Instant) -> Result<()> {
        let Some(deposit) = self.deposit.as_ref().map(|it| it.transfer) else { return Ok(()) };
        let sight = nodes.ask(deadline, |client| Sight::at(client, self.order.owner)).await?;
        if sight.own.is_some_and(|it| deposit.nonce < it.nonce) {
            return Ok(());
        }
        let order = self.order.clone();
        SeatRequest::Order { order: order.clone(), signature: self.signature }
            .verify(&sight.chain, &sight.registry)?;
        sight.try_out(&Draft { deposit: Some(deposit), order })
    }
}

impl Wish {
    pub async fn draft(
        &self,
        nodes: &Nodes,
        owner: Address,
        valid_for: u32,
        deadline: Instant,
    ) -> Result<Draft> {
        let sight = nodes.ask(deadline, |client| Sight::at(client, owner)).await?;
        let (chain, fees) = (&sight.chain, sight.chain.fees());
        ensure!(chain.rules() >= Rules::V6, SeatError::OldRules(chain.rules()));
        let opens_an_account = matches!(self, Self::Withdraw) && sight.own.is_none();
        let fee = if opens_an_account { fees.with_opening() } else { fees.least };
        let action = match self {
            Self::Join(home) => SeatAction::Join { newcomer: newcomer(home, chain, owner)? },
            Self::Rotate(home) => SeatAction::Rotate { newcomer: newcomer(home, chain, owner)? },
            Self::Claim(home) => {
                let keys = Keys::read(&home.join(KEY_FILE))?;
                let validator =
                    keys.validator(chain.at_genesis()).context("only a founder's seat is claimed")?;
                SeatAction::Claim {
                    validator,
                    consent: chain.consent(&keys.vote_key(), owner).ok_or(SeatError::NoConsent)?,
                }
            }
            Self::Leave => SeatAction::Leave {},
            Self::Withdraw => {
                ensure!(
                    sight.held() > fee,
                    "this owner's escrow holds {}, and the fee is {fee}",
                    sight.held()
                );
                SeatAction::Withdraw { amount: sight.held() - fee }
            }
        };
        let (nonce, last_valid_slot) = (sight.escrow.map_or(0, |it| it.nonce), sight.slot + valid_for);
        let order = SeatOrder { chain: chain.id(), owner, fee, nonce, last_valid_slot, action };
        let draft = Draft { deposit: sight.deposit_for(&order), order };
        sight.try_out(&draft).map(|()| draft)
    }
}

fn newcomer(home: &Path, chain: &Chain, owner: Address) -> Result<Newcomer> {
    let (keys, file) = (Keys::read(&home.join(KEY_FILE))?, home.join(ENTRY_FILE));
    let Entry { validator, address } = read_json(&file, SMALL, "a validator's entry")?;
    let mend = || format!("{} will not do; write it again with `tessel keys entry`", file.display());
    let can_be_reached =
        |it: &SocketAddr| !it.ip().is_unspecified() && !it.ip().is_multicast() && it.port() > 0;
    let found = address
        .to_socket_addrs()
        .into_iter()
        .flatten()
        .filter(can_be_reached)
        .min_by_key(SocketAddr::is_ipv6);
    let newcomer = Newcomer {
        validator: keys.entry(validator.name),
        address: found.context("nothing can be sent to its address").with_context(mend)?,
        consent: chain.consent(&keys.vote_key(), owner).ok_or(SeatError::NoConsent)?,
    };
    newcomer.verify(chain, owner).with_context(mend)?;
    Ok(newcomer)
}
