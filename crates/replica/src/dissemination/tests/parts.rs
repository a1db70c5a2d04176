use bytes::Bytes;
use tessel_protocol::encode;

use super::*;

/// Whether a body becomes whole by its relays alone, if `teller` names its parts as release 0.3.0 does.
fn joins(teller: fn(&Rig) -> ValidatorId, front: fn(Bytes) -> Bytes) -> bool {
    let (mut rig, body) = (Rig::new(), Body::new(Rules::V4, Ledger::large_body(1).bytes().repeat(9).into()));
    let (bytes, header) = (body.bytes(), rig.header(rig.leader, &body));
    let parts = [9..2_000, 2_000..bytes.len()].map(|span| Body::new(Rules::V4, bytes.slice(span)));
    let encoded = encode(&(1u8, front(bytes.slice(..9)), Vec::from_iter(parts.iter().map(Body::name))));
    let (carriage, from) = (borsh::from_slice(&encoded).unwrap(), teller(&rig));
    // One part is spread ahead of the header.
    rig.shards(rig.leader, &parts[0]);
    rig.propose(&header);
    let named = rig.call(|it, cx, outlook| it.on_carriage(cx, outlook, from, &header, Some(&carriage)));
    for outcome in [rig.shards(rig.leader, &parts[1]), named].into_iter().flat_map(Effects::run_jobs) {
        let Outcome::Body { round, body: Some(part) } = outcome else { panic!("it does something else") };
        rig.call(|it, cx, _| it.on_body(cx, round, part));
    }
    rig.bench.blocks.get(&header.checkpoint()).unwrap().is_whole()
}

#[test]
fn b2067_a_body_that_its_leader_spreads_in_parts_is_whole_with_no_fetch() {
    assert!(joins(|rig| rig.leader, |front| front));
    assert!(!joins(|rig| rig.other, |front| front));
    assert!(!joins(|rig| rig.leader, |_| vec![7; 9].into()));
    assert!(!joins(|rig| rig.leader, |front| front.slice(1..)));
}
