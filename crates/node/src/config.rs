//! A node's home folder, and the `config.toml` in it.
//!
//! ```text
//! config.toml
//! validator.key         private to its owner
//! data/signing-record   never copy it to a second machine that could run at the same time
//! data/do-not-sign      if it is there, the validator refuses to start
//! data/nodes/           at a remote signer, a file for each node that may use it
//! data/listen           at a remote signer, where it last listened, so that its commands can hear from those nodes
//! data/approval.json    the change that this validator approves, from `tessel upgrade approve`
//! data/addresses        where peers have moved to, which any that it can reach tells again
//! data/addresses.last   where each peer has been, since an old image of it may boot there
//! data/checked-genesis  the id of the genesis whose keys this node has checked, which it can do again
//! data/checkpoint.json  where a validator that is no founder starts if it has lost its store
//! data/evidence         proof against validators, and of any fork: it may be the only copy
//! data/confirmed        how far the store had come, so that one that has gone back is noticed
//! data/forget-below     the eras below this height are given up, by `tessel history forget`
//! data/store/           blocks, certificates and snapshots, which peers can supply again
//! data/store/archive    if it is there, the store is never pruned
//! data/store/draft      keeps a release that cannot read the store from starting
//! data/store/imported   the heights that `tessel history import` has put back, or that an earlier key kept: they are not pruned
//! data/store/key        the public key that last ran on this store
//! data/store/proved     the eras that this node has proved to others: it does not prune them as a standby
//! data/store/eras/owner the store that a linked folder of eras belongs to
//! ```

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel_client::Endpoint;
use tessel_ledger::State;
use tessel_network::directory::Announcement;
use tessel_protocol::{Chain, ChainId, Hash, TrustedCheckpoint, ValidatorId, Verified, encode};
use tessel_replica::Limits;
use tessel_signer::{FileMedium, Medium, Memory, Seals, SharedMemory, Signer};
use tessel_store::{Store, StoreError};

use crate::checkup::{Timed, Timing};
use crate::founding::{self, ACCOUNTS_FILE, GENESIS_FILE, PEERS_FILE};
use crate::{ApprovalFile, Keys, Retirement, Vouching, api, files};

mod copies;
mod healing;
mod looking;
mod syntax;

pub const CONFIG_FILE: &str = "config.toml";
pub const KEY_FILE: &str = "validator.key";
const ARCHIVE_MARK: &str = "this store is an archive's, so it keeps every body. In config.toml, set archive = true, \
                            or else prune_archive = true to lose its old bodies for good\n";
/// Names the folder for the signing record's mirror, in place of the usual ones.
// It gains the guard against old disks where neither usual folder can be used. Off, since they nearly always can. Set
// it when the node warns that it has no mirror. See journal/B01 and 281.
pub const MIRROR_VARIABLE: &str = "TESSEL_MIRROR_DIR";
/// Names the folder for the mirrors' seals. Runs that differ in it are as on different machines.
// With it one machine can stand for several in a test. Off, since a run that misses another's seal can believe a stale
// mirror. Set it in tests, or alike for every run of a key. See journal/B01 and 281.
pub const SEAL_VARIABLE: &str = "TESSEL_SEAL_DIR";
/// Stands for both variables, in a process that sets up others' homes and must leave no trace in the machine's memory.
pub static OWN_MIRRORS: std::sync::OnceLock<PathBuf> = std::sync::OnceLock::new();

/// In the file, a relative path starts at the file's own folder.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub genesis: PathBuf,
    pub accounts: PathBuf,
    pub data: PathBuf,
    /// A folder on another disk, to which the next start moves the bodies of final blocks.
    // It gains a cheap, large disk for nearly all of the store, since no vote waits for those files. Off, since most
    // machines have one disk. Set it where a node keeps more history than the fast disk holds. See journal/100.
    pub eras: Option<PathBuf>,
    /// Where the HTTP API listens.
    pub http: SocketAddr,
    /// Final blocks keep their bodies for at least this long. If absent, 24, or as many as the disk has room for.
    pub keep_hours: Option<u16>,
    /// A number of blocks in place of that, for tests.
    // With it a test sees pruning within seconds. Off, since a number of blocks is no fixed time. Set it only in
    // tests. See journal/281.
    pub keep_bodies: Option<u32>,
    /// Shorter eras, for tests. Every node of a chain needs the same, or it prunes nothing.
    // With it a test sees an era end within seconds, and not after 14 minutes. Off, since all nodes must agree on it.
    // Set it only in tests. See journal/95.
    pub era_blocks: Option<std::num::NonZeroU32>,
    /// Keeps every body, and fetches any that it lacks.
    // It gains a search for any transfer by its id alone, and one more copy of every era. Off, since at 3,000
    // transfers a second it fills 8.5 TB a year. Turn it on where old transfers must be found. See journal/95.
    #[serde(default)]
    pub archive: bool,
    /// Lets a store that was an archive's be pruned. Without this it stays one, whatever `archive` says.
    // It gains the disk back: 70 GB in the first year at the peak, for 8.5 TB. Off, since what is pruned may
    // be nowhere else. Turn it on for one start, once another archive is known to hold as much. See
    // journal/B09.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prune_archive: bool,
    /// Whether the node answers for each account's transfers and past balances. If absent, followers and archives do.
    // It gains `tessel history` and `tessel watch` at this node. Off on other validators, since it takes a seventh more
    // disk, and their API is best kept private. Turn it on if one has no follower to serve its clients. See journal/149.
    pub statements: Option<bool>,
    /// A file from `tessel checkpoint`. A new node starts there, and fills in the earlier headers afterwards.
    // With one, a follower of 1,000,000 blocks served after 4.6 s, where it would first check a certificate
    // for each, at over 1 ms. Off, since only the operator can say whose file to trust. Give one to a new
    // node of an old chain, unless it is an archive. See journal/74.
    pub checkpoint: Option<PathBuf>,
    /// Threads that check signatures and execute blocks. If absent, one for each core, from 2 to 4.
    pub workers: Option<usize>,
    /// A file to which every event is appended as a line of JSON.
    // It lets a run be replayed against the spec. Off, since the file grows without limit; what it costs a
    // node in time was not measured. Turn it on for a drill, or to trace a fault. See journal/21 and 62.
    pub trace: Option<PathBuf>,
    /// How the lines of the log are written.
    // JSON gains lines that a program can parse. Off, since people read text more easily, and a line is half as
    // long again. Turn it on when a collector reads the log. See journal/281.
    #[serde(default)]
    pub log: LogFormat,
    #[serde(default)]
    pub api: api::Limits,
    /// A node has this section or the next. With both, it validates while its key has a seat, and otherwise follows.
    pub validator: Option<ValidatorConfig>,
    pub follower: Option<FollowerConfig>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    pub key: PathBuf,
    /// The `HOST:PORT` of `tessel signer serve`. `key` is then a file from `tessel signer admit`.
    // It keeps the vote key off this machine, and allows a standby. Off, since it needs a second machine, and each
    // signature takes a round trip. Set it where the key must not face the internet. See journal/463.
    pub signer: Option<String>,
    pub peers: PathBuf,
    /// Where datagrams are received.
    pub udp: SocketAddr,
    /// Where peers are to send them, if that is no longer what their peers files say.
    // It gains a move for which no peer edits a file. Off, since peers know a founder's first address. Set it after a
    // move, or to join. See journal/69.
    pub address: Option<SocketAddr>,
    /// The pace at which shards are sent. Keep it under what the uplink can take.
    #[serde(default = "default_pace")]
    pub pace_mbit_s: u32,
    /// The pace at which history is fetched. Keep it under half of what the downlink can take.
    #[serde(default = "default_pace")]
    pub fetch_mbit_s: u32,
    /// The operator's standing word that this disk is never put back to an earlier state.
    // With it a validator is a witness from its start, so a wide power cut needs no operator though someone stays away.
    // Off, since a third of restored disks that have it can fork the chain. Turn it on only where no snapshot or backup
    // of `data` is ever restored. See journal/330.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_restored: bool,
}

fn default_pace() -> u32 {
    tessel_network::transport::DEFAULT_PACE_MBIT_S
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerConfig {
    /// The API URLs of the nodes to follow. Nothing that they say is taken on trust.
    pub upstreams: Vec<String>,
}

impl Config {
    /// A validator whose network's shared files are in the folder `shared`.
    pub fn validator(shared: &Path, udp: SocketAddr, http: SocketAddr) -> Self {
        let (key, peers) = (KEY_FILE.into(), shared.join(PEERS_FILE));
        let validator = ValidatorConfig {
            key,
            signer: None,
            peers,
            udp,
            address: None,
            never_restored: false,
            pace_mbit_s: default_pace(),
            fetch_mbit_s: default_pace(),
        };
        Self { validator: Some(validator), ..Self::without_role(shared, http) }
    }

    /// A node that verifies and serves the chain, and does not vote.
    pub fn follower(shared: &Path, upstreams: Vec<String>, http: SocketAddr) -> Self {
        Self { follower: Some(FollowerConfig { upstreams }), ..Self::without_role(shared, http) }
    }

    fn without_role(shared: &Path, http: SocketAddr) -> Self {
        Self {
            genesis: shared.join(GENESIS_FILE),
            accounts: shared.join(ACCOUNTS_FILE),
            data: "data".into(),
            eras: None,
            http,
            keep_hours: None,
            keep_bodies: None,
            era_blocks: None,
            archive: false,
            prune_archive: false,
            statements: None,
            checkpoint: None,
            workers: None,
            trace: None,
            log: LogFormat::Text,
            api: api::Limits::default(),
            validator: None,
            follower: None,
        }
    }

    /// Reads a config file, or the one in a home folder.
    pub fn read(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { &path.join(CONFIG_FILE) } else { path };
        let config = Self::parse(&files::read_text(path)?)
            .with_context(|| format!("{} is invalid", path.display()))?;
        Ok(config.rooted_at(path.parent().unwrap_or(".".as_ref())))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let config: Self = syntax::read(text)?;
        let has_role = config.validator.is_some() || config.follower.is_some();
        ensure!(has_role, "give a [validator] section, a [follower] section, or both");
        ensure!(
            config.workers.is_none_or(|workers| (2..=64).contains(&workers)),
            "workers must be from 2 to 64"
        );
        ensure!(
            !config.archive || (config.keep_hours, config.keep_bodies) == (None, None),
            "an archive keeps every body: remove keep_hours and keep_bodies"
        );
        ensure!(!(config.archive && config.prune_archive), "give either archive or prune_archive");
        ensure!(
            !config.archive || config.checkpoint.is_none(),
            "an archive starts at the genesis: remove checkpoint"
        );
        if let Some(validator) = &config.validator {
            if let Some(signer) = &validator.signer {
                let has_port = signer.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
                ensure!(has_port, "signer must be the HOST:PORT of `tessel signer serve`");
                ensure!(
                    validator.address.is_none(),
                    "remove address: with a signer, the node's key file has it"
                );
                ensure!(
                    !validator.never_restored,
                    "remove never_restored: a signer takes no node's word on its disk"
                );
            }
            ensure!(validator.pace_mbit_s >= 10, "pace_mbit_s must be at least 10");
            ensure!((5..=1_000).contains(&validator.fetch_mbit_s), "fetch_mbit_s must be from 5 to 1000");
            ensure!(
                validator.address.is_none_or(Announcement::can_name),
                "address must be this machine's public IP:PORT"
            );
            ensure!(
                validator.udp.is_ipv6() || validator.address.is_none_or(|address| address.is_ipv4()),
                "address is of IPv6, where udp cannot listen: set udp = \"[::]:{}\"",
                validator.udp.port()
            );
        }
        if let Some(follower) = &config.follower {
            ensure!((1..=64).contains(&follower.upstreams.len()), "list from 1 to 64 upstreams");
        }
        Ok(config)
    }

    /// Creates `config.toml` in `home`, and returns the config as the node will read it.
    pub fn write(&self, home: &Path) -> Result<Self> {
        let text = self.checked_text()?;
        let mut upstreams = self.follower.iter().flat_map(|follower| &follower.upstreams);
        let holds_key = upstreams.any(|url| Endpoint::new(url).is_ok_and(|it| it.may_hold_key()));
        let mode = if holds_key { files::PRIVATE } else { files::PUBLIC };
        files::create(&home.join(CONFIG_FILE), text.as_bytes(), mode)?;
        Self::read(home)
    }

    /// Its file's text, if a node would accept that.
    pub fn checked_text(&self) -> Result<String> {
        let text = toml::to_string(self)?;
        Self::parse(&text).map(|_| text)
    }

    pub fn rooted_at(mut self, home: &Path) -> Self {
        let of_validator =
            self.validator.iter_mut().flat_map(|validator| [&mut validator.key, &mut validator.peers]);
        let paths = [&mut self.genesis, &mut self.accounts, &mut self.data].into_iter();
        paths
            .chain(&mut self.eras)
            .chain(&mut self.trace)
            .chain(&mut self.checkpoint)
            .chain(of_validator)
            .for_each(|path| *path = home.join(&path));
        self
    }

    /// Whether it keeps fewer bodies than usual if its disk is small. A time that the operator has set is a promise.
    pub(crate) fn fits_its_disk(&self) -> bool {
        (self.keep_hours, self.keep_bodies) == (None, None)
    }

    /// How many final blocks keep their bodies, unless all do. A beat has one block at most.
    pub fn kept_bodies(&self, chain: &Chain) -> Option<u32> {
        let beats =
            chain.beat_at(chain.genesis().start + 3_600_000 * u64::from(self.keep_hours.unwrap_or(24)));
        (!self.archive).then_some(self.keep_bodies.unwrap_or(beats.0))
    }

    /// The same for the store, which must be open. It remembers that it is an archive's, since a config is easily
    /// written anew, and what it then prunes may be nowhere else. The mark is in its folder, so that a copy has it too.
    pub(crate) fn bodies_kept_by_store(&self, chain: &Chain) -> Result<Option<u32>> {
        let mark = self.store_path().join(crate::eras::notes::ARCHIVE);
        match (mark.try_exists()?, self.archive) {
            (false, true) => files::create(&mark, ARCHIVE_MARK.as_bytes(), files::PUBLIC)?,
            (true, false) if self.prune_archive => {
                let remove = std::fs::remove_file(&mark).and_then(|()| files::sync_name(&mark));
                remove.with_context(|| format!("cannot remove {}", mark.display()))?;
                tracing::warn!(
                    "the store is an archive's no longer, and will be pruned; remove prune_archive"
                );
            }
            (true, false) => {
                tracing::warn!("{}", ARCHIVE_MARK.trim_end());
                return Ok(None);
            }
            _ => {}
        }
        Ok(self.kept_bodies(chain))
    }

    /// Reads the genesis, and checks its keys unless this node has before. With 1,200 of them that is most of what a
    /// start costs, and a stalled chain may be waiting for this start.
    pub fn read_chain(&self) -> Result<Chain> {
        founding::read_chain_by(&self.genesis, |genesis| match self.checked_genesis() {
            Some(checked) => Chain::reopen(genesis, checked),
            None => Chain::new(genesis),
        })
    }

    /// Spares the next start that check. The store must be open, so that no other node has this folder.
    pub(crate) fn note_checked(&self, chain: &Chain) {
        if self.checked_genesis() != Some(chain.id())
            && let Err(error) = files::overwrite(&self.checked_genesis_path(), &encode(&chain.id()))
        {
            tracing::warn!("the next start will check the genesis again: {error:#}");
        }
    }

    fn checked_genesis(&self) -> Option<ChainId> {
        borsh::from_slice(&files::read(&self.checked_genesis_path()).ok()?).ok()
    }

    fn checked_genesis_path(&self) -> PathBuf {
        self.data.join("checked-genesis")
    }

    pub fn trusted_checkpoint(&self, chain: &Chain) -> Result<Option<Verified<TrustedCheckpoint>>> {
        let Some(path) = &self.checkpoint else { return Ok(None) };
        let read = || {
            anyhow::Ok(
                files::read_json::<TrustedCheckpoint>(path, files::LARGE, "a checkpoint")?.verify(chain)?,
            )
        };
        read().map(Some).with_context(|| {
            format!("{} is no checkpoint of this chain: make one with `tessel checkpoint`", path.display())
        })
    }

    pub fn store_path(&self) -> PathBuf {
        self.data.join("store")
    }

    /// Locks the store for a tool that writes to it, and creates it if there is none. Only a node moves the eras.
    pub fn open_store(&self, chain: &Chain) -> Result<Store> {
        let path = self.store_path();
        self.check_eras_are_own()?;
        Store::open_guarded(&path, &self.data, chain)
            .with_context(|| format!("cannot open {}", path.display()))
    }

    /// The state at the store's applied tip. The accounts file is read only while the store has no sound snapshot.
    pub fn load_state(&self, chain: &Chain, store: &Store) -> Result<State> {
        let mut unread = None;
        let state = store.load_state(chain, || {
            let first = founding::read_accounts(&self.accounts, chain);
            first.map_err(|error| StoreError::damaged(unread.insert(error)))
        });
        unread.map_or_else(|| Ok(state?), Err)
    }

    pub fn limits(&self) -> Limits {
        let usual = Limits::default();
        Limits { era_blocks: self.era_blocks.map_or(usual.era_blocks, u32::from), ..usual }
    }

    pub fn addresses_path(&self) -> PathBuf {
        self.data.join("addresses")
    }

    /// That of the API, from the node's own machine.
    pub fn local_url(&self) -> String {
        let ip = match self.http.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        format!("http://{}", SocketAddr::new(ip, self.http.port()))
    }

    pub fn approval(&self) -> ApprovalFile {
        ApprovalFile(self.data.join("approval.json"))
    }

    pub fn vouching(&self) -> Vouching {
        Vouching::in_folder(&self.data)
    }

    pub fn retirement(&self) -> Retirement {
        Retirement(self.data.join("do-not-sign"))
    }

    pub fn record_path(&self) -> PathBuf {
        self.data.join("signing-record")
    }

    pub fn keys(&self) -> Result<Keys> {
        self.require_own_signer()?;
        Keys::read(&self.validator.as_ref().context("this node is a follower, and has no keys")?.key)
    }

    pub fn require_own_signer(&self) -> Result<()> {
        let remote = self.validator.as_ref().and_then(|it| it.signer.as_ref());
        remote.map_or(Ok(()), |it| {
            bail!("this node's key and signing record are at its signer, {it}: run this there")
        })
    }

    /// Locks the signing record. That fails while a node runs on it.
    pub fn open_signer(&self, chain: &Arc<Chain>) -> Result<Signer> {
        self.open_signer_with(&self.keys()?, chain)
    }

    /// The same with keys that have been read already. A password may come from a pipe, which gives it only once.
    pub fn open_signer_with(&self, keys: &Keys, chain: &Arc<Chain>) -> Result<Signer> {
        self.open_timed_signer(keys, chain, Arc::default())
    }

    pub(crate) fn open_timed_signer(
        &self,
        keys: &Keys,
        chain: &Arc<Chain>,
        syncs: Arc<Timing>,
    ) -> Result<Signer> {
        let medium = || {
            files::create_folder(&self.data)?;
            let medium = FileMedium::open(&self.record_path())?;
            if !medium.id()?.is_known() {
                tracing::warn!(
                    "this file system cannot tell the signing record from a copy of it: use ext4 or XFS"
                );
            }
            Ok(Timed(medium, syncs))
        };
        let mut signer = self.signer_on(keys, chain, medium, |owner| self.open_memory(owner))?;
        let settled =
            self.retirement().complete(&mut signer).and_then(|()| self.adopt_unused_copy(&mut signer));
        settled.map(|()| signer).with_context(|| self.cannot_open_record())
    }

    fn signer_on<M: Medium + 'static>(
        &self,
        keys: &Keys,
        chain: &Arc<Chain>,
        medium: impl FnOnce() -> Result<M>,
        memory: impl FnOnce((ChainId, ValidatorId)) -> Result<Option<Box<dyn Memory>>>,
    ) -> Result<Signer> {
        let (founder, vote_key) = (keys.validator(chain), keys.vote_key().public_key());
        let founder = if self.follower.is_some() { founder.ok() } else { Some(founder?) };
        let open = || {
            let (key, medium) = (Box::new(keys.vote_key()), Box::new(medium()?));
            // A newcomer has no number yet, so its key names its mirror.
            let by_key =
                || (ChainId(Hash::of("tessel/newcomer-mirror", &(chain.id(), vote_key)).0), ValidatorId(0));
            let memory = memory(founder.map_or_else(by_key, |me| (chain.id(), me)))?;
            anyhow::Ok(match founder {
                Some(me) => Signer::open_mirrored(Arc::clone(chain), me, key, medium, memory)?,
                None => Signer::open_newcomer(Arc::clone(chain), vote_key, key, medium, memory)?,
            })
        };
        open().with_context(|| self.cannot_open_record())
    }

    fn cannot_open_record(&self) -> String {
        format!("cannot open the signing record {}", self.record_path().display())
    }

    /// A store shows that a node has run here, whatever the clock says.
    fn adopt_unused_copy(&self, signer: &mut Signer) -> Result<()> {
        if self.store_path().exists() { Ok(()) } else { Ok(signer.adopt_unused_copy(crate::now())?) }
    }

    fn find_memory(&self, owner: (ChainId, ValidatorId)) -> std::io::Result<SharedMemory> {
        SharedMemory::open(named_folder(MIRROR_VARIABLE).as_deref(), owner, &self.record_path(), seals(owner))
    }

    /// A machine with no memory to use is as one that reboots before every start. But a folder that was named must serve.
    fn open_memory(&self, owner: (ChainId, ValidatorId)) -> Result<Option<Box<dyn Memory>>> {
        match self.find_memory(owner) {
            Ok(memory) => Ok(Some(Box::new(memory))),
            Err(error) if named_folder(MIRROR_VARIABLE).is_some() => {
                Err(error).context(format!("cannot use {MIRROR_VARIABLE}"))
            }
            Err(error) => {
                seals(owner).take_over();
                tracing::warn!(
                    "the signing record has no mirror ({error}), so an old disk may pass for a new one: set \
                     {MIRROR_VARIABLE} to a private folder on a tmpfs"
                );
                Ok(None)
            }
        }
    }
}

fn named_folder(variable: &str) -> Option<PathBuf> {
    OWN_MIRRORS.get().cloned().or(std::env::var_os(variable).map(PathBuf::from))
}

fn seals(owner: (ChainId, ValidatorId)) -> Seals {
    Seals::new(named_folder(SEAL_VARIABLE).as_deref(), owner)
}
