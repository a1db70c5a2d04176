//! The places at which a test can stand between a node and the world.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::SystemTime;

use tessel_network::Wire;
use tessel_protocol::{Chain, Time};
use tessel_replica::{Done, Input, Job, Machine};
use tessel_store::Store;

use super::CoreInbox;
use crate::handle::{Counter, Handle};

pub type Clock = Arc<dyn Fn() -> Time + Send + Sync>;
pub type LookUp = Arc<dyn Fn(&str) -> Vec<SocketAddr> + Send + Sync>;
pub type WrapMachine = Box<dyn FnOnce(Box<dyn Machine>, &Arc<Chain>, &Store) -> Box<dyn Machine> + Send>;
pub type WrapJob = Box<dyn Fn(Job) -> Box<dyn FnOnce() -> Done + Send> + Send>;
pub type WrapWire = Box<dyn FnOnce(Box<dyn Wire>) -> Box<dyn Wire> + Send>;

/// The default changes nothing, and is all that the `tessel` program uses.
pub struct Hooks {
    /// The time by which slots are counted.
    pub clock: Clock,
    /// Wraps the replica, and may read its store.
    pub machine: WrapMachine,
    /// Otherwise the lanes run inside the replica, where that wrapper sees their messages.
    pub are_lanes_apart: bool,
    /// Wraps the socket that sealed datagrams leave by. It is called on the sending thread.
    pub wire: WrapWire,
    /// The addresses of a peer's name. Their ports are ignored.
    pub look_up: LookUp,
    /// Gives what a worker runs for a job. It is called as the job is queued.
    pub job: WrapJob,
    /// Is called once the node runs.
    pub started: Box<dyn FnOnce(Vitals) + Send>,
}

/// What a test can measure a running node by.
pub struct Vitals(pub(super) Handle, pub(super) Arc<CoreInbox>);

impl Vitals {
    pub fn counters(&self) -> Vec<Counter> {
        self.0.counters()
    }

    /// Queues an input as a client's, and says whether there was room.
    pub fn submit(&self, input: Input) -> bool {
        self.1.push_client(input)
    }
}

impl Default for Hooks {
    fn default() -> Self {
        Self {
            clock: Arc::new(now),
            machine: Box::new(|machine, _, _| machine),
            are_lanes_apart: true,
            wire: Box::new(|wire| wire),
            look_up: Arc::new(|host| (host, 0).to_socket_addrs().into_iter().flatten().collect()),
            job: Box::new(|job| Box::new(|| job.run())),
            started: Box::new(drop),
        }
    }
}

/// The system's clock.
pub fn now() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64))
}
