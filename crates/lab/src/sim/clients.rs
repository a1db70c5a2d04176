//! The clients, and the desk at each node that stands in for its HTTP API. What became of a
//! transfer is decided by the API's own [`History`].
//!
//! Clients reach every node at once and without loss. They verify each receipt from the genesis.

use std::collections::{BTreeMap, BTreeSet};

use tessel_client::Outcome;
use tessel_ledger::Refusal;
use tessel_node::api::{self, History};
use tessel_node::handle::Tip;
use tessel_protocol::{Account, Address, Serial, SignedTransfer, Slot, ValidatorId, Verified};
use tessel_protocol::{FeedBlock, FinalityProof, Height, Receipt, Time, Transfer, TransferId};
use tessel_replica::{Input, Output};
use tessel_store::Store;

use super::forwards::{FIRST_TICKET, Forward};
use super::{Happening, Place, Simulation, scheme, seats::NOBODYS_TICKET};
use crate::caller::{Call, Directory};
use crate::epochs::Epochs;
use crate::record::{Answer, Reason, Reply, Resent};
use crate::scenario::Scenario;
use crate::workload::{Kind, Row};

pub struct Clients {
    rows: Vec<Row>,
    /// One for each row that has been sent, with when it is next woken.
    calls: Vec<(Call, Option<Time>)>,
    directory: Directory,
    /// The proof that was last found good, since most receipts come from the same block as the last.
    proved: Option<Verified<FinalityProof>>,
}

impl Clients {
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let (rows, directory) = (scenario.rows(seed).collect(), Directory::new(scenario));
        Self { rows, calls: Vec::new(), directory, proved: None }
    }

    pub fn answers(&self) -> Vec<Answer> {
        self.calls.iter().flat_map(|(call, _)| call.answers()).collect()
    }

    pub fn resent(&self) -> Vec<Resent> {
        self.calls.iter().filter_map(|(call, _)| call.resent()).collect()
    }

    fn verify(&mut self, epochs: &Epochs, sent: &Transfer, receipt: Option<Receipt>) -> Reply {
        let Some(receipt) = receipt.filter(|receipt| receipt.transfer.pays_as(sent)) else {
            return Reply::FalseReceipt;
        };
        if self.proved.as_deref() != Some(&*receipt.finality) {
            let mut chains = epochs.numbered(receipt.finality.header.epoch());
            self.proved = chains.find_map(|chain| FinalityProof::clone(&receipt.finality).verify(chain).ok());
        }
        let Some(chain) = epochs.chains().next() else { return Reply::FalseReceipt };
        match self.proved.as_ref().map(|proved| receipt.verify_with(chain, proved)) {
            Some(Ok(())) if receipt.transfer != *sent => Reply::Refused(Reason::Repeat),
            Some(Ok(())) => {
                Reply::Receipt { block: receipt.finality.header.checkpoint(), index: receipt.index }
            }
            _ => Reply::FalseReceipt,
        }
    }
}

/// The last final state of a node, and the rows that wait there for an outcome.
pub struct Desk {
    tip: Tip,
    history: History,
    /// As in the API, a row hears of no block until the replica has answered its submission.
    submitted: BTreeSet<u32>,
    waiting: BTreeMap<TransferId, Vec<u32>>,
    /// Followers' calls that the replica has not answered yet, by ticket.
    forwards: BTreeMap<u64, Forward>,
}

impl Desk {
    pub fn new(tip: Tip, store: Store) -> Self {
        Self {
            tip,
            history: History::new(store),
            submitted: BTreeSet::new(),
            waiting: BTreeMap::new(),
            forwards: BTreeMap::new(),
        }
    }

    /// Returns the call's ticket.
    pub(super) fn hold(&mut self, forward: Forward) -> u64 {
        let ticket = self.forwards.keys().next_back().map_or(FIRST_TICKET, |last| last + 1);
        self.forwards.insert(ticket, forward);
        ticket
    }

    /// What the API says of a transfer that the replica has refused.
    pub fn answer(&self, transfer: &Transfer, refusal: Refusal) -> api::Answer {
        match History::must_decide(refusal) {
            true => self.history.fate(&self.tip, transfer).into(),
            false => api::Answer::Rejected(refusal.into()),
        }
    }

    pub fn account(&self, address: Address) -> Option<Account> {
        self.tip.state.find(&address).map(|(_, account)| account)
    }

    pub fn awaited(&self) -> impl ExactSizeIterator<Item = &TransferId> {
        self.waiting.keys()
    }

    pub fn closed_slot(&self) -> Slot {
        self.tip.closed
    }

    pub fn feed_block(&self, height: Height) -> Result<FeedBlock, api::Rejection> {
        self.history.feed_block(&self.tip, height)
    }
}

impl Simulation<'_> {
    pub(super) fn plan_next_row(&mut self) {
        if let Some(row) = self.clients.rows.get(self.clients.calls.len()) {
            self.schedule(self.record.start + u64::from(row.at_ms), Happening::NextRow);
        }
    }

    pub(super) fn send_next_row(&mut self) {
        let row = self.clients.calls.len() as u32;
        let call = Call::new(row, &self.clients.rows[row as usize], self.now(), &self.clients.directory);
        let node = call.node();
        self.clients.calls.push((call, None));
        self.call(row, node);
        self.plan_next_row();
    }

    pub(super) fn wake_client(&mut self, row: u32) {
        let now = self.now();
        let (call, alarm) = &mut self.clients.calls[row as usize];
        alarm.take_if(|alarm| *alarm <= now);
        if call.wake().is_some_and(|wake| wake <= now)
            && let Some(node) = call.resend(now, &self.clients.directory)
        {
            self.call(row, node);
        }
        self.plan_waking(row);
    }

    fn plan_waking(&mut self, row: u32) {
        let soonest = self.now() + 1;
        let (call, alarm) = &mut self.clients.calls[row as usize];
        let wake = call.wake().map(|wake| wake.max(soonest));
        if let Some(wake) = wake.filter(|&wake| alarm.is_none_or(|alarm| wake < alarm)) {
            *alarm = Some(wake);
            self.schedule(wake, Happening::ClientWakes(row));
        }
    }

    fn transfer(&self, row: u32) -> Transfer {
        let last_valid_slot = self.plan.last_valid_slot(&self.chain, self.record.start);
        self.funds.wallets.transfer(&self.clients.rows[row as usize], &self.chain, last_valid_slot)
    }

    fn call(&mut self, row: u32, node: ValidatorId) {
        let (transfer, at) = (self.transfer(row), Place::from(node.0));
        let well_signed = self.clients.rows[row as usize].kind == Kind::Ok;
        let key = self.funds.wallets.key(&self.clients.rows[row as usize]);
        let signer = if well_signed { key.unwrap_or(transfer.from) } else { Address([0; 32]) };
        let verified = SignedTransfer { signer: key, ..scheme::sign(transfer, &signer) }.verify(&self.chain);
        let is_choosy = self.clients.calls[row as usize].0.is_choosy(&self.clients.directory);
        let (clock, crowding, now_ms) = (self.clock(node), self.crowding(at), self.agenda.now());
        let Some(process) = self.node(at).and_then(|node| node.process.as_mut()) else {
            return self.reply(row, node, None);
        };
        match verified {
            // The API says that without the core, but only when the process runs.
            _ if is_choosy && process.backlog.is_none() && process.machine.status().is_behind(clock) => {
                let said_ms = crowding.map_or(now_ms, |it| it.finish_ns(1_000_000 * now_ms, 0) / 1_000_000);
                self.agenda.add(said_ms, Happening::TurnedAway(row, node));
            }
            Ok(verified) => {
                process.desk.submitted.insert(row);
                self.deliver(at, Input::Submit { ticket: row.into(), transfers: vec![verified] });
            }
            Err(_) if process.backlog.is_some() => {}
            Err(_) => self.reply(row, node, Some(Reply::Refused(Reason::Invalid))),
        }
        self.plan_waking(row);
    }

    pub(super) fn reply(&mut self, row: u32, node: ValidatorId, reply: Option<Reply>) {
        let now = self.now();
        self.clients.calls[row as usize].0.hear(now, node, reply, &self.clients.directory);
        self.plan_waking(row);
    }

    /// The inbox had no room for a submission.
    pub(super) fn turn_away(&mut self, at: Place, ticket: u64) {
        let Some(node) = self.node(at).filter(|_| ticket != NOBODYS_TICKET) else { return };
        let (me, Some(process)) = (node.instance.validator, &mut node.process) else { return };
        if let Some(forward) = process.desk.forwards.remove(&ticket) {
            return self.answer_forward(forward, None);
        }
        process.desk.submitted.remove(&(ticket as u32));
        self.reply(ticket as u32, me, None);
    }

    /// Every client that waits at this desk loses its connection.
    pub(super) fn hang_up(&mut self, node: ValidatorId, desk: &mut Desk) {
        let waiting = std::mem::take(&mut desk.waiting).into_values().flatten();
        waiting.chain(std::mem::take(&mut desk.submitted)).for_each(|row| self.reply(row, node, None));
        std::mem::take(&mut desk.forwards).into_values().for_each(|it| self.answer_forward(it, None));
    }

    /// Passes on whatever in an output concerns clients.
    pub(super) fn tell_clients(&mut self, at: Place, news: Output) {
        let Some(node) = self.nodes[at as usize].as_deref_mut() else { return };
        let (me, Some(process)) = (node.instance.validator, &mut node.process) else { return };
        let desk = &mut process.desk;
        if let Some(tip) = Tip::after(&self.chain, &news) {
            desk.tip = tip;
        }
        match news {
            Output::Admitted { ticket: NOBODYS_TICKET, .. } => {}
            Output::Admitted { ticket: ticket @ FIRST_TICKET.., results, .. } => desk
                .forwards
                .remove(&ticket)
                .into_iter()
                .for_each(|it| self.answer_forward(it, Some(&results))),
            Output::Admitted { ticket, results, .. } => self.admitted(at, me, ticket as u32, &results),
            Output::Reported(block) => {
                let paid = desk.waiting.extract_if(.., |id, _| block.transfers.position(id).is_some());
                for (id, rows) in paid.collect::<Vec<_>>() {
                    let receipt = block.transfers.position(&id).and_then(|index| block.receipt(index));
                    let sent = self.transfer(rows[0]);
                    let reply = self.clients.verify(&self.epochs, &sent, receipt);
                    rows.into_iter().for_each(|row| self.reply(row, me, Some(reply)));
                }
            }
            Output::Failed(failures) => failures.into_iter().for_each(|(id, why)| self.refuse(at, id, why)),
            Output::Evidence(evidence)
                if evidence.halts(&process.store.furthest(&process.machine.status().chain)) =>
            {
                let waiting: Vec<_> = desk.waiting.keys().copied().collect();
                waiting.into_iter().for_each(|id| self.refuse(at, id, Refusal::Halted));
            }
            _ => {}
        }
    }

    fn admitted(&mut self, at: Place, me: ValidatorId, row: u32, results: &[Result<(), Refusal>]) {
        let transfer = self.transfer(row);
        let Some(process) = self.node(at).and_then(|node| node.process.as_mut()) else { return };
        let desk = &mut process.desk;
        desk.submitted.remove(&row);
        let answer = match *results {
            [Err(refusal)] => desk.answer(&transfer, refusal),
            _ => {
                let waiting = desk.waiting.entry(transfer.id()).or_default();
                waiting.extend((!waiting.contains(&row)).then_some(row));
                return self.reply(row, me, Some(Reply::Pending));
            }
        };
        let reply = self.hear(&transfer, answer);
        self.reply(row, me, Some(reply));
    }

    /// Tells all who wait for a transfer that the pool has let it go.
    fn refuse(&mut self, at: Place, id: TransferId, refusal: Refusal) {
        let Some(node) = self.node(at) else { return };
        let me = node.instance.validator;
        let Some(rows) = node.process.as_mut().and_then(|process| process.desk.waiting.remove(&id)) else {
            return;
        };
        let sent = self.transfer(rows[0]);
        let desk = self.node(at).and_then(|node| Some(&node.process.as_ref()?.desk));
        let fate = match desk
            .filter(|_| refusal == Refusal::NonceUsed && matches!(sent.serial(), Serial::Order(_)))
        {
            Some(desk) => desk.history.fate(&desk.tip, &sent),
            None => Err(refusal.into()),
        };
        let reply = self.hear(&sent, fate.into());
        rows.into_iter().for_each(|row| self.reply(row, me, Some(reply)));
    }

    /// What a client makes of the API's answer.
    fn hear(&mut self, sent: &Transfer, answer: api::Answer) -> Reply {
        match answer.into() {
            Outcome::Finalized { receipt } => {
                self.tally.reach("receipt from the store");
                self.clients.verify(&self.epochs, sent, Some(*receipt))
            }
            other => other.into(),
        }
    }
}
