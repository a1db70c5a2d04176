//! A payment is made once, whatever becomes of the command that began it.

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::gateway::{Scene, Transfers};
use crate::shell::until;

impl Scene {
    /// A payer with a key file, who reaches the chain through the gateway. The payee starts with 1,000,000,000.
    pub fn with_payer() -> Self {
        let scene = Self::with_wallets(2);
        let Self { shell, node, .. } = &scene;
        shell.ok("wallet new payer.key");
        shell.ok(&format!("send --node {node} --from dev:0 --to payer.key --amount 100000"));
        scene
    }

    /// Valid for a day, so that nothing expires unless a test wants it to.
    pub fn send(&self, options: &str) -> String {
        let life = if options.contains("--valid-for") { "" } else { "--valid-for 200000" };
        format!("send --node {} --from payer.key --to dev:1 --amount 100 {life} {options}", self.gateway.url)
    }

    /// Kills a command once the gateway has dealt with its transfer.
    pub fn interrupt(&self, transfers: Transfers, line: &str) {
        let before = self.payments();
        self.kill_once_sent(transfers, line, "/v1/transfers", || self.payments() > before);
        // Its last requests may not have been taken in yet.
        assert!(self.shell.answers(&self.gateway.url));
        self.gateway.state().transfers = Transfers::Passed;
    }

    /// Repeats a command whose payment was made unseen, and shows that as the refusal advises. Returns its nonce.
    #[track_caller]
    pub fn finish_paid(&self, line: &str) -> u64 {
        let advice = self.shell.exits(1, line);
        assert!(advice.contains("was PAID") && advice.contains("give --again"), "{advice}");
        let look_up = advice.split('`').find_map(|it| it.strip_prefix("tessel ")).unwrap();
        let shown = self.shell.json(&format!("{look_up} --node {}", self.node));
        shown["receipt"]["transfer"]["nonce"].as_str().unwrap().parse().unwrap()
    }

    /// How many payments of 100 the payee has had.
    pub fn payments(&self) -> u64 {
        let balance = self.shell.json(&format!("balance dev:1 --node {}", self.node));
        (balance["balance"].as_str().unwrap().parse::<u64>().unwrap() - 1_000_000_000) / 100
    }

    fn notes(&self, part: &str) -> Vec<std::path::PathBuf> {
        let journals = ["payer.key.signed", "home/.local/state/tessel"].map(|it| self.shell.path(it));
        let folders = journals.iter().flat_map(|it| within(it)).map(|it| it.join(part));
        folders.flat_map(|it| within(&it)).collect()
    }

    fn let_a_day_pass(&self) {
        for note in [self.notes("open"), self.notes("settled")].concat() {
            File::open(note).unwrap().set_modified(SystemTime::now() - Duration::from_secs(86_400)).unwrap();
        }
    }

    fn wait_until_expired(&self, slots: u64) {
        let slot = |name: &str| self.shell.status(&self.node).1[name].as_u64().unwrap();
        let last = slot("slot") + slots + 2;
        until(|| slot("final_slot") > last);
    }
}

/// The first link in `/tmp` for this transfer's wallet and slot.
pub fn claim_of(transfer: &Value) -> String {
    let [chain, from] = ["chain", "from"].map(|field| transfer[field].as_str().unwrap());
    format!("/tmp/tessel-signed-{chain:.16}-{from}-{}-0", transfer["last_valid_slot"])
}

fn within(folder: &Path) -> Vec<std::path::PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn b178_a_repeated_send_settles_the_first_and_pays_no_second() {
    let scene = Scene::with_payer();
    let (shell, send) = (&scene.shell, scene.send("--tag 1"));
    scene.interrupt(Transfers::Unanswered, &send);
    assert_eq!((scene.finish_paid(&send), scene.payments()), (0, 1));
    scene.interrupt(Transfers::Lost, &send);
    assert_eq!((shell.json(&send)["transfer"]["nonce"].as_str(), scene.payments()), (Some("1"), 2));
    // Its end has been seen, so this is a new payment.
    assert_eq!((shell.json(&send)["earlier"].as_bool(), scene.payments()), (Some(false), 3));

    scene.interrupt(Transfers::Unanswered, &send);
    shell.ok(&scene.send("--tag 2"));
    shell.ok(&format!("{send} --again"));
    // B862: nobody has seen the end of the interrupted one yet.
    assert_eq!(scene.finish_paid(&send), 3);
    assert_eq!((scene.payments(), scene.notes("open")), (6, vec![]));

    shell.exits_on_a_full_disk(1, &send);
    assert_eq!((scene.finish_paid(&send), scene.payments()), (6, 7));
}

#[test]
fn b863_a_receipt_that_nobody_could_read_is_named_by_the_repeat() {
    let (scene, (reader, pipe)) = (Scene::with_payer(), std::io::pipe().unwrap());
    drop(reader);
    // A process that another test is starting may hold the reader for a moment.
    until(|| std::io::Write::write(&mut &pipe, b"\n").is_err());
    assert_eq!(scene.shell.start_into(&scene.send(""), pipe).end().code(), Some(1));
    assert_eq!((scene.finish_paid(&scene.send("")), scene.payments()), (0, 1));
}

#[test]
fn an_old_or_another_commands_payment_is_neither_repeated_nor_passed_off_as_this_one() {
    let scene = Scene::with_payer();
    let (shell, send) = (&scene.shell, scene.send(""));
    for (paid, first, second) in [(2, "", ""), (4, "", "--id a"), (6, "--id b", ""), (8, "--nonce 6", "")] {
        scene.interrupt(Transfers::Unanswered, &scene.send(first));
        if first == second {
            scene.let_a_day_pass();
        }
        (0..2).for_each(|_| shell.fails(&scene.send(second), "was PAID"));
        assert_eq!(scene.payments(), paid - 1);
        shell.ok(&scene.send(&format!("{second} --again")));
        assert_eq!(scene.payments(), paid);
    }
    assert_eq!(shell.json(&scene.send("--id b"))["transfer"]["nonce"], "4");

    // A script that looks an undecided payment up may then make an equal one.
    scene.interrupt(Transfers::Unanswered, &send);
    let note = scene.notes("open")[0].display().to_string();
    shell.ok(&format!("receipt {} --node {}", note.rsplit('-').next().unwrap(), scene.node));
    assert_eq!((shell.json(&send)["earlier"].as_bool(), scene.payments()), (Some(false), 10));
}

#[test]
fn b178_an_id_pays_once_and_for_one_payment() {
    let scene = Scene::with_payer();
    let (shell, send) = (&scene.shell, scene.send("--id order/1"));
    let ids: Vec<Value> = thread::scope(|scope| {
        let commands = Vec::from_iter((0..6).map(|_| scope.spawn(|| shell.json(&send)["id"].take())));
        commands.into_iter().map(|command| command.join().unwrap()).collect()
    });
    assert!(ids.iter().all(|id| *id == ids[0]));

    // From a new container, from another copy of the key, and with no node.
    shell.write_secret("copy.key", shell.read("payer.key"));
    let offline = format!("{send} --genesis net/genesis.json --again --receipt again.json");
    scene.gateway.state().transfers = Transfers::Lost;
    for line in [format!("HOME=elsewhere {send}"), send.replace("payer.key", "copy.key"), offline] {
        assert_eq!(shell.json(&line)["id"], ids[0]);
    }
    scene.gateway.state().transfers = Transfers::Passed;
    shell.ok("verify again.json --genesis net/genesis.json --to dev:1 --amount 100");
    for other in [
        send.replace("--amount 100", "--amount 200"),
        send.replace("dev:1", "dev:0"),
        format!("{send} --tag 0"),
    ] {
        shell.fails(&other, "this --id is for another payment");
    }
    assert_eq!(scene.payments(), 1);

    // Commands that are given different nonces for one id take turns all the same.
    let by_hand = [1, 2].map(|nonce| scene.send(&format!("--id order/2 --nonce {nonce}")));
    scene.interrupt(Transfers::Unanswered, &by_hand[0]);
    thread::scope(|scope| by_hand.iter().for_each(|line| _ = scope.spawn(|| shell.ok(line))));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn an_id_whose_transfer_failed_is_signed_anew() {
    let scene = Scene::with_payer();
    let shell = &scene.shell;
    scene.interrupt(Transfers::Lost, &scene.send("--id outrun"));
    shell.ok(&scene.send("--id equal"));
    assert_eq!(shell.json(&scene.send("--id outrun"))["transfer"]["nonce"], "1");

    scene.interrupt(Transfers::Lost, &scene.send("--id expired --valid-for 1"));
    scene.wait_until_expired(1);
    shell.ok(&scene.send("--id expired"));

    shell.fails(&scene.send("--id cheap --fee 0"), "fee_too_low");
    shell.ok(&scene.send("--id cheap"));

    // A higher fee, for a transfer that was paid already.
    scene.interrupt(Transfers::Unanswered, &scene.send("--id hurried"));
    assert_eq!(shell.json(&scene.send("--id hurried --fee 9"))["transfer"]["fee"], "1");
    assert_eq!((scene.payments(), scene.notes("open").len()), (5, 0));
}

#[test]
fn an_equal_transfer_from_elsewhere_may_have_paid_an_id() {
    let scene = Scene::with_payer();
    let (shell, send) = (&scene.shell, scene.send("--id a"));
    for (paid, by_hand) in [(1, "--nonce 0 --journal elsewhere"), (3, "--nonce 2")] {
        let send = format!("{send}{paid} --reconciled {}", paid - 1);
        scene.interrupt(Transfers::Lost, &send);
        shell.ok(&scene.send(by_hand));
        shell.fails(&send, "has PAID this payee this amount");
        assert_eq!(scene.payments(), paid);
        shell.ok(&format!("{send} --again"));
    }
}

/// The kills fall wherever they do, and every order of events must give the same end.
#[test]
fn ids_are_paid_once_through_kills_at_any_moment() {
    let scene = Scene::with_payer();
    let orders = Vec::from_iter((0..4).map(|order| scene.send(&format!("--id {order} --json"))));
    let pay = |line: &String| {
        for ms in (0..24).map(|step| step * step) {
            let _killed = scene.shell.start(line);
            thread::sleep(Duration::from_millis(ms));
        }
        scene.shell.ok(line)
    };
    thread::scope(|scope| orders.iter().chain(&orders).for_each(|line| _ = scope.spawn(move || pay(line))));
    let nonces = orders.iter().map(|line| serde_json::from_str::<Value>(&scene.shell.ok(line)).unwrap());
    let mut nonces =
        Vec::from_iter(nonces.map(|paid| paid["transfer"]["nonce"].as_str().unwrap().to_owned()));
    nonces.sort();
    assert_eq!((nonces, scene.payments()), (["0", "1", "2", "3"].map(String::from).into(), 4));
}

#[test]
fn notes_are_removed_once_they_are_old_and_an_ids_receipt_stays() {
    let scene = Scene::with_payer();
    let (shell, kept) = (&scene.shell, scene.send("--id kept --valid-for 10"));
    // On a slow machine it may expire, and is then signed anew.
    until(|| shell.output(kept.split_whitespace(), []).status.success());
    let paid = shell.json(&kept);
    let (id, claim) = (paid["id"].clone(), claim_of(&paid["transfer"]));
    assert!(Path::new(&claim).is_symlink());
    scene.wait_until_expired(10);
    scene.let_a_day_pass();
    shell.ok(&scene.send(""));
    assert!(!Path::new(&claim).is_symlink());
    assert!(scene.notes("settled").iter().all(|it| !it.to_str().unwrap().ends_with(id.as_str().unwrap())));
    assert_eq!((shell.json(&kept)["id"].take(), scene.payments()), (id, 2));
}

#[test]
fn nothing_is_sent_without_a_journal_that_can_be_read_and_written() {
    let scene = Scene::with_payer();
    let (shell, send) = (&scene.shell, scene.send("--id a"));
    scene.interrupt(Transfers::Unanswered, &send);
    fs::write(&scene.notes("open")[0], "").unwrap();
    shell.fails(&send, "cannot tell what has been paid");

    shell.write_secret("stuck.key", shell.read("payer.key"));
    shell.write("stuck.key.signed", "");
    let stuck = scene.send("--id b").replace("payer.key", "stuck.key");
    shell.fails(&stuck, "--journal");
    shell.fails(&format!("TESSEL_JOURNAL=books {stuck}"), "not in this journal");
    (0..2).for_each(|_| _ = shell.ok(&format!("TESSEL_JOURNAL=books {stuck} --reconciled 1")));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b262_an_id_from_a_file_that_was_saved_on_windows_is_the_same_id() {
    let scene = Scene::with_payer();
    let send = scene.send("--id");
    let run = |id| scene.shell.output(send.split_whitespace().chain([id]), []).status.code();
    assert_eq!(["order-1\r", "order-1", "\u{feff}order-1", " order-1 "].map(run), [Some(0); 4]);
    // An empty cell names no payment.
    assert_eq!((run("\r"), scene.payments()), (Some(2), 1));
    assert_eq!((run("gid://shop/Order/1"), scene.payments()), (Some(0), 2));
}
