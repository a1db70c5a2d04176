//! `tessel-lab orders`: gives the rules of seats random operations, good and bad, and traces what they make of them.
//!
//! `cargo xtask traces` requires the same of `spec/Seats.tla` and `spec/Spent.tla`. A hundred epochs take a moment here, so
//! this reaches what few scenarios do: absences, deposits that thaw, and numbers that are given out again.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Account, Address, Approval, Certificate, Chain, Change, ChangeCertificate, Enactment};
use tessel_protocol::{FinalityProof, Handover, Header, Newcomer, Offence, Operation, Parameters, Registry};
use tessel_protocol::{
    Role, Rules, SeatAction, SeatOrder, SeatRequest, Signature, Slot, Terms, Time, Transfer,
};
use tessel_protocol::{ShareChange, ValidatorEntry, ValidatorId, Vote, WalletSignature, escrow};
use tessel_replica::traced::{Enacted, Judged, Outcome};
use tessel_replica::{Detail, Event, TraceLine};

/// The founders, rules, slots of an epoch and epochs of each trace. Over 100 founders, two may change at once.
const SHAPES: [(u16, Rules, u32, u32); 7] = [
    (4, Rules::V7, 2, 90),
    (7, Rules::V7, 5, 70),
    (5, Rules::V6, 1, 90),
    (3, Rules::V6, 5, 40),
    (9, Rules::V7, 40, 12),
    (101, Rules::V7, 1, 50),
    (6, Rules::V9, 3, 80),
];
/// Between the streams of chance of two seeds. It stays when a shape is added, so that the others keep their traces.
const SEED_STRIDE: u64 = 6;
const JUDGED_FORKS: usize = 3;
const OWNERS: u8 = 12;
const DEPOSIT: u64 = 100;
const UNCHECKED: Signature = Signature([0; 96]);

/// Writes a trace for each shape, in a folder that `cargo xtask replay` could read.
pub fn write(seed: u64, out: &Path) -> Result<()> {
    fs::create_dir_all(out.join("traces"))?;
    fs::write(out.join("genesis.json"), serde_json::to_vec(&fixture::genesis(4))?)?;
    for (number, (founders, rules, epoch_slots, epochs)) in (0..).zip(SHAPES) {
        let parameters =
            Parameters { rules, ..fixture::PARAMETERS.with_seats(epoch_slots, DEPOSIT, founders + 3) };
        let chain = Chain::with_scheme(fixture::genesis_with(founders, parameters), Box::new(Credulous))?;
        let mut driver = Driver {
            rng: SmallRng::seed_from_u64(seed * SEED_STRIDE + number),
            keys: Vec::from_iter((0..founders).map(fixture::entry)),
            chain,
            last: None,
            registry: Arc::default(),
            accounts: BTreeMap::new(),
            forks: Vec::new(),
            trace: String::new(),
        };
        while driver.chain.epoch().number < epochs && driver.block()? {}
        fs::write(out.join(format!("traces/{number}.jsonl")), driver.trace)?;
    }
    Ok(())
}

struct Driver {
    rng: SmallRng,
    chain: Chain,
    last: Option<Header>,
    registry: Arc<Registry>,
    accounts: BTreeMap<Address, Account>,
    /// Every key that has been named.
    keys: Vec<ValidatorEntry>,
    /// Each with its epoch.
    forks: Vec<(u32, Offence)>,
    trace: String,
}

impl Driver {
    fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    fn pick<T: Clone>(&mut self, some: &[T]) -> T {
        some[self.rng.random_range(0..some.len())].clone()
    }

    fn emit(&mut self, event: Event) -> Result<()> {
        self.trace += &(serde_json::to_string(&TraceLine { at: Time(0), event })? + "\n");
        Ok(())
    }

    fn account(&mut self, address: Address) -> &mut Account {
        self.accounts.entry(address).or_insert(Account { address, balance: 0, nonce: 0 })
    }

    /// Says whether the chain can go on. If no node could enter the next epoch, the trace ends with that.
    fn block(&mut self) -> Result<bool> {
        let owner = Address([self.rng.random_range(1..=OWNERS); 32]);
        self.account(escrow(self.chain.id(), owner)).balance += self.pick(&[1, DEPOSIT, 2 * DEPOSIT]);
        // After a stall, a wait that is counted in slots ends before one that is counted in handovers.
        let epoch_slots = self.chain.parameters().epoch_slots;
        let stride = if self.chance(5) { 6 * epoch_slots } else { epoch_slots / 4 + 1 };
        let slot = self.last.as_ref().map_or(0, |it| it.round.0) + self.rng.random_range(1..=stride);
        let operations = self.operations(Slot(slot));
        let last = self.last.clone();
        let (header, outcome) = self.enact(last.as_ref(), slot, operations)?;
        if let Some(terms) = outcome {
            self.enact(Some(&header), slot + 1, Vec::new())?;
            let certificate = self.certificate(Vote::Finalize { target: header.checkpoint() }, 0);
            let finality =
                FinalityProof { header: header.clone(), descendants: Vec::new().into(), certificate };
            let Ok(next) = self.chain.after(&Handover { finality, terms }) else {
                self.emit(Event::Invalid { checkpoint: header.checkpoint() })?;
                return Ok(false);
            };
            self.chain = next;
            self.judge_forks()?;
        }
        self.last = Some(header);
        Ok(true)
    }

    /// Makes and traces a block, whose round is its slot. Returns its header, and its terms if it closes the epoch.
    fn enact(
        &mut self,
        parent: Option<&Header>,
        slot: u32,
        operations: Vec<Operation>,
    ) -> Result<(Header, Option<Terms>)> {
        let (chain, before) = (&self.chain, Arc::clone(&self.registry));
        let accounts = |address: &Address| self.accounts.get(address).copied();
        let mut header = fixture::header(chain, None, slot);
        let mut enactment = Enactment::new(chain, parent, Arc::clone(&before), header.beat);
        let operations = Vec::from_iter(operations.into_iter().map(|it| {
            let is_taken = enactment.take(&it, accounts).is_ok();
            (it, is_taken)
        }));
        let transfers = enactment.payments().to_vec();
        let (extension, changed) = enactment.finish();
        header.extension = extension;
        // Other transfers have burned something too, which is at times too little to share.
        let burned = parent.map_or(0, |it| it.state.burned) + u64::from(slot % 40).pow(2) / 20;
        let (fees, wages) =
            (transfers.iter().map(|it| it.fee), transfers.iter().filter(|it| it.from == Address::MINT));
        header.state.burned = burned + fees.sum::<u64>() - wages.map(|it| it.amount).sum::<u64>();
        let registry =
            changed.or((header.registry() == before.hash()).then(|| Arc::clone(&before))).unwrap_or_default();
        let taken = Vec::from_iter(operations.iter().filter(|it| it.1).map(|it| it.0.clone()));
        let mut offered =
            [registry.terms.clone(), chain.terms_by(&taken), Some(chain.next_terms())].into_iter().flatten();
        let terms = offered.find(|it| header.role() == Role::Closing { terms: it.hash() });
        let outcome =
            Outcome { operations, transfers: &transfers, registry: &registry, terms: terms.clone() };
        let enacted = Enacted::of(chain, parent, &header, &before, accounts, outcome);
        self.emit(Event::Detail(Detail::Enacted(enacted.into()).into()))?;
        self.registry = registry;
        for Transfer { from, to, amount, fee, .. } in transfers {
            let payer = self.account(from);
            (payer.balance, payer.nonce) = (payer.balance.saturating_sub(amount + fee), payer.nonce + 1);
            self.account(to).balance += amount;
        }
        Ok((header, terms))
    }

    fn operations(&mut self, slot: Slot) -> Vec<Operation> {
        let epoch = self.chain.epoch().number;
        // Some keys are silent for a dozen epochs at a time.
        let is_silent =
            |key: &ValidatorEntry| (u32::from(key.network_key.0[1]) + epoch / 12).is_multiple_of(7);
        let mut operations = Vec::from_iter((0..self.rng.random_range(0..4)).map(|_| self.order(slot)));
        let (members, registry) = (self.chain.members().clone(), Arc::clone(&self.registry));
        let share = self.pick(&[40, 90, 100, 100]);
        let present = members.iter().filter(|(_, key)| !is_silent(key) && self.rng.random_ratio(share, 100));
        operations.push(Operation::Present {
            signers: members.set_of(present.map(|it| it.0)),
            signature: UNCHECKED,
        });
        for candidate in registry.candidates().filter(|it| !is_silent(&it.validator)) {
            let epoch = epoch + u32::from(self.chance(5));
            let request =
                SeatRequest::Ready { vote_key: candidate.validator.vote_key, epoch, signature: UNCHECKED };
            operations.extend(self.chance(60).then(|| Operation::Request(request.into())));
        }
        if self.chance(12) {
            let departure = registry.departed.choose(&mut self.rng).map(|it| (it.epoch - 1, it.number));
            let any = (self.rng.random_range(0..=epoch + 1), self.number());
            let (epoch, culprit) = departure.filter(|_| self.chance(50)).unwrap_or(any);
            let (offence, at) = (self.fork(), self.rng.random_range(0..operations.len()));
            operations.insert(at, Operation::Accuse { epoch, culprit, offence });
        }
        if self.chance(3) {
            let at = usize::from(self.chance(20));
            self.change(slot).into_iter().for_each(|change| operations.insert(at, change));
        }
        operations
    }

    fn number(&mut self) -> ValidatorId {
        ValidatorId(self.rng.random_range(0..=self.chain.members().width() as u16))
    }

    fn order(&mut self, slot: Slot) -> Operation {
        let owner = Address([self.rng.random_range(1..=OWNERS); 32]);
        let held = self.accounts.get(&escrow(self.chain.id(), owner));
        let (balance, nonce) = held.map_or((0, 0), |it| (it.balance, it.nonce));
        let action = match self.rng.random_range(0..10) {
            0..3 => SeatAction::Join { newcomer: self.newcomer() },
            3..5 => SeatAction::Rotate { newcomer: self.newcomer() },
            5 => SeatAction::Claim { validator: self.number(), consent: UNCHECKED },
            6 | 7 => SeatAction::Leave {},
            _ => SeatAction::Withdraw { amount: self.pick(&[1, balance.saturating_sub(11), balance]) },
        };
        let order = SeatOrder {
            chain: self.chain.id(),
            owner,
            fee: self.pick(&[0, 1, 1, 1, 1, 10, 11, 11, 11, 11]),
            nonce: nonce + u64::from(self.chance(3)),
            last_valid_slot: slot - u32::from(self.chance(3)),
            action,
        };
        Operation::Request(SeatRequest::Order { order, signature: WalletSignature([0; 64]) }.into())
    }

    /// A new key, which may have another's name or network key, or one that was named before.
    fn newcomer(&mut self) -> Newcomer {
        let mut validator = fixture::entry(self.keys.len() as u16);
        self.keys.push(validator.clone());
        let waiting = self.registry.candidates().map(|it| &it.validator);
        let seated = self.chain.peers().iter().map(|it| it.1).take(OWNERS.into());
        let other = self.pick(&Vec::from_iter(waiting.chain(seated).cloned()));
        match self.rng.random_range(0..10) {
            0 => validator.name = other.name,
            1 | 2 => validator.network_key = other.network_key,
            3 => validator.vote_key = other.vote_key,
            _ => {}
        }
        Newcomer {
            validator,
            address: (Ipv4Addr::LOCALHOST, self.keys.len() as u16).into(),
            consent: UNCHECKED,
        }
    }

    /// One that everybody has approved.
    fn change(&mut self, slot: Slot) -> Option<Operation> {
        let (from, founders) = (*self.chain.parameters(), self.chain.genesis().validators.len() as u16);
        let to = Parameters {
            rules: if self.chance(20) { from.rules.max(Rules::V7) } else { from.rules },
            epoch_slots: self.pick(&[from.epoch_slots, from.epoch_slots, 2, 6]),
            deposit: self.pick(&[0, DEPOSIT, DEPOSIT, DEPOSIT, DEPOSIT + 1]),
            seats: founders + self.pick(&[0, 3, 5]),
            ..from
        };
        let share = self.registry.pay.map(|pay| ShareChange {
            from: self.pick(&[pay.share, pay.share, 7]),
            to: self.pick(&[0, 33, 90]),
        });
        let change =
            Change { share: share.filter(|it| it.from != it.to), ..fixture::change(&self.chain, to) };
        let approval = Approval { change, period: slot.0 / Approval::PERIOD_SLOTS };
        let signers = self.chain.members().set_of(self.chain.validators());
        (to != from || change.share.is_some()).then_some(Operation::Change(ChangeCertificate {
            approval,
            signers,
            signature: UNCHECKED,
        }))
    }

    /// By the quorum that follows so many of the members.
    fn certificate(&self, vote: Vote, after: usize) -> Certificate {
        let signers = self.chain.members().numbers().iter().cycle().skip(after).take(self.chain.quorum());
        Certificate { vote, signers: self.chain.members().set_of(signers.copied()), signature: UNCHECKED }
    }

    /// One of the present epoch, mostly with as few culprits as a fork can have.
    fn fork(&mut self) -> Offence {
        let first = self.rng.random_range(0..self.chain.size());
        let second = first + if self.chance(80) { self.chain.quorum() } else { 0 };
        let [a, b] = [(0, first), (1, second)]
            .map(|(branch, after)| self.certificate(fixture::finalize(1, branch), after));
        Offence::votes(a, b)
    }

    /// E13. A few forks are judged again after every handover, until they are spent and a little longer.
    fn judge_forks(&mut self) -> Result<()> {
        if self.forks.len() < JUDGED_FORKS {
            let fork = self.fork();
            self.forks.push((self.chain.epoch().number, fork));
        }
        for (epoch, offence) in std::mem::take(&mut self.forks) {
            let by = Judged::of(epoch, &self.chain).context("no such epoch")?;
            let (culprits, fork) = (offence.culprits(&self.chain), offence.halts(epoch, &self.chain));
            self.emit(Event::Detail(Detail::Judged(by).into()))?;
            self.emit(Event::Accused { offence: offence.clone(), culprits, fork })?;
            if fork || self.chance(70) {
                self.forks.push((epoch, offence));
            }
        }
        Ok(())
    }
}
