//! Paying, and waiting for the receipt.

mod delivery;
mod intent;
mod others;
mod payment;
mod turn;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessel_node::now;
use tessel_protocol::{Chain, Serial, Slot};

use crate::journal::{self, Journal, Places, Terms};
use crate::keyfile::KeyFile;
use crate::orders::{self, Fees};
use crate::printout::{Format, Printout};
use crate::remote::{Remote, diagnose};
use crate::wallet::{self, Named, Signer, Source};
use crate::{crossings, fees, old_ids, request};
pub use delivery::{Delivery, Sent, show};
use payment::Payment;

pub const JOURNAL_VARIABLE: &str = "TESSEL_JOURNAL";

/// Pay someone, wait until the transfer is final, and verify its receipt.
///
/// Exits 0 only with a verified receipt. Unless it is proved to have failed, the transfer may still be paid,
/// even if the node refused it.
///
/// In a script, give each payment an --order. The chain then pays it once, however often the command is run and on
/// whichever machines. The account must allow that first, with `tessel account set --orders`.
///
/// An --id does the same for any name, on one machine. With neither, if an equal payment was made and no command has
/// shown its end, this pays nothing and fails, unless you give --again.
///
/// Those two rest on a journal, in KEY_FILE.signed and in ~/.local/state/tessel. An --id is refused if the wallet
/// has made an equal payment that this journal lacks. Commands on two machines need one --journal, or a --nonce each.
///
/// Give several nodes, and it also calls the next as soon as one is down, silent, or slow to get it paid.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    source: Source,
    /// A payee's request, or a file that holds one. It gives the payee, the amount and the tag.
    #[arg(long, value_name = "URI", conflicts_with_all = ["to", "tag"])]
    request: Option<String>,
    /// The payee: an address, which may carry its tag, a key file, or dev:K.
    #[arg(long, value_name = "WALLET", required_unless_present = "request")]
    to: Option<String>,
    /// What the payee gets. A request for another amount is refused.
    #[arg(long, required_unless_present = "request")]
    amount: Option<u64>,
    #[command(flatten)]
    fees: Fees,
    /// A number for the payee, such as the one by which an exchange knows your account.
    #[arg(long)]
    tag: Option<u64>,
    /// The payment's number among the account's orders. A repeat gets the first payment's receipt, and one with another
    /// payee, amount or tag is refused.
    #[arg(long, value_name = "N", value_parser = orders::number())]
    #[arg(conflicts_with_all = ["id", "again", "nonce", "apart_from", "valid_for", "failure"])]
    order: Option<u64>,
    /// Your name for this payment. The wallet pays once for it.
    #[arg(long, value_name = "NAME", value_parser = payment_name)]
    id: Option<String>,
    /// Pay although an equal payment, whose end no command saw, has been or may be paid.
    // It gains a second payment that is meant, which has no figure. Off, since a repeated command would pay twice. Give
    // it once you have looked the first one up. See journal/104.
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    books: Books,
    /// [default: the payer's next]
    #[arg(long, value_parser = plain_nonce)]
    nonce: Option<u64>,
    /// For how many slots the transfer stays valid. [default: 150 to 450]
    // By chance, so that commands which share nothing are unlikely to sign one transfer, and both show its receipt.
    #[arg(long, default_value_t = rand::random_range(150..=450), hide_default_value = true, value_name = "SLOTS")]
    valid_for: u32,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
pub struct Books {
    /// Keep the journal in this folder alone, as for a key that is on a read-only disk. [default: KEY_FILE.signed and
    /// ~/.local/state/tessel]
    #[arg(long, value_name = "DIR", env = JOURNAL_VARIABLE, hide_env_values = true)]
    pub journal: Option<PathBuf>,
    /// You have made sure that none of the wallet's first N payments, of those that the journal lacks, was for an id
    /// that this command names. A command that needs this says so, and gives N.
    // It gains a way on after payments from elsewhere, or once a journal is lost. Off, since an id among them would be
    // paid twice. Give it after comparing the wallet's history with your books. See journal/300.
    #[arg(long, default_value_t = 0, hide_default_value = true, value_name = "N")]
    pub reconciled: u64,
    /// Pay ids that the wallet has used on this other chain. A command that needs this says so.
    // It gains paying the same ids after a trial on another chain. Off, since a chain that is founded after a fork has
    // kept most payments. Give it once the file holds only what is still owed. See journal/B708.
    #[arg(long, value_name = "CHAIN", value_delimiter = ',')]
    pub apart_from: Vec<String>,
}

impl Arguments {
    pub async fn run(self, format: Format) -> Result<Printout> {
        let (from, account) = self.source.parse()?;
        let request = self.request.as_deref().map(|it| request::read(it, self.amount)).transpose()?;
        let (payee, amount, tag) = match request {
            Some(request) => (Named::Address(request.to), request.amount, request.tag),
            None => {
                let (payee, tag) =
                    Named::payee(self.to.as_deref().unwrap_or_default(), self.tag).context("--to")?;
                (payee, self.amount, tag)
            }
        };
        let amount = amount.context("the request leaves the amount to you; give --amount")?;
        // A pipe can be read only once.
        let key = from.file().map(KeyFile::read).transpose().context("--from")?;
        let wallet = account.or(key.as_ref().map(KeyFile::address)).map_or_else(|| from.address(), Ok)?;
        let to = payee.address().context("--to")?;
        ensure!(
            !to.is_weak(),
            "--to: {to} is a key of low order, for which anyone can sign; check the address"
        );
        let terms = Terms { to, amount, tag };
        let mut intent = self.intent(wallet, terms, from.file()).context("nothing was sent")?;
        let key =
            key.map_or_else(|| from.open(), |key| key.wallet(crate::passwords::of)).context("--from")?;
        let payer = Signer { key, account: wallet };
        self.delivery.check()?;
        let nodes = self.remote.connect_within(self.delivery.timeout).await?;
        let (chain, deadline) = (nodes.chain(), self.delivery.deadline());
        let check = || {
            request.map_or(Ok(()), |request| request.check_on(chain))?;
            [&from, &payee].into_iter().try_for_each(|wallet| wallet.check_on(chain))?;
            wallet::check_payee(to, chain)
        };
        check().context("nothing was sent")?;
        let (places, patience) =
            (Places { chain: chain.id(), wallet }, Duration::from_secs(self.delivery.timeout.into()));
        if let Some(order) = self.order.map(|it| terms.as_order(it)) {
            let journal = Journal::existing(places, from.file(), self.books.journal.as_deref());
            let at = |_| "--order".into();
            crossings::check_orders(&[order], journal, self.books.reconciled, &nodes, wallet, patience, at)
                .await
                .context("nothing was sent")?;
            return orders::send(self.fees.apply(payer.payer(&nodes)), order, &nodes, &self.delivery, format)
                .await;
        }
        let prepare = async {
            if let Some(fee) = self.fees.fee.filter(|&fee| fee > fees::ceiling(chain, self.fees.max_fee)) {
                // A handover may have raised the fees since the genesis.
                fees::check(
                    fee,
                    &nodes.ask(deadline, |client| client.present_chain()).await?,
                    self.fees.max_fee,
                )?;
            }
            let is_optional = self.id.is_none() && self.nonce.is_some();
            let mut journal = Journal::open(places, from.file(), self.books.journal.as_deref(), is_optional)?;
            intent.abandoned.retain(|it| it.signed.transfer.chain == chain.id());
            let mut order = None;
            if let Some(name) = &self.id {
                order = orders::read_number(&journal::plain(name)).ok().map(|it| terms.as_order(it));
                let names = |it: &&String| (terms, [(*it).clone(), journal::plain(it)].into_iter());
                // A new id is checked before it is tied to its terms, and any other only if something is to be sent for it.
                if (order.is_some() || !journal.knows_earlier_chains())
                    && journal.first_equal(&[name], names)?.is_none()
                {
                    old_ids::check(&journal, &self.books.apart_from, &nodes, wallet, patience).await?;
                    let at = |_| ("--id".into(), None);
                    crossings::check_ids(order.take().as_slice(), &nodes, wallet, patience, at).await?;
                }
            }
            let turn = self.take_turn(&mut journal, terms, deadline, format).await?;
            anyhow::Ok((journal, order, turn))
        };
        let (journal, order, turn::Turn { owner, resumed, is_held }) =
            diagnose(prepare.await, nodes.home()).await.context("nothing was sent")?;
        let payment = Payment {
            arguments: &self,
            payer,
            terms,
            owner,
            resumed,
            order,
            intent,
            rivals: Vec::new(),
            has_turn: is_held,
            journal,
            nodes: nodes.clone(),
            deadline,
            format,
        };
        diagnose(payment.make().await, nodes.home()).await
    }
}

/// A name that a script reads from a file must be the same however that file was saved, or it would be paid again.
fn payment_name(text: &str) -> Result<String> {
    let name = crate::table::trim(text);
    ensure!(!journal::plain(name).is_empty(), "it is empty");
    Ok(name.into())
}

fn plain_nonce(text: &str) -> Result<u64> {
    match Serial::of(text.parse()?) {
        Serial::Plain(nonce) => Ok(nonce),
        Serial::Order(number) => bail!("that is the nonce of an order; give --order {number} in its place"),
        Serial::Settings(_) => {
            bail!("that is the nonce of a change of settings, which `tessel account set` makes")
        }
    }
}

/// The slot from which a new transfer's life is counted. The chain may be ahead of the clock, as a proof then shows.
pub fn present_slot(chain: &Chain, proved: Option<Slot>) -> Slot {
    chain.slot_at(now()).max(proved.unwrap_or_default())
}
