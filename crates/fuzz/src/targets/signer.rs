//! What a hostile node can send its remote signer, and a hostile signer its node.

use std::sync::Arc;

use tessel_node::remote::{NodeKey, Response, decode, is_stamped};
use tessel_protocol::{Hash, Marks, Round, Vote, encode, fixture};
use tessel_replica::Trail;
use tessel_signer::remote::{Call, Ending, Errand, Order, Proof, Pulse, Reply, Service, Session};
use tessel_signer::{MemoryMedium, Request};

use crate::host::signer;
use crate::sample::{ME, SAMPLE};

/// Frames from two nodes, each after a byte that says whose it is. No two votes that are signed may conflict.
pub fn calls(mut input: &[u8]) -> bool {
    _ = (decode::<Response>(&mut { input }), NodeKey::parse(&String::from_utf8_lossy(input)));
    let mut signer = signer(&SAMPLE.chain, ME, MemoryMedium::default()).expect("an empty record opens");
    signer.raise(Marks::default()).expect("memory does not fail");
    let (mut service, mut signed) =
        (Service::new(signer, || Hash::ZERO, is_stamped), Vec::<(u32, Vote)>::new());
    while let Some((&node, rest)) = input.split_first() {
        input = rest;
        let Ok(call) = decode::<Call>(&mut input) else { break };
        let reply = service.handle((node % 2).into(), call.clone()).expect("no call stops the signer");
        assert_eq!(decode::<Reply>(&mut &encode(&encode(&reply))[..]).ok().as_ref(), Some(&reply));
        if let (Call::Errand(errand), Reply::Served(served)) = (call, reply)
            && let (Order::Ask(Request::SignVote(vote)), Ok(_)) = (errand.order, served.answer)
        {
            let epoch = served.epoch.number;
            assert!(signed.iter().all(|it| it.0 != epoch || it.1.conflict(&vote).is_none()));
            signed.push((epoch, vote));
        }
    }
    !signed.is_empty()
}

pub fn call_seeds() -> Vec<Vec<u8>> {
    let (chain, floor) = (Arc::clone(&SAMPLE.chain), Marks::floor(Round(2), Round(2)));
    let certificate = fixture::quorum(&chain, fixture::finalize(2, 0));
    let handover = fixture::handover(&chain, fixture::header(&chain, None, 3), chain.next_terms(), 1);
    let votes = [fixture::justify(0, 1, 0), fixture::justify(0, 1, 1), fixture::finalize(1, 0)];
    let others =
        [Request::SignKeep(Round(2)), Request::Rejoin { floor, kept: Round(2) }, Request::NoteHeld(Round(2))];
    let requests = votes.map(Request::SignVote).into_iter().chain(others).map(Order::Ask);
    let orders =
        requests.chain([Order::Follow(handover.into()), Order::Carry, Order::GiveUp(certificate.clone())]);
    let errand = |order| {
        let ending = Some(Ending::Certified(certificate.clone()));
        Call::Errand(Errand { session: Session::MIN, epoch: chain.epoch().id(), ending, order }.into())
    };
    let (block, trail) = (
        fixture::feed_block(&chain, &fixture::branch(&chain, [1])).finality,
        Trail { challenge: Hash::ZERO, legs: Vec::new() },
    );
    let proof = Proof { block, stamping: encode(&(trail, vec![0u8; 0])), later: Some(certificate.clone()) };
    let opening = [Call::Prove(proof.into()), Call::Pulse(Pulse { was_active: true, ..Pulse::default() })];
    vec![
        opening
            .into_iter()
            .chain(orders.map(errand))
            .flat_map(|call| encode(&(0u8, encode(&call))))
            .collect(),
    ]
}
