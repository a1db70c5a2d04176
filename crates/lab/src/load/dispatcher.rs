//! One thread of clients. It follows all its calls in one loop, since a task and a timer for each would cost as much
//! as verifying its receipt.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use tessel_client::{Client, Endpoint, Error, Outcome, Pipeline, Verifier};
use tessel_protocol::{Time, ValidatorId};
use tokio::{sync::mpsc, task, time::sleep};

use super::attempt::{Attempt, Translator};
use super::{Clients, Prepared};
use crate::caller::Call;
use crate::clock;
use crate::record::Reply;
use crate::workload::Row;

/// By [`crate::caller::Directory::sides_of`], since a verifier follows the handovers of one branch only.
pub(super) type Verifiers = Mutex<HashMap<Vec<Option<usize>>, Verifier>>;

/// For calls that the node must take, and for choosy ones.
type Links = [(Client, Pipeline); 2];

pub(super) struct Dispatcher<'a> {
    clients: &'a Clients,
    verifiers: &'a Verifiers,
    /// By client and node.
    links: HashMap<(u8, ValidatorId), Option<Links>>,
    /// By row.
    open: HashMap<u32, Box<(Prepared, Call)>>,
    /// When to send which row again, unless its call has changed its mind since.
    wakes: BinaryHeap<Reverse<(Time, u32)>>,
    /// Those that the loop has yet to listen to.
    attempts: Vec<Attempt>,
    over: Vec<(Row, Call)>,
    translator: Translator,
}

impl<'a> Dispatcher<'a> {
    pub fn new(clients: &'a Clients, verifiers: &'a Verifiers) -> Self {
        let (links, open, wakes, attempts, over, translator) = Default::default();
        Self { clients, verifiers, links, open, wakes, attempts, over, translator }
    }

    pub async fn run(
        mut self,
        mut prepared: mpsc::Receiver<Vec<Prepared>>,
        finish: impl Fn(&[(Row, Call)]) -> Result<()>,
    ) -> Result<()> {
        let (Clients { give_up, progress, .. }, began) = (self.clients, clock::now());
        let (mut unsent, mut is_drained) = (VecDeque::new(), false);
        let mut words = FuturesUnordered::new();
        loop {
            // Tokio's budget would have all but the first few ready words polled again and again.
            while let Some(Some(word)) = task::unconstrained(words.next()).now_or_never() {
                self.hear(word);
                words.extend(self.attempts.drain(..).map(Attempt::hear));
            }
            let now = clock::now();
            while let Some(item) = unsent.pop_front_if(|item| self.due(item) <= now) {
                progress.lateness_ms.fetch_max(now.since(self.due(&item).max(began)), Relaxed);
                self.begin(item, now);
            }
            if now >= *give_up {
                self.over.extend(self.open.drain().map(|(_, open)| (open.0.row, open.1)));
            }
            self.resend(now);
            words.extend(self.attempts.drain(..).map(Attempt::hear));
            if !self.over.is_empty() {
                progress.done.fetch_add(self.over.len() as u64, Relaxed);
                finish(&self.over)?;
                self.over.clear();
            }
            if now >= *give_up || (is_drained && self.open.is_empty()) {
                return Ok(());
            }
            let next = unsent.front().map(|item| self.due(item)).into_iter();
            let next = next.chain(self.wakes.peek().map(|wake| wake.0.0)).fold(*give_up, Time::min);
            tokio::select! {
                biased;
                chunk = prepared.recv(), if unsent.is_empty() && !is_drained => {
                    is_drained = chunk.is_none();
                    unsent = chunk.unwrap_or_default().into();
                    // Clients that are behind must still let their connections write.
                    task::yield_now().await;
                }
                Some(word) = task::unconstrained(words.next()) => self.hear(word),
                () = sleep(clock::until(next)) => {}
            }
        }
    }

    fn due(&self, item: &Prepared) -> Time {
        self.clients.start + u64::from(item.row.at_ms)
    }

    fn begin(&mut self, item: Prepared, now: Time) {
        let Clients { directory, progress, .. } = self.clients;
        let call = Call::new(item.number, &item.row, now, directory);
        self.send(call.node(), &item, call.is_choosy(directory));
        progress.sent.fetch_add(1, Relaxed);
        progress.gauges.add("from_due_ms", "sent", now.since(self.due(&item)));
        self.wakes.extend(call.wake().map(|wake| Reverse((wake, item.number))));
        self.open.insert(item.number, Box::new((item, call)));
    }

    fn resend(&mut self, now: Time) {
        while let Some(&Reverse((wake, row))) = self.wakes.peek().filter(|wake| wake.0.0 <= now) {
            self.wakes.pop();
            if let Some(open) = self.open.get_mut(&row).filter(|open| open.1.wake() == Some(wake)) {
                let (item, node) = (open.0, open.1.resend(now, &self.clients.directory));
                self.wakes.extend(open.1.wake().map(|wake| Reverse((wake, row))));
                let is_choosy = open.1.is_choosy(&self.clients.directory);
                node.into_iter().for_each(|node| self.send(node, &item, is_choosy));
            }
        }
    }

    fn hear(&mut self, (attempt, word): (Attempt, Option<Result<Outcome, Error>>)) {
        let Clients { directory, progress, start, .. } = self.clients;
        let Some((item, call)) = self.open.get_mut(&attempt.row).map(|open| &mut **open) else { return };
        let (now, reply, wake) =
            (clock::now(), word.and_then(|it| self.translator.reply(&item.signed.transfer, it)), call.wake());
        if reply == Some(Reply::Pending) {
            progress.gauges.add("from_due_ms", "accepted", now.since(*start + u64::from(item.row.at_ms)));
        }
        call.hear(now, attempt.node, reply, directory);
        if call.is_over() {
            return self.over.extend(self.open.remove(&attempt.row).map(|open| (open.0.row, open.1)));
        }
        self.wakes
            .extend(call.wake().filter(|&new| Some(new) != wake).map(|new| Reverse((new, attempt.row))));
        self.attempts.extend(attempt.is_open().then_some(attempt));
    }

    fn send(&mut self, node: ValidatorId, item: &Prepared, is_choosy: bool) {
        let (Clients { urls, directory, chain, .. }, number) = (self.clients, item.row.client);
        let connect = || {
            let url = &urls[node.index()];
            let endpoint = Endpoint::from_address(url, source_address(number, url)).ok()?;
            let mut verifiers = self.verifiers.lock().unwrap_or_else(PoisonError::into_inner);
            let verifier = verifiers.entry(directory.sides_of(node).into());
            let client =
                Client::at(endpoint, verifier.or_insert_with(|| Verifier::new(Arc::clone(chain))).clone());
            Some([client.clone(), client.unless_behind()].map(|client| (client.clone(), client.pipeline())))
        };
        let link = self.links.entry((number, node)).or_insert_with(connect);
        self.attempts.push(Attempt::send(
            node,
            link.as_ref().map(|both| &both[usize::from(is_choosy)]),
            item,
        ));
    }
}

/// A host has addresses to spare only on loopback. Elsewhere its clients share the one that it has.
fn source_address(client: u8, url: &str) -> Option<IpAddr> {
    (client > 0 && url.starts_with("http://127.")).then_some(Ipv4Addr::new(127, 1, client, 1).into())
}
