//! The least that can run a replica: jobs and writes are done on the spot.

use std::collections::VecDeque;
use std::sync::Arc;

use tessel_ledger::State;
use tessel_protocol::{Chain, Marks, Time, ValidatorId, fixture::Credulous};
use tessel_replica::{Input, Machine, Output, Replica, Role, Settings, Setup};
use tessel_signer::{MemoryMedium, Signer, SignerError};
use tessel_store::{MemoryFs, Store};

/// Far more steps than one input ever leads to, unless the replica is going round in circles.
const MAX_STEPS: usize = 10_000;

pub struct Host {
    replica: Replica,
    pub files: Arc<MemoryFs>,
    pub store: Store,
}

pub fn signer(chain: &Arc<Chain>, me: ValidatorId, medium: MemoryMedium) -> Result<Signer, SignerError> {
    Signer::open(Arc::clone(chain), me, Box::new(Credulous), Box::new(medium))
}

impl Host {
    /// A validator at the genesis.
    pub fn new(chain: &Arc<Chain>, state: &State, me: ValidatorId) -> Self {
        let files = Arc::new(MemoryFs::default());
        let store = Store::small(files.clone(), chain.id()).expect("an empty store opens");
        let mut signer = signer(chain, me, MemoryMedium::default()).expect("an empty record opens");
        signer.raise(Marks::default()).expect("memory does not fail");
        let (chain, role, settings) = (Arc::clone(chain), Role::Validator(signer), Settings::default());
        let setup =
            Setup { chain, role, store: store.clone(), state: state.clone(), seed: me.0.into(), settings };
        Self { replica: Replica::new(setup, Time(0)).expect("an empty replica starts"), files, store }
    }

    /// Takes an input and all that follows from it. A fault ends a node, so here it is a panic.
    pub fn take(&mut self, now: Time, input: Input) -> Vec<Output> {
        let (mut inputs, mut rest) = (VecDeque::from([input]), Vec::new());
        for _ in 0..MAX_STEPS {
            let due = || (self.replica.deadline() <= now).then_some(Input::Tick);
            let Some(input) = inputs.pop_front().or_else(due) else { return rest };
            let mut outputs = Vec::new();
            self.replica.handle(now, input, &mut outputs).expect("no input is a fault");
            for output in outputs {
                match output {
                    Output::Work(job) => inputs.push_back(Input::Done(job.run())),
                    Output::Write(batch) => {
                        self.store.write(batch).expect("no input leads to a write that is refused");
                        inputs.push_back(Input::Written);
                    }
                    other => rest.push(other),
                }
            }
        }
        panic!("the replica does not come to rest")
    }
}
