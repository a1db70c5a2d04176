//! Nodes whose answers a test writes.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use tessel_client::Verifier;
use tessel_protocol::Chain;

/// A node that hands each request's path and connection to `answer`.
pub fn serve(answer: impl Fn(&str, TcpStream) + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let answer = answer.clone();
            thread::spawn(move || {
                let head = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: String = head.take_while(|line| !line.is_empty()).collect();
                answer(head.split(' ').nth(1).unwrap_or_default(), stream);
            });
        }
    });
    url
}

pub fn say(mut stream: &TcpStream, body: &str) {
    _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
}

/// It notes no forks, since the tests share their chains.
pub fn forgetful(chain: Arc<Chain>) -> Verifier {
    Verifier::new(chain).noting_forks_in(None)
}
