//! Proof, from signatures alone, of who broke the rules.
//!
//! Any two conflicting final blocks have two quorum certificates behind them that conflict under
//! S5, and the validators who signed both are at least a third. Offences that cause no fork are
//! written the same way, with fewer signers.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{if_present, next};
use crate::kind::EvidenceKind;
use crate::{Certificate, CertificateError, Chain, ChainId, Conflict, Proposal, Signers};
use crate::{EpochId, Handover, Rules, ValidatorId, Verified};

/// Two signed messages that nobody may both sign.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Offence {
    Votes { first: Box<Certificate>, second: Box<Certificate> },
    Proposals { first: Box<Proposal>, second: Box<Proposal> },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the evidence has version {0}, which is not that of its epoch")]
    Version(u32),
    #[error("the evidence is for another chain")]
    WrongChain,
    #[error("the evidence is of another epoch than its handovers, or this node's, lead to")]
    OtherEpoch,
    #[error("the two messages of an offence do not conflict")]
    NoConflict,
    #[error("a vote is invalid: {0}")]
    Vote(#[from] CertificateError),
    #[error("a proposal is not signed by its proposer")]
    Proposal,
    #[error("an offence convicts nobody, or nobody new, or there is no offence")]
    Idle,
    #[error("the culprits listed are not those that the signatures convict")]
    WrongCulprits,
}

impl Offence {
    pub fn votes(first: Certificate, second: Certificate) -> Self {
        Self::Votes { first: first.into(), second: second.into() }
    }

    pub fn conflict(&self) -> Option<Conflict> {
        match self {
            Self::Votes { first, second } => first.vote.conflict(&second.vote),
            Self::Proposals { first, second } => {
                let (a, b) = (&first.header, &second.header);
                (a != b && a.round == b.round && a.proposer == b.proposer).then_some(Conflict::DoubleProposal)
            }
        }
    }

    /// The two votes, or the certificates that the two headers carry, which [`Self::verify`] does not check.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        let both = match self {
            Self::Votes { first, second } => [first, second].map(|it| Some(&**it)),
            Self::Proposals { first, second } => {
                [first, second].map(|it| it.header.parent_certificate.as_ref())
            }
        };
        both.into_iter().flatten()
    }

    /// Those who signed both messages, if the signatures are good.
    pub fn culprits(&self, chain: &Chain) -> Signers {
        match self {
            Self::Votes { first, second } => first.signers.intersection(&second.signers),
            Self::Proposals { first, .. } => chain.only(first.header.proposer),
        }
    }

    /// Whether two quorums contradict each other.
    pub fn is_fork(&self, chain: &Chain) -> bool {
        matches!(self, Self::Votes { first, second }
            if first.signers.count().min(second.signers.count()) >= chain.quorum())
    }

    /// E13: whether it is a fork of that epoch, and is not spent as far as `chain` has come.
    pub fn halts(&self, epoch: u32, chain: &Chain) -> bool {
        let own = chain.in_epoch(epoch);
        let own = own.as_ref().unwrap_or(chain);
        self.is_fork(own) && !chain.is_spent(epoch, &self.culprits(own))
    }

    /// Whether it is no fork, and each of its culprits has left and is charged by one of these cases. A key that has nothing
    /// more to lose could otherwise add an offence for every epoch in which it sat. `chain` is in a later epoch.
    pub fn is_redundant(&self, epoch: u32, chain: &Chain, cases: &[Arc<Evidence>]) -> bool {
        let Some(own) = chain.in_epoch(epoch) else { return false };
        let is_charged = |culprit| {
            let sits_in = |other: &Chain| other.members().get(culprit) == own.members().get(culprit);
            let naming = cases.iter().filter(|it| it.charges.iter().any(|it| it.culprits.contains(&culprit)));
            !sits_in(chain)
                && naming.filter_map(|it| chain.in_epoch(it.epoch_number())).any(|it| sits_in(&it))
        };
        !self.is_fork(&own) && self.culprits(&own).iter().all(is_charged)
    }

    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, EvidenceError> {
        self.conflict().ok_or(EvidenceError::NoConflict)?;
        match &self {
            Self::Votes { first, second } => {
                first.check_signature(chain)?;
                second.check_signature(chain)?;
            }
            Self::Proposals { first, second } => {
                // An epoch of version 3 closes with headers of version 4. Two of those would make evidence that clients of
                // version 3 cannot read, and so let one validator hide from them any fork that the same file proves.
                let valid = |it: &Proposal| {
                    it.header.version() == chain.rules().format() && it.clone().verify(chain).is_some()
                };
                if !valid(first) || !valid(second) {
                    return Err(EvidenceError::Proposal);
                }
            }
        }
        if self.culprits(chain).count() == 0 {
            return Err(EvidenceError::Idle);
        }
        Ok(Verified::new(self))
    }
}

/// An offence, and the validators that it convicts and no earlier offence in the file did.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Charge {
    pub culprits: Vec<ValidatorId>,
    pub offence: Offence,
}

/// All that a node can prove against anyone. Each charge names somebody new or is the first proof
/// of a fork, so no offender can make the file grow without end.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    pub kind: EvidenceKind,
    pub version: u32,
    pub chain: ChainId,
    /// E1: every signature is under this epoch's origin, and the culprits are its members. Absent in version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present")]
    pub epoch: Option<EpochId>,
    pub charges: Vec<Charge>,
    /// Every handover from the genesis to that epoch. Only a saved file has them: see `Chain::following`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(skip)]
    pub handovers: Vec<Handover>,
}

impl BorshDeserialize for Evidence {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, chain) = next(reader)?;
        let epoch = (version > 3).then(|| next(reader)).transpose()?;
        Ok(Self { kind: EvidenceKind, version, chain, epoch, charges: next(reader)?, handovers: Vec::new() })
    }
}

impl Evidence {
    /// Evidence against nobody, to which offences are added.
    pub fn new(chain: &Chain) -> Self {
        Self {
            kind: EvidenceKind,
            version: chain.rules().format(),
            chain: chain.id(),
            epoch: (chain.rules() != Rules::V3).then(|| chain.epoch().id()),
            charges: Vec::new(),
            handovers: Vec::new(),
        }
    }

    pub fn epoch_number(&self) -> u32 {
        self.epoch.map_or(0, |epoch| epoch.number)
    }

    /// The file for one offence. No signature is checked.
    pub fn of(offence: Offence, chain: &Chain) -> Self {
        let culprits = offence.culprits(chain).iter().collect();
        Self { charges: vec![Charge { culprits, offence }], ..Self::new(chain) }
    }

    /// Verified proof of a fork, if one of `ours` and one of `theirs` make it. Only certificates that
    /// conflict cost a signature check.
    pub fn between<'a>(
        ours: &[&Certificate],
        theirs: impl IntoIterator<Item = &'a Certificate>,
        chain: &Chain,
    ) -> Option<Self> {
        let pairs = theirs.into_iter().flat_map(|second| ours.iter().map(move |&first| (first, second)));
        pairs
            .filter(|(first, second)| first.vote.conflict(&second.vote).is_some())
            .map(|(first, second)| Offence::votes(first.clone(), second.clone()))
            .find(|offence| offence.is_fork(chain) && offence.clone().verify(chain).is_ok())
            .map(|offence| Self::of(offence, chain))
    }

    pub fn culprits(&self, chain: &Chain) -> Signers {
        self.own(chain)
            .members()
            .set_of(self.charges.iter().flat_map(|charge| charge.culprits.iter().copied()))
    }

    pub fn proves_fork(&self, chain: &Chain) -> bool {
        self.fork(chain).is_some()
    }

    /// E13: whether it stops a node or a client that has come as far as `chain`.
    pub fn halts(&self, chain: &Chain) -> bool {
        self.offences().any(|offence| offence.halts(self.epoch_number(), chain))
    }

    /// The first offence that halts, or else the first that proves a fork. `chain` may be in a later epoch.
    pub fn fork(&self, chain: &Chain) -> Option<&Offence> {
        let own = self.own(chain);
        let forks = || self.offences().filter(|offence| offence.is_fork(&own));
        forks().find(|fork| fork.halts(self.epoch_number(), chain)).or_else(|| forks().next())
    }

    /// The same with its epoch, as it is shown to peers. `chain` is the furthest that is known.
    pub fn fork_to_show(&self, chain: &Chain) -> Option<(Offence, EpochId)> {
        let epoch = self.epoch.unwrap_or_else(|| chain.at_genesis().epoch().id());
        Some((self.fork(chain)?.clone(), epoch))
    }

    pub fn offences(&self) -> impl Iterator<Item = &Offence> {
        self.charges.iter().map(|charge| &charge.offence)
    }

    fn own(&self, chain: &Chain) -> Chain {
        chain.in_epoch(self.epoch_number()).unwrap_or_else(|| chain.clone())
    }

    /// Whether `offence`, if it is genuine, says anything that this evidence does not. `chain` may be in a later epoch.
    pub fn would_grow(&self, offence: &Offence, chain: &Chain) -> bool {
        self.next_charge(offence, &self.own(chain)).is_some() || self.would_halt(offence, chain)
    }

    fn would_halt(&self, offence: &Offence, chain: &Chain) -> bool {
        offence.halts(self.epoch_number(), chain) && !self.halts(chain)
    }

    /// The culprits that it would be charged with, if it may follow the charges so far.
    fn next_charge(&self, offence: &Offence, own: &Chain) -> Option<Vec<ValidatorId>> {
        let known = self.culprits(own);
        let culprits = Vec::from_iter(offence.culprits(own).iter().filter(|&it| !known.contains(it)));
        (!culprits.is_empty() || (offence.is_fork(own) && !self.proves_fork(own))).then_some(culprits)
    }

    /// Adds an offence if it is news, and says whether it was.
    pub fn add(&mut self, offence: &Verified<Offence>, chain: &Chain) -> bool {
        let (own, grows) = (&self.own(chain), self.would_grow(offence, chain));
        if grows && !self.push(offence, own) {
            // Only the first fork of a file may name nobody new, so one that halts goes before those that are spent.
            let others = std::mem::take(&mut self.charges);
            self.push(offence, own);
            others.iter().for_each(|charge| _ = self.push(&charge.offence, own));
        }
        grows
    }

    fn push(&mut self, offence: &Offence, own: &Chain) -> bool {
        let culprits = self.next_charge(offence, own);
        culprits.map(|culprits| self.charges.push(Charge { culprits, offence: offence.clone() })).is_some()
    }

    /// All that can be checked without a signature. A file that passes has at most one charge more than
    /// there are validators.
    pub fn check_form(&self, chain: &Chain) -> Result<(), EvidenceError> {
        self.check(chain, |offence| offence.conflict().map(drop).ok_or(EvidenceError::NoConflict))
    }

    /// Returns the culprits, if the signatures convict exactly those listed.
    pub fn verify(&self, chain: &Chain) -> Result<Signers, EvidenceError> {
        self.check(chain, |offence| offence.clone().verify(chain).map(drop))?;
        Ok(self.culprits(chain))
    }

    fn check(
        &self,
        chain: &Chain,
        check_offence: impl Fn(&Offence) -> Result<(), EvidenceError>,
    ) -> Result<(), EvidenceError> {
        let expected = Self::new(chain);
        if self.chain != expected.chain {
            return Err(EvidenceError::WrongChain);
        }
        if self.epoch != expected.epoch || !self.handovers.is_empty() {
            return Err(EvidenceError::OtherEpoch);
        }
        if self.version != expected.version {
            return Err(EvidenceError::Version(self.version));
        }
        let (mut known, mut has_fork) = (chain.members().set_of([]), false);
        for Charge { culprits, offence } in &self.charges {
            check_offence(offence)?;
            let newly: Vec<_> = offence.culprits(chain).iter().filter(|&it| known.insert(it)).collect();
            let is_first_fork = offence.is_fork(chain) && !std::mem::replace(&mut has_fork, true);
            if newly.is_empty() && !is_first_fork {
                return Err(EvidenceError::Idle);
            }
            if newly != *culprits {
                return Err(EvidenceError::WrongCulprits);
            }
        }
        if self.charges.is_empty() { Err(EvidenceError::Idle) } else { Ok(()) }
    }
}
