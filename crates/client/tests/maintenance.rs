//! A proxy whose node is down.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc;

use tessel_client::Endpoint;

#[tokio::test]
async fn b2281_a_proxy_that_has_no_node_is_not_waited_for_as_one_with_a_limit() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Endpoint::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let (note, requests) = mpsc::channel();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            BufReader::new(&client).lines().map_while(Result::ok).find(String::is_empty);
            _ = note.send(());
            _ = write!(client, "HTTP/1.1 503 Down\r\nretry-after: 1\r\nconnection: close\r\n\r\n");
        }
    });
    assert!(endpoint.status().await.is_err_and(|it| it.is_passing()));
    assert_eq!(requests.try_iter().count(), 1);
}
