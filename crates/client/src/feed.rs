//! Follows the chain block by block, so that a node can hide no deposit, and no fork.

use std::cmp::Ordering;
use std::time::{Duration, Instant, UNIX_EPOCH};

use reqwest::Method;
use tessel_protocol::{Chain, Cursor, FeedBlock, Height, ProofError, SeenFork, Time};
use tokio::time::timeout;

use crate::branch::Mark;
use crate::doubts::{is_true, noted_forks};
use crate::endpoint::Lines;
use crate::link::Link;
use crate::lookout::{Lookout, grace};
use crate::pacer::{Pacer, Turn};
use crate::parting::{Partings, is_past_the_close, is_spent, lone_end, seen_in};
use crate::resumable::Resumable;
use crate::{Client, Error, FeedReader, FeedUpdate, NodeStatus, Verdict};

/// A node that brings no block for this long is left for the next, if there is another.
/// A node's pace is judged as often, and a block within this of the clock has caught up with it.
const PATIENCE_SLOTS: u32 = 3;
/// The requests of one node's search for the culprits share this many graces, so it gains no time by prompting more.
const SEARCH_GRACES: u32 = 5;
/// A node that is alive and has no block for this long is asked why. It is three times what a chain may take to recover.
const STALL_SLOTS: u32 = 15;
const MIN_STALL: Duration = Duration::from_secs(30);
const UNREAD_TIME: Duration = Duration::from_secs(5);

/// Every final block after a cursor, each verified to be whole and to follow the one before.
pub struct Feed {
    reading: Resumable<Box<Reading>, Result<FeedBlock, Error>>,
    cursor: Cursor,
    lookout: Lookout,
    stall: Duration,
}

struct Reading {
    nodes: Vec<Client>,
    pacer: Pacer,
    turn: Turn,
    /// Errors since the last block.
    failures: u32,
    reader: FeedReader,
    link: Option<Link>,
    lookout: Lookout,
    partings: Partings,
    /// Whether a block has followed the first cursor, which is therefore of this chain.
    has_moved: bool,
    /// The error that every call now returns.
    end: Option<Error>,
    stall: Duration,
    /// How long nodes have been listened to in vain, since the last block or [`Error::Stalled`].
    starved: Duration,
}

impl Feed {
    pub(crate) fn new(nodes: Vec<Client>, mut cursor: Cursor) -> Self {
        let partings = Partings::new(nodes[0].verifier().clone(), &mut cursor);
        let (pacer, reader) = (Pacer::new(nodes.len()), FeedReader::new(cursor));
        let lookout = Lookout::new(&nodes, grace(nodes[0].chain()));
        let stall = stall_time(nodes[0].chain());
        let reading = Reading {
            nodes,
            pacer,
            turn: Turn::default(),
            failures: 0,
            reader,
            link: None,
            lookout: lookout.clone(),
            partings,
            has_moved: false,
            end: None,
            stall,
            starved: Duration::ZERO,
        };
        Self { cursor: reading.cursor(), reading: Resumable::new(reading.into()), lookout, stall }
    }

    /// Sets how long [`Self::next`] waits at nodes that have no block before it returns [`Error::Stalled`]. The
    /// default is 15 slots, and at least 30 s.
    pub fn stalled_after(self, stall: Duration) -> Self {
        Self { stall, ..self }
    }

    /// The last block returned. A feed made from it, at any node, carries on from here.
    ///
    /// **Save it after [`Error::Diverged`] and [`Error::Forked`] too.** It then records the fork, and stops such a feed.
    pub fn cursor(&self) -> Cursor {
        self.cursor.clone()
    }

    /// The nodes whose evidence or blocks could not be read when they were last asked, by URL and with the reason. Blocks go on
    /// without them, or any one node could stop the feed. So a fork that only they know of is not seen.
    pub fn unheard(&self) -> Vec<(String, Error)> {
        self.lookout.unheard()
    }

    /// Waits for the next block. After an error, the next call turns to another node, with no gap or repeat.
    /// A feed that is behind also leaves a node that brings less than two blocks in the time of one beat.
    ///
    /// The other nodes are asked for evidence and for their own blocks, after a block has come and before it is
    /// returned. Each has a slot to answer, and three the first time.
    /// One that lets that pass is not waited for until it answers: see [`Self::unheard`].
    ///
    /// [`Error::Forked`] is final. Each call from then on hands the evidence to every node, and returns it.
    /// [`Error::WrongCursor`] is final too. A call may be dropped, and the next goes on with it.
    pub async fn next(&mut self) -> Result<FeedBlock, Error> {
        let stall = self.stall;
        let call = move |mut reading: Box<Reading>| async move {
            reading.stall = stall;
            let block = reading.next().await;
            (reading, block)
        };
        let (reading, block) = self.reading.call(call).await;
        self.cursor = reading.cursor();
        block
    }
}

impl Reading {
    fn cursor(&self) -> Cursor {
        self.partings.record_in(self.reader.cursor().clone())
    }

    async fn next(&mut self) -> Result<FeedBlock, Error> {
        let start = Instant::now();
        let error = match self.end.clone() {
            Some(error) => error,
            None => match self.read_unless_forked().await {
                Ok(block) => {
                    self.note_pace(&block, start.elapsed());
                    return Ok(block);
                }
                Err(error) => error,
            },
        };
        if let Error::Forked(_) | Error::WrongCursor = error {
            self.end = Some(error.clone());
        }
        if let Error::Forked(evidence) = &error {
            self.partings.replace(seen_in(evidence));
            self.lookout.tell_all(evidence).await;
        }
        self.failures = self.failures.saturating_add(1);
        self.pacer.fail(std::mem::take(&mut self.turn).took + start.elapsed(), Instant::now());
        self.reader.change_node();
        Err(error)
    }

    fn note_pace(&mut self, block: &FeedBlock, took: Duration) {
        let serving = self.pacer.serving();
        let chain = self.nodes[serving].verifier().latest().of(&block.finality.header);
        let patience = PATIENCE_SLOTS * chain.slot_duration();
        (self.failures, self.starved) = (0, Duration::ZERO);
        self.turn.covered += chain.beat_duration();
        self.turn.took += took;
        if self.turn.took < patience {
            return;
        }
        let now = Time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let turn = std::mem::take(&mut self.turn);
        // At the clock, no node can be faster than the chain. Far ahead of it, the clock says nothing of the chain's end.
        let time = chain.time_of(block.finality.header.beat);
        if time + patience < now || now + patience < time {
            self.pacer.judge(&turn, Instant::now());
        }
        if self.pacer.serving() != serving {
            self.link = None;
        }
    }

    async fn read_unless_forked(&mut self) -> Result<FeedBlock, Error> {
        self.reach_origin().await;
        if !self.has_moved {
            let (saved, own) = (self.partings.live(), self.reader.cursor().place());
            for note in noted_forks(&self.nodes, &saved, Some(own)).await? {
                match note.if_at {
                    Some(place) => self.partings.suspect(note.fork, place),
                    None => self.partings.note(note.fork),
                }
            }
        }
        let lookout = self.lookout.alarm();
        tokio::select! {
            biased;
            evidence = lookout => Err(Error::Forked(evidence.into())),
            read = self.read_or_inquire() => read,
        }
    }

    /// If no node has the cursor's origin the feed goes on, since it may be on a branch that only this client was shown.
    async fn reach_origin(&mut self) {
        let Some(trusted) = self.reader.cursor().epoch else { return };
        for node in &self.nodes {
            let (epochs, wait) = (node.verifier().epochs(), self.circuits() * grace(node.chain()));
            if epochs.chain_in(trusted.number).is_ok()
                || epochs.reach_origin(node.endpoint(), trusted, wait).await
            {
                return epochs.trust(trusted);
            }
        }
    }

    async fn read_or_inquire(&mut self) -> Result<FeedBlock, Error> {
        let read = self.read().await;
        if !matches!(read, Ok(_) | Err(Error::Forked(_))) {
            self.partings.settle(&self.nodes).await?;
        }
        if read == Err(ProofError::BrokenChain.into())
            && !self.has_moved
            && is_true(&self.nodes, self.reader.cursor().place()).await == Some(false)
        {
            return Err(Error::WrongCursor);
        }
        let Err(Error::Proof(_) | Error::Diverged | Error::TwoPasts { .. }) = read else { return read };
        let witness = &self.nodes[self.pacer.serving()];
        let wait = self.circuits() * SEARCH_GRACES * grace(witness.chain());
        let found = Box::pin(self.partings.inquire(&self.nodes, witness, self.reader.cursor(), wait)).await;
        match found {
            Some(evidence) => Err(Error::Forked(evidence.into())),
            None if self.forks().is_empty() && read == Err(Error::Diverged) => Err(Error::Undecided(
                "a node shows a second past, by keys that have left since; ask again".into(),
            )),
            None if self.forks().is_empty() => read,
            None => Err(Error::Diverged),
        }
    }

    fn forks(&self) -> Vec<SeenFork> {
        self.partings.live()
    }

    async fn read(&mut self) -> Result<FeedBlock, Error> {
        let node = self.nodes[self.pacer.serving()].clone();
        if self.link.is_none() {
            self.lookout.ask(self.pacer.serving(), None).await?;
        }
        if !self.reader.is_searching() {
            if !self.forks().is_empty() {
                return Err(Error::Diverged);
            }
            let patience = self.if_there_is_another(PATIENCE_SLOTS * node.chain().slot_duration());
            let streamed = timeout(patience, self.stream(&node)).await;
            let Ok(streamed) = streamed else { return Err(self.starve(&node, patience).await) };
            let (mut link, mut block) = streamed?;
            let began = Instant::now();
            self.complete(&node, &mut block).await?;
            node.agree().await?;
            let mark = Mark::of(&block.finality.header);
            if !self.lookout.covers(self.pacer.serving(), &link, mark) {
                link.clear(self.lookout.ask(self.pacer.serving(), Some(mark))).await?;
            }
            self.check_rivals(&node, &block, mark).await?;
            node.confirm(&[&block.finality.header]).await?;
            if self.judge(&node, Some(&block))? == Verdict::Next {
                self.lookout.pass(mark);
                self.has_moved = true;
                // A node hangs up on a stream that is left unread for long.
                self.link = (began.elapsed() < UNREAD_TIME).then_some(link);
                return Ok(block);
            }
        }
        let wait = self.if_there_is_another(self.circuits() * SEARCH_GRACES * grace(node.chain()));
        let searched = timeout(wait, self.search(&node)).await;
        searched.map_err(|_| Error::Unreachable("it is too slow to show who forked the chain".into()))?
    }

    /// Why a node has had its turn and brought no block. Once that has gone on for long, it is asked.
    async fn starve(&mut self, node: &Client, waited: Duration) -> Error {
        self.starved += waited;
        if self.starved >= self.stall
            && let Ok(why) =
                timeout(grace(node.chain()), stall(node, self.reader.cursor().height, self.starved)).await
        {
            self.starved = Duration::ZERO;
            return why;
        }
        Error::Unreachable("it brings no block".into())
    }

    async fn check_rivals(&mut self, node: &Client, block: &FeedBlock, mark: Mark) -> Result<(), Error> {
        let chain = node.verifier().chain_in(mark.epoch)?;
        let verify = || block.verify(&chain, &Cursor::before(&chain, &block.finality.header));
        if self.nodes.len() > 1 && !self.lookout.has_trail() {
            node.verifier().finality(&block.finality)?;
            self.lookout.pass(mark);
        }
        self.lookout.retrace(self.pacer.serving()).await?;
        let Some(SeenFork { epoch, mut ends }) = self.lookout.rival(mark).await else { return Ok(()) };
        // A forged block has rivals too.
        verify()?;
        ends.extend((epoch == mark.epoch).then(|| block.finalization()));
        self.partings.note(SeenFork { epoch, ends });
        if self.forks().is_empty() { Ok(()) } else { Err(Error::Diverged) }
    }

    /// Ends only with an error, which is at best [`Error::Forked`].
    async fn search(&mut self, node: &Client) -> Result<FeedBlock, Error> {
        loop {
            let mut block = node.find(&format!("/v1/blocks/{}", self.reader.wanted())).await?;
            if let Some(block) = &mut block {
                self.complete(node, block).await?;
            }
            self.judge(node, block.as_ref())?;
        }
    }

    /// Fetches and checks a long run of descendants. What is done of that is kept, whatever ends the call.
    async fn complete(&mut self, node: &Client, block: &mut FeedBlock) -> Result<(), Error> {
        let wait = self.if_there_is_another(self.circuits() * PATIENCE_SLOTS * node.chain().slot_duration());
        let fetched = timeout(wait, node.fetch_rest(&mut block.finality)).await;
        let chain =
            fetched.map_err(|_| Error::Unreachable("it is slow to send a proof's headers".into()))??;
        while self.reader.prepare(&chain, &block.finality)? {
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The only node is never left.
    fn if_there_is_another(&self, wait: Duration) -> Duration {
        if self.nodes.len() > 1 { wait } else { Duration::MAX }
    }

    /// Waits grow by this factor: if no node answers in time, the links are slow.
    fn circuits(&self) -> u32 {
        1 + self.failures / self.nodes.len() as u32
    }

    fn judge(&mut self, node: &Client, block: Option<&FeedBlock>) -> Result<Verdict, Error> {
        let chain = node.verifier().chain_in(block.map_or(0, |block| block.finality.header.epoch()))?;
        if let Some(block) = block.filter(|_| !self.reader.is_searching()) {
            self.check_epoch(&node.verifier().latest(), &chain, block)?;
        }
        let was_searching = self.reader.is_searching();
        let verdict = self.reader.offer(&chain, block)?;
        if let Some(sides) = self.reader.sides().cloned().filter(|_| !was_searching) {
            let ours = self.reader.cursor().epoch.map_or(0, |it| it.number);
            self.note_against_cursor(SeenFork { epoch: ours.min(chain.epoch().number), ends: sides.into() })?;
        }
        match verdict {
            Verdict::Forked(evidence) => Err(Error::Forked(node.with_handovers(evidence).into())),
            Verdict::AskAnother => Err(Error::Diverged),
            verdict => Ok(verdict),
        }
    }

    /// Until a block has followed the cursor, it may be wrong, or of another chain.
    fn note_against_cursor(&mut self, fork: SeenFork) -> Result<(), Error> {
        let (cursor, founded) = (self.reader.cursor(), self.nodes[0].chain().at_genesis());
        // A cursor of epoch 0 names no origin, so only its certificate shows whose it is.
        let own = cursor.finalized_by.as_ref().filter(|_| cursor.epoch.is_none());
        if self.has_moved {
            self.partings.note(fork);
        } else if own.is_some_and(|it| it.finalize.check_signature(founded).is_err()) {
            return Err(Error::WrongCursor);
        } else {
            self.partings.suspect(fork, cursor.place());
        }
        Ok(())
    }

    /// Notes a parting if the block after the cursor is final in an epoch to which that height does not belong.
    fn check_epoch(&mut self, latest: &Chain, chain: &Chain, block: &FeedBlock) -> Result<(), Error> {
        let (header, cursor) = (&block.finality.header, self.reader.cursor().clone());
        let (theirs, ours) = (header.epoch(), cursor.epoch.map_or(0, |it| it.number));
        // A cursor that holds no certificate may just be wrong. One at an origin never holds any.
        let is_at_origin = cursor.epoch.is_some_and(|it| it.origin == cursor.checkpoint.hash);
        let is_elsewhere = Cursor::before(chain, header).epoch != cursor.epoch;
        if !(is_past_the_close(latest, header)
            || is_elsewhere && (is_at_origin || cursor.finalized_by.is_some()))
        {
            return Ok(());
        }
        // Two epochs of one number began with rival blocks of the one before.
        let epoch = if ours == theirs && is_elsewhere { ours.saturating_sub(1) } else { ours.min(theirs) };
        let closed =
            self.nodes[0].verifier().epochs().closing(epoch).map(|it| lone_end(it.finality.certificate));
        let ends = closed.into_iter().chain((theirs == epoch).then(|| block.finalization())).collect();
        let fork = SeenFork { epoch, ends };
        // E13: keys that have left could otherwise start a search, after which no block is credited.
        if is_spent(latest, &fork) {
            return Err(ProofError::BrokenChain.into());
        }
        block.verify(chain, &Cursor::before(chain, header))?;
        self.note_against_cursor(fork)?;
        // The reader would credit one that follows. Any other may convict by itself.
        if header.parent == cursor.checkpoint { Err(Error::Diverged) } else { Ok(()) }
    }

    /// The link is handed back only with a block, so a call that fails or is dropped leaves none half read.
    async fn stream(&mut self, node: &Client) -> Result<(Link, FeedBlock), Error> {
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let path = format!("/v1/feed/stream?after={}", self.reader.cursor().height);
                // A node opens a stream at once, even with no block for it.
                let wait = self.if_there_is_another(self.circuits() * grace(node.chain()));
                let opened =
                    timeout(wait, node.endpoint().success(node.endpoint().request(Method::GET, &path))).await;
                let response = opened.map_err(|_| Error::Unreachable("it does not answer".into()))??;
                Link::new(Lines::new(response))
            }
        };
        let began = Instant::now();
        loop {
            match link.lines.next().await? {
                FeedUpdate::Block { block } => return Ok((link, *block)),
                FeedUpdate::Heartbeat if began.elapsed() < self.stall => {}
                FeedUpdate::Heartbeat => {
                    return Err(stall(node, self.cursor().height, began.elapsed()).await);
                }
                FeedUpdate::Closed { problem } => return Err(Error::Node(problem)),
            }
        }
    }
}

/// Why a node has no block after `height`, by its own word.
pub(crate) async fn stall(node: &Client, height: Height, waited: Duration) -> Error {
    let why = match node.endpoint().status().await {
        Err(error) => error.to_string(),
        Ok(status) if status.chain != node.chain().id() => return Error::OtherChain(status.chain),
        Ok(NodeStatus { height: its, .. }) => match its.cmp(&height) {
            Ordering::Less => format!("the node is at height {its}, behind the cursor's {height}"),
            Ordering::Equal => {
                format!("the node knows of none after height {height}, so it or the chain stands")
            }
            Ordering::Greater => format!("the node has blocks up to height {its}, and holds them back"),
        },
    };
    Error::Stalled { waited, why }
}

pub(crate) fn stall_time(chain: &Chain) -> Duration {
    MIN_STALL.max(STALL_SLOTS * chain.slot_duration())
}
