//! Stopping a node at any moment.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use nix::sys::{signal::Signal, stat::Mode};
use tessel_node::devnet::free_addresses;

use crate::founding::found;
use crate::shell::Shell;

/// Process 1 would lose any signal that kills another process, so a clean exit shows that the handler was set.
#[test]
fn b1340_a_start_that_hangs_heeds_both_signals() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    shell.write_secret("password", "a long test password");
    shell.ok("keys password --home v0 password");
    nix::unistd::mkfifo(&shell.path("pipe"), Mode::S_IRWXU).unwrap();
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        let node = shell.start("TESSEL_KEY_PASSWORD_FILE=pipe node --home v0");
        // This returns once the node has begun to read its password, which never comes.
        let _pipe = File::options().write(true).open(shell.path("pipe")).unwrap();
        assert_eq!(node.stop(signal).code(), Some(0));
    }
}

/// The first request's answer shows that the node has read the second, which came with it.
fn waiting_for(node: SocketAddr, path: &str) -> BufReader<TcpStream> {
    let mut stream = BufReader::new(TcpStream::connect(node).unwrap());
    let requests = ["/v1/waits", path].map(|path| format!("GET {path} HTTP/1.1\r\nhost: node\r\n\r\n"));
    stream.get_mut().write_all(requests.concat().as_bytes()).unwrap();
    stream.read_until(b'}', &mut Vec::new()).unwrap();
    stream
}

#[test]
fn b1341_whoever_waits_is_told_that_the_node_stops() {
    let (shell, addresses) = (Shell::new(), free_addresses(1).unwrap());
    found(&shell, &addresses, -5);
    let (mut node, url) = (shell.start("node --home v0"), format!("http://{}", addresses[0]));
    node.wait_until(|| shell.status(&url).0 == 0);
    let unknown = format!("/v1/transfers/{}?wait_ms=60000", "7".repeat(64));
    let waiting = [&unknown[..], "/v1/feed/stream?after=0"].map(|path| waiting_for(addresses[0], path));
    assert!(shell.answers(&url));
    assert!(node.stop(Signal::SIGTERM).success());
    let [request, stream] = waiting.map(|mut stream| {
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.contains("it is stopping") && answer.contains(r#""retry":true"#), "{answer}");
        answer
    });
    assert!(request.starts_with("HTTP/1.1 503"), "{request}");
    assert!(stream.ends_with("\r\n0\r\n\r\n"), "{stream}");
}
