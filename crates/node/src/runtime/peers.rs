//! A validator's link to the others.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};
use std::{path::PathBuf, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tessel_client::{Upstream, Validators};
use tessel_network::directory::{Directory, Sounded};
use tessel_network::transport::{Counters, Delivery, Purpose, Setup, Transport, UdpWire};
use tessel_network::{Release, Versions, bind_udp};
use tessel_protocol::{Chain, MAX_VALIDATORS, Registry, ValidatorId, encode};
use tessel_replica::{Input, Message, Recipients};

use super::CoreInbox;
use super::greeter::{Greeter, Running};
use super::hooks::{LookUp, WrapWire};
use super::inbox::{Letter, Senders};
use super::lanes::Lanes;
use super::names::resolve;
use super::porter::Porter;
use crate::config::ValidatorConfig;
use crate::founding::{self, PeerAddress};
use crate::handle::Handle;
use crate::keys::Credentials;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// A standby asks less often for each so many validators. The answer is longer, and more of them are where it last had them.
const VALIDATORS_PER_GAP: usize = 20;

/// All that the link takes but a number. It is made at the start, so that a mistake shows long before a seat depends on it.
pub(super) struct Berth {
    config: ValidatorConfig,
    keys: Credentials,
    listed: Vec<PeerAddress>,
    socket: Arc<UdpSocket>,
    /// Keeps the addresses that peers have announced.
    file: PathBuf,
    node: Handle,
    counters: Arc<Counters>,
    wrap: WrapWire,
    look_up: LookUp,
    /// If they run apart from the replica.
    lanes: Option<Arc<Lanes>>,
    /// Once the link is up.
    directory: Arc<OnceLock<Weak<Mutex<Directory>>>>,
}

impl Berth {
    pub fn new(
        config: ValidatorConfig,
        file: PathBuf,
        node: Handle,
        counters: Arc<Counters>,
        wrap: WrapWire,
        look_up: LookUp,
        lanes: Option<Arc<Lanes>>,
    ) -> Result<Self> {
        let (keys, listed) = (
            Credentials::read(&config, &node.chain())?,
            founding::read_peers(&config.peers, node.chain().at_genesis())?,
        );
        let socket = bind_udp(config.udp).with_context(|| format!("cannot listen on UDP {}", config.udp))?;
        Ok(Self {
            config,
            keys,
            listed,
            socket: socket.into(),
            file,
            node,
            counters,
            wrap,
            look_up,
            lanes,
            directory: Arc::default(),
        })
    }

    /// While no validator answers, asks an upstream where they have moved. They may not know where this one is either.
    /// A standby asks while it waits, since its upstream may be the node that it is to replace.
    pub fn ask_for_addresses(&self, upstream: Upstream) -> impl Future<Output = ()> + use<> {
        let (link, node) = (Arc::clone(&self.directory), self.node.clone());
        async move {
            for turn in 0.. {
                tokio::time::sleep(ASK_EVERY).await;
                let is_waiting = node.signer().is_some() && node.status().validator.is_none();
                let is_due = |directory: &Arc<Mutex<Directory>>| match is_waiting {
                    true => turn % node.chain().size().div_ceil(VALIDATORS_PER_GAP) == 0,
                    false => directory.lock().is_alone(),
                };
                if let Some(directory) = link.get().and_then(Weak::upgrade).filter(is_due)
                    && let Ok(Validators { validators, .. }) = upstream.validators().await
                {
                    let moved = validators
                        .into_iter()
                        .filter_map(|it| Some((it.validator, it.moved_to?.parse().ok()?)));
                    match is_waiting {
                        true => directory.lock().note_hearsay(moved),
                        false => directory.lock().try_addresses(moved),
                    }
                }
            }
        }
    }

    /// Tells what the directory has measured of the link and the clock, once the link is up.
    pub fn sounder(&self) -> impl Fn() -> Option<Sounded> + use<> {
        let (link, node) = (Arc::clone(&self.directory), self.node.clone());
        move || link.get()?.upgrade()?.lock().sounded(Instant::now(), node.clock())
    }

    /// The number by which the validators know this key, if they do.
    pub fn number(&self, chain: &Chain) -> Option<ValidatorId> {
        chain.peers().number_of(&self.keys.vote_key())
    }
}

pub(super) struct Peers {
    transport: Arc<Transport>,
    chain: Arc<Chain>,
    me: ValidatorId,
    keys: Credentials,
    /// The last whose addresses were taken in this epoch.
    registry: Option<Arc<Registry>>,
    /// The last that the replica was told of.
    stranger: Option<ValidatorId>,
    directing: Arc<Greeter>,
    greeter: Running,
    _porter: Porter,
}

impl Peers {
    pub fn start(berth: Berth, chain: &Arc<Chain>, me: ValidatorId, inbox: Arc<CoreInbox>) -> Result<Self> {
        let Berth {
            config,
            keys,
            listed,
            socket,
            file,
            node,
            counters,
            wrap,
            look_up,
            lanes,
            directory: link,
        } = berth;
        let (secret, local) = (&keys.network_secret(), socket.local_addr()?);
        let tallies = Arc::clone(&counters);
        let porters = Arc::new(CoreInbox::new(MAX_VALIDATORS));
        let for_porter = Arc::clone(&porters);
        let for_lanes = lanes.clone();
        let deliver = Box::new(move |mut batch: Vec<Delivery>| {
            let is_for_lanes =
                |it: &mut Delivery| for_lanes.is_some() && Message::for_lanes(&it.message).is_some();
            let of_lanes = Vec::from_iter(batch.extract_if(.., is_for_lanes));
            if batch.iter().any(|it| tessel_replica::inbox::may_cite(&it.message)) {
                for_lanes.iter().for_each(|lanes| lanes.read_shards());
            }
            // The votes go first, and the core is not woken for nothing.
            if !batch.is_empty() {
                let inbox = if inbox.ignores(Senders::Validators) { &for_porter } else { &inbox };
                tallies.unread_messages.add(inbox.post(Senders::Validators, batch.into_iter().map(mail)));
            }
            for_lanes.iter().for_each(|lanes| tallies.unread_messages.add(lanes.receive(&of_lanes)));
        });
        let (wire, mbit_s) = (wrap(Box::new(UdpWire::new(Arc::clone(&socket)))), config.pace_mbit_s);
        let transport =
            Arc::new(Transport::start(Setup { chain, me, secret, socket, wire, mbit_s, counters, deliver })?);
        lanes.iter().for_each(|lanes| lanes.send_by(transport.sender()));

        let release = Release { name: env!("CARGO_PKG_VERSION").into(), wire: Versions::OWN };
        let announcement = keys.announcement(chain, config.address);
        let directory = Directory::new(Arc::clone(chain), me, release, announcement, Instant::now());
        let directory = Arc::new(Mutex::new(directory));
        _ = link.set(Arc::downgrade(&directory));
        let greeter = Greeter {
            directory: Arc::clone(&directory),
            transport: Arc::clone(&transport),
            local,
            node: node.clone(),
            file,
        };
        // First, since only a peer's first address has credit for an answer.
        greeter.recall();
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for (peer, listed) in chain.at_genesis().validators().zip(listed) {
            match listed {
                PeerAddress::Named { host, port } => names.entry(host).or_default().push((peer, port)),
                PeerAddress::Fixed(address) => directory.lock().list_founder(peer, &[address]),
            }
        }
        if !names.is_empty() {
            let directory = Arc::downgrade(&directory);
            thread::Builder::new()
                .name("resolver".into())
                .spawn(move || resolve(names, local, directory, look_up))?;
        }
        let directing = Arc::new(greeter.clone());
        node.signer().iter().for_each(|line| line.announce_by(Arc::<Greeter>::downgrade(&directing)));
        Ok(Self {
            _porter: Porter::start(porters, node, me, Arc::clone(&transport))?,
            transport,
            chain: Arc::clone(chain),
            me,
            keys,
            registry: None,
            stranger: None,
            directing,
            greeter: greeter.start()?,
        })
    }

    pub fn enter(&mut self, chain: Arc<Chain>) {
        // In this order, so that the directory gets no note from a peer that it has no place for.
        self.directing.directory.lock().follow(Arc::clone(&chain), Instant::now());
        self.transport.follow(&chain);
        (self.chain, self.registry) = (chain, None);
    }

    /// The replica has taken the seat. With a remote signer the record may have been put back meanwhile, so peers must not
    /// take its answers from now on for those of the same run (L12).
    pub fn on_seated(&self) {
        if self.directing.node.signer().is_some() {
            self.transport.begin_run();
        }
    }

    /// What the transport has heard of strangers, if that has changed.
    pub fn news_of_strangers(&mut self) -> Option<Input> {
        let highest = self.transport.highest_stranger();
        (std::mem::replace(&mut self.stranger, highest) != highest).then_some(Input::Stranger(highest))
    }

    /// Takes the addresses that members have joined with.
    pub fn locate(&mut self, registry: &Arc<Registry>) {
        if self.registry.replace(Arc::clone(registry)).is_none_or(|last| !Arc::ptr_eq(&last, registry)) {
            let joined = registry.seats.iter().filter_map(|it| Some((it.number, it.address?)));
            for (number, address) in joined.filter(|&(number, _)| self.chain.members().contains(number)) {
                let mut directory = self.directing.directory.lock();
                directory.list(number, address);
                // A peer that has only the handovers knows this key, but not where it is.
                if number == self.me {
                    directory.announce(|| self.keys.announcement(&self.chain, Some(address)));
                }
            }
            self.directing.carry_out();
        }
    }

    /// Adds what each validator runs, and where it has moved to.
    pub fn describe(&self, report: &mut Validators) {
        report.peers_send_to = self.greeter.displaced_to().map(|address| address.to_string());
        let entries = self.greeter.entries();
        for status in &mut report.validators {
            let Some(entry) = entries.get(&status.validator) else { continue };
            status.moved_to = entry.announced.map(|it| it.address.to_string());
            status.release = entry.release.clone().map(|Release { name, wire }| {
                let Versions { writes, oldest, newest } = wire;
                tessel_client::Release { name, writes, oldest, newest, compatible: Versions::OWN.suits(wire) }
            });
        }
    }

    /// `order` has the same peers as `to`. `heard` is the peer whose message the replica was handling, if any.
    pub fn send(
        &self,
        to: Recipients,
        order: Option<Vec<ValidatorId>>,
        message: &Message,
        heard: Option<ValidatorId>,
    ) {
        let purpose = message.purpose(&self.chain, &to, heard);
        let to = order.unwrap_or_else(|| {
            let mut to = match to {
                Recipients::Everyone => self.chain.validators().filter(|&peer| peer != self.me).collect(),
                Recipients::One(peer) => vec![peer],
                Recipients::Some(peers) => peers,
            };
            // In a fixed order the same peers would always hear last, and from everyone at once. A relay has its own order.
            if !matches!(purpose, Purpose::Relay { .. }) {
                to.shuffle(&mut rand::rng());
            }
            to
        });
        self.transport.send(to, message.priority(), purpose, encode(message).into());
    }
}

fn mail(Delivery { from, run, message, .. }: Delivery) -> (ValidatorId, Letter) {
    (from, Letter { encoded: message, run })
}
