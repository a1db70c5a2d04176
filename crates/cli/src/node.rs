//! Setting a node up, and running it.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{fs, io, path::PathBuf, sync::Arc, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, raise};
use serde_json::json;
use tessel_client::Endpoint;
use tessel_node::config::{CONFIG_FILE, FollowerConfig, KEY_FILE, LogFormat};
use tessel_node::founding::{self, GENESIS_FILE, PEERS_FILE, PeerAddress};
use tessel_node::now;
use tessel_node::remote::NodeKey;
use tessel_node::{Config, Hooks, Keys};
use tessel_protocol::Chain;

use crate::printout::{Format, Printout};

const NODE_KEY_FILE: &str = "node.key";

/// Write the config.toml of a validator, or of a follower, which verifies and serves but does not vote.
#[derive(clap::Args)]
pub struct Init {
    /// The node's folder. A validator's holds its key already.
    #[arg(long)]
    home: PathBuf,
    /// The folder that `tessel genesis` wrote.
    #[arg(long, value_name = "DIR")]
    network: PathBuf,
    /// Where the HTTP API listens.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8080")]
    http: SocketAddr,
    /// Where datagrams are received. [default: any address, of IPv6 too if peers.txt has one or a name, and the port of --address, or else of peers.txt]
    #[arg(long, value_name = "IP:PORT")]
    udp: Option<SocketAddr>,
    /// This machine's public address, if peers.txt has another for it, or none. It is announced to the others.
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// Be a follower of the node with this API. Repeat it to name several. With --address or --udp, be a validator
    /// that follows them while its key has no seat.
    #[arg(long, value_name = "URL")]
    follow: Vec<String>,
    /// Be a node of the remote signer that listens there. The folder holds node.key, from `tessel signer admit`.
    #[arg(long, value_name = "HOST:PORT", requires = "follow", conflicts_with = "address")]
    signer: Option<String>,
    /// Keep every block's transfers for ever.
    // It sets `Config::archive`, which says what that gains and costs. See journal/95.
    #[arg(long)]
    archive: bool,
}

impl Init {
    pub fn run(mut self) -> Result<Printout> {
        let network = fs::canonicalize(&self.network)
            .with_context(|| format!("cannot open {}", self.network.display()))?;
        let chain = Arc::new(founding::read_chain(&network.join(GENESIS_FILE))?);
        let (home, file) = (self.home.display(), self.home.join(CONFIG_FILE));
        let mut text = format!("Wrote {}. Start the node with: tessel node --home {home}", file.display());
        self.follow
            .iter()
            .try_for_each(|url| Endpoint::from_address(url, None).map(drop))
            .context("--follow")?;
        if let Some(signer) = self.signer.take() {
            let key = NodeKey::read(&self.home.join(NODE_KEY_FILE), chain.id())?;
            self.address = Some(key.announcement.address);
            let peers = founding::read_peers(&network.join(PEERS_FILE), &chain)?;
            let udp = self.udp.map_or_else(|| self.usual_udp(&peers, 0), Ok)?;
            let mut config = Config { archive: self.archive, ..Config::validator(&network, udp, self.http) };
            config.follower = Some(FollowerConfig { upstreams: self.follow });
            if let Some(validator) = &mut config.validator {
                (validator.key, validator.signer) = (NODE_KEY_FILE.into(), Some(signer));
            }
            let config = config.write(&self.home)?;
            // It is the node that approves changes, so what `init` has written at the signer counts for nothing.
            if is_before_the_start(&config, &chain) && chain.members().number_of(&key.vote_key).is_some() {
                config.approval().approve_newest_rules(&chain)?;
            }
            return Ok(Printout::new(text, json!({ "config": file, "validator": null })));
        }
        if !self.follow.is_empty() && self.address.or(self.udp).is_none() {
            Config { archive: self.archive, ..Config::follower(&network, self.follow, self.http) }
                .write(&self.home)?;
            return Ok(Printout::new(text, json!({ "config": file, "validator": null })));
        }
        let keys = Keys::read(&self.home.join(KEY_FILE))
            .context("a validator needs the key from `tessel keys new`")?;
        let me = match keys.validator(&chain) {
            Err(_) if self.address.is_some() && !self.follow.is_empty() => None,
            founder => Some(founder.context("to join a chain that runs, give --address and --follow")?),
        };
        let peers = founding::read_peers(&network.join(PEERS_FILE), &chain)?;
        let udp = self
            .udp
            .map_or_else(|| self.usual_udp(&peers, me.map_or(0, |me| peers[me.index()].port())), Ok)?;
        let mut config = Config { archive: self.archive, ..Config::validator(&network, udp, self.http) };
        config.validator.iter_mut().for_each(|validator| validator.address = self.address);
        config.follower = (!self.follow.is_empty()).then_some(FollowerConfig { upstreams: self.follow });
        if me.is_none() {
            config.write(&self.home)?;
            text += "\nIts key is no founder's. If it has no seat yet, ask for one with `tessel validator join` or `rotate`.";
            return Ok(Printout::new(text, json!({ "config": file, "validator": null })));
        }
        // The config comes last, so that a run which fails before it can be repeated.
        ensure!(!file.exists(), "{} exists already: move it aside to write another", file.display());
        let (unwritten, config) = (config.clone(), config.rooted_at(&self.home));
        unwritten.checked_text()?;
        let is_first = !config.record_path().exists();
        let mut signer = config.open_signer_with(&keys, &chain)?;
        // Nothing can have been signed for a chain that has not started.
        let is_early = is_before_the_start(&config, &chain);
        let founded = if is_early { signer.found() } else { Ok(()) };
        // The next run would take half a record for a lost one.
        founded.inspect_err(|_| _ = is_first.then(|| fs::remove_file(config.record_path())))?;
        if is_early {
            config.approval().approve_newest_rules(&chain)?;
        }
        unwritten.write(&self.home)?;
        if signer.marks().is_none() {
            text += "\nThe chain has started, and this validator has no signing record. It will join a live chain by \
                     itself.\nIf you are moving it, run `tessel signer import` first.\nOnly if this chain has never \
                     run, and over a third of its founders are late, run `tessel signer begin` first.";
        }
        Ok(Printout::new(text, json!({ "config": file, "validator": me, "marks": signer.marks() })))
    }

    /// Any address of the family that the peers file needs. Every validator's `init` makes the same choice.
    fn usual_udp(&self, peers: &[PeerAddress], listed_port: u16) -> Result<SocketAddr> {
        let port = self.address.map_or(listed_port, |address| address.port());
        let lists_ipv6 = peers.iter().any(PeerAddress::is_ipv6);
        ensure!(
            lists_ipv6 || self.address.is_none_or(|address| address.is_ipv4()),
            "{PEERS_FILE} lists no IPv6 address, and if the others listen on IPv4 alone they cannot reach this one; \
             give an IPv4 --address, or --udp '[::]:{port}' once they all listen on IPv6"
        );
        // A name may have an address of either family, now or later.
        let needs_both = lists_ipv6 || peers.iter().any(|it| matches!(it, PeerAddress::Named { .. }));
        Ok(if needs_both {
            (Ipv6Addr::UNSPECIFIED, port).into()
        } else {
            (Ipv4Addr::UNSPECIFIED, port).into()
        })
    }
}

/// A store shows that a node has run here, whatever the clock says.
fn is_before_the_start(config: &Config, chain: &Chain) -> bool {
    now() <= chain.genesis().start && !config.store_path().exists()
}

/// Run a validator or a follower, until SIGINT or SIGTERM.
#[derive(clap::Args)]
pub struct Run {
    /// The node's folder, or its config.toml.
    #[arg(long, visible_alias = "config")]
    home: PathBuf,
    /// Stop when standard input ends. By this a devnet's nodes stop even if the devnet is killed.
    // It gains that no node outlives its parent, which has no figure. Off, since a service's standard input
    // is closed from the start. Give it from a program that starts nodes and holds the pipe. See journal/281.
    #[arg(long, hide = true)]
    supervised: bool,
    /// Answer for each account's transfers, whatever config.toml says. A devnet's nodes do.
    // It is `statements = true` for one run. The config says what that gains and why validators have it off. See journal/149.
    #[arg(long)]
    statements: bool,
}

impl Run {
    pub fn run(self, format: Format) -> Result<Printout> {
        let mut config = Config::read(&self.home)?;
        if format == Format::Json {
            config.log = LogFormat::Json;
        }
        config.statements = self.statements.then_some(true).or(config.statements);
        if self.supervised {
            thread::Builder::new().name("supervision".into()).spawn(|| {
                _ = io::copy(&mut io::stdin(), &mut io::sink());
                raise(Signal::SIGTERM)
            })?;
        }
        tessel_node::run(config, Hooks::default())?;
        Ok(Printout::new("Stopped.", json!({ "event": "stopped" })))
    }
}
