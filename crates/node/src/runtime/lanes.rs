//! Runs the lanes' machine, apart from the thread that votes.
//!
//! Thousands of shards come in a second, and waking a thread for each would cost more than reading it. So the receiving
//! thread and the checkers run the machine themselves, on their own inputs and on any that wait. Whoever finds it busy
//! leaves its input and goes on, so no thread waits for another. The `lanes` thread serves the timers and the core.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tessel_lanes::{Input, Output, Shard};
use tessel_network::transport::{Delivery, Sender};
use tessel_protocol::{Time, ValidatorId, encode};
use tessel_replica::Message;

use super::CoreInbox;
use super::shares::Shares;
use super::workers::Spawn;

/// Dropping it stops the thread.
pub(super) struct LaneThread {
    pub lanes: Arc<Lanes>,
    thread: Option<JoinHandle<()>>,
}

pub(super) struct Lanes {
    machine: Mutex<tessel_lanes::Lanes>,
    waiting: Mutex<Waiting>,
    shares: Mutex<Shares>,
    woken: Condvar,
    transport: OnceLock<Sender>,
    core: Arc<CoreInbox>,
    spawn: Spawn,
    began: Instant,
}

#[derive(Default)]
struct Waiting {
    inputs: VecDeque<Input>,
    /// The machine's deadline, and until when the thread sleeps.
    due: Option<Time>,
    alarm: Option<Time>,
    is_called: bool,
    is_closed: bool,
}

impl LaneThread {
    pub fn start(core: Arc<CoreInbox>, spawn: Spawn) -> std::io::Result<Self> {
        let lanes = Arc::new(Lanes {
            machine: Mutex::new(tessel_lanes::Lanes::new(rand::random())),
            waiting: Mutex::default(),
            shares: Mutex::new(Shares::new(Instant::now())),
            woken: Condvar::new(),
            transport: OnceLock::new(),
            began: Instant::now(),
            core,
            spawn,
        });
        let served = Arc::clone(&lanes);
        let thread = thread::Builder::new().name("lanes".into()).spawn(move || served.serve())?;
        Ok(Self { lanes, thread: Some(thread) })
    }
}

impl Drop for LaneThread {
    fn drop(&mut self) {
        self.lanes.waiting.lock().is_closed = true;
        self.lanes.woken.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Lanes {
    pub fn send_by(&self, transport: Sender) {
        _ = self.transport.set(transport);
    }

    /// For the core, which must not be drawn into this work.
    pub fn post(&self, input: Input) {
        if let (Input::View(view), Some(transport)) = (&input, self.transport.get()) {
            // A leader's block has only the batches that it has read.
            transport.set_eager(view.as_ref().is_some_and(|view| view.is_leading));
        }
        self.queue(vec![input]);
        self.waiting.lock().is_called = true;
        self.woken.notify_one();
    }

    /// For the receiving thread, which has been handed a block that may wait for the shards in its sockets.
    pub fn read_shards(&self) {
        self.transport.get().into_iter().for_each(Sender::end_rest);
    }

    /// Handles what is for the lanes among these, and says how many found no room.
    pub fn receive(self: &Arc<Self>, deliveries: &[Delivery]) -> usize {
        let open = |Delivery { from, message: bytes, .. }: &Delivery| {
            let message: tessel_lanes::Message = borsh::from_slice(Message::for_lanes(bytes)?).ok()?;
            (bytes.len() <= message.most_bytes()).then_some(Input::Message { from: *from, message })
        };
        let unread = self.queue(deliveries.iter().filter_map(open).collect());
        self.drive();
        unread
    }

    /// Leaves out the messages that are beyond their senders' shares, and says how many those were.
    fn queue(&self, mut inputs: Vec<Input>) -> usize {
        let (mut shares, now) = (self.shares.lock(), Instant::now());
        let unread = inputs
            .extract_if(.., |it| sender(it).is_some_and(|(from, weight)| !shares.admit(from, weight, now)))
            .count();
        drop(shares);
        self.waiting.lock().inputs.extend(inputs);
        unread
    }

    fn now(&self) -> Time {
        Time(self.began.elapsed().as_millis() as u64)
    }

    fn serve(self: &Arc<Self>) {
        loop {
            let mut waiting = self.waiting.lock();
            while !std::mem::take(&mut waiting.is_called) {
                waiting.alarm = waiting.due;
                match waiting.due {
                    _ if waiting.is_closed => return,
                    Some(due) if due <= self.now() => {
                        (waiting.due, waiting.is_called) = (None, true);
                        waiting.inputs.push_back(Input::Tick);
                    }
                    Some(due) => {
                        _ = self.woken.wait_until(&mut waiting, self.began + Duration::from_millis(due.0))
                    }
                    None => self.woken.wait(&mut waiting),
                }
            }
            drop(waiting);
            self.drive();
        }
    }

    /// Whoever holds the machine looks at the inputs again after letting go of it, so none is left waiting.
    fn drive(self: &Arc<Self>) {
        while !self.waiting.lock().inputs.is_empty()
            && let Some(mut machine) = self.machine.try_lock()
        {
            let inputs = std::mem::take(&mut self.waiting.lock().inputs);
            let outputs = self.handle(&mut machine, inputs);
            outputs.into_iter().for_each(|output| self.carry_out(output));
            let mut waiting = self.waiting.lock();
            waiting.due = machine.deadline();
            if waiting.due.is_some_and(|due| waiting.alarm.is_none_or(|alarm| due < alarm)) {
                waiting.alarm = waiting.due;
                self.woken.notify_one();
            }
        }
    }

    /// Charges each message's sender for it, and for an even part of what was done for all together.
    fn handle(&self, machine: &mut tessel_lanes::Lanes, inputs: VecDeque<Input>) -> Vec<Output> {
        let (now, began, mut outputs) = (self.now(), Instant::now(), Vec::new());
        machine.foresee(&inputs);
        let mut since = Instant::now();
        let even_part = (since - began) / inputs.len().max(1) as u32;
        for input in inputs {
            let from = sender(&input);
            if let (Input::View(_), Some(transport)) = (&input, self.transport.get()) {
                machine.set_mtu(transport.usual_mtu());
            }
            machine.handle(now, input, &mut outputs);
            let before = std::mem::replace(&mut since, Instant::now());
            from.into_iter().for_each(|(from, weight)| {
                self.shares.lock().charge(from, weight, since - before + even_part)
            });
        }
        outputs
    }

    fn carry_out(self: &Arc<Self>, output: Output) {
        match output {
            Output::Send { to, message } => {
                if let Some(transport) = self.transport.get() {
                    let (priority, purpose) = (message.priority(), message.purpose());
                    // A deal must be passed on, and a block may wait for a repair.
                    let can_wait = matches!(message, tessel_lanes::Message::Shard(_));
                    transport.send(to, priority, purpose, encode(&Message::Lane(message)).into(), can_wait);
                }
            }
            Output::Work(job) => {
                let lanes = Arc::downgrade(self);
                (self.spawn)(
                    job.is_packing(),
                    Box::new(move || {
                        let done = job.run();
                        if let Some(lanes) = lanes.upgrade() {
                            lanes.waiting.lock().inputs.push_back(Input::Done(done));
                            lanes.drive();
                        }
                    }),
                );
            }
            Output::Report(report) => self.core.push_own(tessel_replica::Input::Lanes(report)),
        }
    }
}

/// A message's sender, and how many messages it counts for.
fn sender(input: &Input) -> Option<(ValidatorId, u64)> {
    let Input::Message { from, message } = input else { return None };
    Some((*from, message.shard().map_or(1, Shard::weight) as u64))
}
