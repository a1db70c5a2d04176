//! One real validator at the genesis of 1,200. Its peers answer its pings and questions, and a row speaks for them otherwise.
//!
//! All that it sends leaves by its real socket, so a broadcast takes as long as the kernel needs on loopback.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::panic::Location;
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tessel_consensus::{Signal, Standing};
use tessel_network::{Datagram, Wire};
use tessel_node::{Hooks, Node, devnet};
use tessel_protocol::{Round, ValidatorId};
use tessel_replica::{Message, PeerStatus, Request};

use crate::history::{History, VALIDATORS};
use crate::peers::Peers;

type Heard = Vec<(Instant, Message)>;

pub struct StandIns {
    pub peers: Arc<Peers>,
    heard: Arc<Mutex<Heard>>,
    node: Node,
    _kept: (Vec<UdpSocket>, tempfile::TempDir),
}

struct Tee(Box<dyn Wire>, mpsc::Sender<(Instant, Vec<Datagram>)>);

impl Wire for Tee {
    fn send(&mut self, batch: Vec<Datagram>) {
        self.0.send(batch.clone());
        _ = self.1.send((Instant::now(), batch));
    }
}

impl StandIns {
    pub fn around(history: &History, real: ValidatorId) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
        // Nobody reads them, since the stand-ins have a copy of what is sent.
        let sinks = Vec::from_iter((0..VALIDATORS).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
        let address = devnet::free_addresses(1).unwrap()[0];
        let listed = |id: u16| sinks[usize::from(id)].local_addr().unwrap().to_string();
        history.net.write_shared(folder.path(), &Vec::from_iter((0..VALIDATORS).map(listed))).unwrap();
        let home = devnet::home(folder.path(), real);
        let config = history.net.write_home(&home, real, &devnet::config(address, address)).unwrap();
        let (peers, heard) = (Peers::new(history, real, address), Arc::<Mutex<Heard>>::default());
        let ((tee, sent), (players, notes)) = (mpsc::channel(), (Arc::clone(&peers), Arc::clone(&heard)));
        let hooks = Hooks { wire: Box::new(|socket| Box::new(Tee(socket, tee))), ..Hooks::default() };
        thread::spawn(move || {
            for (at, batch) in sent {
                for mut datagram in batch {
                    let Some(message) = players.open(&mut datagram).1 else { continue };
                    answer(&message).iter().for_each(|answer| _ = players.send(datagram.to.0, answer));
                    notes.lock().push((at, message));
                }
            }
        });
        Self { peers, heard, node: Node::start(config, hooks).unwrap(), _kept: (sinks, folder) }
    }

    /// When the first and the last such message left, once there are `least`. `None` if that takes over ten seconds.
    #[track_caller]
    pub fn await_sent(&self, least: usize, is_awaited: impl Fn(&Message) -> bool) -> Option<[Instant; 2]> {
        let found = (0..500).find_map(|_| {
            sleep(Duration::from_millis(20));
            let times =
                Vec::from_iter(self.heard.lock().iter().filter(|it| is_awaited(&it.1)).map(|it| it.0));
            (times.len() >= least).then(|| [times[0], times[times.len() - 1]])
        });
        if found.is_none() {
            let (status, heard) = (self.node.handle().status(), self.heard.lock());
            let (place, phase, round, sent) = (Location::caller(), status.phase, status.round, heard.len());
            println!(
                "  waited in vain at {place}: the node is {phase:?} in round {round}, and has sent {sent} messages"
            );
            let sent = heard.iter().map(|it| format!("{:?}", it.1).chars().take(28).collect::<String>());
            BTreeSet::from_iter(sent).iter().for_each(|message| println!("    {message}"));
        }
        found
    }

    pub fn forget(&self) {
        self.heard.lock().clear();
    }
}

pub fn signal(signal: Signal) -> Message {
    Message::Signal { signal, best: None }
}

fn answer(message: &Message) -> Option<Message> {
    match *message {
        Message::Signal { signal: Signal::Ping(sent) | Signal::Ready { sent: Some(sent) }, .. } => {
            Some(signal(Signal::Pong { sent, leads_from: Some(Round(0)) }))
        }
        Message::Ask(Request::Status { nonce }) => Some(Message::Status(PeerStatus {
            run: 0,
            nonce,
            best: Arc::default(),
            standing: Standing::Stalled(Round(0)),
            askers_vote: None,
            charges: 0,
            culprits: 0,
            halted: false,
            time: tessel_node::now(),
        })),
        _ => None,
    }
}
