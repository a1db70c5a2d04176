//! `tessel validator`: an owner's orders. Each is drafted online, signed here or on a machine with no network, and submitted.

mod draft;
mod options;
mod papers;
pub mod queue;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_client::{Nodes, Outcome};
use tessel_node::files::{SMALL, read_json};
use tessel_node::founding::read_chain;
use tessel_protocol::{SeatAction, SeatOrder};

use self::draft::Wish;
pub use self::options::SeatOptions;
use self::papers::{Draft, Signed};
use crate::cold::{self, Signing};
use crate::printout::{Format, Printout};
use crate::remote::{Remote, diagnose};
use crate::wallet::Named;

/// Take a seat, change its key, or give it up. `tessel status` shows the queue.
///
/// A seat belongs to a wallet, its owner. To keep that key offline, give its address and --unsigned, and then use `sign`
/// and `submit`.
#[derive(Subcommand)]
pub enum Command {
    /// Pay the deposit, and queue a node's key for a seat. It sits at a handover, once that node has caught up.
    Join(WithKey),
    /// Make a wallet the owner of a founder's seat. Until then, whoever has the founder's key can.
    Claim(WithKey),
    /// Queue a second node's key to take the place of the owner's present one.
    Rotate(WithKey),
    /// Queue the owner's validator to leave, or take back its join. Keep its node running until it has left.
    Leave(Order),
    /// Pay the deposit back to its owner, 31 epochs after its last key has left.
    Withdraw(Order),
    /// Offline: show an unsigned order, ask for a yes, and sign it.
    Sign {
        /// What --unsigned wrote.
        unsigned: PathBuf,
        #[command(flatten)]
        signing: Signing,
        /// A new file for the signed order.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Online, with no key: send a signed order, and wait until it is final. Repeating this is always safe.
    Submit {
        /// What `tessel validator sign` wrote.
        signed: PathBuf,
        #[command(flatten)]
        sending: Sending,
    },
}

#[derive(clap::Args)]
pub struct WithKey {
    /// The folder of the node whose key is meant, from `tessel keys new`.
    #[arg(long)]
    home: PathBuf,
    #[command(flatten)]
    order: Order,
}

#[derive(clap::Args)]
pub struct Order {
    /// The owner: a key file or dev:K, or with --unsigned an address.
    #[arg(long, value_name = "WALLET")]
    owner: String,
    /// Send nothing, and write the order to this new file, for `tessel validator sign`.
    #[arg(long, value_name = "FILE")]
    unsigned: Option<PathBuf>,
    /// For how many slots the order stays valid. The default is an hour of 4 s slots.
    #[arg(long, default_value_t = 900, value_name = "SLOTS")]
    valid_for: u32,
    #[command(flatten)]
    sending: Sending,
}

#[derive(clap::Args)]
pub struct Sending {
    #[command(flatten)]
    remote: Remote,
    /// How long to wait until the order is final.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
}

impl Command {
    pub async fn run(self, format: Format) -> Result<Printout> {
        match self {
            Self::Join(WithKey { home, order }) => order.run(Wish::Join(home), format).await,
            Self::Claim(WithKey { home, order }) => order.run(Wish::Claim(home), format).await,
            Self::Rotate(WithKey { home, order }) => order.run(Wish::Rotate(home), format).await,
            Self::Leave(order) => order.run(Wish::Leave, format).await,
            Self::Withdraw(order) => order.run(Wish::Withdraw, format).await,
            Self::Sign { unsigned, signing, out } => {
                sign(&read_json(&unsigned, SMALL, "an unsigned order")?, &signing, &out)
            }
            Self::Submit { signed, sending } => {
                let signed: Signed = read_json(&signed, SMALL, "a signed order")?;
                let (nodes, deadline) = sending.connect().await?;
                let SeatOrder { chain, owner, .. } = signed.order;
                ensure!(
                    chain == nodes.chain().id(),
                    "nothing was sent: the order is for another chain, {chain}"
                );
                nodes.freshest_first(owner, deadline).await;
                diagnose(signed.try_out(&nodes, deadline).await, nodes.home())
                    .await
                    .context("nothing was sent")?;
                submit(&nodes, &signed, deadline, format).await
            }
        }
    }
}

impl Sending {
    /// The nodes, and the command's deadline.
    async fn connect(&self) -> Result<(Nodes, Instant)> {
        let deadline = Instant::now() + Duration::from_secs(self.timeout.into());
        Ok((self.remote.connect_within(self.timeout).await?, deadline.max(Instant::now())))
    }
}

impl Order {
    async fn run(self, wish: Wish, format: Format) -> Result<Printout> {
        let owner = Named::parse(&self.owner).context("--owner")?;
        let wallet = self.unsigned.is_none().then(|| owner.open()).transpose();
        let wallet = wallet.context("--owner must be a key, unless you give --unsigned")?;
        let (nodes, deadline) = self.sending.connect().await?;
        let address = owner.address_on(nodes.chain()).context("--owner")?;
        // This leaves a first node that is behind.
        nodes.freshest_first(address, deadline).await;
        let draft = wish.draft(&nodes, address, self.valid_for, deadline).await;
        let draft = diagnose(draft, nodes.home()).await.context("nothing was sent")?;
        if let Some(wallet) = wallet {
            return submit(&nodes, &draft.sign(&wallet), deadline, format).await;
        }
        let path = self.unsigned.unwrap_or_default();
        cold::write(&path, &draft)?;
        let text = format!("Wrote {}, to be signed:\n{}", path.display(), draft.describe(nodes.chain()));
        Ok(Printout::new(text, json!(draft)).on(nodes.chain()))
    }
}

fn sign(draft: &Draft, signing: &Signing, out: &Path) -> Result<Printout> {
    let chain = read_chain(&signing.genesis)?;
    let (wallet, owner, description) = (signing.wallet(&chain)?, draft.order.owner, draft.describe(&chain));
    ensure!(wallet.address() == owner, "the order is from {owner}, and this key is {}", wallet.address());
    draft.check(&chain, signing.max_fee)?;
    signing.confirm(&description, &chain)?;
    cold::write(out, &draft.sign(&wallet))?;
    let text = format!("Wrote {}, which anyone can submit:\n{description}", out.display());
    Ok(Printout::new(text, json!(draft)).on(&chain))
}

async fn submit(nodes: &Nodes, signed: &Signed, deadline: Instant, format: Format) -> Result<Printout> {
    const AGAIN: &str = "it is safe to run the command again";
    let (Signed { deposit, order, signature }, chain) = (signed, nodes.chain());
    if let Some(deposit) = deposit {
        format.progress(&format!("Paying {} into the owner's escrow...", deposit.transfer.amount));
        let sent =
            nodes.send(deposit, deadline).await.with_context(|| format!("the order was not sent; {AGAIN}"));
        match diagnose(sent, nodes.home()).await?.outcome {
            Outcome::Finalized { .. } => {}
            Outcome::Refused(problem) => {
                bail!("the order was not sent, since the payment to the escrow was refused: {problem}")
            }
            Outcome::Expired => bail!("the order was not sent, since it has expired: make a new one"),
            Outcome::Pending => {
                bail!("the order was not sent, since the payment to the escrow is not final yet; {AGAIN}")
            }
        }
    }
    format.progress("Sending the order, and waiting for finality...");
    let undecided =
        || format!("the order has no receipt, and is valid up to slot {}; {AGAIN}", order.last_valid_slot);
    let receipt =
        nodes.order(order, *signature, deadline).await.with_context(undecided)?.with_context(undecided)?;
    let next = match order.action {
        SeatAction::Join { .. } => {
            "The key is in the queue. Keep its node running, and it sits at a handover."
        }
        SeatAction::Rotate { .. } => {
            "The new key is in the queue. Keep both nodes running until it has taken the seat and lacks no old block."
        }
        SeatAction::Claim { .. } => "The seat has its owner.",
        SeatAction::Leave {} => {
            "That takes effect at a handover, but not while there are four validators or fewer: `tessel validator rotate` \
             then replaces a node. Keep this one running until `tessel status` says that it has no seat."
        }
        SeatAction::Withdraw { .. } => "The owner has been paid.",
    };
    let (transfer, height) = (receipt.transfer, receipt.finality.header.height);
    let text = format!("Final at height {height}:\n{}\n{next}", papers::describe(order));
    let json = json!({ "order": order, "id": transfer.id(), "escrow": transfer.from, "height": height });
    Ok(Printout::new(text, json).with_essence("the order was carried out".into()).on(chain))
}
