//! How an operator's command at a stopped signer asks the seat's nodes, since the signer has no blocks.
//!
//! Only nodes dial. So the command listens where the signer did, and a node that has lost its signer tries that address
//! for an inquiry too. The keys are those of the signer's link. What could go into the record is verified.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tessel_client::SignerState;
use tessel_protocol::{Certificate, Chain, Checkpoint, Handover, Height, Marks, bls};
use tessel_signer::{Assurance, Signer, SignerError};
use tokio::{sync::oneshot, time};

use super::SignerLine;
use super::node_key::{Admission, folder, signers_key};
use super::tls::{Connection, LinkKey};
use crate::handle::Handle;
use crate::overrides::{Asker, Findings, UPSTREAM_PATIENCE};
use crate::{Config, Keys, files};

const PROTOCOL: &[u8] = b"tessel-inquiry/1";
/// Between a node's tries, and between its signs of life while it waits for its upstreams.
const GAP: Duration = Duration::from_millis(400);
/// How long the command waits for a node to call, and then for its whole answer.
const CALL_PATIENCE: Duration = Duration::from_secs(10);
const ANSWER_PATIENCE: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
const MOST_CALLS: usize = 64;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Question {
    pub word: Assurance,
    /// The signing record's.
    pub witness: Option<Checkpoint>,
    /// `tessel signer begin` has been taken, so the node is a founder's on a chain that has not run.
    pub has_begun: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Part {
    Working,
    Handover(Box<Handover>),
    Last { findings: Findings, highest: Option<Box<Certificate>>, is_witnessed: bool },
    Failed(String),
}

/// What a store says of the record that its validator needs.
pub struct Footing {
    /// In the store's epoch.
    pub chain: Arc<Chain>,
    /// They cover its certificates of that epoch.
    pub marks: Marks,
    /// Whether the record's witness is that epoch's origin or an ancestor.
    pub is_witnessed: bool,
}

type Answer = (Findings, Footing);
/// Each admitted node's, by its name.
pub type Answers = BTreeMap<String, Option<Answer>>;

/// Whether this home is a remote signer's.
pub fn has_nodes(config: &Config) -> Result<bool> {
    Ok(folder(config).try_exists()?)
}

fn address_path(config: &Config) -> PathBuf {
    config.data.join("listen")
}

/// A signer is about to serve there. Until its home first did, the commands could not know that it has nodes to ask, so a
/// risk that they took then was never checked.
pub(super) fn note_serving(config: &Config, signer: &mut Signer, at: SocketAddr) -> Result<(), SignerError> {
    if !address_path(config).exists() && signer.withdraw_risk()? {
        tracing::warn!(
            "no node has checked the risk that was accepted here, so that word must be given again"
        );
    }
    if let Err(error) = note_address(config, at) {
        tracing::warn!("`tessel signer vouch` will need --listen: {error:#}");
    }
    Ok(())
}

fn note_address(config: &Config, at: SocketAddr) -> Result<()> {
    let is_noted = noted_address(config) == Some(at);
    if is_noted { Ok(()) } else { files::overwrite(&address_path(config), format!("{at}\n").as_bytes()) }
}

fn noted_address(config: &Config) -> Option<SocketAddr> {
    files::read_text(&address_path(config)).ok()?.trim().parse().ok()
}

/// The command's end.
pub struct Inquiry {
    listener: TcpListener,
    key: LinkKey,
    nodes: Vec<Admission>,
    genesis: Arc<Chain>,
}

impl Inquiry {
    /// It listens where the signer last did, unless it is told where.
    pub fn open(config: &Config, keys: &Keys, genesis: Arc<Chain>, at: Option<SocketAddr>) -> Result<Self> {
        let at = at.or_else(|| noted_address(config)).context(
            "this home is a signer's, and only its nodes have the blocks to check this by: start them, and give the \
             address that they call with --listen. If it is no longer a signer's, remove its data/nodes",
        )?;
        let listener = tessel_network::bind_tcp(at)
            .with_context(|| format!("cannot listen on TCP {at} for this signer's nodes"))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, key: signers_key(keys)?, nodes: Admission::all(&folder(config)), genesis })
    }

    /// The nodes have checked a word, so it stays when the signer starts.
    pub fn conclude(&self, config: &Config) -> Result<()> {
        note_address(config, self.listener.local_addr()?)
    }

    /// Returns once every node has answered, or has had its time.
    pub fn ask(&self, question: Question) -> Result<Answers> {
        let (answers, began) = (Mutex::new(BTreeMap::new()), Instant::now());
        thread::scope(|scope| {
            let mut calls = Vec::new();
            while began.elapsed() < CALL_PATIENCE && answers.lock().len() < self.nodes.len() {
                calls.retain(|it: &thread::ScopedJoinHandle<()>| !it.is_finished());
                match self.listener.accept() {
                    Ok((socket, _)) if calls.len() < MOST_CALLS => {
                        let answers = &answers;
                        calls.push(scope.spawn(move || _ = self.take_call(socket, question, answers)));
                    }
                    _ => thread::sleep(ACCEPT_PAUSE),
                }
            }
        });
        let mut answers = answers.into_inner();
        let of = |Admission { name, .. }: &Admission| {
            let answer = answers.remove(name).flatten().transpose();
            Ok((name.clone(), answer.with_context(|| format!("the node {name} could not be compared"))?))
        };
        self.nodes.iter().map(of).collect()
    }

    /// A node calls again and again, and is asked once. Its entry is `None` meanwhile.
    fn take_call(
        &self,
        socket: TcpStream,
        question: Question,
        answers: &Mutex<BTreeMap<String, Option<Result<Answer>>>>,
    ) -> Result<()> {
        socket.set_nonblocking(false)?;
        let admitted = self.nodes.iter().map(|it| it.fingerprint).collect();
        let (mut link, key) = Connection::accept_for(&[PROTOCOL], socket, &self.key, admitted)?;
        let name = &self.nodes.iter().find(|it| it.fingerprint == key).context("it is not admitted")?.name;
        let mut locked = answers.lock();
        ensure!(!locked.contains_key(name), "it has been asked");
        locked.insert(name.clone(), None);
        drop(locked);
        let answer = link.send(&question).and_then(|()| self.hear(&mut link, question));
        answers.lock().insert(name.clone(), Some(answer));
        Ok(())
    }

    fn hear(&self, link: &mut Connection, question: Question) -> Result<Answer> {
        let (mut chain, began) = (Chain::clone(&self.genesis), Instant::now());
        while began.elapsed() < ANSWER_PATIENCE {
            match link.receive()? {
                Part::Working => {}
                Part::Handover(handover) => chain = chain.after(&handover)?,
                Part::Failed(why) => bail!(why),
                Part::Last { findings, highest, is_witnessed } => {
                    let highest = highest.map(|it| it.verify(&chain)).transpose()?;
                    let marks =
                        Marks { target: highest.map_or(0, |it| it.vote.span().target), ..Marks::default() };
                    let is_witnessed =
                        is_witnessed && question.witness.is_some_and(|it| it.round <= chain.origin().round);
                    return Ok((findings, Footing { chain: chain.into(), marks, is_witnessed }));
                }
            }
        }
        bail!("its answer has no end")
    }
}

/// The node's end.
pub(crate) async fn answer_inquiries(line: Arc<SignerLine>, config: Config, node: Handle) {
    loop {
        time::sleep(GAP).await;
        if line.status().state == SignerState::Unreachable
            && let Err(error) = answer(&line, &config, &node).await
        {
            tracing::trace!("no command at the signer has been answered: {error:#}");
        }
    }
}

async fn answer(line: &Arc<SignerLine>, config: &Config, node: &Handle) -> Result<()> {
    let (address, key) = line.destination();
    let vote_key = key.vote_key;
    let (mut link, question) = aside(move || {
        let mut link = key.dial_for(&[PROTOCOL], &address)?;
        link.receive().map(|question: Question| (link, question))
    })
    .await?;
    let mut gathering = std::pin::pin!(gather(config, node, vote_key, question));
    let parts = loop {
        match time::timeout(GAP, &mut gathering).await {
            Ok(parts) => break parts.unwrap_or_else(|error| vec![Part::Failed(format!("{error:#}"))]),
            Err(_) => link = send(link, vec![Part::Working]).await?,
        }
    };
    send(link, parts).await.map(drop)
}

async fn send(mut link: Connection, parts: Vec<Part>) -> Result<Connection> {
    aside(move || parts.iter().try_for_each(|part| link.send(part)).map(|()| link)).await
}

/// Not on the runtime's own threads, for which a node that is stopping waits. The signer may be frozen, or far away.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (sender, done) = oneshot::channel();
    thread::Builder::new().name("inquiry".into()).spawn(move || _ = sender.send(work()))?;
    done.await?
}

async fn gather(
    config: &Config,
    node: &Handle,
    key: bls::PublicKey,
    question: Question,
) -> Result<Vec<Part>> {
    let (chain, store) = (node.chain(), node.store());
    if question.has_begun && node.tip().height == Height(0) {
        return config.approval().approve_newest_rules(chain.at_genesis()).map(|()| {
            vec![Part::Last { findings: Findings::default(), highest: None, is_witnessed: false }]
        });
    }
    let asker = Asker { config, chain: &chain, seat: chain.members().number_of(&key), word: question.word };
    let findings = asker.gather(store, UPSTREAM_PATIENCE).await?;
    let chain = store.follow(&chain)?;
    let findings = findings.with_stored_vote(store, &chain, &key)?;
    let of_epoch = store.in_epoch(chain.epoch().number);
    let highest =
        of_epoch.certificate(of_epoch.certified_marks()?.target)?.map(|it| Certificate::clone(&it).into());
    let is_witnessed = question.witness.map_or(Ok(false), |it| store.precedes(&chain, it))?;
    let handovers = store.handovers(0).take(chain.epoch().number as usize);
    let handovers = handovers.map(|it| Part::Handover(Handover::clone(&it).into()));
    Ok(handovers.chain([Part::Last { findings, highest, is_witnessed }]).collect())
}
