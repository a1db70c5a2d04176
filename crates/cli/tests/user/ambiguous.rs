//! What could be read in two ways that move different money is refused.

use itertools::Itertools;
use serde_json::Value;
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
        ("id,to,amount,tag\na,dev:1,25,7\nb,dev:1,31", "line 3: it has no end"),
        ("id,to,amount,tag\na,dev:1,25,7\nb,dev:1,3100,", "line 3: it has no end"),
        ("a,dev:1,25\nb,dev:1,31", "line 2: it has no end"),
        ("g1,dev:1,5", "line 1: it has no end"),
        ("id,to,amount\ne1,dev:1,5\ne2,dev:1,5", "line 3: it has no end"),
        ("a,dev:1,25,4001\nb,dev:1,31,40", "line 2: it has no end"),
        ("id,to,amount,tag\nb,dev:1,31", "line 2: it has no end"),
        ("a,dev:1,25,7\nb,dev:1,31", "line 2: it has no end"),
        ("id,to,amount,note\na,dev:1,2,500\nb,dev:1,3,gift\n", "line 2: cells 3 and 4 may be one number"),
        ("id,to,amount,tag,note\na,dev:1,2000,40,417\n", "line 2: cells 4 and 5 may be one number"),
        ("id,to,amount,tag\na,dev:1,5,12345678901234500000\n", "line 2: the tag ends in zeros"),
        ("id,to,amount,tag\na,dev:1,5,1.23457E+19\n", "fill it again from its source"),
    ]);
    for text in [
        "id,to,amount\na,dev:1,25\nb,dev:1,\"31\"",
        "id,to,amount,tag\na,dev:1,25,7\nb,dev:1,31,8\n",
        "id,to,amount,room\na,dev:1,31,\"500\"\n",
        "id;to;amount;room\na;dev:1;31;500\n",
        "to,amount,id\ndev:1,31,500\n",
        "id,to,amount,tag\na,dev:1,31,+12345678901234500000\n",
    ] {
        assert_eq!(scene.reads(text), "31");
    }
}

#[test]
fn b832_a_file_that_is_cut_anywhere_orders_no_payment_that_the_whole_one_does_not() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    shell.ok(&format!("account set --from dev:0 --orders --node {}", scene.node));
    let orders = |text: &str, options: &str| {
        let checked =
            shell.output(format!("{} --check --json{options}", scene.pay_file(text)).split(' '), []);
        serde_json::from_slice::<Value>(&checked.stdout).unwrap()["orders"].as_array().cloned()
    };
    for text in [
        "id,to,amount,tag\na,dev:1,25,7\nb,dev:1,31,4017\n",
        "\"a\",\"dev:1\",\"25\",\"7\"\n\"b\",\"dev:1\",\"31\",\"4017\"\n",
        "\"a\",\"dev:1\",\"25\"\n\"b\",\"dev:1\",\"31\",\"4017\"\n",
        "to;amount;id;tag;note\ndev:1;31;ab;4017;gift\n",
    ] {
        let whole = orders(text, "").unwrap();
        (0..text.len()).for_each(|end| {
            assert!(whole.starts_with(&orders(&text[..end], "").unwrap_or_default()), "{end}")
        });
    }
    // A total sees none of these cuts.
    for text in [
        "id,to,amount,tag\na,dev:1,25\nb,dev:1,31,4017\n",
        "a,dev:1,25,7\nb,dev:1,31,4017\n",
        "to,amount,order\ndev:1,25,7\ndev:1,31,4017\n",
        "to,amount,id\ndev:1,25,a\ndev:1,31,=\"17\"\n",
    ] {
        let whole = orders(text, " --total 56").unwrap();
        for end in text.find("31").unwrap()..text.len() {
            assert!(orders(&text[..end], " --total 56").is_none_or(|it| it == whole), "{}", &text[..end]);
        }
    }
}

#[test]
fn b832_a_last_row_with_no_break_is_paid_only_if_no_longer_one_could_order_another_payment() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let file = |header: &str, row: fn(u32) -> String| format!("{header}\n{}", (1..=9).map(row).join("\n"));
    let files = [
        file("id,to,amount", |it| format!("a{it},dev:1,{}", 2500 * it)),
        file("id;to;amount;tag", |it| format!("a{it};dev:1;5;40417{it}")),
        file("to,amount,id", |it| format!("dev:1,5,INV-101{it}")),
        file("to,amount,order", |it| format!("dev:1,5,2701001{it}")),
    ];
    shell.ok(&format!("account set --from dev:0 --orders --node {}", scene.node));
    for text in files.iter().flat_map(|whole| (0..4).map(|lost| &whole[..whole.len() - lost])) {
        scene.refuses(&[(text, "line 10: it has no end")]);
        scene.reads(&format!("{text}\n"));
    }
    let padded = |bytes: usize| format!("id,to,amount,note\n{}b,dev:1,31,x", "\n".repeat(bytes - 30));
    scene.refuses(&[(&padded(8192), "ends just where a disk's block does")]);
    for text in [
        &padded(8191),
        &(padded(8191) + "\n"),
        "id,to,amount\nb,dev:1,\"31\"",
        "id,to,amount,tag\nb,dev:1,31,\"\"",
        "order,amount,tag,to\n7,31,,dev:1",
    ] {
        assert_eq!(scene.reads(text), "31");
    }
    shell.ok(&(scene.pay_file("order,to,tag,amount\n7,dev:1,4,31") + " --total 31"));

    // What is left of INV-10 is an id that is paid.
    shell.ok(&scene.pay_file("to,amount,id\ndev:1,5,INV-1\n"));
    scene.refuses(&[("to,amount,id\ndev:1,5,INV-1", "it has no end")]);
}

#[test]
fn b832_with_a_total_no_cut_changes_an_amount_or_leaves_a_row_out() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let (whole, pay) = ("a,dev:1,25\nb,dev:1,3100", |text| scene.pay_file(text) + " --total 3125");
    (0..whole.len()).for_each(|end| _ = shell.exits(1, &pay(&whole[..end])));
    shell.fails(&pay("a,dev:1,25\n"), "add up to 25, and --total is 3125");
    shell.ok(&pay(whole));
    assert_eq!(scene.paid(), [(25, 1), (3100, 1)].into());
}

/// The tag 4017 followed.
#[test]
fn known_b832_a_total_does_not_see_that_a_file_with_no_header_has_lost_its_only_tag() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&(scene.pay_file("a,dev:1,25\nb,dev:1,31") + " --total 56"));
    scene.refuses(&[("id,to,amount,tag\nb,dev:1,31,4017\n", "line 2: this id is for another payment")]);
    assert_eq!(scene.paid(), [(25, 1), (31, 1)].into());
}

/// More rows followed.
#[test]
fn known_b832_a_file_that_is_cut_between_two_rows_is_taken() {
    assert_eq!(Scene::with_wallets(2).reads("id,to,amount,tag\na,dev:1,25,7\n"), "25");
}

#[test]
fn b868_a_first_row_with_no_payee_and_a_bad_amount_is_no_title() {
    let scene = Scene::with_wallets(2);
    for row in ["a,,\"2,500\"", "a,#N/A,", "a,Bob,12.50"] {
        scene.refuses(&[(&format!("{row}\nb,dev:1,5\n"), "line 1 may be a payment")]);
    }
    for title in ["May,,", "Wages,May,\nid,to,amount"] {
        assert_eq!(scene.reads(&format!("{title}\nb,dev:1,5\n")), "5");
    }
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
    // B864
    for pair in [["9f1c", "9F1C"], ["2028-01/17", "1/17/28"], ["223456789012346000", "223456789012345678"]] {
        shell.fails(&file(&pair), "line 2: this id may be");
    }
    shell.fails(&scene.line("send --to dev:1 --amount 5 --id 1.23457E+11"), "a spreadsheet has rounded");
    shell.ok(&file(&["2027-01/18", "01/02/2027", "70"]));
    shell.ok(&file(&["2027-02/17", "02/01/2027"]));
    assert_eq!(scene.paid(), [(5, 13)].into());

    pay_as_of_old(scene, "３４");
    assert_eq!(shell.json(&file(&["３４", "12"]))["earlier"], 2);
}

#[test]
fn b700_an_id_that_an_earlier_release_kept_in_an_odd_spelling_is_known_in_its_plain_one() {
    let scene = &Scene::with_wallets(2);
    let old = ["３４", "ＩＮＶ－１", "a\u{2013}1-2", "b\u{a0}2", "c  3", "d\u{200b}4", "\u{410}\u{412}-5"];
    old.iter().for_each(|name| pay_as_of_old(scene, name));
    let rows = ["34", "INV-1", "a-1-2", "b 2", "c 3", "d4", "AB-5"].map(|id| format!("{id},dev:1,5\n"));
    assert_eq!(scene.shell.json(&scene.pay_file(&rows.concat()))["earlier"], old.len());
}

#[test]
fn b700_that_holds_in_a_long_file_too() {
    let scene = &Scene::with_wallets(2);
    pay_as_of_old(scene, "d\u{200b}4");
    let rows = String::from_iter((0..20_000).map(|it| format!("r{it},dev:1,1\n"))) + "d4,dev:1,5\n";
    assert_eq!(scene.shell.json(&format!("{} --check", scene.pay_file(&rows)))["paid"], 1);
}

#[test]
fn known_b700_one_that_it_kept_with_several_oddities_is_paid_again() {
    let scene = &Scene::with_wallets(2);
    pay_as_of_old(scene, "３\u{200b}4");
    scene.shell.ok(&scene.pay_file("34,dev:1,5\n"));
    assert_eq!(scene.paid(), [(5, 2)].into(), "B700 seems to be mended");
}

/// Earlier releases kept an id under its own spelling.
fn pay_as_of_old(scene @ Scene { shell, .. }: &Scene, name: &str) {
    shell.ok(&scene.line("send --to dev:1 --amount 5 --id old"));
    let ids = shell.path("journal").read_dir().unwrap().next().unwrap().unwrap().path().join("ids");
    let [new, old] = ["old", name].map(|name| ids.join(Hash::of("tessel/payment-id", &name).to_string()));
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
fn b718_an_id_that_a_spreadsheet_rewrote_is_refused_whichever_form_was_paid_first() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let pairs = [
        ("2027.10", "2027.1"),
        ("2028.1", "2028.10"),
        ("2029-01", "Jan-29"),
        ("1/17/2030 9:30", "2030-01-17T09:30:15"),
        ("1/17/27", "2027-01/17"),
        ("123456789012346000", "123456789012345678"),
    ];
    shell.ok(&scene.pay_file(&pairs.map(|(id, _)| format!("{id},dev:1,5\n")).concat()));
    for (_, id) in pairs {
        shell.fails(&scene.pay_file(&format!("{id},dev:1,5\n")), "line 1: this id may be");
        shell.fails(&scene.line(&format!("send --to dev:1 --amount 5 --id {id}")), "this id may be");
    }
    shell.ok(&scene.pay_file("2027.11,dev:1,5\nFeb-29,dev:1,5\n2028.10,dev:1,6\n"));
    assert_eq!(scene.paid(), [(5, 8), (6, 1)].into());
}

#[test]
fn b1161_an_id_that_was_saved_in_another_encoding_is_refused_whichever_form_was_paid_first() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let rows = |ids: &[&str]| String::from_iter(ids.iter().map(|id| format!("{id},dev:1,5\n")));
    shell.ok(&scene.pay_file(&rows(&["Löhne-1", "LÃ¶hne-2", "Зарплата-3", "shop/order?id=4"])));
    for (ids, words) in [
        (&["LÃ¶hne-1"][..], "this id may be"),
        (&["Löhne-2"], "this id may be"),
        (&["Р—Р°СЂРїР»Р°С‚Р°-3"], "this id may be"),
        (&["Löhne-1", "LÃ¶hne-1"], "line 2: this id may be"),
        (&["LÃ¶hne-2", "Löhne-2"], "line 2: this id may be"),
        (&["Löhne-5", "LÃ¶hne-5"], "line 2: this id may be"),
        (&["????????-3"], "has lost a letter"),
        (&["L?hne-1"], "has lost a letter"),
    ] {
        shell.fails(&scene.pay_file(&rows(ids)), words);
    }
    shell.fails(&scene.line("send --to dev:1 --amount 5 --id LÃ¶hne-1"), "this id may be");
    shell.ok(&scene.pay_file(&rows(&["Löhne-1", "LÃ¶hne-2", "Löhne-6"])));
    assert_eq!(scene.paid(), [(5, 5)].into());
}

#[test]
fn known_b1161_an_id_whose_letter_became_the_nearest_of_ascii_is_paid_again() {
    let scene = Scene::with_wallets(2);
    for id in ["Wypłata-1", "Wyplata-1"] {
        scene.shell.ok(&scene.pay_file(&format!("{id},dev:1,5\n")));
    }
    assert_eq!(scene.paid(), [(5, 2)].into(), "B1161 is mended: take it out of docs/known-issues.md");
}

#[test]
fn b1161_a_lost_letter_does_not_pass_for_the_start_of_a_query() {
    let scene = Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("miesiąc=2027-01/17,dev:1,5\n"));
    scene.refuses(&[("miesi?c=2027-01/17,dev:1,5\n", "this id may be")]);
}

#[test]
fn known_b1161_a_rare_letter_that_is_lost_where_a_query_may_begin_is_paid_again() {
    let scene = Scene::with_wallets(2);
    for id in ["2027元t=1", "2027?t=1"] {
        scene.shell.ok(&scene.pay_file(&format!("{id},dev:1,5\n")));
    }
    assert_eq!(scene.paid(), [(5, 2)].into(), "B1161 is mended: take it out of docs/known-issues.md");
}

#[test]
fn b1166_a_url_with_any_query_is_an_id_and_is_not_paid_again_without_its_mark() {
    let scene = Scene::with_wallets(2);
    let rows = ["order-id=5", "12345", "filter[id]=5", "a.b=5", "id=5&back=/x?y=1"]
        .map(|query| format!("https://shop.example/refunds?{query},dev:1,5\n"))
        .concat();
    scene.shell.ok(&scene.pay_file(&rows));
    scene.refuses(&[
        (&rows.replace('?', ""), "line 1: this id may be"),
        ("https://shop.example/????-1,dev:1,5\n", "has lost a letter"),
        ("https://shop.example/o?name=Wyp?ata,dev:1,5\n", "has lost a letter"),
        ("2027-01/17-Wyp?ata,dev:1,5\n", "has lost a letter"),
        ("blok-?/id=17,dev:1,5\n", "has lost a letter"),
    ]);
    assert_eq!(scene.paid(), [(5, 5)].into());
}

#[test]
fn b1166_a_paid_id_with_a_mark_is_taken_and_vouches_for_no_other() {
    let scene = &Scene::with_wallets(2);
    let rows = |ids: &[&str]| String::from_iter(ids.iter().map(|id| format!("{id},dev:1,5\n")));
    ["late? 1", "????-1"].iter().for_each(|name| pay_as_of_old(scene, name));
    scene.shell.ok(&scene.pay_file(&rows(&["Wypłata-3", "Аванс-4"])));
    scene.refuses(&[
        (&rows(&["late? 2"]), "has lost a letter"),
        (&rows(&["late? 1", "Wyp?ata-3"]), "line 2: the id has lost a letter"),
        (&rows(&["late? 1", "?-5"]), "line 2: the id has lost a letter"),
        (&rows(&["late? 1", "?????-4"]), "line 2: the id has lost a letter"),
        (&rows(&["late 1", "late 2"]), "line 1: this id may be"),
    ]);
    scene.shell.ok(&scene.pay_file(&rows(&["late 2", "late? 1", "????-1"])));
    assert_eq!(scene.paid(), [(5, 5)].into());
}

#[test]
fn b1161_a_misread_id_is_refused_though_it_ends_in_a_no_break_space() {
    let scene = Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("17 mensilità,dev:1,5\n18 素,dev:1,5\n"));
    scene.refuses(&[
        ("17 mensilitÃ\u{a0},dev:1,5\n", "this id may be"),
        ("18 ç´\u{a0},dev:1,5\n", "this id may be"),
    ]);
}

#[test]
fn b1167_an_id_that_has_been_a_float_is_refused_whichever_form_was_paid_first() {
    let scene = Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("1234567890173456789,dev:1,5\n9123456789017344,dev:1,5\n"));
    for id in ["1234567890173457000", "1234567890173456896", "9123456789017345"] {
        scene.refuses(&[(&format!("{id},dev:1,5\n"), "this id may be")]);
    }
    scene.shell.ok(&scene.pay_file("1234567890173456790,dev:1,5\n1234567890173456896,dev:1,6\n"));
    assert_eq!(scene.paid(), [(5, 3), (6, 1)].into());
}

#[test]
fn b1168_an_id_that_was_saved_twice_is_refused() {
    let scene = Scene::with_wallets(2);
    let pairs = [
        ("=\"91745678901234567\"", "91745678901234500"),
        ("=\"2027-01-17\"", "1/17/2027"),
        ("=\"Löhne-1\"", "LÃ¶hne-1"),
        ("LÃ¶hne-2", "=\"Löhne-2\""),
        ("=\"1.10\"", "1.1"),
        ("2028-01", "28-Jan"),
    ];
    scene.shell.ok(&scene.pay_file(&pairs.map(|(id, _)| format!("{id},dev:1,5\n")).concat()));
    for (_, id) in pairs {
        scene.refuses(&[(&format!("{id},dev:1,5\n"), "this id may be")]);
    }
    scene.shell.ok(&scene.pay_file("=\"1.1\",dev:1,5\n"));
    assert_eq!(scene.paid(), [(5, 7)].into());
}

#[test]
fn b1162_neither_a_statement_nor_another_wallets_row_is_paid() {
    let scene = Scene::with_wallets(2);
    let statement =
        "height,time,id,from,to,amount,fee,nonce,tag\n7,2027-01-09T10:00:00Z,ab,dev:0,dev:1,5,1,0,\n";
    scene.refuses(&[
        (statement, "this is a statement"),
        ("id,from,to,amount\na,dev:0,dev:1,5\nb,dev:2,dev:1,5\n", "line 3: its column `from` names another"),
    ]);
    assert_eq!(scene.reads("id,from,to,amount\na,dev:0,dev:1,4\nb,Accounts,dev:1,5\n"), "5");
    assert!(scene.paid().is_empty());
}

#[test]
fn b1165_a_long_number_that_has_been_a_float_is_refused() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    scene.refuses(&[
        ("a,dev:1,5,9123456789012344.0\n", "may have been rounded"),
        ("a,dev:1,9007199254740992.00\n", "may have been rounded"),
    ]);
    assert_eq!(scene.reads("a,dev:1,4,9123456789012344\nb,dev:1,5.0,9007199254740991.0\n"), "5");
    shell.write("balances.csv", format!("{},9123456789012344.0\n", Wallet::dev(1).address()));
    shell.ok("keys new --home v --name v --address 127.0.0.1:9000");
    shell.fails(
        "genesis --name devnet --balances balances.csv --out new v/entry.json",
        "may have been rounded",
    );
}

/// Its source had 1234567890123456789.
#[test]
fn known_b1165_a_tag_that_was_rounded_and_has_no_decimals_is_taken_for_exact() {
    let scene = Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("a,dev:1,5,1234567890123456768\n"));
    assert_eq!(scene.paid(), [(5, 1)].into(), "B1165 is mended: take it out of docs/known-issues.md");
}

#[test]
fn b718_ids_that_count_up_or_all_end_in_zeros_are_paid_though_a_run_stops_among_them() {
    let scene = &Scene::with_wallets(2);
    let series: [fn(u64) -> String; 5] = [
        |it| format!("9{it:014}00000,dev:1,5\n"),
        |it| format!("7.{it},dev:1,5,+{it}\n"),
        |it| format!("{},dev:1,5,+{it}\n", 10_u64.pow(17) + it - 1),
        |it| format!("loan-7.{it},dev:1,5\n"),
        |it| format!("w{},dev:1,5\n", 10_u64.pow(17) + it - 1),
    ];
    for (row, rows) in series.iter().flat_map(|row| [(row, 9), (row, 300)]) {
        scene.shell.ok(&scene.pay_file(&String::from_iter((1..=rows).map(row))));
    }
    assert_eq!(scene.paid(), [(5, 1500)].into());
}

#[test]
fn b871_an_id_whose_shortened_form_was_paid_is_refused_though_it_follows_another() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    for [short, before, exact] in [
        ["2027.1", "2027.9", "2027.10"],
        ["1234567890123420", "1234567890123422", "1234567890123423"],
        ["2234567890123420", "unrelated", "2234567890123421"],
    ] {
        shell.ok(&scene.pay_file(&format!("{short},dev:1,5\n{before},dev:1,6\n")));
        shell.fails(
            &scene.pay_file(&format!("{before},dev:1,6\n{exact},dev:1,5\n")),
            "line 2: this id may be",
        );
        shell.fails(&scene.line(&format!("send --to dev:1 --amount 5 --id {exact}")), "this id may be");
    }
    assert_eq!(scene.paid(), [(5, 3), (6, 3)].into());
}

#[test]
fn b871_paid_ids_that_gained_a_separator_are_refused_though_a_new_one_comes_first() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("1234,dev:1,5\n1235,dev:1,5\n"));
    scene.refuses(&[("1,233;dev:1;5\n1,234;dev:1;5\n1,235;dev:1;5\n", "line 2: this id may be")]);
}

#[test]
fn b990_of_two_rows_that_are_alike_the_one_to_change_is_never_the_paid_one() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("007,dev:1,5\n"));
    scene.refuses(&[
        ("7,dev:1,5\n007,dev:1,5\n", "line 1: this id"),
        ("007,dev:1,5\n7,dev:1,5\n", "line 2: this id"),
    ]);
}

#[test]
fn b861_every_rounded_id_of_a_file_is_looked_up_or_the_file_is_refused() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("123456789012345678,dev:1,5\n"));
    let new =
        |rows, zeros| String::from_iter((1..=rows).map(|it: u32| format!("9{it:014}{zeros},dev:1,5\n")));
    scene.refuses(&[
        (&(new(40, "000") + "123456789012346000,dev:1,5\n"), "line 41: this id may be"),
        (&new(300, "00000"), "line 201: this id and many above it end in zeros"),
    ]);
}

#[test]
fn b719_a_plus_does_not_hide_that_a_comma_may_split_an_amount() {
    let scene = &Scene::with_wallets(2);
    scene.shell.fails(&scene.pay_file("a,dev:1,+2,500\n"), "line 1");
    scene.shell.ok(&scene.pay_file("a,dev:1,+2500\n"));
    assert_eq!(scene.paid(), [(2500, 1)].into());
}

#[test]
fn b719_a_decimal_comma_does_not_pass_for_the_end_of_the_amount() {
    let scene = &Scene::with_wallets(2);
    for row in ["12,50", "12,5", "1250,75", "1250,125", "+12,50 EUR", "12,50€", "12,50,gift"] {
        scene.refuses(&[(
            &format!("id,to,amount,note,more\na,dev:1,{row}\n"),
            "cells 3 and 4 may be one number",
        )]);
    }
    for row in ["12,\"50\"", "12,2 weeks", "12,09.01.2027", "12,40417"] {
        assert_eq!(scene.reads(&format!("id,to,amount,note\na,dev:1,{row}\n")), "12");
    }
}

#[test]
fn b719_nor_does_it_before_a_column_that_no_row_plainly_fills() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let (decimals, tags) =
        ("id,to,amount,dept\na,dev:1,12,50\nb,dev:1,2,500\n", "id,to,amount,tag,dept\na,dev:1,1400,40,417\n");
    scene.refuses(&[(decimals, "line 2: cells 3 and 4 may be one number")]);
    shell.fails(&(scene.pay_file(tags) + " --total 1400"), "cells 4 and 5 may be one number");
    shell.ok(&(scene.pay_file(decimals) + " --total 14"));
}

#[test]
fn known_b719_a_decimal_comma_before_a_missing_tag_is_read_as_an_amount_and_a_tag() {
    assert_eq!(
        Scene::with_wallets(2).reads("id,to,amount,tag\na,dev:1,12,50\n"),
        "12",
        "B719 seems to be mended"
    );
}

#[test]
fn b1430_ordinary_files_are_paid() {
    let scene = &Scene::with_wallets(2);
    let files = [
        "id,to,amount\n#1001,dev:1,5\n#1002,dev:1,5\nrefund-7,dev:1,5\n",
        "id,to,amount\n#INV-1,dev:1,5\n",
        "to,amount,id\ndev:1,5,#3\ndev:1,5,4\n",
        "id,to,amount,dept\nd1,dev:1,5,42\nd2,dev:1,5,100\nd3,dev:1,5,HR\n",
        "id,to,amount,note\ne1,dev:1,5,May\ne2,dev:1,5,June",
        "id,amount,tag,to\nf1,5,7,dev:1\nf2,5,,dev:1",
        "id,to,amount\ng1,dev:1,\"5\"",
        "why so late?,dev:1,5\n",
    ];
    files.iter().chain(&files).for_each(|text| _ = scene.shell.ok(&scene.pay_file(text)));
    scene.refuses(&[
        ("id,to,amount\n#2001,dev:1,5\n2002,dev:1,5\n", "line 2: it may be a comment"),
        ("id,to,amount\n#w-1,dev:1,5\nw-2,dev:1,5\n", "line 2: it may be a comment"),
        ("#2001,dev:1,5\n", "line 1: it may be a comment"),
        ("id,to,amount\n1001,dev:1,5\n", "this id may be"),
        ("id,to,amount\n#4,dev:1,5\n", "this id may be"),
        ("id,to,amount,dept\nh1,dev:1,5,42,7\n", "more cells"),
        ("id,to,amount,dept\nh1,dev:1,5,42\nh2,dev:1,5\n", "more cells than line 3"),
        ("why so late,dev:1,5\n", "this id may be"),
    ]);
    assert_eq!(scene.paid(), [(5, 15)].into());
}

/// The SDK's queue is given the same series.
#[test]
fn b1430_ids_that_count_up_are_paid_one_by_one_and_in_a_file_though_all_their_terms_are_equal() {
    let (scene, ids) = (&Scene::with_wallets(2), include_str!("../../../../sdk/test/rewritten-ids.json"));
    let series: Vec<Vec<String>> =
        serde_json::from_value(serde_json::from_str::<Value>(ids).unwrap()["series"].take()).unwrap();
    let amounts = 10..10 + series.concat().len() as u64;
    for (id, amount) in series.concat().iter().zip(amounts.clone()) {
        scene.shell.ok(&scene.line(&format!("send --to dev:1 --amount {amount} --id {id}")));
    }
    for rows in [0..9, 9..300_u64] {
        scene
            .shell
            .ok(&scene
                .pay_file(&String::from_iter(rows.map(|it| format!("{},dev:1,6\n", 10_u64.pow(17) + it)))));
    }
    assert_eq!(scene.paid(), amounts.map(|it| (it, 1)).chain([(6, 300)]).collect());
}

#[test]
fn b2100_a_changed_copy_of_an_id_is_refused_for_the_same_payee_whatever_the_amount() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(3);
    let pairs = [
        ("café", "caf?"),
        ("17Б", "17?"),
        ("007", "7"),
        ("inv-a", "INV-A"),
        ("2029-01", "Jan-29"),
        ("2027-01-17", "1/17/2027"),
        ("Löhne", "LÃ¶hne"),
        ("1234", "1.234"),
        ("123456789012345678", "123456789012346000"),
    ];
    shell.ok(&scene.pay_file(&pairs.map(|(id, _)| format!("{id},dev:1,5\n")).concat()));
    for (_, id) in pairs {
        scene.refuses(&[(&format!("{id},dev:1,6\n"), "this id may be")]);
        shell.fails(
            &scene.line(&format!("send --to dev:1 --amount 5 --tag 1 --id {id}")),
            "for the same payee",
        );
    }
    scene.refuses(&[("008,dev:1,5\n8,dev:1,6\n", "line 2: this id may be")]);
    shell.ok(&scene.pay_file(&pairs.map(|(_, id)| format!("{id},dev:2,6\n")).concat()));
    assert_eq!(scene.paid(), [(5, pairs.len()), (6, pairs.len())].into());
}

#[test]
fn b1431_an_id_whose_last_digit_was_cut_off_is_not_taken_for_the_first_of_its_own_count() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    shell
        .ok(&scene
            .pay_file(&String::from_iter((1..=3).map(|it| format!("202701100000000{it},dev:1,{it}\n")))));
    scene.refuses(&[("2027011000000000,dev:1,3\n", "may be \"2027011000000003\"")]);
    shell.fails(&scene.line("send --to dev:1 --amount 3 --id 2027011000000000"), "this id may be");
    scene.refuses(&[("2027011000000000,dev:1,4\n", "this id may be")]);
    shell.ok(&scene.pay_file("2027011000000000,dev:0,4\n"));
    assert_eq!(scene.paid(), [(1, 1), (2, 1), (3, 1), (4, 1)].into());
}

#[test]
fn b1431_a_round_id_or_order_that_is_the_next_of_a_count_is_not_paid_if_it_may_be_an_earlier_one() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    shell.ok(&format!("account set --from dev:0 --orders --node {}", scene.node));
    for (series, amount, words) in
        [("id", 5, "this id may be"), ("order", 6, "this may be order 2027011000000008")]
    {
        let row = |end: &str| format!("{series},to,amount\n20270110000000{end},dev:1,{amount}\n");
        ["08", "09"].iter().for_each(|end| _ = shell.ok(&scene.pay_file(&row(end))));
        scene.refuses(&[(&row("10"), words)]);
        shell.ok(&scene.pay_file(&row("50")));
    }
    shell.ok(&scene.pay_file("order,to,amount\n+2027011000000010,dev:1,6\n"));
    assert_eq!(scene.paid(), [(0, 1), (5, 3), (6, 4)].into());
}

#[test]
fn b2001_no_header_chooses_in_silence_between_ids_and_orders() {
    let scene = &Scene::with_wallets(2);
    scene.shell.ok(&scene.pay_file("id,to,amount\n1001,dev:1,5\n"));
    scene.refuses(&[
        ("ID,order,to,amount\n1001,27020000,dev:1,5\n", "line 2: it has both an `id` and an `order`"),
        ("order,id,to,amount\n,a,dev:1,5\n007,b,dev:1,5\n", "line 3: it has both"),
        ("order,to,amount\nid,to,amount\n7,dev:1,5\n", "line 2: a header above it names other columns"),
        ("# order,to,amount\n7,dev:1,5\n", "line 1 names other columns"),
        ("order,to,amount\n7,dev:1,5\n# id,to,amount\n8,dev:1,5\n", "line 3 names other columns"),
    ]);
    assert_eq!(scene.reads("id,order,to,amount\na,two chairs,dev:1,6\n"), "6");
    assert_eq!(scene.paid(), [(5, 1)].into());
}

#[test]
fn b2101_a_tag_under_another_name_is_not_dropped() {
    let scene = &Scene::with_wallets(2);
    let unsent = "has a number that would not be sent";
    scene.refuses(&[
        ("id,to,amount,DT\na,dev:1,5,40417\n", "may hold tags"),
        ("id,to,amount,DestinationTag\na,dev:1,5,40417\n", "may hold tags"),
        ("id,to,amount,Payment ID\na,dev:1,5,40417\n", unsent),
        ("order,to,amount,reference\n1,dev:1,5,rent\n2,dev:1,5,40417\n", unsent),
        ("id,to,amount,tag,memo\na,dev:1,5,,40417\n", unsent),
        ("id,to,amount,tag,dest_tag\na,dev:1,5,7,40417\n", unsent),
    ]);
    for text in [
        "id,to,percentage,amount\na,dev:1,80,5\n",
        "id,to,amount,reference\na,dev:1,5,INV-17\n",
        "id,to,amount,tag,reference\na,dev:1,5,,40417\n",
        "id,to,amount,tag,memo\na,dev:1,5,,rent for May 2027\nb,dev:1,5,40417,40417\n",
    ] {
        assert_eq!(scene.reads(text), "5");
    }
}

#[test]
fn b2260_a_tag_is_not_dropped_whatever_is_joined_to_its_name() {
    let scene = &Scene::with_wallets(2);
    let file = |name| format!("id,to,amount,{name}\na,dev:1,5,40417\n");
    for name in ["DestinationTagNumber", "destTagId", "DESTTAGID", "addressTagExt", "tag_percentage"] {
        scene.refuses(&[(&file(name), "may hold tags")]);
    }
    for name in ["Ref No", "dt no", "D.T.", "tag,payeeTagNo"] {
        let text = file(name).replace(",40417", if name.contains(',') { ",,40417" } else { ",40417" });
        scene.refuses(&[(&text, "has a number that would not be sent")]);
    }
    for name in ["Stage", "postage due", "percentages"] {
        assert_eq!(scene.reads(&file(name)), "5");
    }
}
