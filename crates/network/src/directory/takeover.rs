//! A seat that has two nodes and a remote signer moves in a round trip and a half, and not after a contest.
//!
//! The signer numbers the sessions, and signs each number with that node's address. A peer moves to an address that has sent
//! its token back if it is shown a higher number than it has seen. Only liveness rests on this: if the number has gone back,
//! or the peer's release does not know the note, the contest decides as before.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Chain, Signature, SigningKey, ValidatorId, encode};

use super::note::Note;
use super::{Directory, Effect, Peer, TICK};

/// Each takes two checks of signatures. Validators that flood get no more, and the others go first.
pub(super) const TAKEOVERS_PER_TICK: u32 = 4;
/// So many ticks with no answer from the panel show that this node is cut off.
const UNHEARD_TICKS: u32 = 7;
/// But on slow links answers break off while peers move. So unless a sounding has been answered so soon after the takeover,
/// silence counts only after the longest round trip that the rules allow for.
const NEAR_TICKS: usize = 14;
const MOVING_SLOTS: u32 = 2;
/// No peer is sounded more often than once in so many ticks, since notes are rationed.
const LEAST_CYCLE: usize = 4;
/// So that one lost note does not double the time. By then the furthest peer has answered the first.
const FIRST_RETRY: Duration = Duration::from_millis(600);

/// Other seats may be changing nodes too, as after a power cut. So for a while a silent peer is looked for this often,
const SEARCH_GAP: Duration = Duration::from_secs(2);
const SEARCH_TIME: Duration = Duration::from_secs(20);
/// and at so many of the addresses that it has had.
const SEARCHED_ADDRESSES: usize = 2;

/// Peers that are no further than the quorum's furthest may be a little slower.
const STRAGGLING: Duration = Duration::from_millis(10);

/// "From this session on, the seat's node is here", under the vote key. A node that is no longer served cannot make one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takeover {
    number: u64,
    address: SocketAddr,
    signature: Signature,
}

impl Takeover {
    /// It cannot be taken for a vote or a proposal, so it needs no signing record.
    pub fn sign(chain: &Chain, key: &dyn SigningKey, number: u64, address: SocketAddr) -> Option<Self> {
        let signature = chain.scheme().aggregate(&[&key.sign(&message(chain, number, address))])?;
        Some(Self { number, address, signature })
    }

    fn is_signed_by(&self, chain: &Chain, validator: ValidatorId) -> bool {
        let message = message(chain, self.number, self.address);
        chain.scheme().verify(&chain.only(validator), &message, &self.signature)
    }
}

fn message(chain: &Chain, number: u64, address: SocketAddr) -> Vec<u8> {
    encode(&("tessel/takeover", chain.id(), number, address))
}

/// A peer's takeovers.
#[derive(Default)]
pub(super) struct Succession {
    /// Of the one that brought it to its present address.
    number: u64,
    unchecked: Option<Takeover>,
    checked_at: Option<Instant>,
}

/// This node's session.
pub(super) struct Duty {
    takeover: Takeover,
    began: Instant,
    /// When a quorum had said that they send here.
    followed_at: Option<Instant>,
    ticks: usize,
    /// Since a peer last answered. `None` while only greetings are answered, as by releases that know no soundings.
    silent_ticks: Option<u32>,
    is_sounded: bool,
    is_near: bool,
}

impl Peer {
    fn has_proved_a_takeover(&self) -> bool {
        let both = self.claim.as_ref().zip(self.succession.unchecked);
        both.is_some_and(|(claim, takeover)| {
            claim.announcement.is_some() && claim.address == takeover.address
        })
    }
}

impl Directory {
    /// This node has been given a session. Everyone is told at once.
    pub fn take_over(&mut self, takeover: Takeover, now: Instant) {
        self.duty = Some(Duty {
            takeover,
            began: now,
            followed_at: None,
            ticks: 0,
            silent_ticks: Some(0),
            is_sounded: false,
            is_near: false,
        });
        self.panel.start_over();
        for id in Vec::from_iter(self.chain.validators().filter(|&id| id != self.me)) {
            let peer = &mut self.peers[id.index()];
            (peer.unanswered, peer.entry.sends_to) = (0, None);
            self.greet_in_turn(id, now);
            let peer = &mut self.peers[id.index()];
            (peer.unsettled, peer.greet_at) = (0, now + FIRST_RETRY);
        }
    }

    /// Whether answers will come here by now, or else may never. Those that went to the other node would be asked for again
    /// only after a second.
    pub fn is_followed(&mut self, now: Instant) -> bool {
        let Some(duty) = &mut self.duty else { return true };
        let here = Some(duty.takeover.address);
        let moved =
            self.chain.validators().filter(|id| self.peers[id.index()].entry.sends_to == here).count();
        if moved + 1 >= self.chain.quorum() {
            duty.followed_at.get_or_insert(now);
        }
        now >= duty.followed_at.map_or(duty.began + FIRST_RETRY, |at| at + STRAGGLING)
    }

    /// Whether this node has taken over, and its peers do not answer.
    pub fn is_unheard(&self) -> bool {
        let moving = (MOVING_SLOTS * self.chain.slot_duration()).div_duration_f32(TICK) as usize;
        let settled = self.duty.as_ref().filter(|it| it.is_near || it.ticks >= moving);
        settled.is_some_and(|it| it.silent_ticks >= Some(UNHEARD_TICKS)) && self.chain.size() > 1
    }

    /// It goes ahead of each greeting, until the peer says that it sends here.
    pub(super) fn show_takeover(&mut self, to: ValidatorId) {
        let entry = &self.peers[to.index()].entry;
        if let Some(address) = entry.address() {
            self.show_takeover_at(to, address, entry.sends_to);
        }
    }

    /// A peer's own node may be new, and have missed it.
    pub(super) fn show_takeover_at(
        &mut self,
        to: ValidatorId,
        address: SocketAddr,
        sends_to: Option<SocketAddr>,
    ) {
        if let Some(Duty { takeover, .. }) =
            self.duty.as_ref().filter(|it| sends_to != Some(it.takeover.address))
        {
            self.effects.push(Effect::Send { to, address, note: Note::Takeover(*takeover).to_bytes() });
        }
    }

    /// A standby hears no peer, so it notes where an upstream has them. Only a peer's own answer moves it.
    pub fn note_hearsay(&mut self, said: impl Iterator<Item = (ValidatorId, SocketAddr)>) {
        for (id, address) in said {
            self.peers.get_mut(id.index()).into_iter().for_each(|peer| peer.rumoured = Some(address));
        }
    }

    /// Greets a peer where its seat's other node may be, until it has answered in this session.
    pub(super) fn try_other_nodes(&mut self, id: ValidatorId) {
        let peer = &self.peers[id.index()];
        if self.duty.is_none() || peer.entry.sends_to.is_some() {
            return;
        }
        let is_other = |it: &SocketAddr| Some(*it) != peer.entry.address();
        let former = peer.trail.addresses().rev().filter(is_other).filter(|&it| Some(it) != peer.rumoured);
        let former = former.take(if peer.unanswered > 0 { SEARCHED_ADDRESSES } else { 0 });
        for address in Vec::from_iter(peer.rumoured.filter(is_other).into_iter().chain(former)) {
            self.show_takeover_at(id, address, None);
            self.greet(id, address, true, None);
        }
    }

    pub(super) fn retry_after_takeover(&self, now: Instant) -> Option<Duration> {
        self.duty.as_ref().filter(|it| now < it.began + SEARCH_TIME).map(|_| SEARCH_GAP)
    }

    pub(super) fn on_takeover(&mut self, from: ValidatorId, takeover: Takeover) {
        let succession = &mut self.peers[from.index()].succession;
        if takeover.number > succession.number {
            succession.unchecked = Some(takeover);
        }
    }

    /// Ends the contests that a takeover decides.
    pub(super) fn follow_takeovers(&mut self, now: Instant) {
        while self.takeovers_left > 0 {
            let proved = self.chain.validators().filter(|id| self.peers[id.index()].has_proved_a_takeover());
            let Some(id) = proved.min_by_key(|id| self.peers[id.index()].succession.checked_at) else {
                return;
            };
            self.takeovers_left -= 1;
            let peer = &mut self.peers[id.index()];
            peer.succession.checked_at = Some(now);
            if let Some(takeover) =
                peer.succession.unchecked.take().filter(|it| it.is_signed_by(&self.chain, id))
                && let Some(claim) = peer.claim.take()
            {
                self.grant(id, &claim, takeover.number);
            }
        }
    }

    pub(super) fn note_moved(&mut self, id: ValidatorId, number: u64) {
        self.peers[id.index()].succession.number = number;
    }

    /// The usual soundings are too few to notice a cut within a second. Returns whom to sound besides, and a token.
    pub(super) fn keep_in_touch(&mut self, panel: &[ValidatorId]) -> Option<(ValidatorId, u64)> {
        let duty = self.duty.as_mut()?;
        (duty.ticks, duty.silent_ticks) = (duty.ticks + 1, duty.silent_ticks.map(|it| it.saturating_add(1)));
        panel.get(duty.ticks % panel.len().max(LEAST_CYCLE)).map(|&id| (id, duty.takeover.number))
    }

    /// `sounding` is its token, if it answers one. That may be of an earlier session.
    pub(super) fn note_answer(&mut self, sounding: Option<u64>) {
        if let Some(duty) = &mut self.duty {
            duty.is_near |= sounding == Some(duty.takeover.number) && duty.ticks <= NEAR_TICKS;
            duty.is_sounded |= sounding.is_some();
            duty.silent_ticks = duty.is_sounded.then_some(0);
        }
    }
}
