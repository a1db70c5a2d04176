//! An honest node's core thread: the node's own inbox before it, and the time that each step takes.
//!
//! `cargo xtask siege costs` measures the costs, and journal/80 has the figures. An attacker's steps take no
//! time, which favours it.

use std::sync::Arc;
use std::time::Duration;

use tessel_protocol::ValidatorId;
use tessel_replica::inbox::{Inbox, Lane, Mail, Next};
use tessel_replica::{Input, Message};

use super::meter::Payer;
use super::scheme::Arithmetic;
use super::{Happening, Place, Simulation};

/// Taking an input from the inbox, and the replica's step but for its signatures.
const STEP_NS: u64 = 5_000;
/// Decoding a message, and hashing it.
const BYTE_NS: u64 = 1;
const CHECK_NS: u64 = 1_000_000;
/// Adding one signer's key before a check, and one share to a sum.
const KEY_NS: u64 = 300;
const SHARE_NS: u64 = 1_800;
const SIGNING_NS: u64 = 300_000;

/// The capacity of a paused process's socket. The rest are lost.
const SOCKET_DATAGRAMS: usize = 2_048;

/// What a step is taken for.
pub enum Arrived {
    Message {
        from: ValidatorId,
        message: Arc<Message>,
        bytes: u32,
    },
    /// Anything else, with whoever caused the job that it is the result of.
    Input(Input, Option<Payer>),
}

pub struct Core {
    inbox: Inbox<(Input, Option<Payer>), Arc<Message>>,
    /// When the last step ends, on the agenda.
    free_ns: u64,
    /// A [`Happening::CoreFree`] is on the agenda.
    is_awaited: bool,
}

impl Core {
    pub fn new(peers: usize) -> Self {
        Self { inbox: Inbox::new(peers), free_ns: 0, is_awaited: false }
    }

    pub fn free_us(&self) -> u64 {
        self.free_ns / 1_000
    }

    /// Whether a step can begin within this millisecond.
    fn is_free(&self, now_ms: u64) -> bool {
        self.free_ns / 1_000_000 <= now_ms
    }

    fn time(&self, now_ms: u64) -> Duration {
        Duration::from_nanos(self.free_ns.max(now_ms * 1_000_000))
    }

    /// Says whether there was room.
    fn queue(&mut self, arrived: Arrived, now_ms: u64) -> bool {
        match arrived {
            Arrived::Message { from, message, bytes } => {
                let mail = Mail { from, lane: Lane::of(&message), bytes: bytes as usize, content: message };
                self.inbox.post(mail, Duration::from_millis(now_ms))
            }
            Arrived::Input(input @ Input::Submit { .. }, _) => self.inbox.push_client((input, None)),
            Arrived::Input(input, payer) => {
                self.inbox.push_own((input, payer));
                true
            }
        }
    }

    fn take(&mut self, now_ms: u64) -> Option<Arrived> {
        Some(match self.inbox.take(self.time(now_ms))? {
            Next::Input((input, payer)) => Arrived::Input(input, payer),
            Next::Mail(Mail { from, bytes, content, .. }) => {
                Arrived::Message { from, message: content, bytes: bytes as u32 }
            }
        })
    }

    /// Lets a step's time pass. As in the node, its sender is charged for the work, and not for the signer's disk.
    pub fn spend(&mut self, sender: Option<ValidatorId>, work: Duration, disk: Duration, now_ms: u64) {
        let ended = self.time(now_ms) + work + disk;
        self.free_ns = ended.as_nanos() as u64;
        sender.into_iter().for_each(|sender| self.inbox.charge(sender, work, ended));
    }
}

/// How long a step takes that reads so many bytes, and does this arithmetic.
pub fn cost(bytes: u32, Arithmetic { checks, keys, shares, signings }: Arithmetic) -> Duration {
    let signatures_ns = CHECK_NS * checks + KEY_NS * keys + SHARE_NS * shares + SIGNING_NS * signings;
    Duration::from_nanos(STEP_NS + BYTE_NS * u64::from(bytes) + signatures_ns)
}

impl Simulation<'_> {
    pub(super) fn deliver(&mut self, at: Place, input: Input) {
        self.arrive(at, Arrived::Input(input, None));
    }

    pub(super) fn arrive(&mut self, at: Place, arrived: Arrived) {
        let now_ms = self.agenda.now();
        let Some(process) = self.node(at).and_then(|node| node.process.as_mut()) else { return };
        if let Some(backlog) = &mut process.backlog {
            let fits = backlog.len() < SOCKET_DATAGRAMS || matches!(arrived, Arrived::Input(..));
            return backlog.extend(fits.then_some(arrived));
        }
        // An empty inbox would only hand it back.
        let Some(core) = process.core.as_mut().filter(|it| !(it.inbox.is_empty() && it.is_free(now_ms)))
        else {
            return self.step(at, arrived);
        };
        let ticket = match arrived {
            Arrived::Input(Input::Submit { ticket, .. }, _) => Some(ticket),
            _ => None,
        };
        if !core.queue(arrived, now_ms) {
            self.tally.reach("finds the inbox full");
            ticket.into_iter().for_each(|ticket| self.turn_away(at, ticket));
        }
        self.await_core(at);
    }

    fn await_core(&mut self, at: Place) {
        let Some(node) = self.nodes[at as usize].as_deref_mut() else { return };
        let Some(core) = node.process.as_mut().and_then(|process| process.core.as_mut()) else { return };
        if !core.inbox.is_empty() && !std::mem::replace(&mut core.is_awaited, true) {
            self.agenda.add(core.free_ns / 1_000_000, Happening::CoreFree { at, life: node.life });
        }
    }

    /// Serves the inbox until it is empty, or the millisecond is used up.
    pub(super) fn on_core_free(&mut self, at: Place, life: u16) {
        let now_ms = self.agenda.now();
        while let Some(process) =
            self.node(at).filter(|node| node.life == life).and_then(|node| node.process.as_mut())
            && let Some(core) = &mut process.core
        {
            // A paused process is woken by the tick that ends its pause.
            if process.backlog.is_some() {
                core.is_awaited = false;
                return;
            }
            let Some(arrived) = core.is_free(now_ms).then(|| core.take(now_ms)).flatten() else {
                core.is_awaited = false;
                return self.await_core(at);
            };
            self.step(at, arrived);
        }
    }
}
