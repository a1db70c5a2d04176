//! Looking up nodes' names. A name whose servers are silent holds up nothing but the calls to it.
//!
//! The system's resolver cannot be interrupted. Left to itself, `reqwest` calls it for each connection on the
//! runtime's blocking threads, of which a node has three, for its disk and its signature checks.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;

type LookUp = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;
/// How a look-up ended, once it has.
type Call = watch::Receiver<Option<Result<Vec<SocketAddr>, String>>>;

/// Each name has one look-up at a time, on a thread of its own. All who ask meanwhile share its answer.
#[derive(Clone)]
pub(crate) struct Resolver {
    look_up: LookUp,
    calls: Arc<Mutex<BTreeMap<String, Call>>>,
    /// How often it has been told to begin at the next address.
    turns: usize,
}

impl Resolver {
    pub fn system() -> Self {
        Self {
            look_up: Arc::new(|name| Ok((name, 0).to_socket_addrs()?.collect())),
            calls: Arc::default(),
            turns: 0,
        }
    }

    /// For when the first address takes connections, and is of no use.
    pub fn turned(&self) -> Self {
        Self { turns: self.turns.wrapping_add(1), ..self.clone() }
    }

    fn call(&self, name: &str) -> io::Result<Call> {
        let mut calls = self.calls.lock().unwrap_or_else(PoisonError::into_inner);
        // No answer is kept, so that a node can move.
        calls.retain(|_, call| call.borrow().is_none());
        if let Some(call) = calls.get(name) {
            return Ok(call.clone());
        }
        let ((answer, call), look_up, host) =
            (watch::channel(None), Arc::clone(&self.look_up), name.to_owned());
        let work = move || drop(answer.send(Some(look_up(&host).map_err(|error| error.to_string()))));
        std::thread::Builder::new().name("look-up".into()).spawn(work)?;
        calls.insert(name.to_owned(), call.clone());
        Ok(call)
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (call, turns) = (self.call(name.as_str()), self.turns);
        Box::pin(async move {
            let answer = call?.wait_for(Option::is_some).await?.clone();
            let mut addresses = answer.transpose()?.unwrap_or_default();
            if turns > 0 && !addresses.is_empty() {
                // Sorted, so that each comes first in turn, and stays so, whatever order the name's servers give.
                addresses.sort_unstable();
                let first = turns % addresses.len();
                addresses.rotate_left(first);
            }
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::sync::{RwLock, mpsc};

    use futures_util::future::join_all;

    use super::*;

    #[test]
    fn a_silent_name_has_one_look_up_and_holds_up_no_other() {
        let (servers, (called, calls)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let (silence, shared) = (servers.write(), Arc::clone(&servers));
        let look_up = move |name: &str| {
            called.send(name.to_owned()).unwrap();
            (name == "silent").then(|| drop(shared.read()));
            Ok(Vec::new())
        };
        let resolver = Resolver { look_up: Arc::new(look_up), ..Resolver::system() };
        let (resolve, runtime) = (|name: &str| resolver.resolve(name.parse().unwrap()), runtime());
        let waiting: Vec<_> = (0..48).map(|_| resolve("silent")).collect();
        (0..2).for_each(|_| assert!(runtime.block_on(resolve("living")).is_ok()));
        drop(silence);
        assert!(runtime.block_on(join_all(waiting)).iter().all(Result::is_ok));
        let mut calls: Vec<_> = calls.try_iter().collect();
        calls.sort();
        assert_eq!(calls, ["living", "living", "silent"]);
    }

    #[test]
    fn b1343_each_address_of_a_name_comes_first_in_turn() {
        let addresses = [2, 0, 1].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let first = Resolver { look_up: Arc::new(move |_| Ok(addresses.into())), ..Resolver::system() };
        let port = |it: Resolver| {
            runtime().block_on(it.resolve("a".parse().unwrap())).unwrap().next().unwrap().port()
        };
        let resolvers = std::iter::successors(Some(first), |it| Some(it.turned()));
        assert_eq!(Vec::from_iter(resolvers.take(4).map(port)), [2, 1, 2, 0]);
    }

    /// B39, from its other side: if a look-up needs none of those threads, it cannot hold one.
    #[test]
    fn a_name_is_looked_up_without_the_runtimes_blocking_threads() {
        let (runtime, (release, held)) = (runtime(), mpsc::channel::<()>());
        runtime.spawn_blocking(move || held.recv());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://localhost:{}", listener.local_addr().unwrap().port());
        std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n7").unwrap();
        });
        let answer = runtime.block_on(async { crate::Endpoint::new(&url)?.get::<u8>("/").await });
        drop(release);
        assert_eq!(answer.unwrap(), 7);
    }

    fn runtime() -> tokio::runtime::Runtime {
        tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap()
    }
}
