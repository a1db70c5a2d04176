//! A validator or follower with a slow disk, workers that finish in any order, and power cuts at any write.
//! It starts late or from a checkpoint. Once the chain stands still and needs it, it must be level and signing.
//! It must answer clients too, then or, if it cannot know that it is current, after one more final block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tessel_consensus::{Signal, Standing};
use tessel_ledger::{Draft, Executed, State};
use tessel_network::shards;
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{
    Account, Address, Chain, Genesis, Hash, Header, Height, Marks, Rules, SignedTransfer, Slot,
};
use tessel_protocol::{Certificate, Signature, Signers, Time, Transfer, ValidatorId, Vote, WalletSignature};
use tessel_replica::{
    Best, Input, Job, Limits, Machine, Message, Output, PeerStatus, Phase, Recipients, Trail,
};
use tessel_replica::{Doubt, Replica, Request, Role, Settings, Setup, Status, serve};
use tessel_signer::{MemoryMedium, Signer};
use tessel_store::{Batch, MemoryFs, Store, StoreError, fs::Call};

const ME: ValidatorId = ValidatorId(3);
/// A follower's. Only a block that is added after the storm meets it.
const CHALLENGE: Hash = Hash([7; 32]);

/// A disk, and how many more frames of the log it takes before its power fails.
struct Disk(Arc<MemoryFs>, Arc<AtomicU32>);

impl Disk {
    fn new() -> Self {
        let (disk, left) = (MemoryFs::default(), Arc::new(AtomicU32::new(u32::MAX)));
        let counter = Arc::clone(&left);
        disk.set_hook(move |call, path| {
            let is_frame = matches!(call, Call::Write(_)) && path.starts_with("store/log");
            let taken = counter.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(is_frame.into()));
            taken.map(drop).map_err(|_| std::io::Error::other("no power"))
        });
        Self(disk.into(), left)
    }
}

fn quorum(chain: &Chain, vote: Vote) -> Certificate {
    Certificate {
        vote,
        signers: Signers::of(chain.size(), (0..3).map(ValidatorId)),
        signature: Signature([0; 96]),
    }
}

struct Block {
    header: Arc<Header>,
    body: Bytes,
    executed: Executed,
    finalized: bool,
}

fn draw_blocks(chain: &Chain, genesis: &State, length: u32, rng: &mut SmallRng) -> Vec<Block> {
    let (mut blocks, mut round, mut finalizing) = (Vec::<Block>::new(), 0, true);
    let (run, emptiness) = (rng.random_range(2..length / 2 + 3), rng.random_range(0..10));
    let tail = if rng.random() { 0 } else { rng.random_range(0..length) };
    for height in 1..=length {
        round += if rng.random_ratio(1, 12) { rng.random_range(2..6) } else { 1 };
        finalizing ^= rng.random_ratio(1, run);
        let parent = blocks.last();
        let state = parent.map_or(genesis, |parent| &parent.executed.state);
        let Account { address: from, nonce, .. } = state.get(0).unwrap();
        let (mut draft, mut body) = (Draft::new(state, chain, Slot(round)), Vec::new());
        let count = if rng.random_ratio(emptiness, 10) { 0 } else { [1, 1, 2, 12][rng.random_range(0..4)] };
        for nonce in nonce..nonce + count {
            let to = if rng.random_ratio(1, 4) { Address(rng.random()) } else { from };
            let (amount, fee, last_valid_slot, tag) = (1, 100_000_000, Slot(round), None);
            let transfer = Transfer { chain: chain.id(), from, to, amount, fee, nonce, last_valid_slot, tag };
            let signed = SignedTransfer::new(transfer, WalletSignature([0; 64]));
            assert!(draft.add(&signed.verify(chain).unwrap(), &mut body, 100_000));
        }
        let (body, executed) = (Bytes::from(body), draft.finish());
        let header = Header {
            body: shards::commit(Rules::V4, &body),
            transfers: executed.transfers.list().len() as _,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
            height: Height(height),
            parent: parent.map_or(chain.origin(), |parent| parent.header.checkpoint()),
            parent_certificate: parent.map(|parent| quorum(chain, parent.header.link())),
            ..fixture::header(chain, None, round)
        };
        let finalized = finalizing && height + tail <= length;
        blocks.push(Block { header: header.into(), body, executed, finalized });
    }
    blocks
}

/// A block with no transfers, which is made at `now` and is final at once.
fn block_after(chain: &Chain, parent: &Block, now: Time, stamp: Option<Hash>) -> Block {
    let round = chain.slot_at(now) + 1;
    let mut draft = Draft::new(&parent.executed.state, chain, round);
    let body = Bytes::from(stamp.map(|stamp| draft.stamp(stamp)).unwrap_or_default());
    let executed = draft.finish();
    let header = Header {
        body: shards::commit(Rules::V4, &body),
        transfers_root: executed.transfers.root(),
        state: executed.state.summary(),
        parent_certificate: Some(quorum(chain, parent.header.link())),
        ..fixture::header(chain, Some(&parent.header), round.0)
    };
    Block { header: header.into(), body, executed, finalized: true }
}

fn publish(store: &Store, chain: &Chain, limits: Limits, blocks: &[Block], keep: Option<u32>) {
    let (last, mut batch) = (blocks.last().unwrap(), Batch::default());
    let finalize = last.finalized.then(|| Vote::Finalize { target: last.header.checkpoint() });
    for vote in [last.header.link()].into_iter().chain(finalize) {
        batch.certificate(quorum(chain, vote).verify(chain).unwrap());
    }
    batch.block(last.header.clone(), last.body.clone(), last.executed.transfers.clone());
    store.write(batch).unwrap();
    let applied = store.applied().unwrap().map_or(0, |tip| tip.height.0 as usize);
    for Block { header, executed, .. } in blocks[applied..].iter().filter(|_| last.finalized) {
        let mut batch = Batch::default();
        batch.anchor(header.clone());
        batch.apply(header.clone(), executed.transfers.clone());
        if limits.snapshot_before(header.height) == header.height {
            batch.snapshot(header.height, executed.state.clone());
        }
        keep.into_iter().for_each(|keep| batch.prune(Height(1)..header.height - keep));
        store.write(batch).unwrap();
    }
}

enum Due {
    Input(Input),
    Job(Box<Job>),
    Write(Batch),
    Save,
}

/// What a node has been told since its last start.
#[derive(Default)]
struct Heard {
    has_answered: bool,
}

impl Heard {
    /// Whether a node that is level has good reason to doubt it.
    fn bears_out(&self, status: &Status) -> bool {
        let is_true = match status.doubt {
            Some(Doubt::Undecided) => status.justified.round > status.finalized.round,
            Some(Doubt::Unmet) => status.validator.is_none(),
            _ => false,
        };
        is_true && !self.has_answered
    }
}

fn delay(rng: &mut SmallRng, most_ms: u64) -> u64 {
    1 + if rng.random_ratio(1, 4) { rng.random_range(0..=most_ms) } else { rng.random_range(0..3) }
}

/// If it `is_late`, the node is an archive, and all its peers prune. Once the last block is made, they get back three in
/// every five old bodies between them, if it `has_gaps`.
fn run(seed: u64, is_long: bool, [is_late, has_gaps]: [bool; 2], seen: &mut BTreeMap<&'static str, u32>) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let account = Account { address: Address([1; 32]), balance: 1 << 60, nonce: 0 };
    let genesis = State::new(vec![account], 0).unwrap();
    let founded = Genesis { state: genesis.summary(), supply: account.balance, ..fixture::genesis(4) };
    let chain = Arc::new(Chain::with_scheme(founded, Box::new(Credulous)).unwrap());
    let limits = Limits::of(&fixture::PARAMETERS).map(|most, least, _| match rng.random_range(0..5) {
        _ if is_long => most,
        0 => most,
        _ => (least + rng.random_range(0..8)).min(most),
    });
    let limits = Limits { era_blocks: if is_long { 256 } else { 1 + seed as u32 % 12 }, ..limits };
    let length = if is_long { rng.random_range(1_100..2_600) } else { rng.random_range(2..120) };
    let mut blocks = draw_blocks(&chain, &genesis, length, rng);
    let keep_bodies = [None, Some(2), Some(20), Some(86_400)][rng.random_range(0..4)];
    let is_validator = rng.random_ratio(3, 4);
    let keeps = [None, rng.random::<bool>().then_some(3), rng.random::<bool>().then_some(3)];
    let (keep_bodies, keeps) =
        if is_late { (None, [Some(3), Some(30), Some(10)]) } else { (keep_bodies, keeps) };
    let peers = keeps.map(|_| Store::new(Arc::new(MemoryFs::default()), chain.id()).unwrap());
    let (disk_ms, job_ms) =
        ([5, 500, 20_000][rng.random_range(0..3)], [5, 500, 20_000][rng.random_range(0..3)]);
    let case =
        format!("seed {seed}, validator {is_validator}, keeping {keep_bodies:?}, {keeps:?}, {limits:?}");

    let first = if rng.random_ratio(1, 4) { 1 } else { rng.random_range(1..=length as usize) };
    let mut published = 0;
    let mut now = chain.time_of(blocks[first - 1].header.beat);
    let calm = chain.time_of(blocks[length as usize - 1].header.beat) + 40_000;
    let (disk, record) = (Disk::new(), MemoryMedium::default());
    let signer = || Signer::open(chain.clone(), ME, Box::new(Credulous), Box::new(record.clone())).unwrap();
    signer().raise(Marks::default()).unwrap();
    let mut settings = Settings { keep_bodies, limits, ..Settings::default() };
    let (trusts, mut life) = (rng.random_ratio(1, 3), None::<(Replica, Store)>);
    let (mut agenda, mut saving) = (BTreeMap::<Time, Vec<Due>>::new(), None);
    let (mut reported, mut kept, mut away, mut deaf_to_bodies) = (0, BTreeSet::new(), [false; 3], false);
    let mut last_final = blocks.iter().rposition(|it| it.finalized).map_or(0, |it| it as u32 + 1);
    let mut turn = now;
    let (mut finished, mut in_doubt_since, mut heard) = (None, None, Heard::default());
    while finished.is_none_or(|at| now < at) {
        let stormy = now < calm;
        while published < blocks.len() && chain.time_of(blocks[published].header.beat) <= now {
            published += 1;
            (0..3).for_each(|it| publish(&peers[it], &chain, limits, &blocks[..published], keeps[it]));
            for block in
                blocks[..last_final as usize].iter().filter(|_| has_gaps && published == length as usize)
            {
                let mut batch = Batch::default();
                batch.recover(block.header.clone(), block.body.clone(), block.executed.transfers.clone());
                let holder = [Some(0), Some(0), Some(1), None, None][block.header.height.0 as usize % 5];
                holder.into_iter().for_each(|peer: usize| peers[peer].write(batch.clone()).unwrap());
            }
            let Block { header, body, finalized, .. } = &blocks[published - 1];
            let finalize = Vote::Finalize { target: header.checkpoint() };
            let justified = quorum(&chain, header.link());
            let best = Best {
                justified: Some(justified.clone()),
                finalized: finalized.then(|| quorum(&chain, finalize)),
                skipped: None,
            };
            let shown = Message::Justified {
                certificate: justified.into(),
                header: Header::clone(header).into(),
                body: Some(body.clone()).filter(|_| header.body.is_inline()),
            };
            for message in [shown, Message::Signal { signal: Signal::Certified, best: Some(best.into()) }] {
                if is_validator && life.is_some() && !away[0] && rng.random_ratio(7, 8) {
                    let input = Input::Message { from: ValidatorId(0), message: message.into() };
                    agenda.entry(now + delay(rng, 3_000)).or_default().push(Due::Input(input));
                }
            }
        }
        if now >= turn {
            turn = now + 4_000;
            away = away.map(|it| stormy && (it ^ rng.random_ratio(1, 8)));
            deaf_to_bodies = stormy && (deaf_to_bodies ^ rng.random_ratio(1, if is_long { 900 } else { 20 }));
            if !stormy {
                disk.1.store(u32::MAX, Relaxed);
            } else if rng.random_ratio(1, if is_long { 200 } else { 10 }) {
                disk.1.store(rng.random_range(0..12), Relaxed);
            }
        }
        let (replica, store) = life.get_or_insert_with(|| {
            disk.1.store(u32::MAX, Relaxed);
            (agenda, saving) = Default::default();
            heard = Heard::default();
            if !is_validator {
                let draw = Input::Challenges { own: CHALLENGE, others: Vec::new() };
                agenda.entry(now).or_default().push(Due::Input(draw));
            }
            if trusts && (settings.checkpoint.is_none() || rng.random()) {
                settings.checkpoint = peers[0].checkpoint().unwrap().map(|it| it.verify(&chain).unwrap());
            }
            let store = Store::small(disk.0.clone(), chain.id()).unwrap();
            let state = store.load_state(&chain, || Ok(genesis.clone())).expect(&case);
            let applied = store.applied().unwrap().map_or(0, |it| it.height.0);
            assert!(applied >= reported, "it lost a reported block: {case}");
            reported = applied;
            let role = if is_validator { Role::Validator(signer()) } else { Role::Follower { upstreams: 3 } };
            let (chain, settings) = (chain.clone(), settings.clone());
            let setup = Setup { chain, role, store: store.clone(), state, seed: rng.random(), settings };
            *seen.entry("starts").or_default() += 1;
            (Replica::new(setup, now).expect(&case), store)
        });
        let next = blocks.get(published).map(|it| chain.time_of(it.header.beat));
        let due =
            agenda.keys().next().copied().into_iter().chain(next).chain([replica.deadline(), turn]).min();
        now = due.unwrap().max(now + 1);
        let later = agenda.split_off(&(now + 1));
        let arrived = std::mem::replace(&mut agenda, later).into_values().flatten();
        let (disk_ms, job_ms) = if stormy { (disk_ms, job_ms) } else { (5, 5) };
        let outcome = arrived.chain([Due::Input(Input::Tick)]).try_for_each(|due| {
            let input = match due {
                Due::Input(input) => input,
                Due::Job(job) => Input::Done(job.run()),
                Due::Save => return saving.take().map_or(Ok(()), |(at, state)| store.save_snapshot(at, state)),
                Due::Write(batch) => {
                    let joins = |step: &_| matches!(step, tessel_store::Step::SkipTo(..) | tessel_store::Step::Snapshot(..));
                    if let Some((at, state)) = saving.take_if(|_| batch.steps().iter().any(joins)) {
                        store.save_snapshot(at, state)?;
                    }
                    if let Some(snapshot) = store.write_but_for_snapshot(batch)? {
                        saving = Some(snapshot);
                        agenda.entry(now + delay(rng, disk_ms)).or_default().push(Due::Save);
                    }
                    Input::Written
                }
            };
            let mut outputs = Vec::new();
            replica.handle(now, input, &mut outputs).expect(&case);
            replica.check().expect(&case);
            for output in outputs {
                match output {
                    Output::Work(job) => agenda.entry(now + delay(rng, job_ms)).or_default().push(Due::Job(job.into())),
                    Output::Write(it) => agenda.entry(now + delay(rng, disk_ms)).or_default().push(Due::Write(it)),
                    Output::Reported(block) => {
                        let truth = &blocks[reported as usize];
                        assert_eq!(block.proof.header, *truth.header, "{case}");
                        assert_eq!(block.state.summary(), truth.header.state, "{case}");
                        reported += 1;
                        kept.insert(reported);
                        if reported % 16 == 0 {
                            block.proof.clone().verify(&chain).expect(&case);
                        }
                    }
                    Output::Skipped { header, state } => {
                        assert!(header.height.0 > reported && header.height.0 <= last_final, "{case}");
                        reported = header.height.0;
                        assert_eq!(state.summary(), blocks[reported as usize - 1].header.state, "{case}");
                        *seen.entry("snapshots").or_default() += 1;
                    }
                    Output::Evidence(_) | Output::SignedElsewhere(_) => panic!("an accusation: {case}"),
                    Output::Send { to, message } => {
                        let Message::Ask(request) = &*message else { continue };
                        let asked: Vec<_> = match to {
                            Recipients::One(peer) => vec![peer.index()],
                            _ => vec![0, 1, 2],
                        };
                        for peer in asked.into_iter().filter(|&peer| !away[peer]) {
                            let mut answer = serve(&peers[peer], &chain, request).unwrap();
                            if let (Some(Message::Status(status)), true) = (&answer, is_validator) {
                                let head = &blocks[published - 1].header;
                                let best = Best { justified: Some(quorum(&chain, head.link())), ..Best::clone(&status.best) };
                                let standing = if published == blocks.len() { Standing::Stalled(head.round) } else { Standing::Moving };
                                answer = Some(Message::Status(PeerStatus { run: 0, best: best.into(), standing, ..status.clone() }));
                            }
                            if let Request::Challenges(asked) = request {
                                answer = Some(Message::Trail(Trail { challenge: asked[0], legs: Vec::new() }));
                            }
                            let is_for_body = matches!(request, Request::Pieces { source, .. }
                                if matches!(source, tessel_replica::Source::Shards { .. } | tessel_replica::Source::Bodies));
                            let answers = match answer.filter(|_| !(deaf_to_bodies && is_for_body)) {
                                Some(Message::Pieces(pieces)) if is_validator => {
                                    pieces.into_iter().map(|it| Message::Pieces(vec![it])).collect()
                                }
                                answer => Vec::from_iter(answer),
                            };
                            for message in answers {
                                let input = Input::Message { from: ValidatorId(peer as u16), message: message.into() };
                                agenda.entry(now + 20 + delay(rng, 300)).or_default().push(Due::Input(input));
                            }
                        }
                    }
                    _ => {}
                }
            }
            Ok(())
        });
        if let Err(error) = outcome {
            assert!(matches!(error, StoreError::Io(_)), "{error}: {case}");
            life = None;
            continue;
        }
        let status = replica.status();
        heard.has_answered |= status.phase.refusal().is_none();
        assert!(is_validator || !heard.has_answered || status.height.0 > length, "from the past: {case}");
        let has = |store: &Store, block: &Block| store.has_body(&block.header.checkpoint()).unwrap();
        let is_missed = |block| !has(store, block) && peers.iter().any(|it| has(it, block));
        let has_all_on_offer = || {
            peers.iter().all(|it| it.history_start().unwrap() >= store.history_start().unwrap())
                && !(has_gaps && blocks[..last_final as usize].iter().any(is_missed))
        };
        if !stormy && status.height.0 == last_final && (keep_bodies.is_some() || has_all_on_offer()) {
            let cannot_know =
                blocks.len() == length as usize && status.wait.is_none() && heard.bears_out(&status);
            if status.phase == Phase::Running {
                finished.get_or_insert(now + 100);
            } else if cannot_know && now >= *in_doubt_since.get_or_insert(now) + 12_000 {
                let stamp = (!is_validator).then_some(CHALLENGE);
                blocks.push(block_after(&chain, &blocks[length as usize - 1], now, stamp));
                last_final = length + 1;
            }
        }
        assert!(
            now < calm + 2_000_000,
            "stuck {:?} at {} of {last_final} ({length}), anchored {}, trusts {trusts}: {case}",
            status.phase,
            status.height,
            status.anchored
        );
    }
    disk.1.store(u32::MAX, Relaxed);
    let store = Store::small(disk.0.clone(), chain.id()).unwrap();
    let state = store.load_state(&chain, || Ok(genesis.clone())).expect(&case);
    let start = store.history_start().unwrap().0;
    for height in 1..=last_final {
        let block = &blocks[height as usize - 1];
        let is_owed = kept.contains(&height) && keep_bodies.is_none_or(|keep| height + keep > last_final);
        if is_owed || height >= start {
            assert_eq!(store.body(&block.header.checkpoint()).unwrap().as_ref(), Some(&block.body), "{case}");
        }
        for id in block.executed.transfers.ids().iter().filter(|_| height >= start) {
            assert!(store.locate(id).unwrap().contains(&Height(height)), "{case}");
            assert!(store.transfers(Height(height), &state).unwrap().is_some(), "{case}");
        }
    }
    *seen.entry("from a checkpoint").or_default() += u32::from(settings.checkpoint.is_some());
    *seen.entry("runs").or_default() += 1;
}

#[test]
fn it_is_level_and_running_once_the_storm_is_over() {
    run_seeds([false, false]);
}

#[test]
fn an_archive_among_peers_that_prune_ends_with_every_body_that_any_of_them_has() {
    run_seeds([true, false]);
}

/// B10.
#[test]
fn so_it_does_if_they_have_gaps_of_their_own() {
    run_seeds([true, true]);
}

fn run_seeds(kind: [bool; 2]) {
    let number = |name, or| std::env::var(name).map_or(or, |it| it.parse().unwrap());
    let (first, mut seen, mut failed) = (number("FIRST_SEED", 0), BTreeMap::new(), Vec::new());
    for seed in first..first + number("SEEDS", 50) {
        let run = std::panic::AssertUnwindSafe(|| run(seed, number("LONG", 0) == 1, kind, &mut seen));
        failed.extend(std::panic::catch_unwind(run).err().map(|_| seed));
    }
    println!("{seen:?}");
    assert_eq!(failed, [0; 0]);
}
