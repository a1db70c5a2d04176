//! What could be read in two ways that move different money is refused.

use tessel_protocol::{Hash, Wallet};

use crate::gateway::Scene;

impl Scene {
    fn pay_file(&self, text: &str) -> String {
        self.shell.write("file.csv", text);
        self.line("pay file.csv")
    }

    #[track_caller]
    fn refuses(&self, files: &[(&str, &str)]) {
        files.iter().for_each(|(text, words)| self.shell.fails(&self.pay_file(text), words));
    }

    /// The last order's amount.
    #[track_caller]
    fn reads(&self, text: &str) -> String {
        let checked = self.shell.json(&format!("{} --check", self.pay_file(text)));
        checked["orders"].as_array().unwrap().last().unwrap()["amount"].as_str().unwrap().into()
    }
}

#[test]
fn b600_a_comment_is_never_paid_and_never_hides_the_columns() {
    let scene = Scene::with_wallets(2);
    scene.refuses(&[
        ("id,to,amount\n#a,dev:1,5\n#b,dev:1,6\n", "line 2: it may be a comment"),
        ("//a,dev:1,5\n", "line 1: it may be a comment"),
        ("name,id,to,amount\nAnn,a,dev:1,5\n# Bob has left,b,dev:1,6\n", "line 3: it may be a comment"),
        ("# id,to,tag,amount\na,dev:1,7000,15\n", "line 2: line 1 names other columns"),
        ("# id,to,amount,hours\na,dev:1,7000,15\n", "line 2: line 1 names other columns"),
        ("a,dev:1,5,6\n# ref,payee,tag,amount\nb,dev:1,7000,15\n", "line 3: line 2 names other columns"),
    ]);
    for text in ["# id,to,amount\na,dev:1,5\n", "# May, by tag\n#,id,to,amount\n1,a,dev:1,5\n"] {
        assert_eq!(scene.reads(text), "5");
    }
    assert!(scene.paid().is_empty());
}

#[test]
fn b602_an_address_is_an_address_though_a_file_has_that_name() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let payee = Wallet::dev(1).address().to_string();
    let mistyped = &payee[..payee.len() - 1];
    [&payee, mistyped].iter().for_each(|name| shell.write_secret(name, "ab".repeat(32)));
    assert_eq!(shell.json(&scene.line(&format!("send --to {payee} --amount 5")))["transfer"]["to"], *payee);
    shell.exits(1, &format!("wallet address {mistyped}"));
    assert_ne!(shell.ok(&format!("wallet address ./{payee}")), payee);
}

#[test]
fn b610_a_file_that_is_cut_short_or_whose_numbers_were_changed_is_refused() {
    let scene = Scene::with_wallets(2);
    scene.refuses(&[
        ("id,to,amount\n\"a\",\"dev:1\",\"31", "line 2: a quote opens here and never closes"),
        ("id,to,amount,tag\na,dev:1,25,7\nb,dev:1,31", "line 3: it is shorter"),
        ("id,to,amount,tag\na,dev:1,25,7\nb,dev:1,3100,", "line 3: it is shorter"),
        ("a,dev:1,25\nb,dev:1,31", "line 2: it has no end"),
        ("a,dev:1,25,4001\nb,dev:1,31,40", "line 2: it is shorter"),
        ("a,dev:1,25,7\nb,dev:1,31", "line 2: it is shorter"),
        ("id,to,amount,note\na,dev:1,2,500\nb,dev:1,3,gift\n", "line 2: cells 3 and 4 may be one number"),
        ("id,to,amount,tag,note\na,dev:1,2000,40,417\n", "line 2: cells 4 and 5 may be one number"),
        ("id,to,amount,tag\na,dev:1,5,12345678901234500000\n", "line 2: the tag ends in zeros"),
        ("id,to,amount,tag\na,dev:1,5,1.23457E+19\n", "fill it again from its source"),
    ]);
    for text in [
        "id,to,amount\na,dev:1,25\nb,dev:1,\"31\"",
        "id,to,amount,tag\na,dev:1,25,7\nb,dev:1,31,8",
        "id,to,amount,room\na,dev:1,31,\"500\"\n",
        "id;to;amount;room\na;dev:1;31;500\n",
        "to,amount,id\ndev:1,31,500\n",
        "id,to,amount,tag\na,dev:1,31,+12345678901234500000\n",
    ] {
        assert_eq!(scene.reads(text), "31");
    }
}

/// The last tag was 4017, and more rows followed.
#[test]
fn known_b832_a_file_that_is_cut_within_its_longest_tag_is_taken() {
    assert_eq!(Scene::with_wallets(2).reads("id,to,amount,tag\na,dev:1,25,7\nb,dev:1,31,40"), "31");
}

#[test]
fn b701_no_other_row_says_whether_a_comma_parts_an_amount_from_a_tag() {
    let words = "line 1: its last two cells may be an amount with a comma";
    Scene::with_wallets(2)
        .refuses(&[("a,dev:1,2,500\nb,dev:1,3100,\n", words), ("a,dev:1,2,500\nb,dev:1,31,7\n", words)]);
}

#[test]
fn b700_ids_that_look_the_same_are_one_and_those_that_saving_changed_are_refused() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let file =
        |ids: &[&str]| scene.pay_file(&String::from_iter(ids.iter().map(|id| format!("{id},dev:1,5\n"))));
    shell.ok(&file(&["caf\u{e9}", "12", "A-1", "b 2", "007", "2027-01/17", "123456789012345678", "may"]));
    let alike = ["cafe\u{301}", "１２", "\u{410}\u{2013}1", "b\u{a0}\u{200b}2"];
    assert_eq!(shell.json(&file(&alike))["earlier"], 4);
    assert_eq!(shell.json(&scene.line("send --to dev:1 --amount 5 --id １２"))["earlier"], true);
    for changed in ["7", "012", "1/17/2027", "17.01.27", "2027-01-17", "123456789012346000", "May", "*may"] {
        shell.fails(&file(&["new", changed]), "line 2: this id may be");
        shell.fails(&scene.line(&format!("send --to dev:1 --amount 5 --id {changed}")), "this id may be");
    }
    shell.fails(&file(&["x\u{e9}", "xe\u{301}"]), "line 1 has this id too");
    shell.fails(&file(&["08", "8"]), "but for its zeros");
    shell.ok(&file(&["2027-01/18", "01/02/2027", "70"]));
    shell.ok(&file(&["2027-02/17", "02/01/2027"]));
    assert_eq!(scene.paid(), [(5, 13)].into());

    pay_full_width_34_as_of_old(scene);
    assert_eq!(shell.json(&file(&["３４", "12"]))["earlier"], 2);
}

#[test]
fn known_b700_an_id_that_an_earlier_release_kept_in_full_width_is_paid_again_in_plain_digits() {
    let scene = &Scene::with_wallets(2);
    pay_full_width_34_as_of_old(scene);
    scene.shell.ok(&scene.pay_file("34,dev:1,5\n"));
    assert_eq!(scene.paid(), [(5, 2)].into(), "B700 seems to be mended");
}

/// Earlier releases kept an id under its own spelling.
fn pay_full_width_34_as_of_old(scene @ Scene { shell, .. }: &Scene) {
    shell.ok(&scene.line("send --to dev:1 --amount 5 --id 34"));
    let ids = shell.path("journal").read_dir().unwrap().next().unwrap().unwrap().path().join("ids");
    let [new, old] = ["34", "３４"].map(|name| ids.join(Hash::of("tessel/payment-id", &name).to_string()));
    std::fs::remove_dir_all(ids.with_file_name("spent")).unwrap();
    for kind in ["", "receipt"] {
        std::fs::rename(new.with_extension(kind), old.with_extension(kind)).unwrap();
    }
}

#[test]
fn b629_a_wrong_argument_is_told_in_json_and_a_request_may_hold_a_url() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let refusal = shell.exits(2, &scene.line("send --json --to dev:1 --amount 1.5"));
    assert!(refusal.starts_with("{\"error\":") && refusal.contains("--amount"), "{refusal}");
    let request = shell.ok("request --to dev:1 --amount 3 --genesis net/genesis.json");
    let request = request.replace("chain=", "x-back=https://shop.example/&chain=");
    shell.ok(&scene.line(&format!("send --request {request}")));
}

#[test]
fn known_b718_a_month_that_a_spreadsheet_rewrote_is_a_new_id() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("2027.10,dev:1,5\n2027-01,dev:1,6\n"));
    scene.shell.ok(&scene.pay_file("2027.1,dev:1,5\nJan-27,dev:1,6\n"));
    assert_eq!(scene.paid(), [(5, 2), (6, 2)].into(), "B718 seems to be mended");
}

#[test]
fn b719_a_plus_does_not_hide_that_a_comma_may_split_an_amount() {
    let scene = &Scene::with_wallets(2);
    scene.shell.fails(&scene.pay_file("a,dev:1,+2,500\n"), "line 1");
    scene.shell.ok(&scene.pay_file("a,dev:1,+2500\n"));
    assert_eq!(scene.paid(), [(2500, 1)].into());
}

#[test]
fn known_b719_a_decimal_comma_before_a_missing_note_cuts_the_amount() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("id,to,amount,note\na,dev:1,12,50\n"));
    assert_eq!(scene.paid(), [(12, 1)].into(), "B719 seems to be mended");
}
