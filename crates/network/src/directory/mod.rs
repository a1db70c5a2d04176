//! Where each peer is, and what it runs. Nothing here does IO or reads a clock.
//!
//! A validator greets every peer when it starts, and seldom after that. One that has moved puts its signed address in
//! the greeting. A peer sends there from then on, if:
//!
//! 1. a token that it sent there comes back, sealed by that validator and with the same address, and
//! 2. the validator has then not answered at its old address for [`CONTEST`].
//!
//! The first shows that the validator is there now. So announcements need no order, and an old one, a wrong clock, an empty
//! disk or a bystander's address changes nothing. By the second, a key that runs twice stays with the copy that came first.
//! A remote signer's [`Takeover`] stands in for the second.
//!
//! Whoever gets no answer asks others for the silent peer's announcement, and greets it there. It also greets the other
//! addresses of that peer's name, and moves to one of those by the same two rules.

mod former;
mod listing;
mod note;
mod sounding;
mod takeover;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tessel_protocol::{Chain, Hash, NetworkKey, ValidatorId};

use self::former::Trail;
pub use self::note::{Announcement, NOTE_BYTES};
use self::note::{Greeting, Note};
use self::sounding::Panel;
pub use self::sounding::Sounded;
pub use self::takeover::Takeover;
use self::takeover::{Duty, Succession, TAKEOVERS_PER_TICK};
use crate::Release;

/// How often to call [`Directory::tick`].
pub const TICK: Duration = Duration::from_millis(100);
/// So 1,200 are greeted in 12 s.
const GREETINGS_PER_TICK: usize = 10;
/// A greeting is repeated after 2, 4 and 8 s, and then at this gap.
const LONGEST_RETRY: Duration = Duration::from_secs(16);
/// Peers that have answered are greeted again at random, at about this gap. That mends whatever else went wrong.
const REFRESH_GAP: Duration = Duration::from_millis(250);
const SHORTEST_REFRESH: Duration = Duration::from_secs(20);
/// Room for two tries over links of 1.9 s. It also bounds how often a peer can have its signature checked.
const CONTEST: Duration = Duration::from_secs(6);
const CHALLENGE_GAP: Duration = Duration::from_secs(1);
const ASKED_PEERS: usize = 2;

pub type Whereabouts = Vec<(ValidatorId, NetworkKey, SocketAddr)>;

#[derive(Debug)]
pub enum Effect {
    /// A note, to be sealed for `to`.
    Send { to: ValidatorId, address: SocketAddr, note: Vec<u8> },
    /// A [call](crate::transport::Seals::call), for any old image at an address that this number has had.
    Call { to: ValidatorId, address: SocketAddr },
    /// All else for `peer` goes here from now on.
    Route { peer: ValidatorId, address: SocketAddr },
    /// That address has just sent a token back, so answers may go there at once.
    Credit { peer: ValidatorId, address: SocketAddr },
}

/// What is known of a peer.
#[derive(Debug, Default, Clone, PartialEq)]
pub struct Entry {
    listed: Option<SocketAddr>,
    pub announced: Option<Announcement>,
    /// From its last greeting.
    pub release: Option<Release>,
    /// Whether it answers, but does not send to the address that this validator announces.
    pub sends_elsewhere: bool,
    /// Where it last said that it sends this validator's messages.
    sends_to: Option<SocketAddr>,
}

impl Entry {
    pub fn address(&self) -> Option<SocketAddr> {
        self.address_by(self.announced)
    }

    fn address_by(&self, announcement: Option<Announcement>) -> Option<SocketAddr> {
        announcement.map(|it| it.address).or(self.listed)
    }
}

/// A peer has answered at another address than its present one.
struct Claim {
    announcement: Option<Announcement>,
    address: SocketAddr,
    until: Instant,
    challenge_at: Instant,
}

struct Peer {
    entry: Entry,
    trail: Trail,
    /// Where an upstream last had it, while this node was a standby.
    rumoured: Option<SocketAddr>,
    /// All the addresses of its name.
    named: Vec<SocketAddr>,
    /// Whether its present address has ever sent a token back, and whether it has yet to send the last.
    has_answered: bool,
    owes_echo: bool,
    /// The secrets behind the tokens for other addresses, and for its present one. Each serves for one answer.
    salts: [u64; 2],
    claim: Option<Claim>,
    succession: Succession,
    greet_at: Instant,
    /// Greetings since it last answered, and since it last answered that it sends here.
    unanswered: u32,
    unsettled: u32,
    /// Those whose word on where it is would be looked at.
    asked: Vec<ValidatorId>,
    was_seen_twice: bool,
}

impl Peer {
    fn new(now: Instant) -> Self {
        Self {
            entry: Entry::default(),
            trail: Trail::default(),
            rumoured: None,
            named: Vec::new(),
            has_answered: false,
            owes_echo: false,
            salts: tessel_protocol::new_secret(),
            claim: None,
            succession: Succession::default(),
            // In a fixed order, validators that start together would all greet the same peer.
            greet_at: now + Duration::from_nanos(rand::random_range(0..1_000_000)),
            unanswered: 0,
            unsettled: 0,
            asked: Vec::new(),
            was_seen_twice: false,
        }
    }

    fn salt(&mut self, address: SocketAddr) -> &mut u64 {
        &mut self.salts[usize::from(self.entry.address() == Some(address))]
    }

    fn token(&mut self, address: SocketAddr) -> u64 {
        let hash = Hash::of("tessel/address-token", &(*self.salt(address), address));
        u64::from_le_bytes(std::array::from_fn(|i| hash.0[i]))
    }
}

pub struct Directory {
    chain: Arc<Chain>,
    me: ValidatorId,
    release: Release,
    announcement: Option<Announcement>,
    peers: Vec<Peer>,
    /// From an earlier run, of keys that have no number yet, as after the loss of a store.
    unplaced: Whereabouts,
    call_at: Instant,
    panel: Panel,
    duty: Option<Duty>,
    takeovers_left: u32,
    effects: Vec<Effect>,
}

impl Directory {
    pub fn new(
        chain: Arc<Chain>,
        me: ValidatorId,
        release: Release,
        announcement: Option<Announcement>,
        now: Instant,
    ) -> Self {
        let mut peers: Vec<_> = (0..chain.peers().width()).map(|_| Peer::new(now)).collect();
        peers[me.index()].entry =
            Entry { announced: announcement, release: Some(release.clone()), ..Entry::default() };
        Self {
            chain,
            me,
            release,
            announcement,
            peers,
            unplaced: Vec::new(),
            call_at: now,
            panel: Panel::new(),
            duty: None,
            takeovers_left: TAKEOVERS_PER_TICK,
            effects: Vec::new(),
        }
    }

    /// Goes on to a later epoch, and forgets whoever had a number that has been given out again, but for where it was.
    pub fn follow(&mut self, chain: Arc<Chain>, now: Instant) {
        self.peers.resize_with(chain.peers().width(), || Peer::new(now));
        for id in chain.peers().newer_than(self.chain.peers()) {
            let peer = &mut self.peers[id.index()];
            *peer = Peer { trail: std::mem::take(&mut peer.trail), ..Peer::new(now) };
        }
        self.chain = chain;
        self.place();
    }

    /// An entry for each validator, in order.
    pub fn entries(&self) -> impl Iterator<Item = (ValidatorId, &Entry)> {
        self.chain.validators().map(|id| (id, &self.peers[id.index()].entry))
    }

    fn is_founder(&self, id: ValidatorId) -> bool {
        self.chain.peers().get(id) == self.chain.at_genesis().members().get(id)
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    /// Gives this validator an address to announce, unless it has one.
    pub fn announce(&mut self, sign: impl FnOnce() -> Option<Announcement>) {
        self.announcement = self.announcement.or_else(sign);
    }

    /// Another address than its own, if a third or more of the validators send this one's messages there.
    pub fn displaced_to(&self) -> Option<SocketAddr> {
        let me = &self.peers[self.me.index()];
        let own = me.entry.address()?;
        let is_own = |it: &SocketAddr| *it == own || (me.entry.announced.is_none() && me.named.contains(it));
        let mut others =
            Vec::from_iter(self.peers.iter().filter_map(|it| it.entry.sends_to).filter(|it| !is_own(it)));
        others.sort_unstable();
        let most = others.chunk_by(PartialEq::eq).max_by_key(|same| same.len())?;
        (3 * most.len() >= self.chain.size()).then_some(most[0])
    }

    /// Takes an announcement that has been borne out, now or in an earlier run, or the word that there is none.
    pub fn adopt(&mut self, id: ValidatorId, announcement: Option<Announcement>) -> bool {
        let is_signed = announcement.is_none_or(|it| it.is_signed_by(&self.chain, id));
        if is_signed {
            self.change(id, |entry| entry.announced = announcement);
        }
        is_signed
    }

    fn change(&mut self, id: ValidatorId, edit: impl FnOnce(&mut Entry)) {
        let Some(peer) = self.peers.get_mut(id.index()).filter(|_| id != self.me) else { return };
        let before = peer.entry.address();
        edit(&mut peer.entry);
        peer.entry.listed.into_iter().chain(peer.entry.address()).for_each(|it| peer.trail.add(it));
        if let Some(address) = peer.entry.address().filter(|&address| Some(address) != before) {
            (peer.salts, peer.has_answered) = (tessel_protocol::new_secret(), false);
            self.effects.push(Effect::Route { peer: id, address });
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.call_former_addresses(now);
        self.takeovers_left = TAKEOVERS_PER_TICK;
        self.follow_takeovers(now);
        let mut due: Vec<_> = self.chain.validators().filter(|&id| id != self.me).collect();
        due.iter().for_each(|&id| self.try_claim(id, now));
        due.retain(|id| self.peers[id.index()].greet_at <= now);
        due.sort_by_key(|id| self.peers[id.index()].greet_at);
        due.into_iter().take(GREETINGS_PER_TICK).for_each(|id| self.greet_in_turn(id, now));
    }

    fn greet_in_turn(&mut self, id: ValidatorId, now: Instant) {
        self.show_takeover(id);
        self.challenge(id);
        self.try_other_nodes(id);
        if self.peers[id.index()].unanswered > 0 {
            self.ask_after(id);
            self.try_named(id, None);
        }
        let longest = self.retry_after_takeover(now).unwrap_or(LONGEST_RETRY);
        let peer = &mut self.peers[id.index()];
        (peer.unanswered, peer.unsettled) = (peer.unanswered + 1, peer.unsettled + 1);
        peer.greet_at = now + Duration::from_secs(1 << peer.unsettled.min(8)).min(longest);
    }

    /// `number` is that of the takeover that decided it, or zero.
    fn grant(&mut self, id: ValidatorId, claim: &Claim, number: u64) {
        if claim.announcement.is_none() && self.peers[id.index()].named.contains(&claim.address) {
            self.change(id, |entry| (entry.listed, entry.announced) = (Some(claim.address), None));
        } else if !self.adopt(id, claim.announcement) {
            return;
        }
        tracing::info!(peer = %id, address = %claim.address, "a peer has moved");
        self.note_moved(id, number);
        self.effects.extend((number > 0).then_some(Effect::Credit { peer: id, address: claim.address }));
        self.challenge(id);
    }

    fn try_claim(&mut self, id: ValidatorId, now: Instant) {
        let peer = &mut self.peers[id.index()];
        if let Some(claim) = peer.claim.take_if(|claim| claim.until <= now) {
            self.grant(id, &claim, 0);
        } else if let Some(claim) = peer.claim.as_mut().filter(|claim| claim.challenge_at <= now) {
            claim.challenge_at = now + CHALLENGE_GAP;
            self.challenge(id);
        }
    }

    /// The peers that have answered their last greeting.
    fn answering(&self) -> impl Iterator<Item = ValidatorId> {
        self.chain.validators().filter(|id| {
            let peer = &self.peers[id.index()];
            *id != self.me && peer.unanswered == 0 && peer.entry.release.is_some()
        })
    }

    fn ask_after(&mut self, silent: ValidatorId) {
        let asked = self.answering().sample(&mut rand::rng(), ASKED_PEERS);
        asked.iter().for_each(|&id| self.tell(id, &Note::Where(silent)));
        self.peers[silent.index()].asked = asked;
    }

    /// Whether no peer has answered its last greetings, so that there is nobody to ask.
    pub fn is_alone(&self) -> bool {
        let mut others = self.chain.validators().filter(|&id| id != self.me).peekable();
        others.peek().is_some() && others.all(|id| self.peers[id.index()].unanswered > 0)
    }

    /// Greets a few peers where hearsay has them. Only a peer's own answer moves it.
    pub fn try_addresses(&mut self, said: impl Iterator<Item = (ValidatorId, SocketAddr)>) {
        let is_news = |&(id, address): &(ValidatorId, _)| {
            id != self.me
                && self.chain.members().contains(id)
                && self.peers[id.index()].entry.address() != Some(address)
        };
        for (id, address) in said.filter(is_news).sample(&mut rand::rng(), ASKED_PEERS) {
            self.greet(id, address, true, None);
        }
    }

    /// `from` has sealed `note`, but perhaps long ago.
    pub fn receive(&mut self, from: ValidatorId, note: &[u8], now: Instant) {
        match Note::parse(note) {
            Some(Note::Greeting(greeting)) => self.on_greeting(from, greeting, now),
            Some(Note::Where(id)) => {
                if let Some(announcement) = self.peers.get(id.index()).and_then(|peer| peer.entry.announced) {
                    self.tell(from, &Note::There(id, announcement));
                }
            }
            Some(Note::There(id, announcement)) => {
                let Some(peer) = self.peers.get_mut(id.index()) else { return };
                let was_asked = peer.asked.extract_if(.., |asked| *asked == from).count() > 0;
                let is_news = peer.entry.address() != Some(announcement.address);
                if was_asked && is_news && announcement.is_signed_by(&self.chain, id) {
                    self.show_takeover_at(id, announcement.address, None);
                    self.greet(id, announcement.address, true, None);
                }
            }
            Some(Note::Sounding(token)) => {
                self.panel.respond(token, now).into_iter().for_each(|it| self.tell(from, &Note::Response(it)))
            }
            Some(Note::Response(response)) => {
                self.note_answer(Some(response.token));
                self.panel.on_response(from, response, now);
            }
            Some(Note::Takeover(takeover)) => self.on_takeover(from, takeover),
            None => {}
        }
    }

    fn on_greeting(&mut self, from: ValidatorId, greeting: Greeting, now: Instant) {
        let Greeting { release, announcement, sends_to, token, echo } = greeting;
        let refresh = (REFRESH_GAP * self.peers.len() as u32).max(SHORTEST_REFRESH);
        let peer = &mut self.peers[from.index()];
        let address = peer.entry.address_by(announcement);
        let named = if announcement.is_none() { peer.named.clone() } else { Vec::new() };
        let proved =
            echo.and_then(|echo| address.into_iter().chain(named).find(|&it| peer.token(it) == echo));
        let may_be_elsewhere = peer.owes_echo && announcement.is_none() && echo.is_none();
        if proved.is_some() || peer.entry.release.is_none() {
            peer.entry.release = Some(release);
        }
        if let Some(address) = proved {
            *peer.salt(address) = tessel_protocol::new_secret();
            (peer.unanswered, peer.entry.sends_to) = (0, sends_to);
            peer.entry.sends_elsewhere = self.announcement.is_some_and(|own| Some(own.address) != sends_to);
            if !peer.entry.sends_elsewhere {
                (peer.unsettled, peer.greet_at) = (0, now + refresh.mul_f32(rand::random_range(0.5..1.5)));
            }
            let is_named = |it: SocketAddr| announcement.is_none() && peer.named.contains(&it);
            if peer.entry.address() == Some(address) {
                (peer.has_answered, peer.owes_echo) = (true, false);
                // One machine may well answer at two addresses of its name.
                if peer.claim.take().is_some_and(|it| it.address != address && !is_named(it.address))
                    && !std::mem::replace(&mut peer.was_seen_twice, true)
                {
                    tracing::warn!(peer = %from, %address, "a peer's key also runs at a second address, which is ignored");
                }
            } else if peer.claim.as_ref().is_none_or(|claim| claim.announcement != announcement) {
                // Of a name's addresses, one that has never answered has no right to be kept.
                let is_contested = peer.has_answered || !peer.entry.address().is_some_and(is_named);
                let until = if is_contested { now + CONTEST } else { now };
                peer.claim = Some(Claim { announcement, address, until, challenge_at: now });
            }
        }
        if let (Some(address), Some(_)) = (proved.or(address), token) {
            if echo.is_none() {
                self.show_takeover_at(from, address, sends_to);
            }
            self.greet(from, address, proved.is_none(), token);
            if may_be_elsewhere {
                self.try_named(from, token);
            }
        }
        if proved.is_some() {
            self.note_answer(None);
        }
        if self.peers[from.index()].claim.is_some() {
            self.follow_takeovers(now);
        }
    }

    /// Greets a peer at its present address.
    fn challenge(&mut self, id: ValidatorId) {
        if let Some(address) = self.peers[id.index()].entry.address() {
            self.greet(id, address, true, None);
        }
    }

    fn greet(&mut self, to: ValidatorId, address: SocketAddr, wants_echo: bool, echo: Option<u64>) {
        let peer = &mut self.peers[to.index()];
        peer.owes_echo |= wants_echo && peer.entry.address() == Some(address);
        let greeting = Greeting {
            release: self.release.clone(),
            announcement: self.announcement,
            sends_to: peer.entry.address(),
            token: wants_echo.then(|| peer.token(address)),
            echo,
        };
        self.effects.push(Effect::Send { to, address, note: Note::Greeting(greeting).to_bytes() });
    }

    fn tell(&mut self, to: ValidatorId, note: &Note) {
        let address = self.peers[to.index()].entry.address();
        self.effects.extend(address.map(|address| Effect::Send { to, address, note: note.to_bytes() }));
    }
}

#[cfg(test)]
mod tests;
