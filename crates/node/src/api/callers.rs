//! Each client's share of the connections, the waiting room and the request rate.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::{Limits, Rejection, lock};
use crate::cpu::cpu_time;

/// How far a client may run ahead of its rate.
const BURST_TIME: Duration = Duration::from_secs(4);
const BYTES_PER_POINT: usize = 4_000;
const WORK_PER_POINT: Duration = Duration::from_micros(50);
/// Beyond this limit, clients without a connection are forgotten, debts and all.
const REMEMBERED_CLIENTS: usize = 16_384;

/// A count with a ceiling.
struct Quota {
    used: AtomicUsize,
    most: usize,
}

impl Quota {
    fn new(most: usize) -> Self {
        Self { used: AtomicUsize::new(0), most }
    }

    fn take(&self) -> bool {
        self.used.try_update(Relaxed, Relaxed, |used| (used < self.most).then_some(used + 1)).is_ok()
    }

    fn give_back(&self) {
        self.used.fetch_sub(1, Relaxed);
    }
}

/// One client's quota, within everyone's.
struct Share {
    own: Quota,
    all: Arc<Quota>,
}

impl Share {
    fn take(&self) -> bool {
        if !self.own.take() {
            return false;
        }
        let taken = self.all.take();
        if !taken {
            self.own.give_back();
        }
        taken
    }

    fn give_back(&self) {
        self.own.give_back();
        self.all.give_back();
    }
}

pub struct Callers {
    limits: Limits,
    known: Mutex<HashMap<IpAddr, Arc<Caller>>>,
    connections: Arc<Quota>,
    waiting: Arc<Quota>,
}

pub struct Caller {
    connections: Share,
    waiting: Share,
    point: Duration,
    /// When all that this client has spent will have been earned back.
    solvent_at: Mutex<Instant>,
}

/// An open connection, counted until it is dropped.
pub struct Connection(Arc<Caller>);

/// Room for one transfer, from its arrival until its answer has gone to the socket.
pub struct Permit(Arc<Caller>);

impl Callers {
    pub fn new(limits: &Limits) -> Self {
        Self {
            limits: limits.clone(),
            known: Mutex::default(),
            connections: Arc::new(Quota::new(limits.connections)),
            waiting: Arc::new(Quota::new(limits.waiting)),
        }
    }

    /// `None` if there is no room for another connection from this address.
    pub fn connect(&self, address: IpAddr) -> Option<Connection> {
        let mut known = lock(&self.known);
        if known.len() >= REMEMBERED_CLIENTS + self.limits.connections {
            known.retain(|_, caller| caller.connections.own.used.load(Relaxed) > 0);
        }
        let caller = known.entry(client_of(address)).or_insert_with(|| Arc::new(self.newcomer()));
        caller.connections.take().then(|| Connection(Arc::clone(caller)))
    }

    pub fn connections(&self) -> usize {
        self.connections.used.load(Relaxed)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.used.load(Relaxed)
    }

    fn newcomer(&self) -> Caller {
        let share = |most, all| Share { own: Quota::new(most), all: Arc::clone(all) };
        Caller {
            connections: share(self.limits.connections_per_client, &self.connections),
            waiting: share(self.limits.waiting_per_client, &self.waiting),
            point: Duration::from_secs(1) / self.limits.points_per_second.get(),
            solvent_at: Mutex::new(Instant::now()),
        }
    }
}

/// One subscriber commonly holds a whole IPv6 /64.
fn client_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Caller {
    /// Spends points, unless the client is already over its rate.
    pub fn spend(&self, points: u32) -> Result<(), Rejection> {
        if !self.overdraft().is_zero() {
            return Err(Rejection::RateLimited);
        }
        self.charge(points);
        Ok(())
    }

    /// Charges for a large answer, whose size was not known beforehand.
    pub fn charge_bytes(&self, bytes: usize) {
        self.charge((bytes / BYTES_PER_POINT).try_into().unwrap_or(u32::MAX));
    }

    /// Runs `work`, and charges for the processor time that it took.
    pub fn pay_for<T>(&self, work: impl FnOnce() -> T) -> T {
        let (before, result) = (cpu_time(), work());
        self.charge(cpu_time().saturating_sub(before).div_duration_f32(WORK_PER_POINT) as u32);
        result
    }

    pub fn charge(&self, points: u32) {
        let mut solvent_at = lock(&self.solvent_at);
        *solvent_at = Instant::now().max(*solvent_at) + self.point * points;
    }

    /// Slows a stream down to the client's rate. False if `most` was not long enough for that.
    pub async fn pause(&self, most: Duration) -> bool {
        let overdraft = self.overdraft();
        if !overdraft.is_zero() {
            tokio::time::sleep(overdraft.min(most)).await;
        }
        overdraft <= most
    }

    /// How long until the client is within its rate again.
    fn overdraft(&self) -> Duration {
        lock(&self.solvent_at).saturating_duration_since(Instant::now() + BURST_TIME)
    }

    pub fn permit(self: &Arc<Self>) -> Result<Permit, Rejection> {
        let permit = self.waiting.take().then(|| Permit(Arc::clone(self)));
        permit.ok_or(Rejection::Busy("too many transfers are being waited on"))
    }
}

impl Connection {
    pub fn caller(&self) -> &Arc<Caller> {
        &self.0
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.connections.give_back();
    }
}

impl Permit {
    pub fn caller(&self) -> &Arc<Caller> {
        &self.0
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.waiting.give_back();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn a_client_cannot_take_more_than_its_share() {
        let callers =
            Callers::new(&Limits { connections: 3, connections_per_client: 2, ..Limits::default() });
        let first = callers.connect(address("2001:db8::1")).unwrap();
        let _second = callers.connect(address("2001:db8::2")).unwrap();
        assert!(callers.connect(address("2001:db8::3")).is_none(), "one /64 is one client");
        let _third = callers.connect(address("192.0.2.1")).unwrap();
        assert!(callers.connect(address("192.0.2.2")).is_none(), "the node is full");
        drop(first);
        assert!(callers.connect(address("192.0.2.2")).is_some());
    }

    #[test]
    fn a_debt_outlives_its_connection() {
        let callers = Callers::new(&Limits::default());
        callers.connect(address("192.0.2.1")).unwrap().caller().charge(u32::MAX);
        assert!(callers.connect(address("::ffff:192.0.2.1")).unwrap().caller().spend(1).is_err());
        assert!(callers.connect(address("192.0.2.2")).unwrap().caller().spend(1).is_ok());
    }
}
