//! A batch on its way: erasure-coded shards, each of which can be checked by itself.
//!
//! The packer signs the root of a Merkle tree over the shards, and each carries that signature and its path. The tree's
//! hashes are cut to 16 bytes. A relay would need a second preimage to forge a shard, and a collision gains a packer
//! nothing, since it can sign two batches anyway.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_network::transport::{Mtu, PACKET_OVERHEAD_BYTES, Width};
use tessel_network::{Priority, erasure::Code};
use tessel_protocol::{Address, Chain, Hash, Height, TransferId, ValidatorId, Wallet, WalletSignature};
use tessel_protocol::{encode, merkle};

/// With its seal, UDP and IPv6, the longest message but a wider shard takes 1,280 bytes, which every tunnel passes whole.
pub const MOST_MESSAGE_BYTES: usize = 1_197;
const PIECE_BYTES: usize = 1_024;
/// The most that a shard's message has besides its piece.
const FRAMING_BYTES: usize = 171;
const DEPTH: usize = 5;
pub(crate) const MOST_SHARDS: usize = 1 << DEPTH;
/// That leaves enough to spare for a third of the relays being down.
pub(crate) const MOST_BATCH_BYTES: usize = 14 * PIECE_BYTES;

type Node = [u8; 16];
pub(crate) type Claim = (Address, TransferId, WalletSignature);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchId {
    pub packer: ValidatorId,
    /// Drawn afresh, with the lane's key, whenever the packer starts.
    pub run: u32,
    pub number: u32,
}

/// What a packer signs of a batch, besides the root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub id: BatchId,
    /// That of the packer's head. It orders the batches of a block, and says when this one expires.
    pub height: Height,
    pub bytes: u16,
    pub shards: u8,
    /// Each shard is one datagram on such paths, and may be several on others.
    pub mtu: Mtu,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub label: Label,
    pub signature: WalletSignature,
    pub index: u8,
    /// How many were dealt to the receiver's group. Nobody signs it, and it serves only to measure losses.
    pub dealt: u8,
    #[borsh(serialize_with = "write_path", deserialize_with = "read_path")]
    path: Vec<Node>,
    pub piece: Bytes,
}

/// The longest. A quarter of a batch is the most, since a relay would take too long to pass on more.
const fn piece_bytes(mtu: Mtu) -> usize {
    (mtu.message_bytes() - FRAMING_BYTES) / 64 * 64
}
const _: () =
    assert!(piece_bytes(Mtu::Tunnel) == PIECE_BYTES && 4 * piece_bytes(Mtu::Jumbo) == MOST_BATCH_BYTES);

/// Its length takes one byte, since a shard has none to spare.
fn write_path(path: &[Node], writer: &mut impl io::Write) -> io::Result<()> {
    (path.len() as u8).serialize(writer)?;
    writer.write_all(path.as_flattened())
}

fn read_path(reader: &mut impl io::Read) -> io::Result<Vec<Node>> {
    let depth = Some(u8::deserialize_reader(reader)?.into()).filter(|&depth| depth <= DEPTH);
    let mut path = vec![Node::default(); depth.ok_or(io::ErrorKind::InvalidData)?];
    reader.read_exact(path.as_flattened_mut()).map(|()| path)
}

impl Label {
    /// How many shards restore the batch.
    pub(crate) fn needed(&self) -> usize {
        usize::from(self.bytes).div_ceil(piece_bytes(self.mtu))
    }

    /// `None` unless there can be such a batch.
    fn code(&self) -> Option<Code> {
        let (bytes, needed, total) = (self.bytes.into(), self.needed(), self.shards.into());
        let is_possible =
            (1..=MOST_BATCH_BYTES).contains(&bytes) && (needed + 1..=MOST_SHARDS).contains(&total);
        // Only for multiples of 64 does the library promise the same parity in all its versions.
        is_possible.then_some(Code { bytes, needed, total, unit: if needed == 1 { 2 } else { 64 } })
    }

    fn leaf(&self, index: u8, piece: &[u8]) -> Node {
        short(merkle::leaf(&[&encode(&(self.id, index)), piece]))
    }

    fn signed(&self, chain: &Chain, root: Node) -> Hash {
        Hash::of("tessel/lane-batch", &(chain.id(), self, root))
    }

    /// All the shards of a batch whose length and number of shards are as this says.
    pub fn cut(self, batch: &[u8], chain: &Chain, key: &Wallet) -> Vec<Shard> {
        let pieces = self.code().map(|code| code.encode(batch)).unwrap_or_default();
        let mut leaves = Vec::from_iter((0..).zip(&pieces).map(|(index, piece)| self.leaf(index, piece)));
        leaves.resize(pieces.len().next_power_of_two(), Node::default());
        let above = |level: &Vec<Node>| {
            (level.len() > 1)
                .then(|| level.as_chunks().0.iter().map(|[left, right]| parent(left, right)).collect())
        };
        let mut levels = Vec::from_iter(std::iter::successors(Some(leaves), above));
        let root = levels.pop().map_or(Node::default(), |top| top[0]);
        let signature = chain.scheme().sign_batch(key, self.signed(chain, root));
        let shard = |(index, piece): (u8, Bytes)| {
            let path =
                levels.iter().enumerate().map(|(depth, level)| level[(usize::from(index) >> depth) ^ 1]);
            Shard { label: self, signature, index, dealt: self.shards, path: path.collect(), piece }
        };
        (0..).zip(pieces).map(shard).collect()
    }

    /// The batch, from enough of its shards. A packer whose shards do not fit together has sent several batches in one.
    pub(crate) fn join(&self, shards: &[Shard]) -> Option<Bytes> {
        self.code()?.decode(&BTreeMap::from_iter(shards.iter().map(|it| (it.index.into(), it.piece.clone()))))
    }
}

/// The root that a shard leads to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Root(Node);

impl Shard {
    pub(crate) fn among(self, dealt: u8) -> Self {
        Self { dealt, ..self }
    }

    /// How many of the narrowest shards it stands for, in every bound that counts them.
    pub fn weight(&self) -> usize {
        self.piece.len().div_ceil(PIECE_BYTES).max(1)
    }

    /// The most that it takes on a link, which is on the narrowest.
    pub(crate) fn link_bytes(&self) -> usize {
        let datagrams = Width::Narrow.datagrams(Priority::Block, self.piece.len() + FRAMING_BYTES);
        datagrams.map_or(0, |it| it.bytes() + it.total * PACKET_OVERHEAD_BYTES)
    }

    /// `None` if it is malformed.
    pub(crate) fn root(&self) -> Option<Root> {
        let code = self.label.code()?;
        let fits = usize::from(self.index) < code.total
            && self.piece.len() == code.piece_bytes()
            && 1 << self.path.len() == code.total.next_power_of_two();
        let climb = |node, (depth, sibling): (usize, &Node)| match self.index >> depth & 1 {
            0 => parent(&node, sibling),
            _ => parent(sibling, &node),
        };
        fits.then(|| Root(self.path.iter().enumerate().fold(self.label.leaf(self.index, &self.piece), climb)))
    }

    /// That the lane's key signed this root.
    pub(crate) fn claim(&self, Root(root): Root, key: Address, chain: &Chain) -> Claim {
        (key, TransferId(self.label.signed(chain, root).0), self.signature)
    }
}

fn parent(left: &Node, right: &Node) -> Node {
    // A leaf begins with its packer, and no validator has this number.
    short(merkle::leaf(&[&[u8::MAX; 2], left, right]))
}

fn short(hash: Hash) -> Node {
    hash.0.as_chunks().0[0]
}
