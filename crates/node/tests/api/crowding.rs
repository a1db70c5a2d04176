//! A client is served whatever the others hold. Here the hog is at 127.0.0.1, and the others elsewhere.

use std::io::{Read, Write};
use std::net::{IpAddr, TcpStream};
use std::num::NonZeroU32;
use std::time::Duration;

use reqwest::RequestBuilder;
use tessel_client::Batch;

use crate::*;

const BATCH_HEAD: &str = "POST /v1/transfers/batch HTTP/1.1\r\nhost: node\r\ncontent-length: 1000000\r\n";
const IDLE_STREAM: &str = "GET /v1/feed/stream?after=1000 HTTP/1.1\r\nhost: node\r\n";

/// Ends the head of a request, and sends it with the body.
fn hog(stage: &Stage, head: &str, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(stage.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(LONG)).unwrap();
    socket.write_all(format!("{head}\r\n{body}").as_bytes()).unwrap();
    socket
}

/// The same, once the node has begun to answer.
fn answered_hog(stage: &Stage, head: &str, body: &str) -> TcpStream {
    let mut socket = hog(stage, head, body);
    socket.read_exact(&mut [0; 12]).unwrap();
    socket
}

/// All that the node says until it closes the connection.
fn last_words(mut socket: TcpStream) -> String {
    let mut words = Vec::new();
    if let Err(error) = socket.read_to_end(&mut words) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    String::from_utf8(words).unwrap()
}

fn at(number: u8) -> reqwest::Client {
    tessel_client::http_client().local_address(IpAddr::from([127, 0, 0, number])).build().unwrap()
}

fn status_of(stage: &Stage, request: RequestBuilder) -> u16 {
    stage.run(async { request.send().await }).unwrap().status().as_u16()
}

fn get(stage: &Stage, number: u8, path: &str) -> u16 {
    status_of(stage, at(number).get(format!("{}{path}", stage.url)))
}

/// The node's word on a batch of one, which is padded to `bytes`.
fn pay(stage: &Stage, number: u8, bytes: usize) -> String {
    let batch = serde_json::to_string(&Batch { transfers: vec![stage.payment(number.into(), 0)] }).unwrap();
    let request = at(number).post(format!("{}/v1/transfers/batch?wait_ms=0", stage.url));
    let request = request.body(" ".repeat(bytes.saturating_sub(batch.len())) + &batch);
    let answer = json(&stage.run(async { request.send().await?.text().await }).unwrap());
    answer["transfers"][0]["status"].as_str().map_or_else(|| answer.to_string(), str::to_owned)
}

fn until_buffered(stage: &Stage, is_enough: impl Fn(usize) -> bool) {
    let gauge = |line: &str| line.strip_prefix("tessel_api_buffer_bytes ")?.parse().ok();
    stage.run(until(async || {
        is_enough(raw(stage, "/metrics", None).await.1.lines().find_map(gauge).unwrap())
    }));
}

#[test]
fn the_headers_of_a_batch_take_no_room() {
    let stage = Stage::new(4, Limits { buffer_megabytes: 1, ..Limits::default() });
    stage.core().finalize();
    let head = format!("{BATCH_HEAD}expect: 100-continue\r\n");
    let _hogs = Vec::from_iter((0..50).map(|_| answered_hog(&stage, &head, "")));
    assert_eq!((get(&stage, 2, "/v1/feed?after=0"), pay(&stage, 1, 900_000)), (200, "pending".into()));
    assert!(stage.run(raw(&stage, "/metrics", None)).1.contains(r#"evictions_total{quota="buffers"} 0"#));
}

/// B65.
#[test]
fn a_body_takes_no_more_room_than_it_announces() {
    let stage = stage();
    let mut hog = hog(&stage, &BATCH_HEAD.replace("1000000", "1100"), &" ".repeat(1_000));
    until_buffered(&stage, |bytes| bytes >= 1_000);
    hog.write_all(&[b' '; 99]).unwrap();
    until_buffered(&stage, |bytes| bytes >= 1_099);
    until_buffered(&stage, |bytes| {
        assert!(bytes <= 1_100, "{bytes}");
        true
    });
}

#[test]
fn large_bodies_share_a_budget_and_whoever_holds_most_gives_way() {
    let stage = Stage::new(4, Limits { buffer_megabytes: 1, ..Limits::default() });
    let hog = hog(&stage, BATCH_HEAD, &" ".repeat(999_999));
    until_buffered(&stage, |bytes| bytes >= 999_999);
    assert!(pay(&stage, 1, 0).contains("its buffers are full, and this address has its share"));
    assert_eq!(pay(&stage, 2, 0), "pending");
    assert!(last_words(hog).contains("its buffers are full and this address held the largest share"));
    until_buffered(&stage, |bytes| bytes == 0);
}

#[test]
fn idle_streams_give_way_to_payments_and_health_checks() {
    let stage = Stage::new(4, Limits { connections: 16, ..Limits::default() });
    let mut hogs = Vec::from_iter((0..16).map(|_| answered_hog(&stage, IDLE_STREAM, "")));
    assert_eq!((pay(&stage, 2, 0), get(&stage, 1, "/health")), ("pending".into(), 200));
    let words = last_words(hogs.remove(0));
    assert!(words.contains(r#""event":"closed""#) && words.contains("close idle connections"), "{words}");
}

#[test]
fn connections_that_say_nothing_keep_no_health_check_out() {
    let stage = Stage::new(4, Limits { connections: 16, connections_per_client: 4, ..Limits::default() });
    let _hogs = Vec::from_iter((0..100).map(|_| hog(&stage, "GET /health HTTP/1.1", "")));
    assert_eq!([get(&stage, 1, "/health"), get(&stage, 2, "/v1/status")], [200, 200]);
}

#[test]
fn a_full_waiting_room_is_cleared_of_whoever_has_most_seats() {
    let stage = Stage::new(4, Limits { waiting: Some(10), ..Limits::default() });
    let lines = (serde_json::to_string(&stage.payment(0, 1)).unwrap() + "\n").repeat(10);
    let head =
        format!("POST /v1/transfers/stream HTTP/1.1\r\nhost: node\r\ncontent-length: {}\r\n", lines.len());
    let hog = answered_hog(&stage, &head, &lines);
    stage.run(until_waiting(&stage, 10));
    assert_eq!(pay(&stage, 2, 0), "pending");
    assert!(last_words(hog).contains("let earlier transfers settle"));
}

/// Spends all that this client may, for some minutes.
fn overspend(stage: &Stage, forwarded_for: &str) {
    let batch = Batch { transfers: (0..500).map(|nonce| stage.payment(0, nonce)).collect() };
    let request = at(1).post(format!("{}/v1/transfers/batch?wait_ms=0", stage.url)).json(&batch);
    assert_eq!(status_of(stage, request.header("x-forwarded-for", forwarded_for)), 207);
}

#[test]
fn health_checks_are_answered_for_an_address_that_is_over_its_rate() {
    let stage = Stage::new(4, Limits { points_per_second: NonZeroU32::MIN, ..Limits::default() });
    stage.core().finalize();
    overspend(&stage, "192.0.2.1");
    assert_eq!(["/health", "/ready", "/metrics"].map(|path| get(&stage, 1, path)), [200; 3]);
    // No proxy is trusted, so it is no use to claim another address.
    let request = at(1).get(format!("{}/v1/status", stage.url)).header("x-forwarded-for", "192.0.2.2");
    let refusal = stage.run(async { request.send().await }).unwrap();
    let seconds: u32 = refusal.headers()["retry-after"].to_str().unwrap().parse().unwrap();
    assert!(refusal.status() == 429 && seconds > 300, "{refusal:?}");
}

/// Each text counts the scrapes before it, so two that are equal were made once.
#[test]
fn b1010_scrapes_from_an_address_that_is_over_its_rate_share_their_work() {
    let stage = Stage::new(4, Limits { points_per_second: NonZeroU32::MIN, ..Limits::default() });
    stage.core().finalize();
    overspend(&stage, "192.0.2.1");
    let scrape = async || {
        let response = at(1).get(format!("{}/metrics", stage.url)).send().await.unwrap();
        response.error_for_status().unwrap().text().await.unwrap()
    };
    let are_shared = (0..20).any(|_| stage.run(scrape()) == stage.run(scrape()));
    assert!(are_shared, "each scrape was made anew");
    let before = stage.run(scrape());
    std::thread::sleep(Duration::from_secs(1));
    assert_ne!(stage.run(scrape()), before, "the text is over a second old");
}

#[test]
fn behind_a_trusted_proxy_each_client_has_its_own_rate_and_connections() {
    let limits = "trusted_proxies = ['127.0.0.1']\npoints_per_second = 1\nconnections_per_client = 2";
    let stage = Stage::new(4, toml::from_str(limits).unwrap());
    overspend(&stage, "192.0.2.1");
    let head = format!("{IDLE_STREAM}x-forwarded-for: 192.0.2.2\r\n");
    let _hogs = [(); 2].map(|()| answered_hog(&stage, &head, ""));
    // One connection carries them in turn, as a proxy's does.
    let proxy = at(1);
    let ask = |chain| {
        status_of(&stage, proxy.get(format!("{}/v1/status", stage.url)).header("x-forwarded-for", chain))
    };
    let chains = ["192.0.2.3", "192.0.2.1", "192.0.2.3", "192.0.2.4, 192.0.2.1", "192.0.2.2", "192.0.2.4"];
    assert_eq!(chains.map(ask), [200, 429, 200, 429, 503, 200]);
}

#[test]
fn a_batch_that_is_read_and_refused_is_paid_for() {
    let stage = Stage::new(4, Limits { points_per_second: NonZeroU32::new(2).unwrap(), ..Limits::default() });
    let batch = Batch { transfers: vec![stage.payment(0, 0); 2_000] };
    let send = || at(1).post(format!("{}/v1/transfers/batch", stage.url)).json(&batch);
    assert_eq!(status_of(&stage, send()), 413);
    assert_eq!(get(&stage, 1, "/v1/status"), 429);
}

mod multiplexed {
    use http_body_util::{BodyExt, Full};
    use hyper::client::conn::http2::{SendRequest, handshake};
    use hyper::{Request, Response, body::Incoming};
    use hyper_util::rt::{TokioExecutor, TokioIo};

    use super::*;

    type Proxy = SendRequest<Full<bytes::Bytes>>;

    async fn connect(stage: &Stage) -> Proxy {
        let socket = tokio::net::TcpStream::connect(stage.url.trim_start_matches("http://")).await.unwrap();
        let (proxy, connection) = handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        proxy
    }

    async fn ask(
        mut proxy: Proxy,
        client: u8,
        path: &str,
        body: Vec<u8>,
    ) -> hyper::Result<Response<Incoming>> {
        let request = if body.is_empty() {
            Request::get(format!("http://node{path}"))
        } else {
            Request::post(format!("http://node{path}"))
        };
        let request = request.header("x-forwarded-for", format!("192.0.2.{client}"));
        proxy.send_request(request.body(body.into()).unwrap()).await
    }

    #[test]
    fn one_connection_of_a_proxy_carries_many_waiting_wallets() {
        let stage = Stage::new(
            4,
            toml::from_str("trusted_proxies = ['127.0.0.1']\nconnections_per_client = 2").unwrap(),
        );
        stage.run(async {
            let proxy = connect(&stage).await;
            let pay = |wallet: u8| {
                let body = serde_json::to_vec(&stage.payment(wallet.into(), 0)).unwrap();
                ask(proxy.clone(), wallet, "/v1/transfers", body)
            };
            let answers = tokio::task::JoinSet::from_iter((0..90).map(pay));
            until(async || stage.core().pending() == 90).await;
            stage.core().finalize();
            for answer in answers.join_all().await {
                let text = answer.unwrap().into_body().collect().await.unwrap().to_bytes();
                assert_eq!(json(str::from_utf8(&text).unwrap())["status"], "finalized");
            }
        });
    }

    #[test]
    fn each_request_counts_against_its_client_and_whoever_has_most_gives_way() {
        let limits = "trusted_proxies = ['127.0.0.1']\nconnections = 4\nconnections_per_client = 3";
        let stage = Stage::new(4, toml::from_str(limits).unwrap());
        stage.run(async {
            let (proxy, mut open) = (connect(&stage).await, Vec::new());
            for (client, status) in [(1, 200), (1, 200), (1, 200), (1, 503), (2, 200), (3, 200)] {
                let answer =
                    ask(proxy.clone(), client, "/v1/feed/stream?after=1000", Vec::new()).await.unwrap();
                assert_eq!(answer.status(), status);
                open.push(answer);
            }
            let last_words = open.remove(0).into_body().collect().await.unwrap().to_bytes();
            assert!(str::from_utf8(&last_words).unwrap().contains("too many connections"));
        });
    }

    #[test]
    fn b2020_requests_that_are_given_up_in_a_burst_cost_no_other_its_answer() {
        use std::io::{Read, Write};
        let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
            [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
        };
        // In HPACK: GET, http, and the path /health.
        let get = |stream| frame(1, 5, stream, b"\x82\x86\x04\x07/health");
        let mut burst = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[])].concat();
        for stream in (1..1_001).step_by(2) {
            burst.extend([get(stream), frame(3, 0, stream, &8u32.to_be_bytes())].concat());
        }
        burst.extend(get(1_001));
        let stage = Stage::new(4, toml::from_str("trusted_proxies = ['127.0.0.1']").unwrap());
        let address = stage.url.trim_start_matches("http://").to_owned();
        let ask = move || {
            let (mut proxy, mut head) = (std::net::TcpStream::connect(address).unwrap(), [0; 9]);
            proxy.write_all(&burst).unwrap();
            while head[3..] != [1, 4, 0, 0, 0x03, 0xe9] {
                proxy.read_exact(&mut head).expect("the connection stays open");
                proxy.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()]).unwrap();
                // The answer may end with its head.
                head[4] &= !1;
            }
        };
        stage.run(async { tokio::task::spawn_blocking(ask).await.unwrap() });
    }

    #[test]
    fn nobody_else_may_speak_it() {
        let stage = stage();
        assert!(stage.run(async { ask(connect(&stage).await, 1, "/health", Vec::new()).await }).is_err());
    }
}
