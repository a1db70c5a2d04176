//! Every node of every pinned vector, spelled in some other way, is refused. The SDK has the same test.

use bech32::{Bech32m, Fe32, Fe32IterExt, Hrp};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tessel_protocol::{AccountProof, BlockPage, Evidence, FailureProof, Genesis, Header, Receipt};
use tessel_protocol::{Address, Hash, SignedTransfer, Transfer, json};

/// The members of an object or the items of an array. No string in the vectors holds a bracket or a comma.
fn children(text: &str) -> Vec<&str> {
    let mut depth = 0;
    let ends_a_child = |c| {
        depth += i32::from("{[".contains(c)) - i32::from("]}".contains(c));
        c == ',' && depth == 0
    };
    text[1..text.len() - 1].split(ends_a_child).filter(|child| !child.is_empty()).collect()
}

/// Copies of compact JSON with one node misspelled. This works on text, which can repeat a field, and
/// which keeps fields in the order in which serde would take them from an array.
fn misspellings(text: &str) -> Vec<String> {
    let mut others = match &text[..1] {
        "{" => {
            let (members, open) = (children(text), &text[..text.len() - 1]);
            let values: Vec<_> = members.iter().map(|member| member.split_once(':').unwrap().1).collect();
            let additions = members.iter().copied().chain([r#""extra":1"#, r#""extra":null"#]);
            let mut others: Vec<_> = additions.map(|member| format!("{open},{member}}}")).collect();
            others.push(format!("[{}]", values.join(",")));
            others.extend(within(text, misspelled_member));
            others
        }
        "[" => [within(text, misspellings), vec!["{}".into(), "null".into()]].concat(),
        "\"" => vec![text.replace('"', ""), text.to_uppercase(), format!("\"0{}", &text[1..])],
        "n" => ["[]", "{}", "0", "false", "\"\""].map(String::from).into(),
        _ => vec![format!("\"{text}\""), format!("{text}.0"), format!("{text}e0"), format!("-{text}")],
    };
    others.extend((!text.starts_with('[')).then(|| format!("[{text}]")));
    others.retain(|other| other != text);
    others
}

fn misspelled_member(member: &str) -> Vec<String> {
    let (name, value) = member.split_once(':').unwrap();
    let others = match name {
        r#""kind""# => {
            [misspellings(value), vec!["0".into(), "1".into(), format!("{{{value}:null}}")]].concat()
        }
        // Any string is a name.
        r#""name""# => vec!["0".into(), format!("[{value}]")],
        _ => misspellings(value),
    };
    others.into_iter().map(|other| format!("{name}:{other}")).collect()
}

fn within(text: &str, misspell: fn(&str) -> Vec<String>) -> Vec<String> {
    let (mut start, mut others) = (1, Vec::new());
    for child in children(text) {
        let (before, after) = (&text[..start], &text[start + child.len()..]);
        others.extend(misspell(child).iter().map(|other| format!("{before}{other}{after}")));
        start += child.len() + 1;
    }
    others
}

fn assert_one_spelling<T: DeserializeOwned + Serialize>(pinned: &Value) {
    assert_one_spelling_for(pinned, json::read::<T>);
}

fn assert_one_spelling_for<T: Serialize>(pinned: &Value, read: fn(&[u8]) -> serde_json::Result<T>) {
    let text = serde_json::to_string(&read(pinned.to_string().as_bytes()).unwrap()).unwrap();
    assert!(read(text.as_bytes()).is_ok());
    for other in misspellings(&text) {
        assert!(read(other.as_bytes()).is_err(), "read\n{other}\nin place of\n{text}");
    }
}

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap()
}

#[test]
fn no_pinned_value_of_version_3_has_a_second_spelling() {
    assert_each_has_one_spelling(&vectors());
}

#[test]
fn nor_has_any_of_version_4() {
    assert_each_has_one_spelling(
        &serde_json::from_str(include_str!("../../../docs/vectors-4.json")).unwrap(),
    );
}

fn assert_each_has_one_spelling(vectors: &Value) {
    let each = |name| vectors[name].as_array().unwrap();
    assert_one_spelling::<Genesis>(&vectors["genesis"]);
    each("headers").iter().for_each(|vector| assert_one_spelling::<Header>(&vector["header"]));
    for vector in each("transfers") {
        let signed = json!({ "transfer": vector["transfer"], "signature": vector["signature"] });
        assert_one_spelling::<SignedTransfer>(&signed);
        assert_one_spelling_for(&signed, |text| json::read_plain::<SignedTransfer>(text, 0));
        assert_one_spelling_for(&json!([signed, signed]), |text| {
            json::read_plain::<Vec<SignedTransfer>>(text, 1)
        });
    }
    for vector in each("proofs") {
        let proof = &vector["proof"];
        match vector["kind"].as_str().unwrap() {
            "receipt" => assert_one_spelling::<Receipt>(proof),
            "balance" => assert_one_spelling::<AccountProof>(proof),
            "failure" => assert_one_spelling::<FailureProof>(proof),
            "evidence" => assert_one_spelling::<Evidence>(proof),
            "feed" => assert_one_spelling::<BlockPage>(proof),
            kind => panic!("no reader for a {kind}"),
        }
    }
}

#[test]
fn what_is_absent_may_be_null_or_left_out() {
    let vectors = vectors();
    let (mut transfer, mut header) =
        (vectors["transfers"][0]["transfer"].clone(), vectors["headers"][0]["header"].clone());
    transfer["tag"] = Value::Null;
    assert_eq!(header.as_object_mut().unwrap().remove("parent_certificate"), Some(Value::Null));
    assert!(json::read::<Transfer>(transfer.to_string().as_bytes()).is_ok());
    assert!(json::read::<Header>(header.to_string().as_bytes()).is_ok());
}

#[test]
fn a_hash_takes_no_prefix_and_an_address_no_other_prefix_or_padding() {
    for digits in [62, 64] {
        assert!(format!("0x{}", "0".repeat(digits)).parse::<Hash>().is_err());
    }
    let parse = |prefix, tail: &[Fe32]| {
        let (prefix, digits) = (Hrp::parse(prefix).unwrap(), [&[Fe32::Q; 51], tail].concat());
        String::from_iter(digits.into_iter().with_checksum::<Bech32m>(&prefix).chars())
            .parse::<Address>()
            .ok()
    };
    assert_eq!(parse("tsl", &[Fe32::Q]), Some(Address([0; 32])));
    assert_eq!([parse("ts", &[Fe32::Q]), parse("tsl1", &[Fe32::Q])], [None; 2]);
    for tail in [&[][..], &[Fe32::P], &[Fe32::G], &[Fe32::Q; 2]] {
        assert_eq!(parse("tsl", tail), None);
    }
}

#[test]
fn values_are_counted_outside_strings_and_a_string_may_take_64_kib() {
    let count = |text: &str| json::count(text.as_bytes()).ok().map(|it| [it.containers, it.lists, it.commas]);
    assert_eq!(count(r#"{"a\"[,":["\\",[],"{"],"open,[\"#), Some([3, 2, 3]));
    for end in ["", "\""] {
        let string = |bytes| count(&format!("[\"{}{end}", ",".repeat(bytes)));
        assert_eq!([string(1 << 16), string((1 << 16) + 1)], [Some([1, 1, 0]), None]);
    }
}
