//! Taking the lanes' room, or their checks, with fees that are never paid.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_lanes::{Bounds, Message as Lane, Parcel, packers};
use tessel_ledger::Entry;
use tessel_protocol::{Account, AccountNumber, Round, SignedTransfer, Slot, Time, Transfer, Wallet};
use tessel_replica::Message;

use super::lanes::PARCEL_BYTES;
use super::{Hand, Tactic};

const FEE: u64 = 1_000;
const PAUSE: Duration = Duration::from_millis(20);
/// This pace is within its budget of datagrams.
const TRANSFERS_AT_ONCE: usize = 280;
/// A transfer between accounts takes about so much of a lane.
const TRANSFER_BYTES: usize = 80;
const ROUNDS_AHEAD: usize = 10;
/// How long before a proposal the rival is to be sent, to be spread in time.
const MARGIN_MS: u64 = 300;

/// For each coming round, fills an honest packer's window with one wallet's nonces but the first. Just before the
/// proposal it sends a first, which empties that wallet into another of its own.
#[derive(Default)]
pub struct Squat {
    chains: BTreeMap<Round, Chain>,
    serial: u32,
    next: Time,
}

struct Chain {
    payer: Payer,
    sent: u64,
    is_void: bool,
}

/// Sends three packers the same well-signed rivals again and again. None can run, since the nonce before theirs never comes.
#[derive(Default)]
pub struct Claim {
    rivals: Vec<SignedTransfer>,
    serial: u32,
    next: Time,
}

/// One of the adversary's wallets as the last final block left it, and another that it pays.
struct Payer {
    wallet: Wallet,
    from: Account,
    to: Account,
}

impl Payer {
    fn new(hand: &Hand, place: usize) -> Option<Self> {
        let (wallets, state) = (&hand.purse.wallets, &hand.last_final.as_ref()?.state);
        let number = |place: usize| Some(wallets[place.checked_rem(wallets.len())?]);
        let (from, to) = (number(place)?, number(place + wallets.len() / 2)?);
        Some(Self { wallet: Wallet::dev(from), from: state.get(from)?, to: state.get(to)? })
    }

    fn sign(&self, hand: &Hand, gap: u64, amount: u64, fee: u64) -> SignedTransfer {
        let (from, to, nonce) = (self.from.address, self.to.address, self.from.nonce + gap);
        let (chain, last_valid_slot) = (hand.chain.id(), Slot(1_000_000));
        let transfer = Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag: None };
        (hand.purse.sign)(&self.wallet, transfer)
    }
}

/// Sends parcels to the honest packer whose turn it is. Serials count from the top, so as to name none of its replica's.
fn offer(hand: &mut Hand, turn: Round, serial: &mut u32, transfers: &[SignedTransfer]) {
    let honest =
        Vec::from_iter(packers(&hand.chain, hand.slot()).into_iter().filter(|&it| !hand.colludes(it)));
    let to = (turn.0 as usize).checked_rem(honest.len()).map(|place| honest[place]);
    let Some((to, last)) = to.zip(hand.last_final.clone()) else { return };
    let entries = Vec::from_iter(transfers.iter().map(|&it| Entry::new(it, &last.state, AccountNumber::MAX)));
    for (row, _) in Entry::write_rows(entries.iter(), PARCEL_BYTES) {
        *serial = serial.wrapping_sub(1);
        let parcel = Parcel { serial: *serial, bid: Some(FEE), is_again: true, entries: row.into() };
        hand.send(vec![to], Message::Lane(Lane::Parcel(parcel)));
    }
}

impl Tactic for Squat {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        if hand.now < self.next {
            return self.next;
        }
        let (present, room) =
            (hand.round(), (Bounds::of(&hand.chain).lane_window / TRANSFER_BYTES) as u64 + 500);
        self.chains = self.chains.split_off(&present);
        for round in (0..).map(|ahead| present + ahead).take(ROUNDS_AHEAD) {
            if !self.chains.contains_key(&round) {
                let payer =
                    Payer::new(hand, round.0 as usize).filter(|it| it.from.balance >= room * (FEE + 1));
                self.chains.extend(payer.map(|payer| (round, Chain { payer, sent: 1, is_void: false })));
            }
            let chain = self.chains.get_mut(&round).filter(|chain| !chain.is_void);
            let Some(Chain { payer, sent, is_void }) = chain else { continue };
            let mut more: Vec<_> =
                (*sent..room).take(TRANSFERS_AT_ONCE).map(|gap| payer.sign(hand, gap, 1, FEE)).collect();
            *sent += more.len() as u64;
            let beat = hand.chain.time_of(hand.chain.beat_at(hand.now) + 1);
            *is_void =
                round == present && beat.since(hand.now) < hand.link_ms(hand.leader(round)) + MARGIN_MS;
            more.extend(is_void.then(|| payer.sign(hand, 0, payer.from.balance - FEE - 1, FEE + 1)));
            offer(hand, round, &mut self.serial, &more);
        }
        self.next = hand.now + PAUSE;
        self.next
    }
}

impl Tactic for Claim {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        if hand.now < self.next {
            return self.next;
        }
        if let Some(payer) = self.rivals.is_empty().then(|| Payer::new(hand, 0)).flatten() {
            self.rivals = (0..56).map(|amount| payer.sign(hand, 1, amount, FEE)).collect();
        }
        (0..3).for_each(|ahead| offer(hand, hand.round() + ahead, &mut self.serial, &self.rivals));
        self.next = hand.now + PAUSE;
        self.next
    }
}
