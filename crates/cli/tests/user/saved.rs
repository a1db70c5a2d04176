//! Files as editors, spreadsheets and Windows save them.

use std::time::UNIX_EPOCH;

use tessel_node::devnet::free_addresses;
use tessel_protocol::Wallet;

use crate::founding::found;
use crate::offline::with_vectors;
use crate::shell::Shell;

const WORDS: &str = "legal winner thank year wave sausage worth useful legal winner thank yellow\n";

fn utf16(text: &str, bytes_of: fn(u16) -> [u8; 2]) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(bytes_of).collect()
}

fn savings(text: &str) -> [Vec<u8>; 5] {
    let windows = text.replace('\n', "\r\n");
    let [marked, mac] = [format!("\u{feff}{windows}"), text.replace('\n', "\r")].map(Vec::from);
    [
        marked,
        mac,
        utf16(&windows, u16::to_le_bytes),
        utf16(text, u16::to_be_bytes),
        format!("\n{text}\n\n").into(),
    ]
}

/// Requires the same answer however the file is saved.
#[track_caller]
fn reads_alike(shell: &Shell, file: &str, line: &str) {
    let (clean, expected) = (shell.read(file), shell.ok(line));
    for saved in savings(&clean).into_iter().chain([clean.into()]) {
        std::fs::write(shell.path(file), saved).unwrap();
        assert_eq!(shell.ok(line), expected, "{file}");
    }
}

#[test]
fn proofs_keys_and_configs_are_read_however_they_are_saved() {
    let (shell, proofs) = with_vectors();
    shell.write("proof.json", serde_json::to_string_pretty(&proofs[0]["proof"]).unwrap());
    for file in ["proof.json", "genesis.json"] {
        reads_alike(&shell, file, "verify proof.json --genesis genesis.json");
    }
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    reads_alike(&shell, "treasury.key", "wallet address treasury.key");
    for file in ["v0/config.toml", "v0/validator.key", "net/genesis.json"] {
        reads_alike(&shell, file, "signer show --home v0");
    }
    shell.ok("signer export --home v0 history.json");
    for (number, saved) in savings(&shell.read("history.json")).into_iter().enumerate() {
        let home = format!("moved-{number}");
        std::fs::create_dir(shell.path(&home)).unwrap();
        shell.write_secret(&format!("{home}/validator.key"), shell.read("v0/validator.key"));
        std::fs::write(shell.path("net/peers.txt"), &savings("# peers\n127.0.0.1:7400\n")[number]).unwrap();
        shell.ok(&format!("init --home {home} --network net"));
        std::fs::write(shell.path("saved.json"), saved).unwrap();
        shell.ok(&format!("signer import --home {home} saved.json"));
    }
}

#[test]
fn b177_a_passphrase_is_never_changed_by_what_cannot_be_seen() {
    let shell = Shell::new();
    ["words", "phrase"].iter().for_each(|file| shell.write_secret(file, WORDS));
    let derive = |status, words: &[u8], phrase: &[u8], options: &str| {
        std::fs::write(shell.path("words"), words).unwrap();
        std::fs::write(shell.path("phrase"), phrase).unwrap();
        _ = std::fs::remove_file(shell.path("new.key"));
        shell.exits(
            status,
            &format!("wallet derive --mnemonic words --passphrase-file phrase --index 0 new.key {options}"),
        )
    };
    let (words, typed) = (WORDS.as_bytes(), derive(0, WORDS.as_bytes(), b"blue kettle", ""));
    for saved in savings(WORDS) {
        assert_eq!(derive(0, &saved, b"blue kettle\r\n\r\n", ""), typed);
    }
    assert_eq!(derive(0, words, &utf16("blue kettle\r\n", u16::to_le_bytes), ""), typed);
    assert!(derive(1, words, b"bl\xfc kettle", "").contains("save it as UTF-8"));

    // The addresses are those that such files have always given.
    for (phrase, cause, address) in [
        (
            "\u{feff}blue kettle\r\n",
            "a byte-order mark",
            "tsl1pupjf4nu4fahxkrtazfs6zqryewm5e7plfu22xdhdxhh4uls2dvs37pm00",
        ),
        (
            "blue kettle\r",
            "a carriage return",
            "tsl15g33wtw0dpr8wmw0jjn0xdwl9ky22j2ffplqmj700yyml54xtlusu380u7",
        ),
        ("blue kettle \n", "a space", "tsl1f59tepqysmm2p5nq4zc37fy8a6tdsst0fradu3dfghrul3urd4hq0actqg"),
    ] {
        let refusal = derive(1, words, phrase.as_bytes(), "");
        assert!(refusal.contains(cause) && refusal.contains("--passphrase-verbatim"), "{refusal}");
        assert_eq!(derive(0, words, phrase.as_bytes(), "--passphrase-verbatim"), address);
    }
}

#[test]
fn b177_a_keystore_opens_with_its_password_as_typed() {
    let shell = Shell::new();
    shell.write("typed", "blue kettle");
    shell.write("marked", "\u{feff}blue kettle\r\n");
    shell.write("spaced", "blue kettle \n");
    let keys = |file: &str, command: &str| {
        format!("TESSEL_KEY_PASSWORD_FILE={file} keys {command} --home v0 --name v0 --address host:1")
    };
    shell.fails(&keys("spaced", "new"), "ends with a space");
    shell.ok(&keys("marked", "new"));
    shell.ok(&keys("typed", "entry"));

    // Its password was taken from `marked`, with the mark.
    shell.write_secret("v0/validator.key", include_str!("marked-keystore.json"));
    ["marked", "typed"].iter().for_each(|file| _ = shell.ok(&keys(file, "entry")));
}

struct Founder {
    shell: Shell,
    start: u64,
}

impl Founder {
    fn new() -> Self {
        let shell = Shell::new();
        shell.ok("keys new --home v0 --name v0 --address host:1");
        Self { shell, start: UNIX_EPOCH.elapsed().unwrap().as_secs() }
    }

    /// `$A` and `$B` stand for two addresses.
    fn balances(text: &str) -> String {
        let [a, b] = [1, 2].map(|byte| Wallet::from_seed(&[byte; 32]).address().to_string());
        text.replace("$A", &a)
            .replace("$B", &b)
            .replace("$CAPITALS", &a.to_uppercase())
            .replace("$TYPO", &a[1..])
    }

    #[track_caller]
    fn found(&self, status: i32, balances: impl AsRef<[u8]>, start: u64) -> String {
        _ = std::fs::remove_dir_all(self.shell.path("net"));
        std::fs::write(self.shell.path("balances.csv"), balances).unwrap();
        let line = format!(
            "genesis --name t --balances balances.csv --start {start} --out net v0/entry.json --json"
        );
        self.shell.exits(status, &line)
    }
}

#[test]
fn balances_are_read_as_spreadsheets_save_them() {
    let founder = Founder::new();
    let found = |balances: &[u8]| founder.found(0, balances, founder.start);
    let clean = Founder::balances("# founders\n$A,1000\n$B,20\n");
    let chain = found(clean.as_bytes());
    savings(&clean).iter().for_each(|saved| assert_eq!(found(saved), chain));
    for saved in savings(&founder.shell.read("v0/entry.json")) {
        std::fs::write(founder.shell.path("v0/entry.json"), saved).unwrap();
        assert_eq!(found(clean.as_bytes()), chain);
    }
    assert_eq!(found(&[b"Gr\xfcnder\n", clean.as_bytes()].concat()), chain);
    for text in [
        "address,balance\n$A,1000\n$B,20",
        "\"Founders, round #1\",\nExported,2027-01-08\n,\nWallet,Units\n$A,1000\n,\n$B,20\n,\n",
        "\"$A\",\"1000\"\n\"$B\",\"20\"\n",
        "sep=;\nAddress;Balance\n$A;1000\n;\n$B;20\n",
        ",$A,,1000.0\n,$B,,20.00\n",
        "$A\t1000\n$B\t20\n",
        " $CAPITALS , 1000 , # Alice's, \"the first\n$B,20,,\n",
        "Name,Balance,Address\n\"Doe, J.\",1000,$A\nBob,20,$B\n",
    ] {
        assert_eq!(found(Founder::balances(text).as_bytes()), chain, "{text}");
    }
}

#[test]
fn b266_no_account_is_lost_to_a_hash_or_an_open_quote() {
    let founder = Founder::new();
    let found = |status, text| founder.found(status, Founder::balances(text), founder.start);
    let chain = found(0, "$A,1000\n$B,20");
    for text in [
        "name,address,balance\nFund #1,$A,1000\nBob,$B,20",
        "#2 of 3\n#$B,5\n# 1,$B,5\n#,,\naddress,balance # final\n$A,1000 # was $B\n$B,20",
        "address,balance,note\n$A,1000,\"two\nlines\"\n$B,20,",
    ] {
        assert_eq!(found(0, text), chain, "{text}");
    }
    for (text, words) in [
        ("no,address,balance\n#1,$A,1000\n2,$B,20", "line 2: it may be a comment"),
        ("#,address,balance\n1,$A,1000", "line 1: it may be a comment"),
        ("$A,1000\n#N/A,20", "line 2: it may be a comment"),
        ("#REF!;20\n$A;1000", "line 1: it may be a comment"),
        ("address,balance,note\n$A,1000,\"first\n$B,20,second", "line 2: a quote"),
    ] {
        let refusal = found(1, text);
        assert!(refusal.contains(words), "{text}: {refusal}");
    }
}

#[test]
fn b180_no_chain_is_founded_that_cannot_work_or_that_lacks_a_row() {
    let founder = Founder::new();
    for (text, words) in [
        ("", "lists no account"),
        ("address,balance\n", "lists no account"),
        ("$A,1\n$B,0", "nothing could ever be paid"),
        ("dev:0,1000", "only on a development chain"),
        ("$A,1,000\n$B,20", "line 1: the balance"),
        ("$A,1000\n\n\n$B,\"2,000\"", "line 4: the balance"),
        ("a;b\n$A;1000\n$B;20,50", "line 3: the balance"),
        ("$A;1000,50", "line 1: the balance"),
        ("$A,1.000", "line 1: the balance"),
        ("$A;1E+06\n$B;20", "line 1: the balance"),
        ("$TYPO,1 000\n$B,20", "line 1"),
        ("alice,1000\n$B,20", "line 1"),
        ("\"title\n$A,1000\n\",\n$B,20", "line 1"),
        ("$A,1000\n$B,20\nTotal,1020", "line 3: below any header"),
        ("$A,1000\n$B;20", "line 2"),
    ] {
        let refusal = founder.found(1, Founder::balances(text), founder.start);
        assert!(refusal.contains(words), "{text}: {refusal}");
    }
    let good = Founder::balances("$A,1000");
    assert!(founder.found(1, &good, founder.start * 1_000).contains("not in milliseconds"));
    assert!(founder.found(1, &good, 300).contains("years ago"));
    founder.shell.ok("keys entry --home v0 --name v0 --address 0.0.0.0:7400");
    assert!(founder.found(1, &good, founder.start).contains("nothing can be sent to validator 0"));
    assert!(!founder.shell.path("net").exists());
}

#[test]
fn b702_a_first_balance_with_a_comma_is_refused_whatever_column_follows() {
    let founder = Founder::new();
    let found = |status, text| founder.found(status, Founder::balances(text), founder.start);
    assert!(
        found(1, "address,balance,name\n$A,1,000\n$B,20,Bob").contains("line 2: the balance and the next")
    );
    assert_eq!(found(0, "address,balance,room\n$A,1,\"100\"\n$B,20,\"7\""), found(0, "$A,1\n$B,20"));
    // B719
    assert!(found(1, "address,balance,name\n$A,1250,50").contains("line 2: the balance and the next"));
}

#[test]
fn b703_no_real_chain_funds_a_development_wallet_by_its_address() {
    let founder = Founder::new();
    for number in [0, 999] {
        let balances = format!("{},1000", Wallet::dev(number).address());
        assert!(founder.found(1, balances, founder.start).contains(&format!("the key of dev:{number}")));
    }
}

#[test]
fn known_b703_a_later_development_wallet_is_not_known_by_its_address() {
    let founder = Founder::new();
    founder.found(0, format!("{},1000", Wallet::dev(1_000).address()), founder.start);
}
