//! A devnet whose validators are started and stopped one by one, while the lab's clients pay through all of them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

pub const VALIDATORS: usize = 7;
const PATIENCE: Duration = Duration::from_secs(60);
/// The validator whose blocks are looked at. No drill takes its disk.
const WITNESS: usize = 4;

/// It is killed when dropped.
struct Process(Child);

/// A home folder. The first are the validators', in order.
struct Node {
    home: PathBuf,
    http: String,
    process: Option<Process>,
}

pub struct Network {
    pub folder: PathBuf,
    /// For the commands that are not `node`.
    program: PathBuf,
    nodes: Vec<Node>,
    load: Option<Process>,
    first_height: u64,
}

/// An error counts as "not yet", since a node that is starting does not answer.
pub fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    loop {
        match condition() {
            Ok(true) => return Ok(()),
            last if began.elapsed() > PATIENCE => bail!("waited a minute for {what} ({last:?})"),
            _ => sleep(Duration::from_millis(200)),
        }
    }
}

impl Network {
    /// Returns once all validators run, and the load has begun.
    pub fn found(folder: &Path, program: &Path, lab: &Path, per_second: u32, seconds: usize) -> Result<Self> {
        _ = fs::remove_dir_all(folder);
        let mut devnet = Command::new(program);
        devnet
            .args(["devnet", "--wallets", "20000", "--validators", &VALIDATORS.to_string(), "--dir"])
            .arg(folder);
        let (devnet, mut urls) =
            (Process(devnet.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?), Vec::<String>::new());
        wait_until("the devnet", || {
            urls = serde_json::from_slice(&fs::read(folder.join("nodes.json"))?)?;
            Ok(true)
        })?;
        devnet.stop()?;

        let node = |(number, url): (usize, &String)| Node {
            home: folder.join(format!("validator-{number}")),
            http: url.replace("http://", ""),
            process: None,
        };
        let nodes = urls.iter().enumerate().map(node).collect();
        let mut network =
            Self { folder: folder.into(), program: program.into(), nodes, load: None, first_height: 0 };
        (0..VALIDATORS).try_for_each(|node| network.start(node, program))?;
        (0..VALIDATORS).try_for_each(|node| network.await_vote(node))?;

        let mut load = Command::new(lab);
        load.args(["load", "--per-second", &per_second.to_string(), "--duration-s", &seconds.to_string()]);
        load.args(urls.iter().flat_map(|url| ["--node", url]));
        network.load = Some(Process(load.spawn()?));
        wait_until("the load", || Ok(network.get(WITNESS, "status")?["pending"].as_u64() > Some(0)))?;
        network.first_height = network.number(WITNESS, "height")?;
        Ok(network)
    }

    /// Requires that every transfer was paid, that every slot has a final block, and that nobody is accused.
    pub fn finish(&mut self) -> Result<()> {
        let mut load = self.load.take().context("there is no load")?;
        ensure!(load.0.try_wait()?.is_none(), "the load ended before the drill did");
        ensure!(load.0.wait()?.success(), "not every transfer got its receipt");
        let (beats, mut slots) = (self.number(WITNESS, "blocks_per_slot")?, BTreeSet::new());
        let last_slot = self.number(WITNESS, "slot")? - 1;
        for height in self.first_height..=self.number(WITNESS, "height")? {
            let beat = self.get(WITNESS, &format!("blocks/{height}"))?["finality"]["header"]["beat"].as_u64();
            slots.insert(beat.context("a block has no beat")? / beats);
        }
        let all = *slots.first().context("nothing is final")?..=last_slot;
        let missed = all.clone().filter(|slot| !slots.contains(slot)).count();
        println!("        {missed} of {} slots missed", all.count());
        ensure!(missed == 0, "a slot has no final block");
        ensure!(self.number(WITNESS, "culprits")? == 0, "a validator is convicted");
        Ok(())
    }

    pub fn home(&self, node: usize) -> PathBuf {
        self.nodes[node].home.clone()
    }

    /// A new node with a validator's key, and its address. Clients find it only if it `inherits` the API's port.
    pub fn second_home(&mut self, validator: usize, inherits: bool) -> Result<(usize, String)> {
        let (home, address) =
            (self.folder.join("second-home"), UdpSocket::bind("127.0.0.2:0")?.local_addr()?.to_string());
        let spare = TcpListener::bind("127.0.0.2:0")?.local_addr()?.to_string();
        let http = if inherits { self.nodes[validator].http.clone() } else { spare };
        fs::create_dir(&home)?;
        fs::copy(self.home(validator).join("validator.key"), home.join("validator.key"))?;
        self.nodes.push(Node { home, http: http.clone(), process: None });
        let init = ["init", "--address", &address, "--udp", &address, "--http", &http, "--network"];
        self.ask(&init, self.nodes.len() - 1, &self.folder)?;
        Ok((self.nodes.len() - 1, address))
    }

    /// Runs `tessel WORDS PATH` on a node's home.
    pub fn ask(&self, words: &[&str], node: usize, path: &Path) -> Result<()> {
        crate::shell::run(
            Command::new(&self.program)
                .args(words)
                .arg(path)
                .arg("--home")
                .arg(self.home(node))
                .stdout(Stdio::null()),
        )
    }

    /// Starts a node that must refuse to, and returns what it says.
    pub fn refusal(&mut self, node: usize) -> Result<String> {
        let before = self.log(node)?.len();
        self.start(node, &self.program.clone())?;
        wait_until(&format!("node {node} to refuse to start"), || self.has_failed(node))?;
        let words = self.log(node)?.split_off(before);
        ensure!(!words.contains("started"), "node {node} started before it failed");
        Ok(words)
    }

    pub fn start(&mut self, node: usize, program: &Path) -> Result<()> {
        let log = File::options().append(true).create(true).open(self.home(node).join("drill.log"))?;
        let mut command = Command::new(program);
        command.args(["node", "--supervised", "--home"]).arg(self.home(node));
        self.nodes[node].process =
            Some(Process(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn()?));
        Ok(())
    }

    pub fn stop(&mut self, node: usize) -> Result<()> {
        self.nodes[node].process.take().context("the node is not running")?.stop()
    }

    pub fn restart(&mut self, node: usize, program: &Path) -> Result<()> {
        self.stop(node)?;
        self.start(node, program)?;
        self.await_vote(node)
    }

    pub fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        self.nodes[node].process.as_ref().context("the node is not running")?.signal(signal)
    }

    pub fn has_failed(&mut self, node: usize) -> Result<bool> {
        let process = self.nodes[node].process.as_mut().context("the node is not running")?;
        Ok(process.0.try_wait()?.is_some_and(|status| !status.success()))
    }

    /// Waits until the node signs, and then until a certificate of a later round holds its vote.
    pub fn await_vote(&self, node: usize) -> Result<()> {
        wait_until(&format!("node {node} to run"), || Ok(self.get(node, "status")?["phase"] == "running"))?;
        let (round, me) = (self.number(node, "round")?, self.number(node, "validator")? as usize);
        wait_until(&format!("a vote of node {node}"), || {
            Ok(self.validators(node)?[me]["signed_round"].as_u64() >= Some(round))
        })
    }

    pub fn log(&self, node: usize) -> Result<String> {
        Ok(fs::read_to_string(self.home(node).join("drill.log"))?)
    }

    /// What `tessel status` prints.
    pub fn status(&self, node: usize) -> Result<Value> {
        let url = format!("http://{}", self.nodes[node].http);
        Ok(serde_json::from_slice(
            &Command::new(&self.program).args(["status", "--json", "--node", &url]).output()?.stdout,
        )?)
    }

    pub fn validators(&self, node: usize) -> Result<Vec<Value>> {
        Ok(serde_json::from_value(self.get(node, "validators")?["validators"].take())?)
    }

    fn number(&self, node: usize, field: &str) -> Result<u64> {
        self.get(node, "status")?[field].as_u64().with_context(|| format!("the status has no {field}"))
    }

    fn get(&self, node: usize, path: &str) -> Result<Value> {
        let (mut stream, mut answer) = (TcpStream::connect(&self.nodes[node].http)?, String::new());
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.write_all(format!("GET /v1/{path} HTTP/1.0\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut answer)?;
        Ok(serde_json::from_str(answer.split_once("\r\n\r\n").context("the answer has no body")?.1)?)
    }
}

impl Process {
    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.0.id() as i32), signal)?)
    }

    fn stop(mut self) -> Result<()> {
        self.signal(Signal::SIGTERM)?;
        ensure!(self.0.wait()?.success(), "a process had failed, or did not stop cleanly");
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
