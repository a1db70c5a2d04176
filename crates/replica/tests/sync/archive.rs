//! An archive takes no snapshot, so it can be days behind a chain whose new blocks it goes on hearing of.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tessel_consensus::Roster;
use tessel_ledger::State;
use tessel_network::shards;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{
    Account, Address, Chain, Genesis, Header, Height, Round, Rules, Time, ValidatorId, Vote,
};
use tessel_replica::{Best, Carriage, Input, Machine, Message, Output, Replica, Role, Settings, Setup};
use tessel_signer::{MemoryMedium, Signer};
use tessel_store::{MemoryFs, Store};

use crate::{certified, usual};

const ME: ValidatorId = ValidatorId(3);

fn hear(replica: &mut Replica, store: &Store, now: Time, from: ValidatorId, message: Message) {
    let mut inputs = VecDeque::from([Input::Message { from, message: message.into() }]);
    while let Some(input) = inputs.pop_front() {
        let mut outputs = Vec::new();
        replica.handle(now, input, &mut outputs).unwrap();
        inputs.extend(outputs.into_iter().filter_map(|output| match output {
            Output::Work(job) => Some(Input::Done(job.run())),
            Output::Write(batch) => Some(store.write(batch).map(|()| Input::Written).unwrap()),
            _ => None,
        }));
    }
}

/// The first body does not come, which stands for a long history that is yet to be executed.
#[test]
fn a_validator_that_is_far_behind_holds_no_more_new_bodies_than_two_windows() {
    const BLOCKS: u32 = 3_000;
    let state = State::new(vec![Account { address: Address([1; 32]), balance: 0, nonce: 0 }], 0).unwrap();
    let genesis = Genesis { state: state.summary(), ..fixture::genesis(4) };
    let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap());
    let store = Store::new(Arc::new(MemoryFs::default()), chain.id()).unwrap();
    let signer = Signer::open(Arc::clone(&chain), ME, Box::new(Credulous), Box::new(MemoryMedium::default()));
    let (role, settings) =
        (Role::Validator(signer.unwrap()), Settings { keep_bodies: None, ..Default::default() });
    let setup = Setup { chain: Arc::clone(&chain), role, store: store.clone(), state, seed: 1, settings };
    let (mut replica, roster) = (Replica::new(setup, Time(0)).unwrap(), Roster::new(&chain));

    let (mut parent, mut bodies) = (None, Vec::new());
    for round in (1..).filter(|&round| roster.leader(Round(round)) != ME).take(BLOCKS as usize) {
        let (proposer, body) = (roster.leader(Round(round)), Bytes::from(round.to_le_bytes().repeat(100)));
        let empty = fixture::header(&chain, parent.as_ref(), round);
        let header = Header { proposer, body: shards::commit(Rules::V4, &body), transfers: 5, ..empty };
        let now = chain.time_of(header.beat);
        let proposal = fixture::proposal(&chain, header.clone()).into();
        let message =
            Message::Proposal { proposal, body: parent.is_some().then(|| Carriage::Inline(body.clone())) };
        hear(&mut replica, &store, now, proposer, message);
        let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
        let [justified, finalized] = votes.map(|vote| Some(fixture::quorum(&chain, vote)));
        hear(&mut replica, &store, now, proposer, certified(Best { justified, finalized, skipped: None }));
        parent = Some(header);
        bodies.push(body);
    }
    assert_eq!((replica.status().height, replica.status().anchored), (Height(0), Height(BLOCKS)));
    let held = bodies.iter().filter(|body| !body.is_unique()).count() as u32;
    assert!(held > 0, "it took no body at all");
    assert!(held <= 2 * usual().window_blocks + 2, "it holds {held} bodies of {BLOCKS} in memory");
}
