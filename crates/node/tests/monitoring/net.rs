//! A devnet of whole nodes in this process, and the things that can go wrong with it.

use std::net::UdpSocket;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tessel_client::{Client, Verifier};
use tessel_network::directory::{Directory, Effect, TICK};
use tessel_network::transport::{Datagram, Setup, Transport, UdpWire, Wire};
use tessel_network::{Release, Versions};
use tessel_node::devnet::{Devnet, Plan, free_addresses};
use tessel_node::{Config, Hooks, Node};
use tessel_protocol::{Certificate, Evidence, Height, Offence, SignedTransfer, Signers, Slot, Statement};
use tessel_protocol::{SigningKey, Transfer, ValidatorId, Wallet, fixture};
use tessel_store::Store;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub struct Net {
    pub name: &'static str,
    devnet: Devnet,
    pub configs: Vec<Config>,
    /// How long a datagram takes.
    pub delay: Duration,
    nodes: Vec<Option<(Node, Arc<AtomicBool>)>>,
}

struct Link {
    queue: mpsc::Sender<(Instant, Vec<Datagram>)>,
    is_muted: Arc<AtomicBool>,
}

impl Wire for Link {
    fn send(&mut self, batch: Vec<Datagram>) {
        if !self.is_muted.load(Relaxed) {
            _ = self.queue.send((Instant::now(), batch));
        }
    }
}

impl Net {
    pub fn found(folder: &Path, name: &'static str, validators: u16, slot: Duration) -> Self {
        let (start, slot_ms) = (tessel_node::now(), slot.as_millis() as u32);
        let plan = Plan {
            seed: rand::random(),
            validators,
            wallets: 10,
            start,
            slot_ms,
            parameters: tessel_protocol::fixture::PARAMETERS,
        };
        let devnet = Devnet::derive(plan).unwrap();
        let configs = devnet.write_local(&folder.join(name)).unwrap();
        Self { name, devnet, configs, delay: Duration::ZERO, nodes: Vec::new() }
    }

    /// Adds a follower of the first validator.
    pub fn with_follower(mut self, folder: &Path) -> Self {
        let (folder, upstream) = (folder.join(self.name), format!("http://{}", self.configs[0].http));
        let config = Config::follower(&folder, vec![upstream], free_addresses(1).unwrap()[0]);
        self.configs.push(config.write(&folder.join("follower")).unwrap());
        self
    }

    pub fn with_short_eras(mut self) -> Self {
        self.configs.iter_mut().for_each(|config| config.era_blocks = std::num::NonZeroU32::new(4));
        self
    }

    /// Serves the first validator's metrics, but with this value for the series that begin so. Returns the address.
    pub async fn altered(&self, series: &'static str, value: u32) -> String {
        let url = format!("http://{}/metrics", self.configs[0].http);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let alter = move |line: &str| match line.rsplit_once(' ') {
            Some((name, _)) if line.starts_with(series) => format!("{name} {value}\n"),
            _ => format!("{line}\n"),
        };
        tokio::spawn(async move {
            let http = tessel_client::http_client().build().unwrap();
            while let Ok((mut stream, _)) = listener.accept().await {
                _ = stream.read(&mut [0; 4_096]).await;
                let text = http.get(&url).send().await.unwrap().text().await.unwrap();
                let head = "HTTP/1.0 200 OK\r\ncontent-type: application/openmetrics-text\r\n\r\n";
                let answer = head.to_owned() + &String::from_iter(text.lines().map(alter));
                _ = stream.write_all(answer.as_bytes()).await;
            }
        });
        address
    }

    pub fn targets(&self) -> impl Iterator<Item = (String, String)> {
        (0..).zip(&self.configs).map(|(number, it)| (format!("{}-{number}", self.name), it.http.to_string()))
    }

    pub fn start(&mut self, numbers: impl IntoIterator<Item = usize>) {
        self.nodes.resize_with(self.configs.len(), || None);
        for number in numbers {
            let (delay, (queue, queued)) = (self.delay, mpsc::channel());
            let link = Link { queue, is_muted: Arc::default() };
            let is_muted = Arc::clone(&link.is_muted);
            let wire = Box::new(move |mut socket: Box<dyn Wire>| -> Box<dyn Wire> {
                thread::spawn(move || {
                    for (sent, batch) in queued {
                        thread::sleep(delay.saturating_sub(sent.elapsed()));
                        socket.send(batch);
                    }
                });
                Box::new(link)
            });
            let node = Node::start(self.configs[number].clone(), Hooks { wire, ..Hooks::default() });
            self.nodes[number] = Some((node.unwrap(), is_muted));
        }
    }

    pub fn stop(&mut self, number: usize) {
        tokio::task::block_in_place(|| self.nodes[number] = None);
    }

    /// It goes on hearing the others, as behind a firewall that is wrong in one direction.
    pub fn mute(&self, number: usize) {
        self.nodes[number].as_ref().unwrap().1.store(true, Relaxed);
    }

    /// Plays a validator whose release speaks another wire. It greets the first validator for as long as the test runs.
    pub fn play_later_release(&self, me: ValidatorId) {
        let (chain, secret) = (&self.devnet.chain, &self.devnet.plan.keys(me).network_secret());
        let udp = |number: usize| self.configs[number].validator.as_ref().unwrap().udp;
        let socket = Arc::new(UdpSocket::bind(udp(me.index())).unwrap());
        let (wire, counters) = (Box::new(UdpWire::new(Arc::clone(&socket))), Arc::default());
        let setup = Setup { chain, me, secret, socket, wire, mbit_s: 1, counters, deliver: Box::new(drop) };
        let transport = Transport::start(setup).unwrap();
        let release = Release { name: "9.0.0".into(), wire: Versions { writes: 9, oldest: 9, newest: 9 } };
        let mut directory = Directory::new(Arc::clone(chain), me, release, None, Instant::now());
        directory.list(ValidatorId(0), udp(0));
        thread::spawn(move || {
            loop {
                directory.tick(Instant::now());
                if let Some((from, note)) = transport.next_note(TICK) {
                    directory.receive(from, &note, Instant::now());
                }
                for effect in directory.take_effects() {
                    if let Effect::Send { to, address, note } = effect {
                        transport.send_note(to, address, &note);
                    }
                }
            }
        });
    }

    pub fn client(&self) -> Client {
        let url = format!("http://{}", self.configs[0].http);
        Client::new(&url, Verifier::new(Arc::clone(&self.devnet.chain))).unwrap()
    }

    pub fn payment(&self, nonce: u64) -> SignedTransfer {
        let (wallet, to, chain) = (Wallet::dev(0), Wallet::dev(1).address(), self.devnet.chain.id());
        let (from, last_valid_slot) = (wallet.address(), Slot(100_000));
        wallet.sign(Transfer { chain, from, to, amount: 5, fee: 1, nonce, last_valid_slot, tag: None })
    }

    /// Evidence that this validator voted twice in a round.
    pub fn double_vote(&self, culprit: ValidatorId) -> Evidence {
        let (chain, key) = (&self.devnet.chain, self.devnet.plan.keys(culprit).vote_key());
        let [first, second] = [0, 1].map(|branch| {
            let vote = fixture::finalize(1, branch);
            let share = key.sign(&chain.message(&Statement::Vote(vote)));
            let signature = chain.scheme().aggregate(&[&share]).unwrap();
            Certificate { vote, signers: Signers::of(chain.size(), [culprit]), signature }
        });
        let mut evidence = Evidence::new(chain);
        evidence.add(&Offence::votes(first, second).verify(chain).unwrap(), chain);
        evidence
    }

    /// Restarts the first validator with the nonces of a final block spoilt, which only the API reads.
    pub fn damage(&mut self, height: Height) {
        self.stop(0);
        Store::open(self.configs[0].data.join("store"), self.devnet.chain.id())
            .unwrap()
            .spoil_nonces(height)
            .unwrap();
        self.start([0]);
    }
}
