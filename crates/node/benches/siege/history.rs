//! A final chain of 1,200 validators with real signatures, made with no rules and no network.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use tessel_consensus::Roster;
use tessel_ledger::{Draft, Executed, State};
use tessel_network::shards;
use tessel_node::devnet::{self, Devnet, Plan};
use tessel_protocol::{
    Account, Address, Beat, Certificate, Chain, Hash, Header, MAX_BODY_BYTES, Round, Rules,
};
use tessel_protocol::{SignedTransfer, Signers, SigningKey, Slot, Statement, Transfer, ValidatorId};
use tessel_protocol::{Verified, Vote, Wallet, bls, fixture};
use tessel_replica::Limits;
use tessel_store::{Batch, Store};

pub const VALIDATORS: u16 = 1_200;
/// A second of the peak load.
const PAYERS: u32 = 3_000;
const BEAT_PAYERS: u32 = 2_000;
/// Time to make the blocks that are yet to come, and to start a node.
const HEAD_START_MS: u64 = 12_000;

#[derive(Clone, Copy)]
pub enum Bodies {
    Empty,
    /// The blocks after the last snapshot carry the peak load, and the others two transfers each. There are
    /// 400,000 accounts.
    Peak,
    /// The last so many are of 2 MB. They hold no transfers, so they can be served and rebuilt but not executed.
    Noise(u32),
    /// They are yet to come, each from its round's leader. Each has a beat's transfers at 10,000 a second, with 400,000 accounts.
    Coming,
}

pub struct Block {
    pub header: Arc<Header>,
    pub body: Bytes,
    executed: Executed,
    certificates: [Verified<Certificate>; 2],
}

pub struct History {
    pub net: Devnet,
    pub blocks: Vec<Block>,
}

impl History {
    /// The last block is of about now. Validators 0 to 799 sign every certificate, each time with one other.
    pub fn new(length: u32, bodies: Bodies) -> Self {
        let beats_apart = if matches!(bodies, Bodies::Noise(_)) { 4 } else { 1 };
        let start = tessel_node::now() - 1_000 * u64::from(beats_apart * length + 8);
        let mut plan = Plan {
            seed: 1,
            validators: VALIDATORS,
            wallets: 0,
            start,
            slot_ms: 4_000,
            parameters: tessel_protocol::fixture::PARAMETERS,
        };
        if let Bodies::Coming = bodies {
            plan.start = tessel_node::now() + HEAD_START_MS;
            (plan.parameters.blocks_per_slot, plan.parameters.slot_bytes) = (20, 8_000_000);
        }
        let (payers, idle) = match bodies {
            Bodies::Peak => (PAYERS, 400_000 - PAYERS),
            Bodies::Coming => (BEAT_PAYERS, 400_000 - BEAT_PAYERS),
            _ => (1, 0),
        };
        let idler = |number| Account { address: Address(Hash::of("idle", &number).0), balance: 1, nonce: 0 };
        let accounts = devnet::accounts(payers).into_iter().chain((0..idle).map(idler)).collect();
        let net = Devnet::with_accounts(plan, accounts).unwrap();
        let (chain, key) = (&*net.chain, |id| plan.keys(ValidatorId(id)).vote_key());
        let (quorum, wallets) =
            (bls::SecretKey::sum((0..800).map(key)), Vec::from_iter((0..payers).map(Wallet::dev)));
        let certify = |vote: Vote| {
            let (other, message) =
                (800 + (vote.span().target % 399) as u16, chain.message(&Statement::Vote(vote)));
            let signature =
                chain.scheme().aggregate(&[&quorum.sign(&message), &key(other).sign(&message)]).unwrap();
            let signers = Signers::of(chain.size(), (0..800).chain([other]).map(ValidatorId));
            Verified::from_own_disk(Certificate { vote, signers, signature })
        };
        let (mut blocks, genesis) = (Vec::<Block>::new(), State::new(net.accounts.clone(), 0).unwrap());
        for round in 1..=length {
            let (parent, beat) = (blocks.last(), Beat(chain.beats_per_slot() - 1 + beats_apart * round));
            let state = parent.map_or(&genesis, |parent| &parent.executed.state);
            let mut draft = Draft::new(state, chain, chain.slot_of(beat));
            let body = match bodies {
                Bodies::Peak
                    if round
                        > length - length % Limits::of(&fixture::PARAMETERS).snapshot_interval_blocks =>
                {
                    pay(chain, state, &wallets, &mut draft)
                }
                Bodies::Coming => pay(chain, state, &wallets, &mut draft),
                Bodies::Peak => pay(chain, state, &wallets[..2], &mut draft),
                Bodies::Noise(count) if round + count > length => {
                    rand::random_iter::<u8>().take(MAX_BODY_BYTES).collect()
                }
                _ => Bytes::new(),
            };
            let executed = draft.finish();
            let header = Arc::new(Header {
                round: Round(round),
                beat,
                height: tessel_protocol::Height(round),
                proposer: Roster::new(&net.chain).leader(Round(round)),
                parent: parent.map_or(chain.origin(), |parent| parent.header.checkpoint()),
                parent_certificate: parent.map(|parent| Certificate::clone(&parent.certificates[0])),
                body: shards::commit(Rules::V4, &body),
                transfers: executed.transfers.len() as u32,
                transfers_root: executed.transfers.root(),
                state: executed.state.summary(),
                ..fixture::header(chain, None, round)
            });
            let certificates = [header.link(), Vote::Finalize { target: header.checkpoint() }].map(certify);
            blocks.push(Block { header, body, executed, certificates });
        }
        Self { net, blocks }
    }

    pub fn tip(&self) -> &Block {
        self.blocks.last().unwrap()
    }

    pub fn state(&self) -> State {
        self.tip().executed.state.clone()
    }

    /// Those of one more block that is yet to come.
    pub fn next_transfers(&self) -> Vec<SignedTransfer> {
        let (chain, wallets) = (&self.net.chain, Vec::from_iter((0..BEAT_PAYERS).map(Wallet::dev)));
        payments(chain, &self.state(), &wallets, chain.slot_of(self.tip().header.beat) + 8)
    }

    /// Fills a store with all the blocks. With `is_settled` it ends in a snapshot, so that a node starts without executing any.
    pub fn write(&self, store: &Store, is_settled: bool) {
        let (mut batch, newest) =
            (Batch::default(), Limits::of(&fixture::PARAMETERS).snapshot_before(self.tip().header.height));
        for Block { header, body, executed, certificates } in &self.blocks {
            certificates.iter().for_each(|certificate| batch.certificate(certificate.clone()));
            batch.block(Arc::clone(header), body.clone(), Arc::clone(&executed.transfers));
            batch.anchor(Arc::clone(header));
            if !is_settled {
                batch.apply(Arc::clone(header), Arc::clone(&executed.transfers));
            }
            if !is_settled && header.height == newest {
                batch.snapshot(newest, executed.state.clone());
            }
        }
        if is_settled {
            batch.skip_to(Arc::clone(&self.tip().header), self.state());
        }
        store.write(batch).unwrap();
    }
}

impl Block {
    pub fn justified(&self) -> Certificate {
        Certificate::clone(&self.certificates[0])
    }

    pub fn finalized(&self) -> Certificate {
        Certificate::clone(&self.certificates[1])
    }
}

/// Every wallet pays the next.
fn payments(chain: &Chain, state: &State, wallets: &[Wallet], last_valid_slot: Slot) -> Vec<SignedTransfer> {
    let signed = |at: usize| {
        let (from, to) = (wallets[at].address(), wallets[(at + 1) % wallets.len()].address());
        let (fee, nonce) = (chain.fees().least, state.get(at as u32).unwrap().nonce);
        wallets[at].sign(Transfer {
            chain: chain.id(),
            from,
            to,
            amount: 1,
            fee,
            nonce,
            last_valid_slot,
            tag: None,
        })
    };
    (0..wallets.len()).into_par_iter().map(signed).collect()
}

fn pay(chain: &Chain, state: &State, wallets: &[Wallet], draft: &mut Draft) -> Bytes {
    let transfers = payments(chain, state, wallets, draft.slot() + 1);
    let mut body = Vec::new();
    transfers
        .into_iter()
        .for_each(|it| _ = draft.add(&Verified::from_own_disk(it), &mut body, MAX_BODY_BYTES));
    body.into()
}
