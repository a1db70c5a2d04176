//! What a trace says of seats, for `spec/Seats.tla` and `spec/Spent.tla` to judge.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tessel_protocol::{Account, Address, Chain, Checkpoint, Hash, Header, NetworkKey, Operation, Parameters};
use tessel_protocol::{Registry, Role, SeatAction, SeatOrder, SeatRequest, Signers, Slot, Terms, Transfer};
use tessel_protocol::{Serial, ShareChange, ValidatorId, bls, decimal, escrow, variants};

/// An epoch, and everyone who has had a seat by then.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Sitting {
    number: u32,
    origin: Checkpoint,
    /// The origin's.
    slot: Slot,
    parameters: Parameters,
    holders: Vec<Holder>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct Holder {
    number: ValidatorId,
    name: String,
    vote_key: bls::PublicKey,
    network_key: NetworkKey,
    /// Its first epoch, and the first without it.
    since: u32,
    until: Option<u32>,
}

impl Sitting {
    pub fn of(chain: &Chain) -> Self {
        let (mut holders, mut seated) = (Vec::<Holder>::new(), Vec::<usize>::new());
        for epoch in Vec::from_iter(chain.epochs_back()).into_iter().rev() {
            for gone in seated
                .extract_if(.., |&mut at| !epoch.members.contains(holders[at].number))
                .collect::<Vec<_>>()
            {
                holders[gone].until = Some(epoch.number);
            }
            for (number, entry) in epoch.newcomers.iter().filter_map(|&it| Some((it, epoch.members.get(it)?)))
            {
                let (name, vote_key, network_key) = (entry.name.clone(), entry.vote_key, entry.network_key);
                seated.push(holders.len());
                holders.push(Holder {
                    number,
                    name,
                    vote_key,
                    network_key,
                    since: epoch.number,
                    until: None,
                });
            }
        }
        let epoch = chain.epoch();
        Self {
            number: epoch.number,
            origin: epoch.origin,
            slot: epoch.slot(),
            parameters: epoch.parameters,
            holders,
        }
    }
}

/// E13: all that an offence is judged by.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Judged {
    /// The offence's.
    epoch: u32,
    origin: Checkpoint,
    epoch_slots: u32,
    /// Those of the origins, from that epoch's to the last that is known.
    slots: Vec<Slot>,
    holders: Vec<Holder>,
}

impl Judged {
    /// `None` unless `furthest` has come as far as that epoch.
    pub fn of(epoch: u32, furthest: &Chain) -> Option<Self> {
        let then = furthest.in_epoch(epoch)?;
        let later = furthest.epochs_back().take_while(|it| it.number >= epoch);
        let mut slots = Vec::from_iter(later.map(|it| it.slot()));
        slots.reverse();
        let (origin, epoch_slots) = (then.origin(), then.parameters().epoch_slots);
        Some(Self { epoch, origin, epoch_slots, slots, holders: Sitting::of(furthest).holders })
    }
}

/// A block's operations, and what came of them.
pub struct Outcome<'a> {
    /// Each with whether the block took it.
    pub operations: Vec<(Operation, bool)>,
    pub transfers: &'a [Transfer],
    pub registry: &'a Registry,
    /// Those whose hash the header has, if it closes its epoch.
    pub terms: Option<Terms>,
}

/// E2, E3, E9 to E12, E14: what a valid block did to the seats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Enacted {
    checkpoint: Checkpoint,
    slot: Slot,
    sitting: Sitting,
    /// Whether its parent closes this epoch, or trails.
    follows_closing: bool,
    before: Registry,
    /// As the parent's state has them.
    escrows: Vec<Escrow>,
    operations: Vec<Tried>,
    /// Its transfers out of those escrows.
    payments: Vec<Transfer>,
    burned: Burned,
    wages: Vec<Wage>,
    after: Registry,
    role: Role,
    terms: Option<Terms>,
    /// The hashes of `after` and of `terms`, and those in the header.
    hashes: [(Hash, Option<Hash>); 2],
}

/// By the block's parent, and by its epoch's origin.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct Burned {
    parent: u64,
    origin: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct Wage {
    to: Address,
    #[serde(with = "decimal")]
    amount: u64,
    order: u64,
}

impl Wage {
    fn of(transfer: &Transfer) -> Option<Self> {
        let (Address::MINT, Serial::Order(order)) = (transfer.from, transfer.serial()) else { return None };
        Some(Self { to: transfer.to, amount: transfer.amount, order })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct Escrow {
    owner: Address,
    address: Address,
    #[serde(with = "decimal")]
    balance: u64,
    #[serde(with = "decimal")]
    nonce: u64,
    owner_has_account: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct Tried {
    is_taken: bool,
    #[serde(flatten)]
    operation: Unsigned,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Unsigned {
    Change {
        to: Parameters,
        share: Option<ShareChange>,
    },
    /// With the network key that it names, and a variant of that for each candidate who may have it.
    Order {
        order: Box<SeatOrder>,
        variants: Vec<NetworkKey>,
    },
    Ready {
        vote_key: bls::PublicKey,
        epoch: u32,
    },
    Present {
        signers: Signers,
    },
    Accuse {
        epoch: u32,
        culprit: ValidatorId,
    },
}

impl Unsigned {
    fn of(operation: Operation, most_candidates: usize) -> Self {
        match operation {
            Operation::Change(certificate) => {
                Self::Change { to: certificate.approval.change.to, share: certificate.approval.change.share }
            }
            Operation::Present { signers, .. } => Self::Present { signers },
            Operation::Accuse { epoch, culprit, .. } => Self::Accuse { epoch, culprit },
            Operation::Request(request) => match SeatRequest::clone(&request) {
                SeatRequest::Ready { vote_key, epoch, .. } => Self::Ready { vote_key, epoch },
                SeatRequest::Order { order, .. } => {
                    let keys = match &order.action {
                        SeatAction::Join { newcomer } | SeatAction::Rotate { newcomer } => {
                            let all =
                                variants(newcomer.validator.network_key.0, &newcomer.validator.vote_key);
                            all.take(most_candidates + 1).map(NetworkKey).collect()
                        }
                        _ => Vec::new(),
                    };
                    Self::Order { order: order.into(), variants: keys }
                }
            },
        }
    }
}

impl Enacted {
    /// Whether a block has no part in seats or in its epoch's end, and should have none. `chain` is in its epoch.
    pub fn is_idle(
        chain: &Chain,
        parent: Option<&Header>,
        header: &Header,
        operations: &[Operation],
    ) -> bool {
        let (elapsed, epoch_slots) = (
            chain.slot_of(header.beat).0.saturating_sub(chain.epoch().slot().0),
            chain.parameters().epoch_slots,
        );
        let mut both = chain.unless_origin(parent).into_iter().chain([header]);
        operations.is_empty()
            && both.all(|it| it.role() == Role::Plain {})
            && header.registry() == parent.map_or(Hash::ZERO, Header::registry)
            && (epoch_slots == 0 || elapsed < epoch_slots)
    }

    /// `chain` is in the block's epoch. `before` and `accounts` are its parent's.
    pub fn of(
        chain: &Chain,
        parent: Option<&Header>,
        header: &Header,
        before: &Registry,
        accounts: impl Fn(&Address) -> Option<Account>,
        Outcome { operations, transfers, registry, terms }: Outcome,
    ) -> Self {
        let most_candidates = before.queue.len() + operations.len();
        let tried =
            |(operation, is_taken)| Tried { is_taken, operation: Unsigned::of(operation, most_candidates) };
        let operations = Vec::from_iter(operations.into_iter().map(tried));
        let mut owners = BTreeSet::from_iter(before.queue.iter().map(|it| it.owner));
        owners.extend(before.seats.iter().filter_map(|it| it.owner));
        owners.extend(before.departed.iter().filter_map(|it| it.owner));
        owners.extend(operations.iter().filter_map(|it| match &it.operation {
            Unsigned::Order { order, .. } => Some(order.owner),
            _ => None,
        }));
        let escrows = BTreeMap::from_iter(owners.into_iter().map(|owner| {
            let (address, owner_has_account) = (escrow(chain.id(), owner), accounts(&owner).is_some());
            let (balance, nonce) = accounts(&address).map_or((0, 0), |it| (it.balance, it.nonce));
            (address, Escrow { owner, address, balance, nonce, owner_has_account })
        }));
        let origin = chain.epoch().state.burned;
        let named = if let Role::Closing { terms } = header.role() { Some(terms) } else { None };
        Self {
            checkpoint: header.checkpoint(),
            slot: chain.slot_of(header.beat),
            sitting: Sitting::of(chain),
            follows_closing: chain.unless_origin(parent).is_some_and(|it| it.role() != Role::Plain {}),
            before: before.clone(),
            operations,
            payments: transfers.iter().filter(|it| escrows.contains_key(&it.from)).copied().collect(),
            burned: Burned { parent: parent.map_or(origin, |it| it.state.burned), origin },
            wages: transfers.iter().filter_map(Wage::of).collect(),
            escrows: escrows.into_values().collect(),
            after: registry.clone(),
            role: header.role(),
            hashes: [(registry.hash(), terms.as_ref().map(Terms::hash)), (header.registry(), named)],
            terms,
        }
    }
}
