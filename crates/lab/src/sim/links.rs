//! The network: the transport's own outbox, then each link's delay and loss.
//!
//! Messages are not encoded, cut or sealed. A datagram stands for its place in a message and its length.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, seq::SliceRandom};
use tessel_network::transport::{DEFAULT_PACE_MBIT_S, PACKET_OVERHEAD_BYTES, Width};
use tessel_network::transport::{Datagrams, Departure, Outbox, Parcel, Purpose, Quota, Rate};
use tessel_protocol::{Chain, ValidatorId, encode};
use tessel_replica::{Message, Recipients, inbox::Lane};

use super::shared_links::Flight;
use super::{Happening, Place, Simulation};
use crate::conditions::Instance;
use crate::scenario::Impairment;

/// A message on its way, to any number of peers.
pub struct Letter {
    pub message: Arc<Message>,
    /// Its length when encoded.
    pub bytes: u32,
    pub datagrams: Datagrams,
    /// How many of its datagrams each recipient has, where they are followed one by one.
    counted: RefCell<BTreeMap<ValidatorId, usize>>,
}

impl Letter {
    /// What each of its datagrams takes on a link.
    pub fn packet_bytes(&self) -> usize {
        self.datagrams.frame_bytes + PACKET_OVERHEAD_BYTES
    }

    /// Counts a datagram that has reached `peer`, and says whether it completes the message.
    pub fn completes(&self, peer: ValidatorId) -> bool {
        self.datagrams.total == 1 || {
            let mut counted = self.counted.borrow_mut();
            let count = counted.entry(peer).or_default();
            *count += 1;
            *count == self.datagrams.needed
        }
    }
}

#[derive(Clone)]
struct Posted(Rc<Letter>);

#[derive(Clone)]
struct Frame {
    letter: Rc<Letter>,
    is_last: bool,
}

impl Parcel for Posted {
    type Frame = Frame;

    fn bytes(&self) -> usize {
        self.0.datagrams.bytes()
    }

    fn cut(self) -> Vec<Frame> {
        let total = self.0.datagrams.total;
        (1..=total).map(|number| Frame { letter: Rc::clone(&self.0), is_last: number == total }).collect()
    }

    fn frame_bytes(frame: &Frame) -> usize {
        frame.letter.datagrams.frame_bytes
    }
}

/// What a replica has sent, before it is in the outbox.
pub struct Post {
    pub to: Recipients,
    pub purpose: Purpose,
    pub message: Arc<Message>,
}

/// A process's end of the network.
pub struct Uplink {
    /// The outbox counts time in instants. Only their differences matter, so this one changes no run.
    epoch: Instant,
    outbox: Outbox<Posted>,
    /// When the sending thread next wakes, on the agenda.
    wakes_ms: Option<u64>,
    /// When the last step that sent anything ends. What leaves before then counts as leaving then.
    held_ms: u64,
    /// What each peer will still take from an attacker. It is kept here, and for attackers only,
    /// since a quota for every pair of 1,200 validators would take 90 MB.
    quotas: Option<Vec<Quota>>,
}

impl Uplink {
    pub fn new(validators: usize, is_honest: bool) -> Self {
        let epoch = Instant::now();
        let quotas = (!is_honest).then(|| vec![Quota::new(epoch); validators]);
        Self {
            epoch,
            outbox: Outbox::new(validators, DEFAULT_PACE_MBIT_S, epoch),
            wakes_ms: None,
            held_ms: 0,
            quotas,
        }
    }

    fn instant(&self, ms: u64) -> Instant {
        self.epoch + Duration::from_millis(ms)
    }

    /// Whether the recipient's quota has room for a datagram.
    fn is_admitted(&mut self, chain: &Chain, to: ValidatorId, frame: &Frame, now: Instant) -> bool {
        let Some(quota) = self.quotas.as_mut().and_then(|quotas| quotas.get_mut(to.index())) else {
            return true;
        };
        quota.admit(frame.letter.message.priority(), Rate::of(chain), now)
    }
}

impl Simulation<'_> {
    /// Sends a message of a step that ends at `ended_ms`.
    pub(super) fn send(&mut self, at: Place, Post { to, purpose, message }: Post, ended_ms: u64) {
        let Some(node) = self.nodes[at as usize].as_deref_mut() else { return };
        let Some(process) = &mut node.process else { return };
        if self.conditions.of(node.instance.validator).muted.covers(&message) {
            return;
        }
        let Ok(bytes) = borsh::object_length(&*message) else { return };
        let Some(datagrams) = Width::Wide.datagrams(message.priority(), bytes) else { return };
        debug_assert_eq!(Lane::of(&message), Lane::of_encoded(&encode(&*message)), "{message:?}");
        let cites = matches!(message.bare(), Message::Proposal { .. } | Message::Outline(_));
        debug_assert_eq!(cites, tessel_replica::inbox::may_cite(&encode(&*message)));
        let order = (to == Recipients::Everyone).then(|| process.machine.broadcast_order()).flatten();
        let mut to = match to {
            Recipients::Everyone => {
                let own = process.seating.number(node.instance.validator);
                process.seating.chain.validators().filter(|&to| Some(to) != own).collect()
            }
            Recipients::One(to) => vec![to],
            Recipients::Some(list) => list,
        };
        // A node shuffles all but a relay's. It matters only where the last fare much worse than the first,
        // and a large chain is simulated faster when its nodes are visited in order.
        if self.hosts.is_some() && !matches!(purpose, Purpose::Relay { .. }) {
            to.shuffle(&mut self.rng);
        }
        let (priority, now) = (message.priority(), process.uplink.instant(self.agenda.now()));
        let letter = Rc::new(Letter { message, bytes: bytes as u32, datagrams, counted: RefCell::default() });
        let to = order.unwrap_or(to).into_iter().filter_map(|seat| process.seating.node(seat)).collect();
        process.uplink.outbox.push(to, priority, purpose, Posted(letter), now);
        process.uplink.held_ms = ended_ms;
        self.transmit(at);
    }

    pub(super) fn on_paced(&mut self, at: Place) {
        let now_ms = self.agenda.now();
        let Some(process) = self.node(at).and_then(|node| node.process.as_mut()) else { return };
        if process.uplink.wakes_ms.take_if(|&mut due_ms| due_ms == now_ms).is_some() {
            self.transmit(at);
        }
    }

    /// Does what the sending thread does: sends all that is due, and sleeps until more is.
    fn transmit(&mut self, at: Place) {
        let Some(node) = self.nodes[at as usize].as_deref_mut() else { return };
        let Some(process) = &mut node.process else { return };
        let (uplink, now_ms, from) = (&mut process.uplink, self.agenda.now(), node.instance.validator);
        let (now, leaves_ms) = (uplink.instant(now_ms), now_ms.max(uplink.held_ms));
        while let Some(Departure { to: peer, frame, .. }) = uplink.outbox.pop(now) {
            node.sent_bytes += frame.letter.packet_bytes() as u64;
            let route = self.conditions.route(node.instance, peer);
            let Some(Instance { twin, .. }) =
                route.filter(|_| uplink.is_admitted(&self.chain, peer, &frame, now))
            else {
                continue;
            };
            let to = u32::from(twin) * self.plan.nodes() as u32 + u32::from(peer.0);
            let (link, letter) = (self.conditions.link(from, peer), frame.letter);
            if let Some(hosts) = &mut self.hosts
                && let Some(host) = hosts.between(from, peer)
            {
                hosts.offer(host, Flight { from, peer, to, link, letter }, &mut self.agenda);
            } else if self.scenario.thin_links.as_ref().is_some_and(|thin| thin.validators.contains(peer)) {
                if let Some(us) = link.draw_us(&mut self.rng) {
                    let flight = Flight { from, peer, to, link, letter };
                    self.agenda.add(leaves_ms + us / 1_000 + 1, Happening::Queued(flight.into()));
                }
            } else if frame.is_last
                && let Some(us) = cross(link, letter.datagrams, &mut self.rng)
            {
                let us = us + self.scenario.hosts.link_us(&mut self.rng);
                let (message, bytes) = (Arc::clone(&letter.message), letter.bytes);
                let arrival = Happening::Arrival { to, from, message, bytes };
                self.agenda.add(leaves_ms + us / 1_000 + 1, arrival);
            }
        }
        let due_ms = uplink.outbox.pause(now).map(|pause| now_ms + pause.as_micros().div_ceil(1_000) as u64);
        if let Some(due_ms) = due_ms.filter(|&due_ms| uplink.wakes_ms.is_none_or(|wakes| due_ms < wakes)) {
            uplink.wakes_ms = Some(due_ms);
            self.agenda.add(due_ms, Happening::Paced(at));
        }
    }
}

/// How many microseconds until enough of a message's datagrams have crossed a link, if enough do.
fn cross(link: Impairment, Datagrams { needed, total, .. }: Datagrams, rng: &mut impl Rng) -> Option<u64> {
    if total == 1 {
        return link.draw_us(rng);
    }
    let mut delays: Vec<_> = (0..total).filter_map(|_| link.draw_us(rng)).collect();
    (delays.len() >= needed).then(|| *delays.select_nth_unstable(needed - 1).1)
}
