//! Taking a leader's room, or its checks, with fees that are never paid.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_ledger::{Offers, PoolLimits};
use tessel_protocol::{Account, Round, SignedTransfer, Slot, Time, Transfer, ValidatorId, Wallet};
use tessel_replica::Message;

use super::{Hand, Tactic};

const FEE: u64 = 1_000;
const PAUSE: Duration = Duration::from_millis(20);
/// At this pace, which is within its budget of datagrams, filling a room takes several rounds.
const TRANSFERS_AT_ONCE: usize = 280;
const ROUNDS_AHEAD: usize = 10;
/// How long before a proposal the rival is to arrive, to be checked in time.
const MARGIN_MS: u64 = 120;

/// Fills each coming leader's room for peers with one wallet's nonces. Just before the proposal it sends a
/// rival of the first, which empties that wallet into another of its own.
#[derive(Default)]
pub struct Squat {
    chains: BTreeMap<Round, Chain>,
    next: Time,
}

struct Chain {
    payer: Payer,
    sent: u64,
    is_void: bool,
}

/// Sends the coming leaders the same well-signed rivals again and again, and their pools refuse all but four.
#[derive(Default)]
pub struct Claim {
    rivals: Vec<SignedTransfer>,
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

fn offer(hand: &mut Hand, to: ValidatorId, transfers: &[SignedTransfer]) {
    for chunk in transfers.chunks(Offers::ALWAYS_FIT) {
        hand.send(
            vec![to],
            Message::Transfers { serial: 0, batch: Some(1), offers: chunk.iter().copied().collect() },
        );
    }
}

impl Tactic for Squat {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        if hand.now < self.next {
            return self.next;
        }
        let (present, room) = (hand.round(), PoolLimits::default().on(&hand.chain).peers as u64 + 500);
        self.chains = self.chains.split_off(&present);
        for round in (0..).map(|ahead| present + ahead).take(ROUNDS_AHEAD) {
            if !self.chains.contains_key(&round) {
                let payer =
                    Payer::new(hand, round.0 as usize).filter(|it| it.from.balance >= room * (FEE + 1));
                self.chains.extend(payer.map(|payer| (round, Chain { payer, sent: 0, is_void: false })));
            }
            let leader = hand.leader(round);
            let chain = self.chains.get_mut(&round).filter(|chain| !chain.is_void && leader != hand.me);
            let Some(Chain { payer, sent, is_void }) = chain else { continue };
            let mut more: Vec<_> =
                (*sent..room).take(TRANSFERS_AT_ONCE).map(|gap| payer.sign(hand, gap, 1, FEE)).collect();
            *sent += more.len() as u64;
            let beat = hand.chain.time_of(hand.chain.beat_at(hand.now) + 1);
            *is_void = round == present && beat.since(hand.now) < hand.link_ms(leader) + MARGIN_MS;
            more.extend(is_void.then(|| payer.sign(hand, 0, payer.from.balance - FEE - 1, FEE + 1)));
            offer(hand, leader, &more);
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
        (0..3).for_each(|ahead| offer(hand, hand.leader(hand.round() + ahead), &self.rivals));
        self.next = hand.now + PAUSE;
        self.next
    }
}
