//! What lies between a node and the others. All of it can be cut, one way at a time.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tessel_node::remote::{Door, NodeKey, Response};
use tessel_protocol::Statement;
use tessel_signer::remote::{Call, Order, Reply};
use tessel_signer::{Answer, Request};

#[derive(Default)]
pub struct Cuts {
    pub calls: AtomicBool,
    pub replies: AtomicBool,
    pub to_peers: AtomicBool,
    pub from_peers: AtomicBool,
    /// Each errand takes `SLOW_MS` longer.
    pub is_slow: AtomicBool,
    /// Each datagram takes `FAR` longer.
    pub is_far: AtomicBool,
}

pub const SLOW_MS: u32 = 40;
const FAR: Duration = Duration::from_millis(600);

impl Cuts {
    pub fn mend(&self) {
        [&self.calls, &self.replies, &self.to_peers, &self.from_peers]
            .iter()
            .for_each(|it| it.store(false, SeqCst));
    }
}

/// A signature on a vote or a proposal, as it left the signer.
#[derive(Clone)]
pub struct Signed {
    pub at: Instant,
    pub node: usize,
    pub epoch: u32,
    pub statement: Statement,
    pub answer: Answer,
}

pub type Tape = Arc<Mutex<Vec<Signed>>>;

/// Stands between a node and its signer with the keys of both, and notes every signature, even if the reply is then lost.
pub fn tap(
    door: Door,
    key: NodeKey,
    signer: SocketAddr,
    node: usize,
    cuts: Arc<Cuts>,
    tape: Tape,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass_on = Arc::new(move |socket| -> anyhow::Result<()> {
        let (mut far, mut near) = (key.dial(&signer.to_string())?, door.accept(socket)?);
        loop {
            let call: Call = near.receive()?;
            if cuts.calls.load(SeqCst) {
                continue;
            }
            if matches!(call, Call::Errand(_)) && cuts.is_slow.load(SeqCst) {
                thread::sleep(Duration::from_millis(SLOW_MS.into()));
            }
            let response: Response = far.send(&call).and_then(|()| far.receive())?;
            if let (Call::Errand(errand), Reply::Served(served)) = (call, &response.reply)
                && let (Some(statement), Ok(answer)) = (statement(&errand.order), served.answer.clone())
            {
                tape.lock().unwrap().push(Signed {
                    at: Instant::now(),
                    node,
                    epoch: served.epoch.number,
                    statement,
                    answer,
                });
            }
            if !cuts.replies.load(SeqCst) {
                near.send(&response)?;
            }
        }
    });
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let pass_on = Arc::clone(&pass_on);
            thread::spawn(move || pass_on(socket));
        }
    });
    address
}

fn statement(order: &Order) -> Option<Statement> {
    match *order {
        Order::Ask(Request::SignVote(vote)) => Some(Statement::Vote(vote)),
        Order::Ask(Request::SignProposal(block)) => Some(Statement::Proposal(block)),
        _ => None,
    }
}

/// Returns an address whose datagrams go on to `to`.
pub fn relay(to: SocketAddr, cuts: &Arc<Cuts>, cut: fn(&Cuts) -> &AtomicBool) -> SocketAddr {
    let (socket, cuts) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Arc::clone(cuts));
    let address = socket.local_addr().unwrap();
    let ((hold, held), late) = (mpsc::channel::<(Instant, Vec<u8>)>(), socket.try_clone().unwrap());
    thread::spawn(move || {
        for (due, datagram) in held {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            _ = late.send_to(&datagram, to);
        }
    });
    thread::spawn(move || {
        let mut datagram = [0; 2_048];
        while let Ok(length) = socket.recv(&mut datagram) {
            if cuts.is_far.load(SeqCst) {
                _ = hold.send((Instant::now() + FAR, datagram[..length].into()));
            } else if !cut(&cuts).load(SeqCst) {
                _ = socket.send_to(&datagram[..length], to);
            }
        }
    });
    address
}
