//! Something between a command and a node: a provider's gateway, a company's proxy, or a link that fails.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use tessel_client::Problem;

use crate::devnet;
use crate::shell::{Background, Shell, until};

/// What becomes of the transfers that are submitted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Transfers {
    #[default]
    Passed,
    Lost,
    /// The node gets them, and the client never hears of it.
    Unanswered,
    /// The node's first word is the receipt, as when it is slow to speak.
    AnsweredOncePaid,
}

#[derive(Default)]
pub struct State {
    pub node: String,
    pub transfers: Transfers,
    /// Whether the node is to seem to have lost the blocks that show what took a nonce.
    pub is_pruned: bool,
    /// Whether it is to refuse the followers' route.
    pub hides_bodies: bool,
    /// What it says to the next requests on that route. After an empty one it only hangs up.
    pub body_failures: Vec<&'static str>,
    /// The codes with which the next transfers are refused, as by a node that lags.
    pub refusals: Vec<&'static str>,
    /// So many of the next questions about an account or a transfer are refused, as by a node that is catching up.
    pub lagging_answers: usize,
    /// Whether it is to refuse `prefix`, as the nodes of bf61214a do.
    pub is_of_old: bool,
    /// A path, and what is answered there in the node's place.
    pub old_answer: Option<(String, String)>,
    /// Whether it is to say of each account that it was never paid.
    pub denies_accounts: bool,
    /// Whether it is to say of each order that it is not paid.
    pub denies_orders: bool,
    /// Paths, and for how long the answers there and below are held back.
    pub held: (Vec<String>, Duration),
    /// A request is lost if it makes `heads` this long.
    pub lost_request: usize,
    /// So many of the next requests are turned away for two seconds, as by a proxy with a limit.
    pub too_many: usize,
    /// Each request's head, as it came.
    pub heads: Vec<String>,
}

pub struct Gateway {
    pub url: String,
    state: Arc<Mutex<State>>,
}

impl Gateway {
    /// Whatever comes before `/v1/` in a request's target is left out, and so is a query's `token`.
    pub fn to(node: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = Arc::new(Mutex::new(State { node: node.into(), ..State::default() }));
        let shared = Arc::clone(&state);
        thread::spawn(move || listener.incoming().flatten().for_each(|client| _ = relay(client, &shared)));
        Self { url, state }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

/// A devnet of one validator, and a gateway to it.
pub struct Scene {
    _devnet: Background,
    pub shell: Shell,
    pub gateway: Gateway,
    pub node: String,
}

impl Scene {
    pub fn with_wallets(wallets: u32) -> Self {
        Self::on_devnet(&format!("--wallets {wallets} --slot-ms 400"))
    }

    pub fn on_devnet(options: &str) -> Self {
        let shell = Shell::new();
        let (_devnet, mut nodes) = devnet::start(&shell, &format!("--validators 1 {options}"));
        let node = nodes.remove(0);
        Self { _devnet, shell, gateway: Gateway::to(&node), node }
    }

    /// Kills a command once it has posted transfers to `path`, and they are lost or paid.
    pub fn kill_once_sent(&self, transfers: Transfers, line: &str, path: &str, is_paid: impl Fn() -> bool) {
        self.gateway.state().transfers = transfers;
        self.gateway.state().heads.clear();
        let (mut command, post) = (self.shell.start(line), format!("POST {path}"));
        command.wait_until(|| self.gateway.state().heads.iter().any(|it| it.starts_with(&post)));
        until(|| transfers == Transfers::Lost || is_paid());
        command.stop(Signal::SIGKILL);
    }
}

/// Requests are taken in one at a time, so once one is answered, all earlier ones have met their fate.
fn relay(mut client: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(client.try_clone()?);
    let head =
        Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length =
        head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap_or(0);
    let mut body = vec![0; length];
    reader.read_exact(&mut body)?;
    let Some((method, target)) = head.first().and_then(|line| line.split_once(' ')) else { return Ok(()) };
    let target = target.trim_end_matches(" HTTP/1.1");
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let path = &path[path.find("/v1/").unwrap_or(0)..];
    let query = Vec::from_iter(query.split('&').filter(|it| !it.starts_with("token="))).join("&");
    let query = if state.lock().unwrap().is_of_old { query.replace("prefix", "unknown") } else { query };
    let (node, transfers) = {
        let mut state = state.lock().unwrap();
        state.heads.push(head.join("\n"));
        if state.heads.len() == state.lost_request {
            return Ok(());
        }
        if let Some(left) = state.too_many.checked_sub(1) {
            state.too_many = left;
            return write!(
                client,
                "HTTP/1.1 429 Too Many Requests\r\nretry-after: 2\r\nconnection: close\r\n\r\n"
            );
        }
        (
            state.node.clone(),
            if ["/v1/transfers", "/v1/transfers/batch"].contains(&path) {
                state.transfers
            } else {
                Transfers::Passed
            },
        )
    };
    if transfers == Transfers::Lost {
        return Ok(());
    }
    if path == "/v1/transfers"
        && let Some(code) = state.lock().unwrap().refusals.pop()
    {
        let problem = serde_json::json!(Problem::new(code, "it lags", false));
        return write!(client, "HTTP/1.1 409 Conflict\r\nconnection: close\r\n\r\n{problem}");
    }
    if method == "GET" && ["/v1/accounts/", "/v1/transfers/"].iter().any(|it| path.starts_with(it)) {
        let left = &mut state.lock().unwrap().lagging_answers;
        if *left > 0 {
            *left -= 1;
            let problem = serde_json::json!(Problem::new("catching_up", "it is catching up", true));
            return write!(client, "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n\r\n{problem}");
        }
    }
    let denies_order = path.contains("/orders/") && state.lock().unwrap().denies_orders;
    if denies_order || path.starts_with("/v1/accounts/") && state.lock().unwrap().denies_accounts {
        let problem = serde_json::json!(Problem::new("not_found", "there is none", false));
        return write!(client, "HTTP/1.1 404 Not Found\r\nconnection: close\r\n\r\n{problem}");
    }
    if path == "/v1/failures" && state.lock().unwrap().is_pruned {
        let problem = serde_json::json!(Problem::new("history_unavailable", "that block is pruned", true));
        return write!(client, "HTTP/1.1 410 Gone\r\nconnection: close\r\n\r\n{problem}");
    }
    if path == "/v1/sync" && state.lock().unwrap().hides_bodies {
        return write!(client, "HTTP/1.1 403 Forbidden\r\nconnection: close\r\n\r\n");
    }
    if path == "/v1/sync"
        && let Some(head) = state.lock().unwrap().body_failures.pop()
    {
        return write!(client, "{head}");
    }
    if let Some((_, answer)) = state.lock().unwrap().old_answer.as_ref().filter(|(at, _)| at == path) {
        return write!(client, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{answer}");
    }
    let query = if transfers == Transfers::AnsweredOncePaid { "wait_ms=20000".into() } else { query };
    let mut node = TcpStream::connect(node.trim_start_matches("http://"))?;
    let fields = format!(
        "host: node\r\nconnection: close\r\ncontent-type: application/json\r\ncontent-length: {length}"
    );
    node.write_all(
        &[format!("{method} {path}?{query} HTTP/1.1\r\n{fields}\r\n\r\n").as_bytes(), &body].concat(),
    )?;
    let (paths, wait) = state.lock().unwrap().held.clone();
    let is_held = paths.iter().any(|it| Path::new(path).starts_with(it));
    thread::spawn(move || {
        thread::sleep(wait * is_held.into());
        match transfers {
            Transfers::Unanswered => io::copy(&mut node, &mut io::sink()),
            _ => io::copy(&mut node, &mut client),
        }
    });
    Ok(())
}
