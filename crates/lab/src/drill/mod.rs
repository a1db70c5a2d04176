//! `tessel-lab drill`: a scenario on real processes, sockets, disks and signatures.
//!
//! A drill can span many hosts, and has no controller. From the same scenario, list of hosts and
//! start time, each host derives the same genesis and the same [`layout`], runs its share by the
//! clock, and seals its record. [`merge`] then checks them together. A drill on one machine is the
//! case of one host, which picks its own start time and merges at once.

mod archive;
mod blast;
mod columns;
mod fleet;
mod gate;
mod host;
mod layout;
mod log;
pub mod merge;
mod operator;
mod owners;
mod probes;
mod recorder;
mod schedule;
mod site;
mod stores;
pub mod validator;
mod wire;

use std::path::{Path, PathBuf, absolute};
use std::{fs, net::Ipv4Addr, sync::Arc};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tessel_node::devnet::{self, Devnet};
use tessel_protocol::{Account, Hash, Time, encode};

use self::archive::{Archive, SEALED};
use self::{host::Host, layout::Layout, site::Site};
use crate::scenario::{Action, Behaviour, Scenario};
use crate::{clock, report, wallets::Wallets};

/// What the lab's clock shows at a given start time, so that the seed alone draws the leaders.
const NOMINAL_START: Time = Time(1_750_000_000_000);
/// The genesis is this many slots earlier. Validators that are up by then begin with the same round in every run.
const WARM_UP_SLOTS: u64 = 3;

#[derive(clap::Args)]
pub struct Options {
    /// A folder with scenario.json, and perhaps transfers.csv
    scenario: PathBuf,
    /// Where to write the report, or on one of many hosts this host's record
    #[arg(long)]
    out: PathBuf,
    /// The seed of the workload and the keys, and with --start of the leaders [default: random, or with --start drawn from that]
    #[arg(long)]
    seed: Option<u64>,
    /// Run with this many validators in place of the scenario's, as on a machine with few cores
    #[arg(long)]
    validators: Option<usize>,
    /// Where validators keep their disks [default: a folder in OUT, removed at the end]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// A file from `tessel-lab accounts`, which saves deriving the wallets
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// The names or addresses of all hosts, in order and separated by commas
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "start"], help_heading = "Many hosts")]
    hosts: Vec<String>,
    /// This host's place in the list, from 0
    #[arg(long, requires = "hosts", help_heading = "Many hosts")]
    host_index: Option<usize>,
    /// So many of the last hosts run all the clients, and no validator. Otherwise clients share their nodes' processors
    #[arg(long, default_value_t = 0, value_name = "COUNT", help_heading = "Many hosts")]
    client_hosts: usize,
    /// When the load starts, in seconds since 1970. Leave the chain time to be live by then
    #[arg(long, value_name = "SECONDS", requires = "hosts", help_heading = "Many hosts")]
    start: Option<u32>,
    /// The first of this host's ports. Each validator takes one, for both UDP and TCP
    #[arg(long, default_value_t = 7000, help_heading = "Many hosts")]
    base_port: u16,
    /// The hosts' own network has the delays of the scenario's `network`, so do not add them
    // It gains delays that the lab does not make itself, which has no figure. Off, since hosts in one place
    // have none. Turn it on when theirs are the scenario's. See journal/281.
    #[arg(long, requires = "hosts", help_heading = "Many hosts")]
    real_network: bool,
    /// Each validator's `pace_mbit_s`. The default suits a host with 25 Mbit/s for each validator
    #[arg(long, value_name = "MBIT_S", help_heading = "Many hosts")]
    pace: Option<u32>,
}

/// Returns whether every promise held. One of many hosts cannot tell, and returns true.
pub fn run(options: Options) -> Result<bool> {
    let mut scenario = Scenario::read(&options.scenario)?;
    if let Some(validators) = options.validators {
        ensure!(
            scenario.nodes() == scenario.validators,
            "--validators does not go with `standby` or `rotate`"
        );
        scenario.validators = validators;
        scenario.validate()?;
    }
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let accounts = accounts(options.accounts.as_deref(), scenario.funded_wallets())?;
    let wallets = Arc::new(Wallets::new(accounts.iter().map(|account| account.address).collect()));
    let site = Arc::new(options.site(scenario)?);
    // One seed gives the same keys and chain again, and a mirror of their last votes would keep them from signing.
    tessel_node::config::OWN_MIRRORS.get_or_init(|| site.memories().join("host"));
    clock::set_back(site.layout.clock_behind_ms);
    if options.start.is_none() {
        clear(&options.out)?;
    }
    let sealed = site.records.with_extension(SEALED);
    ensure!(!sealed.exists(), "{} is the record of a finished drill; move it away first", sealed.display());
    let devnet = Devnet::with_accounts(site.layout.plan(&site.scenario), accounts)?;
    let resumed = site.prepare(&devnet)?;
    let host = Host { site: Arc::clone(&site), chain: Arc::clone(&devnet.chain), wallets };
    drop(devnet);

    let end = host.run(options.start.map(|_| NOMINAL_START), resumed);
    fleet::remove(&site.memories())?;
    if options.data.is_none() && (end.is_ok() || options.start.is_none()) {
        fleet::remove(&site.data)?;
    }
    let sealed = Archive::seal(&site.records, &site.scenario, end?).context("cannot seal the record")?;
    if site.layout.hosts.len() > 1 {
        println!("This host's record is {}. Gather them all, and run `tessel-lab merge`.", sealed.display());
        return Ok(true);
    }
    let record = merge::combine(&site.scenario, &mut vec![Archive::read(&sealed)?], &options.out)?;
    report::write(&options.out, &site.scenario, &host.chain, &host.wallets, &record)
}

impl Options {
    fn start(&self) -> Option<Time> {
        self.start.map(|seconds| Time(u64::from(seconds) * 1000))
    }

    fn site(&self, scenario: Scenario) -> Result<Site> {
        // Linux answers on all of 127/8, so an address made of its process id gives each drill ports of its own.
        let own_loopback = Ipv4Addr::from(0x7f40_0000 | std::process::id());
        let hosts = if self.hosts.is_empty() { vec![own_loopback.to_string()] } else { self.hosts.clone() };
        let host = self.host_index.unwrap_or(0);
        ensure!(host < hosts.len(), "--host-index must be below {}", hosts.len());
        ensure!(self.client_hosts < hosts.len(), "--client-hosts must leave a host for the validators");
        ensure!(scenario.limits == Default::default(), "real nodes cannot shrink their `limits`: use `sim`");
        let drawn = |start: Time| {
            u64::from(
                Hash::of("tessel/drill", &start).0[..4].iter().fold(0, |n, &byte| n << 8 | u32::from(byte)),
            )
        };
        let layout = Layout {
            scenario: layout::digest(&scenario),
            validators: scenario.nodes(),
            seed: self.seed.or(self.start().map(drawn)).unwrap_or_else(|| rand::random::<u32>().into()),
            genesis: match self.start {
                Some(_) => NOMINAL_START - WARM_UP_SLOTS * u64::from(scenario.slot_ms),
                None => clock::now(),
            },
            clock_behind_ms: self.start().map_or(0, |start| start.since(NOMINAL_START)),
            hosts,
            client_hosts: self.client_hosts,
            base_port: self.base_port,
            real_network: self.real_network,
        };
        let twins = scenario.byzantine.iter().any(|byzantine| byzantine.behaviour == Behaviour::Twins);
        let mut copies = 1;
        for fault in scenario.faults.iter().filter(|_| twins) {
            if let Action::Partition { sides } = &fault.action {
                ensure!(
                    !fault.outside,
                    "twins cannot be on both sides of a partition that the outside makes"
                );
                copies = copies.max(sides.len());
            }
        }
        ensure!(usize::from(layout.base_port) + copies * layout.twin_stride() <= 65_536, "lower --base-port");
        let out = absolute(&self.out)?;
        let data = absolute(self.data.clone().unwrap_or_else(|| out.join("drill-data")))?;
        // What one of many hosts leaves in its output must be small enough to carry home.
        let logs = if layout.hosts.len() > 1 && self.data.is_some() { &data } else { &out }.join("logs");
        Ok(Site {
            adversary_wallets: scenario.adversary_wallets(),
            scenario,
            layout,
            host,
            records: out.join(format!("records/host-{host}")),
            data,
            logs,
            pace_mbit_s: self.pace,
        })
    }
}

/// Removes what an earlier drill left in `out`, and nothing from a folder that no drill wrote.
fn clear(out: &Path) -> Result<()> {
    if out.join("records/host-0").exists() || out.join("records/host-0").with_extension(SEALED).exists() {
        for folder in ["records", "drill-data", "logs", "traces", "evidence"] {
            fleet::remove(&out.join(folder))?;
        }
        // It may not have got as far as a report.
        let _ = fs::remove_file(out.join("report.json"));
    }
    Ok(())
}

/// `tessel-lab accounts`.
pub fn write_accounts(file: &Path, wallets: u32) -> Result<()> {
    fs::write(file, encode(&devnet::accounts(wallets)))
        .with_context(|| format!("cannot write {}", file.display()))
}

fn accounts(file: Option<&Path>, wallets: u32) -> Result<Vec<Account>> {
    let Some(file) = file else { return Ok(devnet::accounts(wallets)) };
    let read = || anyhow::Ok(borsh::from_slice::<Vec<Account>>(&fs::read(file)?)?);
    let mut accounts = read().with_context(|| format!("cannot read accounts from {}", file.display()))?;
    ensure!(accounts.len() >= wallets as usize, "{} holds fewer than {wallets} accounts", file.display());
    accounts.truncate(wallets as usize);
    Ok(accounts)
}
