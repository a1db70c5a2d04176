//! No secret reaches any output, whichever option or variable it was given to.
//!
//! The commands and their options are read from `--help`, so a new one is covered as soon as it exists.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use crate::devnet::start;
use crate::gateway::{Gateway, Scene};
use crate::shell::{Shell, until};

const KEY: &str = "4417c118bddec6fc9415c73f9df375b213231f7cdeb6458ab546c60c8e95b78f";
const WORDS: &str = "legal winner thank year wave sausage worth useful legal winner thank yellow";
const PASSWORD: &str = "90210777hunter2";
/// Any of these in an output is a leak.
const TRACES: [&str; 8] =
    ["4417c1", "`4417", "8e95b78f", "winner", "sausage", "yellow", "90210777", "hunter2"];
/// These take any text, so a password is no slip that could be told.
const TAKE_ANY_TEXT: [&str; 2] = ["--name", "--dir"];

struct Command {
    words: Vec<String>,
    /// `--option`, or `<ARGUMENT>`.
    required: Vec<String>,
    /// The same for all that take a value, and the variables that it reads.
    all: Vec<String>,
}

fn commands(shell: &Shell, words: Vec<String>) -> Vec<Command> {
    let help = shell.ok(&format!("{} -h", words.join(" ")));
    let section = |title: &str| {
        let lines = help.lines().skip_while(|line| *line != title).skip(1);
        Vec::from_iter(lines.take_while(|line| !line.is_empty()).map(str::trim))
    };
    let first_word = |line: &str| line.split(' ').next().unwrap().trim_end_matches("...").to_owned();
    let names = section("Commands:").into_iter().map(first_word).filter(|name| name != "help");
    let mut below = Vec::from_iter(names.flat_map(|name| commands(shell, [&words[..], &[name]].concat())));
    if !below.is_empty() && section("Arguments:").is_empty() {
        return below;
    }
    let arguments =
        Vec::from_iter(section("Arguments:").into_iter().filter(|it| it.starts_with('<')).map(first_word));
    let usage = help.lines().find(|line| line.starts_with("Usage:")).unwrap();
    let required =
        usage.split(' ').filter(|it| it.starts_with("--")).map(String::from).chain(arguments.clone());
    let takes_a_value =
        |line: &&str| line.starts_with("--") && line.split(' ').nth(1).is_some_and(|it| it.starts_with('<'));
    let options = section("Options:").into_iter().filter(takes_a_value).map(first_word);
    let variables =
        help.split("[env: ").skip(1).map(|rest| rest.split(['=', ']']).next().unwrap().to_owned());
    let all = options.chain(arguments).chain(variables).chain(["TESSEL_KEY_PASSWORD_FILE".into()]).collect();
    below.push(Command { words, required: required.collect(), all });
    below
}

impl Command {
    /// What it prints with `values` in the place of `target`, and with enough else that it gets as far as using them.
    fn printed(&self, shell: &Shell, node: &str, target: &str, values: &[&str], more: &[&str]) -> String {
        let name = self.words.join(" ");
        let usual = |option: &str| match (&*name, option) {
            (_, "--node") => node,
            (_, "--genesis") => "net/genesis.json",
            (_, "--network") => "net",
            ("node", "--home") => "nowhere",
            (_, "--home") => "v0",
            // From a height that the chain has reached, it would run for ever.
            ("watch", "--from") => "4000000000",
            (_, "--from" | "--to" | "--key" | "<WALLET>" | "<WALLETS>") => "dev:9",
            (_, "--amount" | "--nonce" | "--count" | "--index") => "0",
            (_, "--mnemonic") => "words",
            (_, "--address") => "host:1",
            (_, "--balances") => "balances.csv",
            (_, "<ENTRY>") => "v0/entry.json",
            (_, "<UNSIGNED>") => "unsigned.json",
            (_, "<ID>") => "0000000000000000000000000000000000000000000000000000000000000000",
            ("verify", _) => "receipt.json",
            // It would run for ever.
            (_, "--dir") => "balances.csv",
            _ => "new",
        };
        let extra: &[&str] = match (&*name, target) {
            ("watch", _) => &["--from"],
            ("devnet", _) => &["--dir"],
            ("transfer sign", "--mnemonic" | "--index" | "--passphrase-file") => &["--mnemonic", "--index"],
            ("transfer sign", _) => &["--key"],
            _ => &[],
        };
        let mut given = Vec::from_iter(self.required.iter().map(String::as_str).chain(extra.iter().copied()));
        given.extend(Some(target).filter(|it| it.starts_with("--") && !given.contains(it)));
        // An option would hide its variable.
        given.retain(|it| format!("TESSEL_{}", it.trim_start_matches('-').to_uppercase()) != target);
        let mut line = Vec::from_iter(self.words.iter().map(String::as_str));
        for option in given {
            line.extend(Some(option).filter(|it| it.starts_with("--")));
            line.extend(if option == target { values.to_vec() } else { vec![usual(option)] });
        }
        let value = values.join(" ");
        let variable = target.starts_with("TESSEL_").then_some((target, &*value));
        let output = shell.output(line.iter().chain(more), variable);
        _ = fs::remove_file(shell.path("new")).or_else(|_| fs::remove_dir_all(shell.path("new")));
        assert!(output.status.code().is_some_and(|it| it < 100), "{line:?} crashed: {output:?}");
        // A file that was made has that name from then on.
        let made = shell.path(PASSWORD);
        if fs::remove_file(&made).or_else(|_| fs::remove_dir_all(&made)).is_ok() {
            return String::new();
        }
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
    }
}

#[test]
fn b181_no_option_or_variable_of_any_command_prints_a_secret() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let (node, gateway) = (&nodes[0], Gateway::to(&nodes[0]));
    shell.ok("keys new --home v0 --name v0 --address host:1");
    shell.ok(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5 --receipt receipt.json"));
    shell.ok(&format!(
        "transfer build --node {node} --from dev:9 --to dev:1 --amount 5 --nonce 0 --out unsigned.json"
    ));
    shell.write("balances.csv", format!("{},100", shell.ok("wallet address dev:0")));
    let keystore = shell.read("v0/validator.key");
    let sealed =
        shell.read_json("v0/validator.key")["crypto"]["cipher"]["message"].as_str().unwrap()[..12].to_owned();
    let files = [("key", KEY), ("words", WORDS), ("keystore", &keystore), ("password", PASSWORD)];
    files.iter().for_each(|(name, secret)| shell.write_secret(name, secret));

    let urls = [
        gateway.url.replace("://", &format!("://me:{PASSWORD}@")),
        format!("{}/{KEY}?token={PASSWORD}", gateway.url),
    ];
    let slips =
        [&KEY[1..], &format!("0x{KEY}"), &WORDS.replace("year", "yaer"), &urls[0].replace("http", "htp")];
    let pasted = [KEY, WORDS, &keystore, &urls[0], &urls[1]]
        .into_iter()
        .chain(slips)
        .chain(files.map(|(name, _)| name));
    let cases = Vec::from_iter(pasted.map(|it| vec![it]).chain([WORDS.split(' ').collect()]));

    let (commands, mut leaks) = (commands(&shell, Vec::new()), Vec::new());
    assert!(commands.len() > 20 && commands.iter().map(|it| it.all.len()).sum::<usize>() > 130);
    for command in &commands {
        for target in &command.all {
            let name = format!("{} {target}", command.words.join(" "));
            let password = (!TAKE_ANY_TEXT.contains(&&**target)).then(|| vec![PASSWORD]);
            let modes: &[&[&str]] = if target.starts_with("TESSEL_") {
                &[&[], &["--json"], &["--help"]]
            } else {
                &[&[], &["--json"]]
            };
            for (values, more) in
                cases.iter().chain(&password).flat_map(|it| modes.iter().map(move |more| (it, more)))
            {
                // These would be no slip, but a change of password, which takes a second.
                if name == "keys password <FILE>" && ["key", "words", "password"].contains(&values[0]) {
                    continue;
                }
                let printed = command.printed(&shell, node, target, values, more);
                if TRACES.iter().chain([&&*sealed]).any(|trace| printed.contains(trace)) {
                    leaks.push(format!("{name} {more:?}: {:.200}", printed));
                }
            }
        }
    }
    assert!(leaks.is_empty(), "{} leaks:\n{}", leaks.len(), leaks[..leaks.len().min(40)].join("\n"));
}

#[test]
fn b264_a_wallets_key_in_the_place_of_a_transfers_id_does_not_reach_the_node() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let gateway = Gateway::to(&nodes[0]);
    shell.write_secret("key", KEY);
    let paid = shell.json(&format!("send --node {} --from dev:0 --to key --amount 5", nodes[0]));
    shell.ok(&format!("receipt {} --node {}", paid["id"].as_str().unwrap(), gateway.url));
    let printed = shell.exits(1, &format!("receipt {KEY} --node {}", gateway.url));
    assert!(!gateway.state().heads.concat().contains(KEY));
    assert!(printed.contains("is a wallet's secret key") && !printed.contains(KEY), "{printed}");
}

#[test]
fn b822_a_missing_file_is_named_by_its_place_unless_its_name_is_plainly_a_files() {
    let shell = Shell::new();
    shell.fails("balance dev:0 --node http://127.0.0.1:1 --genesis 0pen-Sesame!", "cannot read <--genesis>:");
    shell.fails("balance dev:0 --node http://127.0.0.1:1 --genesis file", "cannot read file:");
    shell.fails("balance dev:0 --node http://127.0.0.1:1 --genesis gensis.json", "cannot read gensis.json:");
}

#[test]
fn b822_the_key_of_an_unpaid_wallet_does_not_reach_the_node_and_a_pending_id_is_found() {
    let Scene { shell, gateway, node, .. } = &Scene::with_wallets(2);
    shell.fails(&format!("receipt {KEY} --node {}", gateway.url), "knows nothing of this transfer");
    assert!(!gateway.state().heads.concat().contains(&KEY[24..]));

    let send = format!("send --node {node} --from dev:0 --to dev:1 --amount 5 --nonce 1 --valid-for 9999");
    let waiting = shell.start(&send);
    until(|| waiting.errors().contains("waiting for finality"));
    let receipt =
        format!("receipt {} --node {node}", waiting.errors().split(' ').find(|it| it.len() == 64).unwrap());
    until(|| Shell::new().exits(1, &receipt).contains("Pending"));
}

#[test]
fn b867_a_urls_key_is_not_printed_though_a_gateway_repeats_it() {
    for (status, answer) in [
        (429, r#"{"code":"quota","message":"no quota for TARGET","retry":false}"#),
        (200, r#""no quota for TARGET""#),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/{KEY}?token={PASSWORD}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                let lines = BufReader::new(&client).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let body = answer.replace("TARGET", &head[0]);
                _ = write!(client, "HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}");
            }
        });
        let printed = Shell::new().exits(1, &format!("balance dev:0 --node {url}"));
        assert!(printed.contains("...") && TRACES.iter().all(|it| !printed.contains(it)), "{printed}");
    }
}

#[test]
fn known_b822_a_password_of_plain_words_in_the_place_of_an_ordinary_file_is_printed() {
    let printed = Shell::new().exits(2, "verify open-sesame --genesis genesis.json");
    assert!(printed.contains("open-sesame"), "B822 seems to be mended: {printed}");
}

#[test]
fn known_b822_such_a_key_is_sent_if_no_node_can_look_up_the_start_of_an_id() {
    let Scene { shell, gateway, .. } = &Scene::with_wallets(2);
    gateway.state().is_of_old = true;
    shell.exits(1, &format!("receipt {KEY} --node {}", gateway.url));
    assert!(gateway.state().heads.concat().contains(KEY), "B822 seems to be mended");
}

#[test]
fn b181_a_configs_errors_give_the_line_and_no_value() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    shell.ok(&format!("init --home follower --network net --follow {}", nodes[0]));
    let (good, upstreams) = (shell.read("follower/config.toml"), format!("[\"{}\"]", nodes[0]));
    let (url, last) = (format!("https://me:{PASSWORD}@127.0.0.1:1"), good.lines().count());
    for (config, words) in [
        (good.replace(&upstreams, &format!("'{url}'")), format!("line {last}: the value must be a sequence")),
        (good.replace(&upstreams, &format!("[{url}]")), format!("line {last} is not TOML")),
        (
            good.replace(&upstreams, &format!("['{}']", url.replace("https://", ""))),
            "not a node's URL".into(),
        ),
        (format!("checkpoint = '{KEY}'\n{good}"), "`checkpoint` looks like a secret key".into()),
        (format!("trace = '{WORDS}'\n{good}"), "`trace` looks like a mnemonic".into()),
        (format!("password = '{PASSWORD}'\n{good}"), "line 1: unknown field `password`".into()),
        (good.replace("\"text\"", &format!("'{PASSWORD}'")), "must be `text` or `json`".into()),
        (
            format!("{good}keep_hours = 48"),
            "`keep_hours` is in the wrong section; it belongs at the top".into(),
        ),
        (format!("trusted_proxies = []\n{good}"), "it belongs under [api]".into()),
        (format!("{good}fetch_mbit_s = 5"), "it belongs under [validator]".into()),
    ] {
        shell.write("follower/config.toml", config);
        let printed = shell.exits(1, "node --home follower");
        assert!(
            printed.contains(&words) && !TRACES.iter().any(|it| printed.contains(it)),
            "{words}: {printed}"
        );
    }
}

#[test]
fn an_oversized_file_is_refused_unread() {
    let shell = Shell::new();
    shell.ok("keys new --home v0 --name v0 --address host:1");
    File::create(shell.path("huge")).unwrap().set_len(1 << 35).unwrap();
    for (status, line) in [
        (1, "node --home huge"),
        (1, "node --home /dev/zero"),
        (1, "wallet address huge"),
        (1, "wallet derive --mnemonic huge --index 0 new"),
        (1, "keys password --home v0 huge"),
        (1, "genesis --name x --out new --balances huge v0/entry.json"),
        (1, "genesis --name x --out new --balances none huge"),
        (1, "transfer submit huge --node http://127.0.0.1:1"),
        (1, "send --node http://127.0.0.1:1 --from dev:0 --to dev:1 --amount 1 --receipt huge"),
        (2, "verify huge --genesis none"),
    ] {
        assert!(shell.exits(status, line).contains("the limit for such a file"), "{line}");
    }
}
