//! Every client through real nginx over TLS, with the configuration that docs/operate/configure.md gives.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::{env, time::Duration};

use futures_util::future::join_all;
use tessel_client::{Client, Outcome};
use tessel_node::devnet::free_addresses;
use tessel_protocol::{Cursor, Slot, Transfer, Wallet};

use crate::devnet;
use crate::shell::{Background, Shell};

const TEST: &str = "proxy::every_client_works_through_nginx";
/// Set when this test runs itself again, since only the environment can name another root certificate.
const PROXY_URL: &str = "TESSEL_PROXY_URL";
/// As JSON, this many are more than nginx takes in one request.
const STREAMED_TRANSFERS: u64 = 12_000;
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[track_caller]
fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [printed, errors] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{command:?}\n{printed}\n{errors}");
    printed
}

fn program(shell: &Shell, line: &str) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(shell.path(""));
    command.env("SSL_CERT_FILE", "root.pem").env("NODE_EXTRA_CA_CERTS", "root.pem");
    command.env("XDG_CACHE_HOME", shell.path(""));
    command
}

/// The guide's configuration, with only its addresses and its two files changed.
fn start_nginx(shell: &Shell, listen: SocketAddr, node: &str) -> Background {
    let certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1";
    run(&mut program(shell, &format!("{certify} -subj /CN=root -keyout root.key -out root.pem")));
    run(&mut program(
        shell,
        &format!(
            "{certify} -subj /CN=node -keyout node.key -out node.pem -CA root.pem -CAkey root.key \
             -addext basicConstraints=CA:false -addext subjectAltName=IP:{}",
            listen.ip()
        ),
    ));
    let guide = include_str!("../../../../docs/operate/configure.md");
    let server = guide.split("```nginx").nth(1).unwrap().split("```").next().unwrap();
    let server = server
        .replace("listen 443", &format!("listen {listen}"))
        .replace("/etc/nginx/tls/", "")
        .replace("http://127.0.0.1:8080", node);
    let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path .;"));
    let http = format!("access_log off; {} {server}", folders.concat());
    shell.write(
        "nginx.conf",
        format!("daemon off; master_process off; pid pid; events {{}} http {{ {http} }}"),
    );
    let line = format!("nginx -e stderr -p {} -c nginx.conf", shell.path("").display());
    let mut nginx = Background::of(&mut program(shell, &line));
    nginx.wait_until(|| TcpStream::connect(listen).is_ok());
    nginx
}

#[test]
#[ignore = "needs nginx, openssl and the built SDK: run `cargo xtask proxy`"]
fn every_client_works_through_nginx() {
    if let Ok(url) = env::var(PROXY_URL) {
        return rust_client(&url);
    }
    let (shell, addresses) = (Shell::new(), free_addresses(2).unwrap());
    let (_devnet, nodes) = devnet::start(&shell, "--validators 4 --wallets 10 --slot-ms 1000");
    let _nginx = start_nginx(&shell, addresses[0], &nodes[0]);
    let url = format!("https://{}", addresses[0]);
    let trusting = format!("SSL_CERT_FILE=root.pem TESSEL_GENESIS=net/genesis.json TESSEL_NODE={url}");
    let tessel = |line: &str| shell.ok(&format!("{trusting} {line}"));

    let exchange = tessel("wallet new exchange.key");
    shell.fails(&format!("balance dev:0 --node {url}"), "certificate");
    let example = |line: &str| program(&shell, &format!("node {ROOT}/sdk/dist/examples/{line} {url}"));
    let mut books = Background::of(&mut example(&format!("deposits.js net/genesis.json {exchange} books")));
    tessel(&format!("send --from dev:0 --to {exchange} --amount 500 --tag 42 --receipt paid.json"));
    tessel("verify paid.json");
    books.wait_until(|| shell.path("books").exists() && shell.read_json("books")["balances"]["42"] == "500");
    let customer = tessel("wallet address dev:1");
    run(&mut example(&format!("withdraw.js net/genesis.json exchange.key {customer} 120 order")));
    tessel("verify order.receipt");
    drop(books);

    let mut this_test =
        program(&shell, &format!("{} --exact {TEST} --ignored", env::current_exe().unwrap().display()));
    assert!(run(this_test.env(PROXY_URL, &url)).contains("1 passed"));

    // It joins late, so it catches up on large blocks before it passes a transfer on.
    tessel(&format!("init --home follower --network net --http {} --follow {url}", addresses[1]));
    let mut follower = shell.start(&format!("{trusting} node --home follower"));
    let its_url = format!("http://{}", addresses[1]);
    follower.wait_until(|| shell.answers(&its_url) && shell.status(&its_url).1["phase"] == "running");
    tessel(&format!("send --node {its_url} --from dev:3 --to dev:1 --amount 7"));
    let balance = shell.json(&format!("balance dev:1 --node {its_url}"));
    assert_eq!(balance["balance"], (1_000_000_000 + 120 + STREAMED_TRANSFERS + 7).to_string());
}

/// One pipeline carries transfers that each wait for the last one's receipt, and then a flood. The feed, which was
/// opened before them, must bring them too.
#[tokio::main]
async fn rust_client(url: &str) {
    let client = Client::discover(url).await.unwrap();
    let (pipeline, mut feed) = (client.pipeline(), client.feed(Cursor::genesis(client.chain())));
    let (wallet, to, chain) = (Wallet::dev(2), Wallet::dev(1).address(), client.chain().id());
    let (from, last_valid_slot) = (wallet.address(), Slot(u32::MAX));
    let pay = |nonce| Transfer { chain, from, to, amount: 1, fee: 1, nonce, last_valid_slot, tag: None };
    let story = async {
        feed.next().await.unwrap();
        for nonces in [0..1, 1..2, 2..3, 3..STREAMED_TRANSFERS] {
            let last = pay(nonces.end - 1);
            let tickets = Vec::from_iter(nonces.map(|nonce| pipeline.submit(wallet.sign(pay(nonce)))));
            for outcome in join_all(tickets.into_iter().map(|ticket| ticket.settled())).await {
                assert!(matches!(outcome, Ok(Outcome::Finalized { .. })), "{outcome:?}");
            }
            while !feed.next().await.unwrap().transfers.contains(&last) {}
        }
    };
    tokio::time::timeout(Duration::from_secs(90), story).await.expect("a stream is stuck in the proxy");
}
