//! `tessel upgrade`: an operator's part in changing the chain's parameters.

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_client::{Client, Upgrades, Verifier};
use tessel_node::{Config, founding::read_chain};
use tessel_protocol::{Approval, Chain, Change, Parameters, Pay, Rules, ShareChange, Slot};

use crate::parameters::FeeOptions;
use crate::printout::Printout;
use crate::remote::diagnose;
use crate::signer::Home;
use crate::validator::SeatOptions;

/// Change the parameters of a running chain. `tessel status` shows who approves what.
#[derive(Subcommand)]
pub enum Command {
    /// Have this validator approve a change. Its node must be running.
    ///
    /// The change is made, at a handover, as soon as five sixths of the validators approve the very same one. So
    /// every operator must give the same options. What is not named stays as it is.
    Approve(Approve),
    /// Take this validator's approval back.
    Withdraw(Home),
}

#[derive(clap::Args)]
pub struct Approve {
    #[command(flatten)]
    home: Home,
    #[command(flatten)]
    new: New,
    #[command(flatten)]
    seats: SeatOptions,
    /// How many percent of the fees the validators' owners get. The most is 90. [at first: 50]
    #[arg(long, value_name = "PERCENT")]
    share: Option<u8>,
    /// Make the change no earlier than this, in seconds since 1970: try $(date -d '2030-05-01 12:00 UTC' +%s).
    // It gains notice for users. Off, since only the operators know how much is due. Give it when clients must act
    // first. See journal/281.
    #[arg(long, value_name = "SECONDS")]
    not_before: Option<u64>,
    /// From then on two thirds are enough, in seconds since 1970. Without it they never are.
    // It gains a change that a silent sixth cannot block. Off, since new rules then stall the chain if over a third lack
    // them. Give it when over a sixth will never approve. See journal/281.
    #[arg(long, value_name = "SECONDS")]
    deadline: Option<u64>,
}

#[derive(clap::Args)]
struct New {
    /// How many blocks a slot may hold. The most is 40.
    #[arg(long)]
    blocks_per_slot: Option<u8>,
    /// How many bytes the blocks of a slot may take together.
    #[arg(long, value_name = "BYTES")]
    slot_bytes: Option<u32>,
    #[command(flatten)]
    fees: FeeOptions,
    /// Close each epoch after so many slots. With 0, only a change closes one, which version 7 of the rules refuses.
    #[arg(long, value_name = "SLOTS")]
    epoch_slots: Option<u32>,
    /// The version of the rules, which never falls. [default: the earliest that allows the rest]
    #[arg(long, value_name = "VERSION")]
    rules: Option<u32>,
}

impl Command {
    pub async fn run(self) -> Result<Printout> {
        match self {
            Self::Approve(approve) => approve.run().await.context("nothing was approved"),
            Self::Withdraw(home) => withdraw(&validators_config(&home)?),
        }
    }
}

impl New {
    fn after(&self, old: Parameters) -> Parameters {
        let new = Parameters {
            blocks_per_slot: self.blocks_per_slot.unwrap_or(old.blocks_per_slot),
            slot_bytes: self.slot_bytes.unwrap_or(old.slot_bytes),
            epoch_slots: self.epoch_slots.unwrap_or(old.epoch_slots),
            rules: self.rules.map_or(old.rules, Rules),
            fees: self.fees.or(old.fees),
            ..old
        };
        if self.rules.is_some() || new == old { new } else { new.for_a_handover() }
    }
}

impl Approve {
    async fn run(self) -> Result<Printout> {
        let config = validators_config(&self.home)?;
        let client = Client::new(&config.local_url(), Verifier::new(read_chain(&config.genesis)?.into()))?;
        let (chain, newest) = diagnose(ask(&client).await, &client).await?;
        let (from, slot) = (*chain.parameters(), |seconds| slot_at(&chain, seconds));
        let registry = client.endpoint().seats().await?.registry;
        let present = registry.pay.map_or(Pay::FIRST_SHARE, |pay| pay.share);
        let change = Change {
            from,
            to: self.seats.changing(
                self.new.after(from),
                self.new.epoch_slots,
                chain.genesis().slot_ms,
                chain.size(),
            )?,
            earliest: self.not_before.map_or(Ok(Slot(0)), slot).context("--not-before")?,
            deadline: self.deadline.map(slot).transpose().context("--deadline")?,
            share: self.share.filter(|&to| to != present).map(|to| ShareChange { from: present, to }),
        };
        let rules = change.to.rules;
        ensure!(
            rules <= newest,
            "the node has the rules only up to version {newest}: first install a release that has version {rules}, and restart it"
        );
        change.check_approvable(&chain, chain.slot_at(tessel_node::now()))?;
        let held = config.approval().read(&chain).context("run `tessel upgrade withdraw` first")?;
        match held.filter(|held| held.check(&chain).and(held.check_share(&registry)).is_ok()) {
            Some(held) if held == change => {
                bail!("this validator approves change {} already", short_id(&held))
            }
            Some(held) => bail!(
                "this validator approves another change, {}: run `tessel upgrade withdraw` first",
                describe(&held)
            ),
            None => config.approval().write(change, &chain)?,
        }
        let (needed, size) = (change.needed(&chain, chain.slot_at(tessel_node::now())), chain.size());
        let mut text = format!(
            "This validator now approves change {}.\nIt is made once {needed} of the {size} validators do. `tessel status` shows who does.",
            describe(&change)
        );
        if chain.epoch().number == 0 {
            text += "\nThis will be the chain's first handover. Older bridges and clients cannot follow one: see docs/operate/upgrades.md.";
        }
        Ok(Printout::new(text, json!({ "id": change.id(), "change": change, "needed": needed })))
    }
}

fn validators_config(home: &Home) -> Result<Config> {
    let config = Config::read(&home.home)?;
    ensure!(config.validator.is_some(), "this node is a follower, and only validators approve changes");
    Ok(config)
}

/// The chain as it is now, and the latest rules that the running node has. This program may be of another release.
async fn ask(client: &Client) -> Result<(Chain, Rules)> {
    let status = client.endpoint().status().await.context("the node must be running")?;
    ensure!(
        status.chain == client.chain().id(),
        "the node on that port is of another chain, {}",
        status.chain
    );
    ensure!(
        status.phase.is_serving(),
        "the node is {}, so it may not know the chain's parameters",
        status.phase
    );
    // A standby has no seat until it takes over, and must then approve what the active node did.
    ensure!(
        status.validator.is_some() || status.signer.is_some(),
        "this node's key has no seat, and only validators approve changes"
    );
    let upgrades: Upgrades =
        client.endpoint().get("/v1/upgrades").await.context("restart the node with this release")?;
    Ok((client.present_chain().await?, upgrades.newest_rules))
}

fn slot_at(chain: &Chain, seconds: u64) -> Result<Slot> {
    let elapsed = seconds.saturating_mul(1_000).checked_sub(chain.genesis().start.0);
    let slot = elapsed
        .context("that is before the chain's start: give seconds since 1970")?
        .div_ceil(chain.slot_ms());
    slot.try_into().map(Slot).ok().context("that is after the chain's last slot: give seconds since 1970")
}

fn withdraw(config: &Config) -> Result<Printout> {
    ensure!(config.approval().exists()?, "this validator approves no change");
    config.approval().remove()?;
    let text = format!(
        "This validator approves no change now. What it has signed counts for up to {} slots more, and a change that was made stays made.",
        2 * Approval::PERIOD_SLOTS
    );
    Ok(Printout::new(text, json!({ "change": null })))
}

/// Enough for operators to see that they mean the same.
fn short_id(change: &Change) -> String {
    change.id().to_string()[..16].to_owned()
}

fn values(parameters: &Parameters) -> [(&'static str, u64); 8] {
    [
        ("rules", parameters.rules.0.into()),
        ("blocks-per-slot", parameters.blocks_per_slot.into()),
        ("slot-bytes", parameters.slot_bytes.into()),
        ("least-fee", parameters.fees.least),
        ("opening-fee", parameters.fees.opening),
        ("epoch-slots", parameters.epoch_slots.into()),
        ("deposit", parameters.deposit),
        ("seats", parameters.seats.into()),
    ]
}

/// By the names of their options.
pub fn list(parameters: &Parameters) -> String {
    let all = values(parameters).map(|(name, value)| format!("{name} {value}"));
    all[..all.len() - if parameters.rules >= Rules::V6 { 0 } else { 2 }].join(", ")
}

pub fn describe(change: &Change) -> String {
    let changed = values(&change.from).into_iter().zip(values(&change.to)).filter(|(old, new)| old != new);
    let mut parts = Vec::from_iter(changed.map(|((name, old), (_, new))| format!("{name} {old} to {new}")));
    parts.extend(change.share.map(|it| format!("share {} to {}", it.from, it.to)));
    parts.extend((change.earliest > Slot(0)).then(|| format!("not before slot {}", change.earliest)));
    parts.extend(change.deadline.map(|slot| format!("deadline in slot {slot}")));
    format!("{} ({})", short_id(change), parts.join(", "))
}
