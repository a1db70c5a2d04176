//! Why an operation on seats is refused.

use crate::{Address, ChangeError, EvidenceError, Newcomer, Registry, Rules, Slot};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SeatError {
    #[error(
        "seats cannot change under version {0} of the rules: the validators must first vote for version 6"
    )]
    OldRules(Rules),
    #[error("the order was signed for another chain")]
    WrongChain,
    #[error("the signature is not that of the owner, or of the validators that it names")]
    BadSignature,
    #[error("the vote key has not agreed to this owner, or has not proved that it is held")]
    NoConsent,
    #[error("the order was valid only until slot {0}: sign a new one")]
    Expired(Slot),
    #[error("the order's nonce must be {0}: it has been carried out already, or one before it has not")]
    Nonce(u64),
    #[error("the fee must be {0} or more")]
    FeeTooLow(u64),
    #[error("this needs {needed} in the owner's escrow, which holds {held}: pay the rest to {escrow}")]
    Unfunded { escrow: Address, held: u64, needed: u64 },
    #[error("a block can move money from each escrow only once")]
    Busy,
    #[error("this chain takes no new validators, since its `deposit` or its `epoch_slots` is 0")]
    Closed,
    #[error("{} candidates wait already: try again after the next handover", Registry::MOST_JOINERS)]
    QueueFull,
    #[error("this owner has a seat already: use another wallet for each seat")]
    HasSeat,
    #[error("this owner has no seat; a founder must claim its own first")]
    NoSeat,
    #[error("this owner has an order in the queue already: wait for the next handover")]
    Queued,
    #[error("that number is no validator's, or has an owner already")]
    Owned,
    #[error("a name must have 1 to {} bytes, and no control character", Newcomer::MOST_NAME_BYTES)]
    Name,
    #[error("a validator or a candidate has this name already")]
    NameTaken,
    #[error("one of these keys has had a seat, or waits for one: make new ones with `tessel keys`")]
    KeyTaken,
    #[error("no secret gives this network key: make the entry with `tessel keys`")]
    NetworkKey,
    #[error("the deposit backs a seat or a place in the queue: leave first")]
    InUse,
    #[error("the deposit answers for a key that has left, until slot {0}")]
    Frozen(Slot),
    #[error("the deposit answers for a key that has left, until epoch {0}")]
    FrozenUntilEpoch(u32),
    #[error("that validator is convicted already")]
    Convicted,
    #[error(
        "the offence is of no epoch so far, or convicts no such validator, or one whose deposit has thawed"
    )]
    NoCulprit,
    #[error("this is not the time of that epoch's roll call, or all who signed have answered it")]
    NotCalled,
    #[error("no candidate in the queue has this key")]
    NoCandidate,
    #[error(transparent)]
    Offence(#[from] EvidenceError),
    #[error(transparent)]
    Change(#[from] ChangeError),
}
