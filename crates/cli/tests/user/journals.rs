//! A journal that is new, old or incomplete pays no id twice, and commands heed each other's tries.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::gateway::{Scene, Transfers};
use crate::shell::{Background, until};

const OUTSIDE: &str = "which is not in this journal, has PAID";
const HOME: &str = "home/.local/state/tessel";

impl Scene {
    /// Pays 100 for each id, as [`Scene::send`] does. The path makes it send batches.
    fn pay(&self, ids: &str, options: &str) -> String {
        let rows = ids.split(',').map(|id| format!("{id},dev:1,100\n"));
        self.shell.write(ids, String::from_iter(rows));
        format!("pay {ids} --node {}/a --from payer.key {options}", self.gateway.url)
    }

    fn interrupt_payroll(&self, transfers: Transfers, line: &str) {
        let before = self.payments();
        self.kill_once_sent(transfers, line, "/a/v1/transfers", || self.payments() > before);
        assert!(self.shell.answers(&self.gateway.url));
        self.gateway.state().transfers = Transfers::Passed;
    }

    /// The payer's journal in this folder.
    fn place(&self, parent: &str) -> PathBuf {
        let address = self.shell.ok("wallet address payer.key");
        let mut all = self.shell.path(parent).read_dir().unwrap().map(|it| it.unwrap().path());
        all.find(|it| it.to_str().unwrap().ends_with(&address)).unwrap()
    }

    /// The same command, with a new copy of the key.
    fn with_copy(&self, name: &str, line: &str) -> String {
        self.shell.write_secret(name, self.shell.read("payer.key"));
        line.replace("payer.key", name)
    }

    #[cfg(target_os = "linux")]
    fn on_odd_disks(&self, line: &str) -> String {
        self.shell.write("disks.c", include_str!("disks.c"));
        let mut compiler = std::process::Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "disks.so", "disks.c"]).current_dir(self.shell.path(""));
        assert!(compiler.status().unwrap().success());
        format!("LD_PRELOAD=./disks.so {line}")
    }

    /// From now on the gateway proves the account as it is now.
    fn freeze_the_payers_proof(&self) {
        let Self { shell, gateway, node, .. } = self;
        let proved = shell.json(&format!("balance payer.key --node {node} --proof proof.json"));
        let path = format!("/v1/accounts/{}/proof", proved["address"].as_str().unwrap());
        let mut as_served = shell.read_json("proof.json");
        as_served.as_object_mut().unwrap().remove("handovers");
        gateway.state().old_answer = Some((path, as_served.to_string()));
    }

    fn posts(&self) -> usize {
        self.gateway.state().heads.iter().filter(|it| it.starts_with("POST /v1/transfers")).count()
    }
}

#[test]
fn b603_a_try_that_one_place_lacks_is_written_there_before_it_is_sent() {
    let scene = Scene::with_payer();
    let (pay, send) = (scene.pay("a", ""), scene.send("--id b"));
    scene.interrupt_payroll(Transfers::Lost, &pay);
    fs::remove_dir_all(scene.place(HOME).join("batches")).unwrap();
    scene.interrupt_payroll(Transfers::Unanswered, &pay);
    scene.shell.ok(&scene.with_copy("copy.key", &pay));

    scene.interrupt(Transfers::Lost, &send);
    fs::remove_dir_all(scene.place(HOME).join("open")).unwrap();
    scene.interrupt(Transfers::Unanswered, &send);
    scene.shell.ok(&scene.with_copy("copy.key", &send));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b603_an_id_that_each_place_signed_with_another_nonce_is_paid_once() {
    let scene = Scene::with_payer();
    scene.interrupt_payroll(Transfers::Lost, &scene.pay("c", ""));
    scene.interrupt_payroll(Transfers::Lost, &scene.pay("c,a", ""));
    fs::remove_dir_all(scene.place(HOME).join("batches")).unwrap();
    scene.interrupt_payroll(Transfers::Unanswered, &scene.with_copy("copy.key", &scene.pay("a", "")));
    scene.shell.ok(&scene.pay("a", ""));
    assert_eq!(scene.payments(), 1);
}

#[test]
fn b604_a_new_journal_pays_nothing_that_the_wallet_may_have_paid_until_its_user_has_looked() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let ids = Vec::from_iter((0..40).map(|it| it.to_string())).join(",");
    shell.ok(&scene.pay(&ids, ""));
    for line in [scene.pay("0,new", "--journal new"), scene.send("--id 1 --journal new --again")] {
        shell.fails(&line, OUTSIDE);
        shell.fails(&format!("{line} --reconciled 39"), "with --reconciled 40");
    }
    shell.fails(&scene.pay("0", "--journal new --check"), OUTSIDE);
    shell.fails(&scene.pay("x", "--journal new --reconciled 41"), "show only 40 payments");
    assert_eq!(scene.payments(), 40);
    // No payment from outside is equal to the first of these.
    shell.ok(&scene.send("--id tagged --tag 1 --journal new"));
    shell.ok(&scene.pay("x", "--journal new --reconciled 40"));
    shell.fails(&scene.pay("0", "--journal new"), OUTSIDE);
    // Now it is the first journal that is out of date.
    shell.fails(&scene.pay("x", ""), OUTSIDE);
    assert_eq!(scene.payments(), 42);
}

#[test]
fn b605_a_job_whose_journal_never_lasts_pays_its_id_once_even_at_a_node_that_has_pruned_it() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let job = |name: &str, options| {
        format!("HOME={name} {}", scene.with_copy(&format!("{name}.key"), &scene.send(options)))
    };
    shell.ok(&job("first", "--id a"));
    shell.fails(&job("second", "--id a"), OUTSIDE);
    scene.gateway.state().is_pruned = true;
    shell.fails(&job("third", "--id a"), "the journal lacks 1 of this wallet's payments");
    assert_eq!(scene.payments(), 1);
    shell.ok(&job("third", "--id b --reconciled 1"));
    shell.ok(&job("third", "--id c --reconciled 1"));
}

#[test]
fn b606_a_run_whose_home_is_away_pays_no_row_again() {
    let scene = Scene::with_payer();
    let pay = scene.pay("a,b", "--genesis net/genesis.json");
    scene.shell.ok(&pay);
    scene.shell.fails(&format!("HOME=/dev/null {}", scene.with_copy("copy.key", &pay)), OUTSIDE);
    assert_eq!(scene.payments(), 2);
}

#[cfg(target_os = "linux")]
#[test]
fn b607_a_batch_that_an_earlier_run_left_is_synced_before_it_is_sent() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let pay = scene.pay("a", "--journal books --genesis net/genesis.json");
    scene.interrupt_payroll(Transfers::Lost, &pay);
    let folder = scene.place("books").join("batches");
    shell.fails(&format!("UNSYNCED={} {}", folder.display(), scene.on_odd_disks(&pay)), "cannot sync");
    assert_eq!(scene.payments(), 0);
}

#[cfg(target_os = "linux")]
#[test]
fn b707_locks_work_where_they_need_a_file_that_is_open_for_writing() {
    let scene = Scene::with_payer();
    [scene.send("--id a"), scene.pay("a,b", "")]
        .iter()
        .for_each(|it| _ = scene.shell.ok(&scene.on_odd_disks(it)));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b608_payrolls_with_a_journal_each_never_sign_the_same_transfer() {
    let scene @ Scene { shell, .. } = &Scene::on_devnet("--wallets 2 --slot-ms 4000");
    let pay =
        |month| format!("pay {month}.csv --from dev:0 --journal {month} --node {}/a", scene.gateway.url);
    shell.write("jan.csv", "jan-1,dev:1,1\njan-2,dev:1,5\n");
    shell.write("feb.csv", "feb-1,dev:1,2\nfeb-2,dev:1,5\n");
    // Each signs with the nonces 0 and 1, nearly always within one slot.
    for month in ["jan", "feb"] {
        scene.kill_once_sent(Transfers::Lost, &pay(month), "/a/v1/transfers", || false);
        assert!(shell.answers(&scene.gateway.url));
    }
    scene.gateway.state().transfers = Transfers::Passed;
    shell.ok(&pay("jan"));
    shell.fails(&pay("feb"), "Line 2 was held back");
    assert_eq!(scene.paid(), [(1, 1), (2, 1), (5, 1)].into());
}

#[test]
fn b609_send_and_pay_see_each_others_undecided_payments() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.interrupt_payroll(Transfers::Unanswered, &scene.pay("a", ""));
    shell.fails(&scene.send(""), "was PAID");
    // That another id's command has looked the row up does not mean that anybody has seen it.
    shell.ok(&scene.send("--id other --tag 1"));
    shell.fails(&scene.send(""), "was PAID");
    shell.ok(&scene.pay("a", ""));
    assert_eq!(scene.payments(), 2);

    scene.interrupt(Transfers::Unanswered, &scene.send(""));
    shell.fails(&scene.pay("b", ""), "line 1 is equal to a `tessel send`");
    scene.finish_paid(&scene.send(""));
    shell.ok(&scene.pay("b", ""));
    assert_eq!(scene.payments(), 4);
}

#[test]
fn b601_a_higher_fee_hurries_a_command_that_is_still_waiting_and_pays_once() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let direct = |options: &str| scene.send(options).replace(&scene.gateway.url, &scene.node);
    for (paid, id) in [(1, ""), (2, "--id a")] {
        scene.gateway.state().transfers = Transfers::Lost;
        let before = scene.posts();
        let mut first = shell.start(&scene.send(id));
        first.wait_until(|| scene.posts() > before);
        // This one waits behind the first, and has nothing to hurry yet.
        let queued = shell.start(&scene.send("--tag 1"));
        until(|| queued.errors().contains("Waiting for another command"));
        shell.fails(&direct("--tag 1 --fee 9"), "stop that one first");
        drop(queued);

        let (hurry, mut first) = (direct(&format!("{id} --fee 9")), Some(first));
        if id.is_empty() {
            // Without an id this may as well be another order, and both would show one receipt.
            shell.fails(&hurry, "stop that one first");
            first = None;
        }
        assert_eq!(shell.json(&hurry)["transfer"]["fee"], "9");
        scene.gateway.state().transfers = Transfers::Passed;
        assert!(first.is_none_or(|it| it.end().success()));
        assert_eq!(scene.payments(), paid);
    }
}

#[test]
fn b860_a_command_that_still_waits_for_the_genesis_is_not_paid_beside_its_hurrier() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", frozen.local_addr().unwrap());
    let (_first, _call) = (shell.start(&scene.send("").replace(&scene.gateway.url, &url)), frozen.accept());
    shell.fails(&scene.send("--fee 9"), "stop that one first");
    assert_eq!(scene.payments(), 0);
}

#[test]
fn b862_hurrying_a_command_that_has_again_pays_no_third_time() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Unanswered, &scene.send("--again"));
    shell.fails(&scene.send("--again --fee 9"), "leave out --again");
    scene.finish_paid(&scene.send("--fee 9"));
    assert_eq!(scene.payments(), 1);
}

#[test]
fn b865_a_repeat_that_waits_its_turn_pays_nothing_once_another_command_has_finished_its_payment() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Lost, &scene.send(""));
    let turn = fs::File::open(shell.path("payer.key")).unwrap();
    turn.lock().unwrap();
    let repeat = shell.start(&scene.send(""));
    until(|| repeat.errors().contains("Waiting for another command"));
    for hurry in [scene.send("--fee 9"), scene.with_copy("copy.key", &scene.send("--fee 9"))] {
        shell.fails(&hurry, "stop that one first");
    }
    turn.unlock().unwrap();
    assert_eq!((repeat.end().code(), scene.payments()), (Some(0), 1));

    // This time the first try is paid, and is looked up while its repeat waits.
    scene.interrupt(Transfers::Unanswered, &scene.send(""));
    turn.lock().unwrap();
    let repeat = shell.start(&scene.send(""));
    until(|| repeat.errors().contains("Waiting for another command"));
    let note = scene.place(HOME).join("open").read_dir().unwrap().next().unwrap().unwrap().file_name();
    shell.ok(&format!("receipt {} --node {}", note.to_str().unwrap().split_once('-').unwrap().1, scene.node));
    turn.unlock().unwrap();
    assert_eq!((repeat.end().code(), scene.payments()), (Some(1), 2));
}

#[test]
fn b866_the_look_up_that_a_send_advises_is_noted_though_no_home_lasts() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Unanswered, &format!("HOME=first {}", scene.send("")));
    scene.gateway.state().transfers = Transfers::Lost;
    let advice =
        shell.exits(1, &format!("HOME=second {}", scene.send("--timeout 1 --genesis net/genesis.json")));
    scene.gateway.state().transfers = Transfers::Passed;
    let look_up = advice.split('`').find_map(|it| it.strip_prefix("tessel ")).unwrap();
    shell.ok(&format!("HOME=third {look_up} --node {}", scene.node));
    shell.ok(&format!("HOME=fourth {}", scene.send("")));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b869_an_id_with_a_nonce_is_hurried_while_it_waits() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::with_payer();
    let send = scene.send("--id a --nonce 0");
    gateway.state().transfers = Transfers::Lost;
    let mut first = shell.start(&format!("{send} --timeout 900"));
    first.wait_until(|| scene.posts() > 0);
    assert_eq!(shell.json(&format!("{send} --fee 9").replace(&gateway.url, node))["transfer"]["fee"], "9");
    gateway.state().transfers = Transfers::Passed;
    assert_eq!((first.end().code(), scene.payments()), (Some(0), 1));
}

#[test]
fn b862_the_repeat_of_a_command_that_had_again_finishes_its_own_payment() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Unanswered, &scene.send(""));
    scene.interrupt(Transfers::Lost, &scene.send("--again"));
    assert_eq!((shell.json(&scene.send(""))["transfer"]["nonce"].as_str(), scene.payments()), (Some("1"), 2));
    assert_eq!((scene.finish_paid(&scene.send("")), scene.payments()), (0, 2));
}

/// Two equal orders are made, and `second` waits. Its user tries to hurry it, and later repeats the first.
fn expect_two_payments_after_a_hurry(scene: &Scene, second: Background, end_stall: impl FnOnce()) {
    let hurry = scene.shell.start(&scene.send("--fee 9").replace(&scene.gateway.url, &scene.node)).end();
    end_stall();
    assert_eq!(second.end().code(), Some(0));
    scene.shell.ok(&scene.send(""));
    assert_eq!((scene.payments(), hurry.code()), (2, Some(1)));
}

#[test]
fn b870_a_hurry_is_refused_while_two_equal_payments_share_a_nonce_and_one_is_running() {
    let scene @ Scene { shell, gateway, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Lost, &scene.send(""));
    gateway.state().transfers = Transfers::Lost;
    let second = shell.start(&scene.send("--again --valid-for 100000 --timeout 900"));
    until(|| second.errors().contains("waiting for finality"));
    expect_two_payments_after_a_hurry(scene, second, || gateway.state().transfers = Transfers::Passed);
}

#[test]
fn b870_a_hurry_is_refused_while_a_command_with_again_has_signed_nothing() {
    for first in ["", "--again"] {
        let scene @ Scene { shell, .. } = &Scene::with_payer();
        scene.interrupt(Transfers::Lost, &scene.send(first));
        let turn = fs::File::open(shell.path("payer.key")).unwrap();
        turn.lock().unwrap();
        let second = shell.start(&scene.send("--again --timeout 900"));
        until(|| second.errors().contains("Waiting for another command"));
        expect_two_payments_after_a_hurry(scene, second, || turn.unlock().unwrap());
    }
}

#[test]
fn b872_each_of_two_equal_orders_is_hurried_once_its_command_is_stopped() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Lost, &scene.send(""));
    gateway.state().transfers = Transfers::Lost;
    let second = shell.start(&scene.send("--again --timeout 900"));
    until(|| second.errors().contains("waiting for finality"));
    let hurry = scene.send("--fee 9").replace(&gateway.url, node);
    shell.fails(&hurry, "stop that one first");
    drop(second);
    let nonces = [(); 2].map(|()| shell.json(&hurry)["transfer"]["nonce"].take());
    assert_eq!((nonces, scene.payments()), (["0".into(), "1".into()], 2));
}

#[test]
fn b870_a_command_with_again_is_hurried_with_its_own_nonce() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Unanswered, &scene.send(""));
    gateway.state().transfers = Transfers::Lost;
    let second = shell.start(&scene.send("--again --timeout 900"));
    until(|| second.errors().contains("waiting for finality"));
    let hurry = scene.send("--fee 9").replace(&gateway.url, node);
    shell.fails(&hurry, "stop that one first");
    drop(second);
    assert_eq!(shell.json(&hurry)["transfer"]["nonce"], "1");
    assert_eq!((scene.finish_paid(&hurry), scene.payments()), (0, 2));
}

#[test]
fn b865_an_equal_order_is_paid_though_the_first_is_slow_to_print_its_receipt() {
    let (scene @ Scene { shell, .. }, (mut reader, pipe)) = (&Scene::with_payer(), std::io::pipe().unwrap());
    let mut filler = pipe.try_clone().unwrap();
    std::thread::spawn(move || std::io::Write::write_all(&mut filler, &vec![0; 4 << 20]));
    let mut first = shell.start_into(&scene.send("--json --journal books"), pipe);
    first.wait_until(|| scene.payments() == 1 && scene.place("books").join("spent").exists());
    let second = shell.start(&scene.send("--journal books"));
    until(|| second.errors().contains("Waiting for another command"));
    std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    assert_eq!((first.end().code(), second.end().code(), scene.payments()), (Some(0), Some(0), 2));
}

#[test]
fn b611_a_payment_that_was_looked_up_is_not_taken_for_the_next_in_a_journal_of_its_own() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let send = scene.send("--journal books");
    for (paid, home, options) in [(2, "", ""), (4, "HOME=other", "--journal books")] {
        scene.interrupt(Transfers::Unanswered, &send);
        let note = scene.place("books").join("open").read_dir().unwrap().next().unwrap().unwrap().file_name();
        let (_, id) = note.to_str().unwrap().split_once('-').unwrap();
        shell.ok(&format!("{home} receipt {id} --node {} {options}", scene.node));
        assert_eq!((shell.json(&send)["earlier"].as_bool(), scene.payments()), (Some(false), paid));
    }
}

#[test]
fn b613_a_check_counts_the_rows_whose_tries_have_failed() {
    let scene = Scene::with_payer();
    scene.interrupt_payroll(Transfers::Lost, &scene.pay("a,b", ""));
    scene.shell.ok(&scene.pay("c", ""));
    scene.shell.ok(&scene.send("--tag 1"));
    assert_eq!(
        (scene.shell.json(&scene.pay("a,b", "--check"))["cost"].as_str(), scene.payments()),
        (Some("202"), 2)
    );
}

#[test]
fn b625_an_id_whose_nonce_a_payroll_took_is_paid_though_the_node_has_pruned_that() {
    let scene = Scene::with_payer();
    scene.shell.fails(&scene.send("--id a --fee 0"), "fee_too_low");
    scene.shell.ok(&scene.pay("b", ""));
    // Earlier releases kept only the receipts.
    for place in [HOME, "payer.key.signed"] {
        fs::remove_dir_all(scene.place(place).join("spent")).unwrap();
    }
    scene.gateway.state().is_pruned = true;
    scene.shell.ok(&scene.send("--id a"));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b629_no_earlier_try_is_sent_with_a_fee_over_the_most() {
    let scene = Scene::with_payer();
    scene.interrupt(Transfers::Lost, &scene.send("--id a --fee 100"));
    scene.shell.fails(&scene.pay("a", "--max-fee 5"), "over --max-fee");
    assert_eq!(scene.shell.json(&scene.send("--id a --max-fee 5"))["transfer"]["fee"], "1");
}

#[test]
fn b629_a_key_in_a_named_pipe_pays() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    nix::unistd::mkfifo(&shell.path("pipe"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let command = shell.start(&scene.send("--journal books").replace("payer.key", "pipe"));
    shell.write("pipe", shell.read("payer.key"));
    assert!(command.end().success());
}

#[test]
fn b704_again_pays_once_more_and_does_not_send_a_try_that_no_node_has() {
    let scene = Scene::with_payer();
    scene.interrupt(Transfers::Lost, &scene.send(""));
    scene.shell.ok(&scene.send("--again"));
    assert_eq!(scene.payments(), 1);
}

#[test]
fn b622_pay_goes_by_the_node_that_has_seen_the_top_up() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::with_payer();
    scene.freeze_the_payers_proof();
    shell.ok(&format!("send --node {node} --from dev:0 --to payer.key --amount 900000"));
    shell.write("large.csv", "a,dev:1,500000\n");
    shell.ok(&format!("pay large.csv --from payer.key --node {},{node}", gateway.url));
    assert_eq!(scene.payments(), 5_000);
}

#[test]
fn b1322_no_nonce_is_signed_that_the_journal_knows_to_be_paid() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.freeze_the_payers_proof();
    shell.ok(&scene.pay("a", ""));
    for options in ["--id b", "", "--id c", ""] {
        shell.ok(&scene.send(options));
    }
    let signed = ["open", "settled"].map(|it| scene.place(HOME).join(it).read_dir().unwrap().count());
    assert_eq!((signed, scene.payments()), ([0, 4], 5));
}

/// The note of a payment is moved to the next nonce, as if the chain had given up the block that paid that one.
#[test]
fn no_nonce_is_skipped_for_a_payment_that_the_chain_has_given_up() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let send = |options| scene.send(&format!("--journal books --timeout 20 {options}"));
    shell.ok(&send(""));
    let spent = scene.place("books").join("spent");
    let note = spent.read_dir().unwrap().next().unwrap().unwrap();
    let moved = spent.join(note.file_name().to_str().unwrap().replacen("0-1-", "1-2-", 1));
    fs::rename(note.path(), &moved).unwrap();
    fs::File::open(moved).unwrap().set_modified(SystemTime::now() - Duration::from_secs(3_600)).unwrap();
    let posts = scene.posts();
    for options in ["", "--id a"] {
        shell.fails(&send(options), "the journal has 2 payments of this wallet, and the chain only 1");
    }
    assert_eq!(scene.posts(), posts);
    shell.ok(&scene.send("--journal new"));
    assert_eq!(scene.payments(), 2);
}

/// 71f73975 takes tries with no id for one payment only by this link, and pays again if an unlinked one wins the nonce.
#[test]
fn tries_that_share_a_nonce_name_the_first_of_them() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    for options in ["", "", "--fee 9"] {
        scene.interrupt(Transfers::Lost, &scene.send(options));
    }
    let notes = scene.place(HOME).join("open").read_dir().unwrap().map(|it| it.unwrap());
    let first_of = |note: fs::DirEntry| match shell.read_json(note.path().to_str().unwrap())["first"].as_str()
    {
        Some(first) => format!("0-{first}"),
        None => note.file_name().into_string().unwrap(),
    };
    let firsts = Vec::from_iter(notes.map(first_of));
    assert_eq!(firsts, [firsts[0].as_str(); 3]);
}

#[test]
fn b626_a_check_gives_up_by_its_own_timeout() {
    let scene = Scene::with_payer();
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let check = scene.pay("a", "--check --timeout 1 --genesis net/genesis.json");
    let check = check.replace(&scene.gateway.url, &format!("http://{}", frozen.local_addr().unwrap()));
    // The request's own limit is 30 s, and has other words.
    scene.shell.fails(&check, "may have stalled");
}

#[test]
fn b1091_a_restored_journal_does_not_pass_an_old_receipt_off_as_a_new_orders() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let send = scene.send("--journal books");
    scene.interrupt(Transfers::Unanswered, &send);
    let copied =
        std::process::Command::new("cp").args(["-R", "books", "backup"]).current_dir(shell.path("")).status();
    assert!(copied.unwrap().success());
    scene.finish_paid(&send);
    let restored = send.replace("books", "backup");
    shell.fails(&restored, "give --again");
    shell.ok(&format!("{restored} --again"));
    assert_eq!(scene.payments(), 2);
}

/// Earlier builds read each file among the open tries as JSON, and pay nothing if they cannot.
#[test]
fn b1095_an_id_that_an_earlier_build_would_not_find_bars_it_from_the_journal() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let is_barred = |parent| {
        let mut files = scene.place(parent).join("open").read_dir().into_iter().flatten();
        files.any(|it| {
            serde_json::from_slice::<serde_json::Value>(&fs::read(it.unwrap().path()).unwrap()).is_err()
        })
    };
    shell.ok(&scene.pay("a", ""));
    shell.ok(&scene.pay("Заказ-1", "--check"));
    assert!(!is_barred(HOME));
    (0..2).for_each(|_| _ = shell.ok(&scene.pay("Заказ-1", "")));
    shell.ok(&scene.send("--id Заказ-2 --tag 1 --journal other"));
    assert_eq!(([HOME, "payer.key.signed", "other"].map(is_barred), scene.payments()), ([true; 3], 3));
}

#[test]
fn b1095_the_terms_that_a_barred_build_has_left_do_not_make_an_id_new() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    shell.ok(&scene.send("--id Заказ-1"));
    let ids = scene.place(HOME).join("ids");
    let terms = ids.read_dir().unwrap().map(|it| it.unwrap().path()).find(|it| it.extension().is_none());
    let as_spelt = tessel_protocol::Hash::of("tessel/payment-id", &"Заказ-1");
    fs::copy(terms.unwrap(), ids.join(as_spelt.to_string())).unwrap();
    shell.ok(&scene.send("--id Заказ-1"));
    shell.ok(&scene.pay("Заказ-1,b", ""));
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b1092_a_lost_answer_does_not_make_pay_go_by_a_stale_balance() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::with_payer();
    scene.freeze_the_payers_proof();
    shell.ok(&format!("send --node {node} --from dev:0 --to payer.key --amount 900000"));
    shell.write("large.csv", "a,dev:1,500000\n");
    let current = crate::gateway::Gateway::to(node);
    for lost in 1..6 {
        current.state().heads.clear();
        current.state().lost_request = lost;
        let nodes = format!("--genesis net/genesis.json --node {},{}", gateway.url, current.url);
        shell.ok(&format!("pay large.csv --check --from payer.key {nodes}"));
    }
}

/// The command cannot tell this from a repeat by someone who never learnt the end.
#[test]
fn b705_without_an_id_an_equal_order_is_not_taken_for_one_whose_end_was_learnt_elsewhere() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Unanswered, &scene.send(""));
    for options in ["--receipt paid.json", "--receipt paid.json --fee 9"] {
        shell.fails(&scene.send(options), "shows its receipt; to pay once more, give --again");
    }
    assert_eq!((shell.path("paid.json").exists(), scene.payments()), (false, 1));
    assert_eq!(
        (shell.json(&scene.send("--again"))["transfer"]["nonce"].as_str(), scene.payments()),
        (Some("1"), 2)
    );
}

#[test]
fn b705_nor_is_it_if_the_earlier_transfer_wins_the_nonce_that_they_share() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::with_payer();
    scene.interrupt(Transfers::Lost, &scene.send(""));
    let open = scene.place(HOME).join("open").read_dir().unwrap().next().unwrap().unwrap().path();
    shell.write("late.json", &shell.read_json(open.to_str().unwrap())["signed"]);
    gateway.state().transfers = Transfers::Lost;
    let second = shell.start(&scene.send("--timeout 900"));
    until(|| second.errors().contains("with nonce 0, and waiting for finality"));
    shell.ok(&format!("transfer submit late.json --node {node}"));
    gateway.state().transfers = Transfers::Passed;
    assert_eq!((second.end().code(), scene.payments()), (Some(1), 1));
    assert_eq!((scene.finish_paid(&scene.send("")), scene.payments()), (0, 1));
}

/// Two machines' equal orders, signed with one nonce. Returns whether they are the same transfer.
fn sign_alike_with_nothing_in_common(scene: &Scene, options: &str) -> bool {
    let [one, other] = [(); 2].map(|()| {
        let refused = scene
            .shell
            .exits(1, &scene.line(&format!("send --to dev:1 --amount 5 --fee 0 --json {options}")));
        fs::remove_dir_all(scene.shell.path("journal")).unwrap();
        let transfer = serde_json::from_str::<serde_json::Value>(&refused).unwrap()["transfer"].take();
        _ = fs::remove_file(crate::once::claim_of(&transfer));
        transfer
    });
    one == other
}

#[test]
fn b706_commands_that_share_no_file_seldom_sign_one_transfer() {
    let scene = Scene::on_devnet("--wallets 2 --slot-ms 4000");
    assert!((0..10).filter(|_| sign_alike_with_nothing_in_common(&scene, "")).count() < 5);
    assert!(sign_alike_with_nothing_in_common(&scene, &format!("--valid-for {}", u32::MAX)));
}

impl Scene {
    /// Pays, as another machine would, the very transfer that the `send` which this returns will sign.
    fn pay_a_twin_first(&self, other: &str, own: &str) -> String {
        let send = |options: &str| self.send(&format!("{options} --valid-for {}", u32::MAX));
        self.freeze_the_payers_proof();
        let elsewhere = send(&format!("{other} --journal elsewhere"));
        fs::remove_file(crate::once::claim_of(&self.shell.json(&elsewhere)["transfer"])).unwrap();
        send(own)
    }
}

#[test]
fn b706_send_shows_no_receipt_of_the_same_transfer_from_another_journal() {
    for (other, options) in [("", ""), ("--id b", "--id a"), ("", "--nonce 0")] {
        let scene = Scene::with_payer();
        let send = scene.pay_a_twin_first(other, options);
        scene.shell.fails(&send, "signed the same transfer");
        scene.gateway.state().old_answer = None;
        if !options.contains("--nonce") {
            scene.shell.fails(&send, "give --again");
            assert_eq!(scene.payments(), 1);
            scene.shell.ok(&format!("{send} --again"));
            assert_eq!(scene.payments(), 2);
        }
    }
}

#[test]
fn b706_two_machines_that_sign_one_transfer_for_one_id_both_show_its_receipt() {
    let scene = Scene::with_payer();
    scene.shell.ok(&scene.pay_a_twin_first("--id a", "--id a"));
    assert_eq!(scene.payments(), 1);
}

#[test]
fn b706_a_node_that_hangs_on_the_body_keeps_no_payment_from_ending() {
    let scene = Scene::with_payer();
    scene.gateway.state().held = (vec!["/v1/sync".into()], std::time::Duration::from_secs(3_600));
    scene.shell.ok(&scene.send(""));
    scene.shell.ok(&scene.pay("a,b,c", ""));
    assert_eq!(scene.payments(), 4);
}

#[test]
fn b706_a_body_is_asked_for_again_after_passing_failures() {
    let scene = Scene::with_payer();
    let send = scene.pay_a_twin_first("--id b", "--id a");
    let failures = ["HTTP/1.1 502 Bad Gateway\r\n\r\n", "HTTP/1.1 429 Too Many Requests\r\n\r\n", ""];
    scene.gateway.state().body_failures = failures.repeat(3);
    scene.shell.fails(&send, "signed the same transfer");
}

#[test]
fn b706_a_body_is_asked_for_again_after_one_refusal() {
    let scene = Scene::with_payer();
    let send = scene.pay_a_twin_first("--id b", "--id a");
    scene.gateway.state().body_failures = vec!["HTTP/1.1 404 Not Found\r\n\r\n"];
    scene.shell.fails(&send, "signed the same transfer");
}

#[test]
fn b706_a_lasting_failure_keeps_no_payment_from_ending_and_a_refusal_gets_only_a_few_tries() {
    let scene @ Scene { shell, gateway, .. } = &Scene::with_payer();
    gateway.state().hides_bodies = true;
    shell.ok(&scene.send(""));
    let tries = || gateway.state().heads.iter().filter(|it| it.contains("/v1/sync")).count();
    let few = tries();
    assert!(few <= 6, "{few}");
    gateway.state().hides_bodies = false;
    gateway.state().body_failures = vec!["HTTP/1.1 501 Not Implemented\r\n\r\n"; 10_000];
    shell.ok(&scene.send("--id e"));
    assert_eq!(tries(), 2 * few);
    gateway.state().body_failures = vec!["HTTP/1.1 502 Bad Gateway\r\n\r\n"; 10_000];
    shell.ok(&scene.send("--id a"));
    shell.ok(&scene.pay("b,c,d", ""));
    assert_eq!(scene.payments(), 6);
}

#[test]
fn known_b706_an_id_is_paid_twice_if_another_machines_try_is_on_its_way() {
    let scene = Scene::with_payer();
    let elsewhere = scene.send("--id a --nonce 1 --journal elsewhere");
    scene.interrupt(Transfers::Lost, &elsewhere);
    scene.shell.ok(&scene.send("--id a"));
    let open = scene.place("elsewhere").join("open").read_dir().unwrap().next().unwrap().unwrap().path();
    scene.shell.write("late.json", &scene.shell.read_json(open.to_str().unwrap())["signed"]);
    scene.shell.ok(&format!("transfer submit late.json --node {}", scene.node));
    assert_eq!(scene.payments(), 2, "B706 is mended: take it out of docs/known-issues.md");
}

#[test]
fn b706_a_payroll_holds_back_a_row_whose_transfer_another_machine_signed_too() {
    let scene @ Scene { shell, node, .. } = &Scene::with_payer();
    let pay = scene.pay("a", "");
    scene.interrupt_payroll(Transfers::Lost, &pay);
    // This copies the row's try to a file of its own.
    scene.interrupt(Transfers::Lost, &scene.send("--id a"));
    let open = scene.place(HOME).join("open").read_dir().unwrap().next().unwrap().unwrap().path();
    shell.write("twin.json", &shell.read_json(open.to_str().unwrap())["signed"]["transfer"]);
    shell.ok("transfer sign twin.json --genesis net/genesis.json --key payer.key --yes --out signed.json");
    shell.ok(&format!("transfer submit signed.json --node {node}"));
    // Its audit takes that transfer for the row's.
    shell.ok(&scene.send("--id b --tag 1"));
    for _ in 0..2 {
        assert!(shell.exits(1, &pay).contains("Line 1 was held back"));
    }
    shell.ok(&scene.send("--id a --again"));
    shell.ok(&pay);
    assert_eq!(scene.payments(), 3);
}

#[test]
fn known_b706_a_twin_passes_for_the_commands_own_transfer_if_no_node_gives_the_body() {
    let scene = Scene::with_payer();
    let send = scene.pay_a_twin_first("--id b", "--id a");
    scene.gateway.state().hides_bodies = true;
    scene.shell.ok(&send);
    assert_eq!(
        scene.payments(),
        1,
        "B706 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

#[test]
fn b1059_a_payroll_keeps_its_fee_through_a_kill_and_offers_more_once_a_try_has_failed() {
    for (has_failed, fee) in [(false, "1"), (true, "7")] {
        let scene @ Scene { shell, node, gateway, .. } = &Scene::with_payer();
        scene.interrupt_payroll(Transfers::Lost, &scene.pay("a,b", ""));
        if has_failed {
            shell.ok(&scene.send("--tag 1"));
        }
        let mut status = shell.status(node).1;
        status["fee_now"] = "7".into();
        gateway.state().old_answer = Some(("/v1/status".into(), status.to_string()));
        shell.ok(&scene.pay("a,b,c", "--receipts paid"));
        let last: serde_json::Value =
            serde_json::from_str(shell.read("paid").lines().last().unwrap()).unwrap();
        assert_eq!((&last["id"], &last["receipt"]["transfer"]["fee"]), (&"c".into(), &fee.into()));
    }
}

#[test]
fn b1059_after_a_failure_a_higher_fee_counts_only_if_it_outlasts_the_payrolls_own_blocks() {
    for (slots, lasts, fee) in [("16000 --blocks-per-slot 40", false, "1"), ("400", true, "7")] {
        let Scene { shell, node, gateway, .. } = &Scene::on_devnet(&format!("--wallets 2 --slot-ms {slots}"));
        let pay = format!("pay rows --node {}/a --from dev:0 --journal journal", gateway.url);
        let count = |text: &str| gateway.state().heads.iter().filter(|it| it.contains(text)).count();
        shell.write("rows", "a,dev:1,1\n");
        shell.ok(&pay);
        shell.write("rows", "a,dev:1,1\nb,dev:1,2\n");
        gateway.state().transfers = Transfers::Lost;
        gateway.state().heads.clear();
        let mut command = shell.start(&format!("{pay} --receipts paid"));
        command.wait_until(|| count("POST /a/v1/transfers") > 0);
        let mut status = shell.status(node).1;
        status["fee_now"] = "7".into();
        gateway.state().old_answer = Some(("/v1/status".into(), status.to_string()));
        // This takes the second row's nonce.
        shell.ok(&format!("send --node {node} --from dev:0 --to dev:1 --amount 3 --nonce 1 --journal other"));
        gateway.state().transfers = Transfers::Passed;
        if !lasts {
            gateway.state().heads.clear();
            command.wait_until(|| count("/v1/status") > 3);
            gateway.state().old_answer = None;
        }
        assert!(command.end().success());
        let last: serde_json::Value =
            serde_json::from_str(shell.read("paid").lines().last().unwrap()).unwrap();
        assert_eq!((&last["id"], &last["receipt"]["transfer"]["fee"]), (&"b".into(), &fee.into()));
    }
}

#[test]
fn b1059_a_growing_file_does_not_wait_for_a_fee_that_its_last_rows_have_paid() {
    // Five of these slots outlast the timeout.
    let Scene { shell, node, gateway, .. } =
        &Scene::on_devnet("--wallets 2 --slot-ms 16000 --blocks-per-slot 40");
    let mut status = shell.status(node).1;
    status["fee_now"] = "7".into();
    gateway.state().old_answer = Some(("/v1/status".into(), status.to_string()));
    for rows in ["a,dev:1,1\n", "a,dev:1,1\nb,dev:1,2\n"] {
        shell.write("rows", rows);
        shell.ok(&format!("pay rows --node {}/a --from dev:0 --journal journal --timeout 60", gateway.url));
    }
}

#[test]
fn b1059_a_payroll_keeps_its_fee_from_one_plan_to_the_next() {
    let Scene { shell, node, gateway, .. } = &Scene::with_payer();
    // The second row is signed only once the first has opened the account.
    shell.write("rows", "a,dev:9,1\nb,dev:9,2\n");
    gateway.state().transfers = Transfers::Lost;
    let mut pay = shell.start(&format!("pay rows --node {}/a --from payer.key --receipts paid", gateway.url));
    pay.wait_until(|| gateway.state().heads.iter().any(|it| it.starts_with("POST /a/v1/transfers")));
    let mut status = shell.status(node).1;
    status["fee_now"] = "7".into();
    gateway.state().old_answer = Some(("/v1/status".into(), status.to_string()));
    gateway.state().transfers = Transfers::Passed;
    assert!(pay.end().success());
    let last: serde_json::Value = serde_json::from_str(shell.read("paid").lines().last().unwrap()).unwrap();
    assert_eq!((&last["id"], &last["receipt"]["transfer"]["fee"]), (&"b".into(), &"1".into()));
}

#[test]
fn b708_an_id_that_was_used_on_another_chain_waits_for_its_users_word() {
    let [old, new] = [2, 3].map(Scene::with_wallets);
    std::os::unix::fs::symlink(old.shell.path("journal"), new.shell.path("journal")).unwrap();
    [&old, &new].iter().for_each(|it| it.shell.write("wages.csv", "a,dev:1,5\nb,dev:1,6\n"));
    let paid = old.shell.json(&old.line("pay wages.csv"));
    let apart = format!("--apart-from {:.16}", paid["chain"].as_str().unwrap());
    for command in ["pay wages.csv", "send --id a --to dev:1 --amount 5"] {
        new.shell.fails(&new.line(command), &apart);
    }
    new.shell.ok(&new.line("send --id c --to dev:1 --amount 7"));
    assert_eq!(new.paid(), [(7, 1)].into());
    new.shell.ok(&new.line(&format!("pay wages.csv {apart}")));
}

#[test]
fn b709_a_stale_node_does_not_hide_the_rows_that_a_lost_journal_has_paid() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    scene.freeze_the_payers_proof();
    shell.ok(&scene.pay("a", ""));
    shell.write("longer.csv", "new,dev:1,7\na,dev:1,100\n");
    let longer = scene.pay("a", "--journal new --timeout 2").replace("pay a", "pay longer.csv");
    shell.exits(1, &longer);
    assert_eq!(scene.payments(), 1);
}

#[test]
fn b709_the_receipt_of_an_earlier_runs_try_does_not_vouch_for_a_stale_node() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let pay = |file: &str| scene.pay("a", "--journal books").replace("pay a", &format!("pay {file}"));
    shell.write("first.csv", "x,dev:1,1\n");
    shell.write("longer.csv", "x,dev:1,1\nnew,dev:1,7\na,dev:1,100\n");
    scene.freeze_the_payers_proof();
    scene.interrupt_payroll(Transfers::Lost, &pay("first.csv"));
    let copied =
        std::process::Command::new("cp").args(["-R", "books", "backup"]).current_dir(shell.path("")).status();
    assert!(copied.unwrap().success());
    for file in ["first.csv", "a"] {
        shell.ok(&pay(file).replace(&format!("{}/a", scene.gateway.url), &scene.node));
    }
    shell.exits(1, &pay("longer.csv --timeout 2").replace("books", "backup"));
    assert_eq!(scene.payments(), 1);
}

#[test]
fn known_b714_an_id_that_a_lost_journal_paid_is_paid_again_with_other_terms() {
    let scene = Scene::with_payer();
    scene.shell.ok(&scene.send("--id a"));
    scene.shell.output(scene.send("--id a --tag 1 --journal new").split_whitespace(), []);
    assert_eq!(
        scene.payments(),
        2,
        "B714 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

#[test]
fn b715_neither_a_failing_node_nor_a_check_writes_payments_off() {
    let scene @ Scene { shell, gateway, .. } = &Scene::with_payer();
    shell.ok(&scene.pay("jan", ""));
    gateway.state().old_answer = Some(("/v1/failures".into(), "Bad Gateway".into()));
    shell.ok(&scene.pay("feb", "--journal failed --reconciled 1"));
    gateway.state().old_answer = None;
    shell.fails(&scene.pay("jan", "--journal failed"), OUTSIDE);

    gateway.state().is_pruned = true;
    shell.ok(&scene.pay("mar", "--journal checked --check --reconciled 2"));
    gateway.state().is_pruned = false;
    shell.fails(&scene.pay("jan", "--journal checked"), OUTSIDE);
    assert_eq!(scene.payments(), 2);
}

#[test]
fn b715_a_pruned_payment_is_not_written_off_and_an_archive_is_needed_only_once() {
    let scene @ Scene { shell, gateway, .. } = &Scene::with_payer();
    shell.ok(&scene.pay("jan", ""));
    gateway.state().is_pruned = true;
    shell.ok(&scene.pay("feb", "--journal new --reconciled 1"));
    for line in [scene.pay("jan", "--journal new"), scene.send("--id jan --journal new")] {
        shell.fails(&line, "the journal lacks 1 of this wallet's payments");
    }
    for is_pruned in [false, true] {
        gateway.state().is_pruned = is_pruned;
        shell.fails(&scene.pay("jan", "--journal new"), OUTSIDE);
    }
    shell.ok(&scene.send("--id mar --tag 1 --journal new"));
    assert_eq!(scene.payments(), 3);
}

#[test]
fn b716_a_copy_that_lacks_an_ids_own_files_gives_its_receipt_and_pays_nothing() {
    let scene @ Scene { shell, .. } = &Scene::with_payer();
    let (send, pay) = (scene.send("--id 007 --journal books"), scene.pay("007,b,c", "--journal books"));
    let first = shell.json(&send)["id"].take();
    let lose =
        || ["ids", "batches", "paid"].map(|it| fs::remove_dir_all(scene.place("books").join(it)).is_ok());
    lose();
    assert_eq!(shell.json(&send)["id"], first);
    shell.ok(&pay);
    assert_eq!(lose(), [true; 3]);
    shell.fails(&format!("{send} --tag 1"), "is for another payment");
    shell.fails(&scene.pay("7", "--journal books"), "this id may be");
    shell.write("other.csv", "b,dev:1,200\n");
    shell.fails(&pay.replace("007,b,c", "other.csv"), "line 1: this id is for another payment");
    shell.ok(&format!("{pay} --receipts receipts"));
    assert_eq!((shell.read("receipts").lines().count(), scene.payments()), (3, 3));
}

#[test]
fn b716_no_part_of_a_journal_pays_an_id_again() {
    let (scene @ Scene { shell, .. }, mut random) = (&Scene::with_payer(), StdRng::seed_from_u64(1));
    let lines = [scene.send("--id a"), scene.pay("b,c", ""), scene.send("--id d"), scene.pay("a,e", "")];
    // A copy that is made meanwhile can have any of the files that the journal has ever had.
    let mut files = BTreeMap::new();
    for line in &lines {
        shell.ok(&format!("{line} --journal books"));
        let parts = scene.place("books").read_dir().unwrap().flat_map(|it| it.unwrap().path().read_dir());
        for path in parts.flatten().map(|it| it.unwrap().path()) {
            files
                .insert(path.strip_prefix(shell.path("books")).unwrap().to_owned(), fs::read(&path).unwrap());
        }
    }
    for (copy, line) in lines.iter().cycle().take(60).enumerate() {
        for (name, content) in files.iter().filter(|_| random.random()) {
            let path = shell.path(&format!("copy{copy}")).join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, content)).unwrap();
        }
        let ended = shell.output(format!("{line} --journal copy{copy}").split_whitespace(), []);
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.success() || said.contains("has PAID"), "{line}: {said}");
    }
    assert_eq!(scene.payments(), 5);
}

#[test]
fn b717_a_payment_that_holds_one_row_back_stops_an_equal_row_too() {
    let scene = Scene::with_payer();
    scene.interrupt_payroll(Transfers::Lost, &scene.pay("a", "--journal one"));
    scene.shell.ok(&scene.pay("b", "--journal other"));
    scene.shell.fails(&scene.pay("a,b", "--journal one"), "line 2 may be paid already");
    assert_eq!(scene.payments(), 1);
}
