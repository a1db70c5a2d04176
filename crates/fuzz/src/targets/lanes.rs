//! What lanes carry.

use std::collections::VecDeque;
use std::sync::Arc;

use tessel_lanes::{Answer, View, Welcome};
use tessel_lanes::{BatchId, Hello, Input, Label, Lanes, Message, Output, Parcel};
use tessel_ledger::{Batch, Draft, Entry};
use tessel_protocol::{Height, MAX_BODY_BYTES, Slot, Time, ValidatorId, Wallet, encode};

use super::sequence;
use crate::sample::{ME, SAMPLE};

/// Rows of entries. The block that is made of them must be valid, and the same for one who checks it whole.
pub fn batches(input: &[u8]) -> bool {
    let (chain, state) = (&SAMPLE.chain, &SAMPLE.first_state);
    let read = |row: Vec<u8>| Entry::read_row(&row, chain.id(), state.as_ref()).ok();
    let batches = Batch::check_all(sequence(input).filter_map(read).collect(), chain);
    let (mut draft, mut body) = (Draft::new(state, chain, Slot(1)), Vec::new());
    draft.take(&Vec::from_iter(batches.iter().flatten()), &mut body, MAX_BODY_BYTES);
    let checked = Draft::new(state, chain, Slot(1)).apply(&body, chain).expect("what is taken is valid");
    let made = draft.finish();
    assert_eq!(made.state.summary(), checked.state.summary());
    assert_eq!(made.transfers.root(), checked.transfers.root());
    !body.is_empty()
}

fn rows(most_bytes: usize) -> Vec<Vec<u8>> {
    let entry = |signed| Entry::new(signed, &SAMPLE.first_state, 3);
    let entries = Vec::from_iter(SAMPLE.transfers().into_iter().map(entry));
    Entry::write_rows(entries.iter(), most_bytes).into_iter().map(|(row, _)| row).collect()
}

pub fn batch_seeds() -> Vec<Vec<u8>> {
    let rows = rows(400);
    vec![rows.iter().flat_map(encode).collect(), rows.iter().rev().flat_map(encode).collect()]
}

/// All that a validator's lanes hear: for each message the hundredths of a second since the last, how many blocks have
/// become final, and the sender. It counts if a batch comes to be held.
pub fn lanes(input: &[u8]) -> bool {
    let (mut lanes, mut now, mut has_held) = (Lanes::new([0; 32]), Time(0), false);
    for (hundredths, height, from, message) in sequence::<(u8, u8, u8, Message)>(input) {
        now = now + 10 * u64::from(hundredths);
        let from = ValidatorId(1 + u16::from(from) % 3);
        let mut inputs = VecDeque::from([view(Height(height.into())), Input::Message { from, message }]);
        while let Some(input) = inputs.pop_front() {
            let mut outputs = Vec::new();
            lanes.handle(now, input, &mut outputs);
            for output in outputs {
                match output {
                    Output::Work(job) => inputs.push_back(Input::Done(job.run())),
                    Output::Report(report) => has_held |= !report.held.is_empty(),
                    Output::Send { message: message @ Message::Repair(_), .. } => {
                        assert!(encode(&message).len() < message.most_bytes());
                    }
                    Output::Send { .. } => {}
                }
            }
        }
    }
    has_held
}

fn view(height: Height) -> Input {
    Input::View(Some(View {
        chain: Arc::clone(&SAMPLE.chain),
        me: ME,
        state: SAMPLE.first_state.clone(),
        height,
        closed: Slot(0),
        head: height,
        voters: None,
        is_leading: true,
        is_behind: false,
        late_ms: 0,
    }))
}

pub fn lane_seeds() -> Vec<Vec<u8>> {
    let (key, group) = (Wallet::dev(0), SAMPLE.chain.members().set_of(SAMPLE.chain.validators()));
    let welcome =
        Welcome { hello: Some(1), run: 1, key: key.address(), group, backlog_ms: Some(0), lag_ms: 0 };
    let hello = Message::Hello(Hello {
        token: 1,
        round_trips: vec![(ME, 9)],
        lag_ms: 0,
        loss: 3,
        mtu: Default::default(),
    });
    let (id, row) = (BatchId { packer: ValidatorId(1), run: 1, number: 0 }, rows(14_000).remove(0));
    let label = Label { id, height: Height(0), bytes: row.len() as u16, shards: 5, mtu: Default::default() };
    let shards = label.cut(&row, &SAMPLE.chain, &key).into_iter().skip(1);
    let kinds = [Message::Deal, Message::Shard, Message::Repair].into_iter().cycle();
    let spread =
        [Message::Welcome(welcome.into())].into_iter().chain(kinds.zip(shards).map(|(kind, it)| kind(it)));
    let taken = Message::Taken { answer: Answer::Early, serials: vec![1, 2], backlog_ms: 5 };
    let gathered = spread.chain([Message::Want { id, held: 2 }, taken]);
    let parcel = Parcel { serial: 1, bid: Some(1), is_again: false, entries: rows(400).remove(0).into() };
    let packed = [hello.clone(), hello.clone(), Message::Parcel(parcel), hello];
    let heard =
        |messages: Vec<Message>| messages.iter().flat_map(|it| encode(&(60u8, 0u8, 0u8, it))).collect();
    vec![heard(gathered.collect()), heard(packed.into())]
}
