//! A snapshot leaves a hole in an archive for good, so it must first try those who may have the bodies.

use std::collections::VecDeque;
use std::sync::Arc;

use tessel_ledger::State;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Account, Address, Chain, Genesis, Hash, Header, PartRef, Slot, ValidatorId, Vote};
use tessel_replica::{
    Input, Machine, Message, Output, Recipients, Replica, Request, Role, Segment, Settings, Setup,
};
use tessel_store::{MemoryEngine, Store};

const PRUNED: ValidatorId = ValidatorId(0);

/// The headers and certificates of 70 final blocks, each with a body of 600 kB.
fn history(chain: &Chain) -> Segment {
    let mut headers: Vec<Header> = Vec::new();
    for slot in 1..=70 {
        let parts = vec![PartRef { root: Hash::ZERO, bytes: 600_000 }];
        headers.push(Header { parts, ..fixture::header(chain, headers.last(), slot) });
    }
    let last = headers.last().unwrap();
    let votes = [last.link(), Vote::Finalize { target: last.checkpoint() }];
    Segment {
        certificates: votes.map(|vote| fixture::quorum(chain, vote)).into(),
        headers,
        ..Segment::default()
    }
}

/// One upstream says at once that it has pruned every body. The other's answers are lost.
#[test]
fn an_upstream_that_denies_everything_does_not_crowd_out_one_that_is_silent() {
    let state = State::new(vec![Account { address: Address([1; 32]), balance: 0, nonce: 0 }], 0).unwrap();
    let genesis = Genesis { state: state.summary(), ..fixture::genesis(1) };
    let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap());
    let (history, start) = (history(&chain), chain.start_of(Slot(71)));
    let store = Store::new(Arc::new(MemoryEngine::default()), chain.id()).unwrap();
    let (role, settings) =
        (Role::Follower { upstreams: 2 }, Settings { keep_bodies: None, ..Settings::default() });
    let mut archive =
        Replica::new(Setup { chain, role, store: store.clone(), state, seed: 0, settings }, start).unwrap();

    let mut tries = 0;
    for ms in (0..300_000).step_by(50) {
        let mut inputs = VecDeque::from([Input::Tick]);
        while let Some(input) = inputs.pop_front() {
            let mut outputs = Vec::new();
            archive.handle(start + ms, input, &mut outputs).unwrap();
            for output in outputs {
                match output {
                    Output::Work(job) => inputs.push_back(Input::Done(job.run())),
                    Output::Write(batch) => {
                        inputs.push_back(store.write(batch).map(|()| Input::Written).unwrap())
                    }
                    Output::Send { to: Recipients::One(from), message } => {
                        let answer = match &*message {
                            Message::Ask(Request::Chunk { .. }) => {
                                return assert!(
                                    tries >= 16,
                                    "it gave up after asking the other {tries} times"
                                );
                            }
                            Message::Ask(Request::Chain(request)) if request.anchored == Slot(0) => {
                                history.clone()
                            }
                            Message::Ask(Request::Bodies(_)) if from == PRUNED => {
                                Segment { pruned: true, ..Segment::default() }
                            }
                            Message::Ask(Request::Bodies(blocks)) => {
                                tries += u32::from(blocks[0].slot == Slot(1));
                                continue;
                            }
                            _ => continue,
                        };
                        inputs.push_back(Input::Message { from, message: Message::Segment(answer).into() });
                    }
                    _ => {}
                }
            }
        }
    }
    panic!("it never turned to a snapshot, though nobody gave it the first body");
}
