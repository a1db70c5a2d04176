//! What the core thread's work takes. The simulator charges these figures, in `lab/src/sim/core.rs`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use tessel_consensus::Signal;
use tessel_network::shards;
use tessel_protocol::{Round, Signers, SigningKey, ValidatorId, encode};
use tessel_replica::inbox::{Inbox, Lane, Mail, Next};
use tessel_replica::{Input, Machine, Message};

use crate::Table;
use crate::history::{Bodies, History, VALIDATORS};
use crate::peers::holder;

/// The best of several batches, since other programs only ever add to a time.
fn time<T>(what: &str, calls: u32, mut call: impl FnMut() -> T) {
    let batch = |_| {
        let began = Instant::now();
        (0..calls).for_each(|_| _ = black_box(call()));
        began.elapsed() / calls
    };
    println!("  {what:<76} {:>10.1?}", (0..50).map(batch).min().unwrap_or_default());
}

pub fn print(_: &mut Table) {
    let history = History::new(1, Bodies::Empty);
    let (chain, key) = (&*history.net.chain, history.net.plan.keys(ValidatorId(0)).vote_key());
    let (scheme, share) = (chain.scheme(), key.sign(b"a vote"));
    let signature = scheme.aggregate(&[&share]).unwrap();
    time("signing", 2, || key.sign(b"a vote"));
    for count in [1, 801] {
        let signers = Signers::of(chain.size(), (0..count).map(ValidatorId));
        time(&format!("a check for {count} signers"), 2, || scheme.verify(&signers, b"a vote", &signature));
    }
    time("adding 801 shares", 2, || scheme.aggregate(&[&share; 801]));

    let (_, mut cut) = shards::encode(chain, Round(1), ValidatorId(0), &[7; 2_000_000]);
    let vote = Signal::Vote { vote: history.tip().justified().vote, share, again: false };
    let (mut replica, mut inbox) = (holder(&history), Inbox::<(), _>::new(VALIDATORS.into()));
    for (name, message) in
        [("vote", Message::Signal { signal: vote, best: None }), ("shard", Message::Shard(cut.remove(0)))]
    {
        let (from, encoded) = (ValidatorId(1), encode(&message));
        let what =
            format!("the inbox, decoding and a step with no work, for a {name} of {} bytes", encoded.len());
        time(&what, 1_000, || {
            let (lane, bytes) = (Lane::of_encoded(&encoded), encoded.len());
            inbox.post(Mail { from, lane, bytes, content: &[] as &[u8] });
            let Some(Next::Mail(_)) = inbox.take(Duration::ZERO) else { unreachable!() };
            let message = borsh::from_slice::<Message>(&encoded).unwrap().into();
            replica.handle(tessel_node::now(), Input::Message { from, message }, &mut Vec::new()).unwrap();
            inbox.charge(from, lane, Duration::ZERO, Duration::ZERO);
        });
    }
}
