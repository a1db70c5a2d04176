//! Sealing datagrams, with no handshake.
//!
//! ```text
//! sender (2) | run (8) | sequence (7) | version (1) | ciphertext | tag (16)
//! ```
//!
//! Each pair of validators shares an X25519 secret, from their network keys. HKDF makes of
//! it one key for each direction, bound to the chain and to both ends, so a datagram opens nowhere
//! but where it was sent. The cipher is XChaCha20-Poly1305, and the nonce is the header.
//!
//! `run` is five bytes that are drawn at each start, a `T`, and the first two of the chain's id. `sequence` starts at the clock's
//! microseconds and counts up, more slowly than the clock. For a nonce to repeat, the clock must go back and 40 random bits
//! must come up again. Nothing is kept on disk, which could come back old.
//!
//! An odd `sequence` says that the datagram can wait, so that the receiver's kernel can tell without opening it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use hkdf::Hkdf;
use parking_lot::RwLock;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use sha2::Sha256;
use tessel_protocol::{Chain, NetworkKey, ValidatorId, bls, encode, variants};

use super::Width;
use crate::{NetworkSecret, Versions};

const HEADER_BYTES: usize = 18;
/// The place of the sequence's lowest byte.
pub(super) const SEQUENCE_AT: usize = 10;
const TAG_BYTES: usize = 16;
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// No sequence is moved past this, so none can be made to wrap around.
const MAX_SKIP: u64 = 1 << 55;
/// Stands in a run before the bytes that name its chain.
const NAMES_CHAIN: u8 = b'T';
/// Each is tried on any datagram under a leaver's number, which anyone can forge.
const EARLIER_HOLDERS: usize = 16;

type Key = [u8; 32];

struct Link {
    peers_key: NetworkKey,
    outgoing: Key,
    incoming: Key,
    /// The incoming keys of those who had the number before, once they have been needed.
    earlier: OnceLock<Vec<Key>>,
    next_sequence: AtomicU64,
    is_narrow: AtomicBool,
}

/// One validator's keys for every other, during one run.
pub struct Seals {
    me: ValidatorId,
    run: AtomicU64,
    version: u8,
    secret: NetworkSecret,
    /// This validator's vote key, and which of its network key's [`variants`] the chain knows it by.
    variant: Option<(bls::PublicKey, usize)>,
    first_sequence: u64,
    links: RwLock<Vec<Option<Link>>>,
    chain: RwLock<Chain>,
}

/// What a datagram says of itself, in the clear.
pub(super) struct Header {
    pub from: ValidatorId,
    pub run: u64,
    pub sequence: u64,
    pub version: u8,
}

impl Header {
    pub fn of(datagram: &[u8]) -> Option<Self> {
        let (from, rest) = datagram.split_first_chunk()?;
        let (run, rest) = rest.split_first_chunk()?;
        let mut sequence: [u8; 8] = *rest.first_chunk()?;
        let version = std::mem::take(&mut sequence[7]);
        let (from, run) = (ValidatorId(u16::from_le_bytes(*from)), u64::from_le_bytes(*run));
        Some(Self { from, run, sequence: u64::from_le_bytes(sequence), version })
    }
}

pub struct Opened<'a> {
    pub from: ValidatorId,
    /// The key that held that number.
    pub key: NetworkKey,
    pub run: u64,
    pub sequence: u64,
    pub version: u8,
    pub frame: &'a [u8],
}

impl Seals {
    /// `clock_us` is the time of this start. It is only ever compared with this node's earlier ones.
    pub fn new(chain: &Chain, me: ValidatorId, secret: &NetworkSecret, clock_us: u64) -> Self {
        Self::for_peers(chain, me, secret, clock_us, |_| true)
    }

    /// The same with keys for only some, for a test that plays many validators.
    pub fn for_peers(
        chain: &Chain,
        me: ValidatorId,
        secret: &NetworkSecret,
        clock_us: u64,
        is_peer: impl Fn(ValidatorId) -> bool,
    ) -> Self {
        let (run, version, secret) = (draw_run(chain).into(), Versions::OWN.writes, secret.clone());
        let variant =
            chain.peers().get(me).and_then(|own| Some((own.vote_key, own.variant_of(secret.public())?)));
        let seals = Self {
            me,
            run,
            version,
            secret,
            variant,
            first_sequence: clock_us.min(MAX_SKIP),
            links: RwLock::default(),
            chain: chain.clone().into(),
        };
        seals.admit(chain, is_peer);
        seals
    }

    /// Makes keys for those of this epoch's [peers](Chain::peers) that are new.
    pub(super) fn admit(&self, chain: &Chain, is_peer: impl Fn(ValidatorId) -> bool) {
        self.links.write().resize_with(chain.peers().width(), || None);
        for (peer, entry) in chain.peers().iter().filter(|&(peer, _)| peer != self.me && is_peer(peer)) {
            if self.holder(peer) != Some(entry.network_key) {
                let link = self.agree(chain, peer, entry.network_key);
                self.links.write()[peer.index()] = link;
            }
        }
        *self.chain.write() = chain.clone();
    }

    /// The numbers that stand for other keys in this epoch than they do here.
    pub(super) fn reassigned(&self, chain: &Chain) -> Vec<ValidatorId> {
        let has_changed = |peer, key| self.link(peer, |it| it.peers_key != key) == Some(true);
        chain
            .peers()
            .iter()
            .filter(|(peer, it)| has_changed(*peer, it.network_key))
            .map(|(peer, _)| peer)
            .collect()
    }

    fn agree(&self, chain: &Chain, peer: ValidatorId, peers_key: NetworkKey) -> Option<Link> {
        let mut shared = self.secret.agree(&peers_key)?.to_bytes();
        if let Some((vote_key, variant)) = &self.variant {
            shared = variants(shared, vote_key).nth(*variant)?;
        }
        let keys = Hkdf::<Sha256>::new(Some(&chain.id().0), &shared);
        let derive = |from: ValidatorId, to: ValidatorId| {
            let mut key = [0; 32];
            keys.expand(&encode(&("tessel/datagram", from, to)), &mut key).ok()?;
            Some(key)
        };
        let (outgoing, incoming) = (derive(self.me, peer)?, derive(peer, self.me)?);
        let (earlier, next_sequence) = (OnceLock::new(), self.first_sequence.into());
        Some(Link { peers_key, outgoing, incoming, earlier, next_sequence, is_narrow: false.into() })
    }

    /// The same under another version's number, for a test that plays another release.
    pub fn writing(self, version: u8) -> Self {
        Self { version, ..self }
    }

    pub(super) fn validators(&self) -> usize {
        self.links.read().len()
    }

    pub(super) fn holder(&self, peer: ValidatorId) -> Option<NetworkKey> {
        self.link(peer, |it| it.peers_key)
    }

    pub(super) fn is_seated(&self, peer: ValidatorId) -> bool {
        self.chain.read().members().contains(peer)
    }

    /// `None` if the run names no chain.
    pub(super) fn is_of_this_chain(&self, run: u64) -> Option<bool> {
        let run = run.to_le_bytes();
        (run[5] == NAMES_CHAIN).then(|| run[6..] == self.run.load(Relaxed).to_le_bytes()[6..])
    }

    fn link<T>(&self, peer: ValidatorId, read: impl FnOnce(&Link) -> T) -> Option<T> {
        self.links.read().get(peer.index())?.as_ref().map(read)
    }

    /// The datagram that carries `frame`. `None` unless `to` is another validator with a sound key.
    pub fn seal(&self, to: ValidatorId, frame: &[u8]) -> Option<Vec<u8>> {
        self.seal_marked(to, frame, false)
    }

    /// The same for a frame that [can wait](super::Listener), or cannot.
    pub fn seal_marked(&self, to: ValidatorId, frame: &[u8], can_wait: bool) -> Option<Vec<u8>> {
        let (key, next) = self.link(to, |it| (it.outgoing, it.next_sequence.fetch_add(2, Relaxed)))?;
        let sequence = next.next_multiple_of(2) + u64::from(can_wait);
        let mut datagram = [&self.header(sequence)[..], frame, &[0; TAG_BYTES]].concat();
        let (header, body, tag) = split(&mut datagram)?;
        let (cipher, nonce) = cipher(&key, header)?;
        tag.copy_from_slice(cipher.seal_in_place_separate_tag(nonce, Aad::from(header), body).ok()?.as_ref());
        Some(datagram)
    }

    /// L12: a header and this node's epoch, in the clear, for whoever may be at a former address. It is too short to be sealed.
    pub fn call(&self) -> Vec<u8> {
        [&self.header(0)[..], &self.epoch().to_le_bytes()].concat()
    }

    /// Whether the caller is in a later epoch than this node, if the datagram is a call.
    pub(super) fn is_call_from_later(&self, datagram: &[u8]) -> Option<bool> {
        Some(u32::from_le_bytes(datagram.get(HEADER_BYTES..)?.try_into().ok()?) > self.epoch())
    }

    fn epoch(&self) -> u32 {
        self.chain.read().epoch().number
    }

    fn header(&self, sequence: u64) -> [u8; HEADER_BYTES] {
        let mut header = [self.version; HEADER_BYTES];
        header[..2].copy_from_slice(&self.me.0.to_le_bytes());
        header[2..SEQUENCE_AT].copy_from_slice(&self.run.load(Relaxed).to_le_bytes());
        header[SEQUENCE_AT..17].copy_from_slice(&sequence.to_le_bytes()[..7]);
        header
    }

    pub fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<Opened<'a>> {
        let Header { from, run, sequence, version } = Header::of(datagram)?;
        let (key, incoming) = self.link(from, |it| (it.peers_key, it.incoming))?;
        Some(Opened { from, key, run, sequence, version, frame: decrypt(&incoming, datagram)? })
    }

    /// Whether it comes from a key that had a leaver's number before that leaver. Such a key never sits again.
    pub(super) fn is_of_an_earlier_holder(&self, from: ValidatorId, datagram: &[u8]) -> bool {
        let opens = |link: &Link| {
            let keys = link.earlier.get_or_init(|| self.keys_before(from, link.peers_key));
            keys.iter().any(|key| decrypt(key, &mut datagram.to_vec()).is_some())
        };
        !self.is_seated(from) && self.link(from, opens) == Some(true)
    }

    fn keys_before(&self, peer: ValidatorId, holder: NetworkKey) -> Vec<Key> {
        let chain = self.chain.read().clone();
        let earlier =
            chain.everyone_ever().filter(|&(number, it)| number == peer && it.network_key != holder);
        let links =
            earlier.take(EARLIER_HOLDERS).filter_map(|(_, it)| self.agree(&chain, peer, it.network_key));
        links.map(|it| it.incoming).collect()
    }

    /// What the peer's last notice asked for.
    pub fn width(&self, peer: ValidatorId) -> Width {
        if self.link(peer, |it| it.is_narrow.load(Relaxed)) == Some(true) {
            Width::Narrow
        } else {
            Width::Wide
        }
    }

    pub(super) fn set_width(&self, peer: ValidatorId, width: Width) {
        self.link(peer, |it| it.is_narrow.store(width == Width::Narrow, Relaxed));
    }

    pub(super) fn draw_new_run(&self) {
        self.run.store(draw_run(&self.chain.read()), Relaxed);
    }

    /// Makes every later datagram to `peer` newer than `sequence`.
    pub(super) fn skip_past(&self, peer: ValidatorId, sequence: u64) {
        self.link(peer, |it| it.next_sequence.fetch_max(sequence.min(MAX_SKIP) + 1, Relaxed));
    }
}

fn draw_run(chain: &Chain) -> u64 {
    let mut run = tessel_protocol::new_secret::<[u8; 8]>();
    run[5..].copy_from_slice(&[NAMES_CHAIN, chain.id().0[0], chain.id().0[1]]);
    u64::from_le_bytes(run)
}

/// The frame. A datagram that does not open is spoilt but for its header.
fn decrypt<'a>(key: &Key, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
    let (header, body, tag) = split(datagram)?;
    let (cipher, nonce) = cipher(key, header)?;
    cipher.open_in_place_separate_tag(nonce, Aad::from(header), (*tag).into(), body, 0..).ok()?;
    Some(body)
}

fn split(datagram: &mut [u8]) -> Option<(&[u8; HEADER_BYTES], &mut [u8], &mut [u8; TAG_BYTES])> {
    let (header, rest) = datagram.split_first_chunk_mut()?;
    let (body, tag) = rest.split_last_chunk_mut()?;
    Some((header, body, tag))
}

/// XChaCha20-Poly1305 is ChaCha20-Poly1305 under a key derived from the nonce's first 16 bytes. `ring` has only the latter,
/// and is several times quicker than the library that has both.
fn cipher(key: &Key, header: &[u8; HEADER_BYTES]) -> Option<(LessSafeKey, Nonce)> {
    let (first, rest) = header.split_first_chunk::<16>()?;
    let key = chacha20::hchacha::<chacha20::R20>(key.into(), first.into());
    let mut nonce = [0; 12];
    nonce[4..][..rest.len()].copy_from_slice(rest);
    Some((
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).ok()?),
        Nonce::assume_unique_for_key(nonce),
    ))
}

#[cfg(test)]
mod tests {
    use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305, XNonce};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_cipher_is_xchacha20_poly1305_with_the_padded_header_as_its_nonce(
            key: Key,
            header: [u8; HEADER_BYTES],
            frame in prop::collection::vec(any::<u8>(), 0..1_500),
        ) {
            let (mut ours, mut theirs, mut padded) = (frame.clone(), frame, XNonce::default());
            let (cipher, nonce) = cipher(&key, &header).unwrap();
            cipher.seal_in_place_append_tag(nonce, Aad::from(header), &mut ours).unwrap();
            padded[..HEADER_BYTES].copy_from_slice(&header);
            XChaCha20Poly1305::new(&key.into()).encrypt_in_place(&padded, &header, &mut theirs).unwrap();
            prop_assert_eq!(ours, theirs);
        }
    }
}
