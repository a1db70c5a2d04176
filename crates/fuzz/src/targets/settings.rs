//! Bodies and batches under rules 9, and the parts of a snapshot that hold accounts' settings.

use std::sync::LazyLock;

use tessel_ledger::{Balances, Batch, Draft, Entry, Executed, Page, Record, Replay, Run, State};
use tessel_ledger::{Transfers, take_back};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Chain, Change, Choice, Parameters, Payee, Rules, Serial, ShareChange, SignedTransfer};
use tessel_protocol::{Slot, Transfer, Wallet, encode};

use super::binary;

const SLOT: Slot = Slot(1);
const PAYER: u32 = 0;

/// A block with a transfer of every kind, on a state in which nobody has settings.
struct Story {
    chain: Chain,
    before: State,
    signed: Vec<SignedTransfer>,
    wage: Transfer,
    body: Vec<u8>,
    after: State,
}

static STORY: LazyLock<Story> = LazyLock::new(|| {
    let genesis = fixture::genesis_with(1, Parameters { rules: Rules::V9, ..fixture::PARAMETERS });
    let chain = Chain::with_scheme(genesis, Box::new(Credulous)).expect("the genesis is sound");
    let before = State::new(tessel_node::devnet::accounts(3), 100).expect("the accounts differ");
    let [payer, key] = [PAYER, 1].map(Wallet::dev);
    let choice = Choice { takes_orders: true, requires_tags: true, spending_key: Some(key.address()) };
    let change = choice.transfer(chain.id(), payer.address(), 0, 31, Slot(9)).expect("its number is low");
    let pay = |serial: Serial| Transfer { nonce: serial.nonce().expect("likewise"), amount: 7, ..change };
    let orders =
        (0..20).map(|it| [&payer, &key][it % 2].sign_for(pay(Serial::Order((it as u64) << (3 * it)))));
    let signed =
        Vec::from_iter([payer.sign(change), key.sign_for(pay(Serial::Plain(0)))].into_iter().chain(orders));
    let wage = Transfer::wage(chain.id(), Wallet::dev(5).address(), 9, 1).expect("likewise");
    let mut draft = Draft::new(&before, &chain, SLOT);
    let mut body = draft.pay(&[wage]);
    for signed in &signed {
        assert!(draft.add(&signed.verify(&chain).expect("it is well formed"), &mut body, usize::MAX));
    }
    Story { after: draft.finish().state, chain, before, signed, wage, body }
});

/// The first byte says what the rest is.
pub fn settings(input: &[u8]) -> bool {
    let Story { chain, after, .. } = &*STORY;
    let (summary, settings) = (after.summary(), after.records().settings(PAYER).expect("the payer has them"));
    match input.split_first() {
        Some((0, bytes)) => body(bytes),
        Some((1, bytes)) => {
            binary::<Page>(bytes).is_some_and(|page| page.verify(&summary) || !page.settings.is_empty())
        }
        Some((2, bytes)) => binary::<Balances>(bytes).map(|it| it.with_addresses_of(after)).is_some(),
        Some((3, bytes)) => {
            binary::<Run>(bytes).map(|run| [0, 1].map(|it| run.verify(it, &settings))).is_some()
        }
        Some((4, bytes)) => binary::<Record>(bytes).is_some(),
        Some((5, bytes)) => {
            binary::<SignedTransfer>(bytes).map(|it| after.check_settings(chain, &it)).is_some()
        }
        Some((6, bytes)) => binary::<Change>(bytes).map(|it| it.check(chain)).is_some(),
        Some((7, bytes)) => str::from_utf8(bytes).is_ok_and(|text| Payee::entered(text).is_ok()),
        Some((8, bytes)) => row(bytes),
        _ => false,
    }
}

/// Whatever is taken from a batch makes a valid block.
fn row(bytes: &[u8]) -> bool {
    let Story { chain, before, wage, .. } = &*STORY;
    let Ok(entries) = Entry::read_row(bytes, chain.id(), before.as_ref()) else { return false };
    let (batches, mut draft) = (Batch::check_all(vec![entries], chain), Draft::new(before, chain, SLOT));
    let mut taken = draft.pay(&[*wage]);
    draft.take(&Vec::from_iter(batches.iter().flatten()), &mut taken, usize::MAX);
    assert!(body(&taken), "what is taken is valid");
    draft.transfers() > 1
}

/// A store also adds up bodies that are damaged, and finds that out only from the result.
fn body(bytes: &[u8]) -> bool {
    let Story { chain, before, wage, .. } = &*STORY;
    let mut replay = Replay::after(&before.summary(), before.records().clone());
    let replayed = replay.push(SLOT, bytes).map(|()| replay.finish(before).summary());
    let Ok(Executed { state, transfers }) =
        Draft::new(before, chain, SLOT).apply_paying(&[*wage], bytes, chain)
    else {
        return false;
    };
    let supply = |state: &State| state.accounts().map(|it| it.balance).sum::<u64>() + state.summary().burned;
    assert_eq!((supply(&state), replayed), (supply(before), Ok(state.summary())));
    let again = Transfers::expand(bytes, &transfers.nonces(), SLOT, chain.id(), &state);
    assert_eq!(again.expect("a valid block expands").root(), transfers.root());
    let (mut accounts, mut records) = (Vec::from_iter(state.accounts().take(3)), state.records().clone());
    take_back(&mut accounts, &mut records, SLOT, bytes).expect("a valid block is read");
    let earlier = State::load_with(accounts.into_iter(), records, before.summary().burned);
    assert_eq!(earlier.map(|it| it.summary()), Ok(before.summary()));
    true
}

pub fn settings_seeds() -> Vec<Vec<u8>> {
    let Story { chain, before, signed, body, after, .. } = &*STORY;
    let (chunk, record) =
        (after.chunk(0).expect("there are accounts"), after.records().get(PAYER).expect("it has one"));
    let share = Some(ShareChange { from: 50, to: 9 });
    let entries =
        Vec::from_iter(signed.iter().zip(0..).map(|(&it, place)| Entry::new(it, before, place % 4)));
    let seeds = [
        body.clone(),
        encode(&chunk.pages()[0]),
        encode(&Balances::from(chunk)),
        encode(&record.used.run(1).expect("it has over 16 pieces")),
        encode(record),
        encode(&signed[3]),
        encode(&Change { share, ..fixture::change(chain, *chain.parameters()) }),
        Payee { address: signed[0].transfer.from, tag: Some(7) }.to_string().into(),
        Entry::write_rows(entries.iter(), usize::MAX).remove(0).0,
    ];
    (0..).zip(seeds).map(|(kind, seed)| [&[kind][..], &seed].concat()).collect()
}
