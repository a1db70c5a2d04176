//! A short run of four validators, from which the seeds are taken.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use tessel_ledger::State;
use tessel_node::devnet;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Account, Chain, Evidence, Genesis, Offence, SignedTransfer, Slot, Time, Transfer};
use tessel_protocol::{ValidatorId, Wallet, WalletSignature};
use tessel_replica::{FinalBlock, Input, Message, Output, Recipients};
use tessel_store::{Batch, MemoryFs, Store};

use crate::host::Host;

const VALIDATORS: u16 = 4;
const STEP_MS: u64 = 100;
/// Enough for a block that needs several shards.
const TRANSFERS: u64 = 24;
/// The validator whose mail and disk are kept.
pub const ME: ValidatorId = ValidatorId(0);

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(Sample::run);

pub struct Sample {
    pub chain: Arc<Chain>,
    pub accounts: Vec<Account>,
    pub first_state: State,
    /// What [`ME`] received, and when.
    pub mail: Vec<(Time, ValidatorId, Arc<Message>)>,
    pub blocks: Vec<Arc<FinalBlock>>,
    pub files: Arc<MemoryFs>,
    pub store: Store,
}

impl Sample {
    fn run() -> Self {
        let accounts = devnet::accounts(6);
        let first_state = State::new(accounts.clone(), 0).expect("the accounts differ");
        let (state, supply) = (first_state.summary(), 6 * devnet::FIRST_BALANCE);
        let mut genesis = Genesis { state, supply, ..fixture::genesis(VALIDATORS) };
        for (number, entry) in (0..).zip(&mut genesis.validators) {
            entry.network_key = network_secret(number).public();
        }
        let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).expect("the genesis is sound"));
        let mut hosts: Vec<_> = chain.validators().map(|me| Host::new(&chain, &first_state, me)).collect();
        let (files, store) = (Arc::clone(&hosts[0].files), hosts[0].store.clone());
        let mut sample =
            Self { chain, accounts, first_state, mail: Vec::new(), blocks: Vec::new(), files, store };

        for now in (0..60_000).step_by(STEP_MS as usize).map(Time) {
            sample.step(&mut hosts, now);
            if sample.paying().is_some_and(|block| block.proof.header.height.0 < sample.blocks.len() as u32) {
                break;
            }
        }
        let (first, mut batch) = (&sample.blocks[0], Batch::default());
        batch.snapshot(first.proof.header.height, first.state.clone());
        batch.evidence(Arc::new(sample.evidence()));
        sample.store.write(batch).expect("memory does not fail");
        sample
    }

    fn step(&mut self, hosts: &mut [Host], now: Time) {
        let mut inputs: VecDeque<_> = self.chain.validators().map(|to| (to, Input::Tick)).collect();
        if self.blocks.is_empty() {
            let verified = self.transfers().into_iter().filter_map(|signed| signed.verify(&self.chain).ok());
            let transfers: Vec<_> = verified.collect();
            inputs.extend(
                [1, 2].map(|to| (ValidatorId(to), Input::Submit { ticket: 0, transfers: transfers.clone() })),
            );
        }
        while let Some((from, input)) = inputs.pop_front() {
            if let (ME, Input::Message { from, message }) = (from, &input) {
                self.mail.push((now, *from, Arc::clone(message)));
            }
            for output in hosts[from.index()].take(now, input) {
                match output {
                    Output::Send { to, message } => {
                        let addressed = |peer: &ValidatorId| match &to {
                            Recipients::Everyone => *peer != from,
                            Recipients::One(one) => one == peer,
                            Recipients::Some(some) => some.contains(peer),
                        };
                        let input = |peer| (peer, Input::Message { from, message: Arc::clone(&message) });
                        inputs.extend(self.chain.validators().filter(addressed).map(input));
                    }
                    Output::Reported(block) if from == ME => self.blocks.push(block),
                    _ => {}
                }
            }
        }
    }

    /// Between known wallets and to new ones, with a tag and without.
    pub fn transfers(&self) -> Vec<SignedTransfer> {
        let transfer = |number: u64| Transfer {
            chain: self.chain.id(),
            from: self.accounts[number as usize % 3].address,
            to: Wallet::dev(number as u32 % 8).address(),
            amount: 1 << number,
            fee: if number % 8 < 6 { 1 } else { self.chain.fees().with_opening() },
            nonce: number / 3,
            last_valid_slot: Slot(1_000),
            tag: number.is_multiple_of(5).then_some(number),
        };
        (0..TRANSFERS).map(|number| SignedTransfer::new(transfer(number), WalletSignature([7; 64]))).collect()
    }

    fn paying(&self) -> Option<&Arc<FinalBlock>> {
        self.blocks.iter().find(|block| block.proof.header.transfers > 0)
    }

    /// The first block that holds transfers, so the state before it is the first state.
    pub fn block(&self) -> &FinalBlock {
        self.paying().expect("the sample's transfers are finalized")
    }

    /// A double proposal, and a lone surround vote.
    pub fn evidence(&self) -> Evidence {
        let chain = &self.chain;
        let proposal = |transfers| {
            let header = tessel_protocol::Header { transfers, ..fixture::header(chain, None, 900) };
            Box::new(fixture::proposal(chain, header))
        };
        let vote = |source, target| fixture::certificate(chain, fixture::justify(source, target, 0), [1]);
        let mut evidence = Evidence::new(chain);
        for offence in [
            Offence::Proposals { first: proposal(0), second: proposal(1) },
            Offence::votes(vote(1, 9), vote(2, 3)),
        ] {
            evidence.add(&offence.verify(chain).expect("the two conflict"), chain);
        }
        evidence
    }
}

pub fn network_secret(validator: u8) -> tessel_network::NetworkSecret {
    tessel_network::NetworkSecret::from_seed(&[validator + 1; 32])
}
