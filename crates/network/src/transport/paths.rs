//! Where each peer is, and how much may be sent there in answer to it.
//!
//! A validator chooses its own address, and can ask from anywhere. So answers draw on a credit, which
//! is renewed only when a sealed token that was sent to that address comes back. What the node sends
//! of its own accord needs none, since no peer can make it more.
//!
//! The address of one who has joined was only named in its order, and no operator has listed it. It is used at once, since
//! the chain may need that seat. But unless a token comes back within [`PROBATION`], it gets only probes until one does.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

use super::frame::Notice;
use super::mtu::{self, Mtu, Trial};
use super::{Budget, system};

/// Shared out evenly, as the credit of an address at the start. A first answer then needs no round trip.
const FIRST_CREDIT_BYTES: usize = 32 << 20;
/// The same, for an address that has sent its token back.
const RENEWED_CREDIT_BYTES: usize = 1 << 30;
const PROBE_GAP: Duration = Duration::from_millis(250);
/// The longest round trip of promise 5, and a second to spare.
const PROBATION: Duration = Duration::from_secs(5);

struct Path {
    address: SocketAddr,
    credit: usize,
    token: u64,
    probes: Budget,
    is_proved: bool,
    /// When the node first sent there of its own accord.
    used_since: Option<Instant>,
    trial: Trial,
}

pub(super) struct Paths {
    all: Vec<Option<Path>>,
    trials: Budget,
}

impl Paths {
    pub fn new(validators: usize) -> Self {
        Self { all: (0..validators).map(|_| None).collect(), trials: mtu::allowance(Instant::now()) }
    }

    pub fn widen(&mut self, validators: usize) {
        self.all.resize_with(validators.max(self.all.len()), || None);
    }

    /// The number has gone to another key, whose first address has the first credit.
    pub fn forget(&mut self, peer: ValidatorId) {
        self.all[peer.index()] = None;
    }

    /// A peer that moves starts with no credit, or else it could aim one first answer after another.
    pub fn set_address(&mut self, peer: ValidatorId, address: SocketAddr, now: Instant) {
        let first_credit = FIRST_CREDIT_BYTES / self.all.len();
        if let Some(path) = self.all.get_mut(peer.index())
            && path.as_ref().is_none_or(|path| path.address != address)
        {
            let credit = if path.is_none() { first_credit } else { 0 };
            *path = Some(Path {
                address,
                credit,
                is_proved: false,
                used_since: None,
                trial: Trial::new(now),
                token: tessel_protocol::new_secret(),
                probes: Budget::new(Duration::ZERO, now),
            });
        }
    }

    pub fn address(&self, peer: ValidatorId) -> Option<SocketAddr> {
        Some(self.all.get(peer.index())?.as_ref()?.address)
    }

    /// Pays for a frame of an answer, and says whether there was enough left to.
    pub fn spend(&mut self, peer: ValidatorId, bytes: usize) -> bool {
        self.path(peer)
            .and_then(|path| path.credit.checked_sub(bytes).map(|left| path.credit = left))
            .is_some()
    }

    /// Whether an address that nobody vouches for may have a frame that is no answer.
    pub fn tolerates(&mut self, peer: ValidatorId, now: Instant) -> bool {
        self.path(peer)
            .is_some_and(|path| path.is_proved || now < *path.used_since.get_or_insert(now) + PROBATION)
    }

    /// A probe to send with a frame, if half the credit is gone and none has just been sent.
    pub fn probe(&mut self, peer: ValidatorId, now: Instant) -> Option<Notice> {
        let (half, path) = (RENEWED_CREDIT_BYTES / self.all.len() / 2, self.path(peer)?);
        (path.credit < half && path.probes.try_spend(PROBE_GAP, now)).then_some(Notice::Probe(path.token))
    }

    /// The padded probes to send with a shard, with their tokens.
    pub fn try_mtu(&mut self, peer: ValidatorId, now: Instant) -> Vec<(Mtu, u64)> {
        let Some(Some(Path { trial, address, .. })) = self.all.get_mut(peer.index()) else {
            return Vec::new();
        };
        trial.begin(&mut self.trials, || system::route_bytes(*address).unwrap_or(0), now)
    }

    pub fn mtu(&self, peer: ValidatorId, now: Instant) -> Mtu {
        self.all.get(peer.index()).and_then(Option::as_ref).map_or(Mtu::Tunnel, |path| path.trial.mtu(now))
    }

    /// That of most of the paths that shards have lately taken. Half may lead to peers that are down.
    pub fn usual_mtu(&self, now: Instant) -> Mtu {
        let fresh = || self.all.iter().flatten().map(|path| &path.trial).filter(|trial| trial.is_fresh(now));
        Mtu::of_most(fresh().map(|trial| trial.mtu(now)), 3 * fresh().count() / 4)
    }

    pub fn on_echo(&mut self, peer: ValidatorId, token: u64) {
        self.path(peer).into_iter().for_each(|path| path.trial.on_echo(token));
        let credit = RENEWED_CREDIT_BYTES / self.all.len();
        if let Some(path) = self.path(peer).filter(|path| path.token == token) {
            (path.credit, path.token, path.is_proved) = (credit, tessel_protocol::new_secret(), true);
        }
    }

    /// The directory's own token has come back from there.
    pub fn on_proved(&mut self, peer: ValidatorId, address: SocketAddr) {
        if let Some(token) = self.path(peer).filter(|path| path.address == address).map(|path| path.token) {
            self.on_echo(peer, token);
        }
    }

    fn path(&mut self, peer: ValidatorId) -> Option<&mut Path> {
        self.all.get_mut(peer.index())?.as_mut()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorId = ValidatorId(1);

    fn spend_all(paths: &mut Paths) -> usize {
        (0..1_000_000).take_while(|_| paths.spend(PEER, 1_400)).count()
    }

    #[test]
    fn only_a_fresh_token_from_the_present_address_renews_the_credit() {
        let (mut paths, now) = (Paths::new(1_200), Instant::now());
        let [own, bystander] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        paths.set_address(PEER, own, now);
        assert_eq!(spend_all(&mut paths), 19);
        let Some(Notice::Probe(token)) = paths.probe(PEER, now) else { panic!("it does not probe") };
        assert!(paths.probe(PEER, now).is_none());
        for (echo, frames) in [(token ^ 1, 0), (token, 639), (token, 0)] {
            paths.on_echo(PEER, echo);
            paths.set_address(PEER, own, now);
            assert_eq!(spend_all(&mut paths), frames);
        }
        let Some(Notice::Probe(kept)) = paths.probe(PEER, now + PROBE_GAP) else {
            panic!("it does not probe")
        };
        paths.set_address(PEER, bystander, now);
        paths.on_echo(PEER, kept);
        assert_eq!(spend_all(&mut paths), 0);
    }
}
