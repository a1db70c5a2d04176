//! Bad input gets a clear error, and overload a prompt "busy".

use std::io::{Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU32;

use tessel_protocol::{Charge, Evidence, Genesis, Header, Offence, Proposal, ValidatorId, fixture};

use crate::*;

#[test]
fn bad_requests_get_a_problem_that_says_what_is_wrong() {
    let stage = stage();
    let many = format!(
        r#"{{"transfers":[{}]}}"#,
        vec![serde_json::to_string(&stage.payment(0, 0)).unwrap(); 1_001].join(",")
    );
    let mistyped = stage.payment(0, 0).transfer.from.to_string().replacen("tsl1", "tsl1q", 1);
    let cases: [(&str, Option<Vec<u8>>, u16, &str); 11] = [
        ("/v1/transfers", Some(b"\xff\x00garbage".into()), 400, "not the JSON expected"),
        ("/v1/transfers", Some(b"{}".into()), 400, "missing field"),
        ("/v1/transfers", Some(vec![b' '; 2_001]), 413, "more than 2000 bytes"),
        ("/v1/transfers?wait_ms=soon", Some(b"{}".into()), 400, "wait_ms"),
        ("/v1/transfers/batch", Some(many.into()), 413, "more than 1000 transfers"),
        ("/v1/transfers/abc", None, 400, "32 bytes in lower-case hex"),
        (&format!("/v1/accounts/{mistyped}"), None, 400, "typing mistake"),
        ("/v1/sync", Some(vec![0xff; 9]), 400, "not a follower's request"),
        ("/v1/evidence", Some(b"[0],".repeat(1 << 20)), 400, "too many values"),
        ("/v1/status", Some(Vec::new()), 405, "method"),
        ("/v2/anything", None, 404, "no such route"),
    ];
    for (path, body, expected, hint) in cases {
        let (status, answer) = stage.run(raw(&stage, path, body));
        assert_eq!(status, expected, "{path}: {answer}");
        assert!(json(&answer)["message"].as_str().unwrap().contains(hint), "{path}: {answer}");
    }
}

/// Only the signatures are false, since true ones would take seconds to make. They are checked last.
#[test]
fn the_longest_evidence_among_1200_gets_as_far_as_its_signatures() {
    let stage = Stage::new(1_200, Limits::default());
    let headers = fixture::branch(&stage.chain, [u32::MAX / 8, u32::MAX / 8 + 1]);
    let Proposal { header, signature } = fixture::proposal(&stage.chain, headers[1].clone());
    let charge = |proposer: ValidatorId| {
        let [first, second] = [10_000, 10_001].map(|transfers| {
            Proposal { header: Header { proposer, transfers, ..header.clone() }, signature }.into()
        });
        Charge { culprits: vec![proposer], offence: Offence::Proposals { first, second } }
    };
    let evidence =
        Evidence { charges: stage.chain.validators().map(charge).collect(), ..Evidence::new(&stage.chain) };
    let (_, answer) = stage.run(raw(&stage, "/v1/evidence", Some(serde_json::to_vec(&evidence).unwrap())));
    assert!(answer.contains("a proposal is not signed"), "{answer}");
}

#[test]
fn a_stream_of_garbage_is_closed() {
    let stage = stage();
    for (body, expected) in [(vec![b'x'; 3_000], "too_large"), (b"x\n".repeat(1_000), "malformed")] {
        let (_, answer) = stage.run(raw(&stage, "/v1/transfers/stream", Some(body)));
        let last = json(answer.lines().last().unwrap());
        assert_eq!((&last["event"], &last["problem"]["code"]), (&"closed".into(), &expected.into()));
    }
}

/// B380.
#[test]
fn transfers_behind_a_gap_give_up_their_seats_to_the_one_that_fills_it() {
    let stage = Stage::new(4, Limits { waiting_per_client: Some(3), ..Limits::default() });
    let later: Vec<_> = (1..4).map(|nonce| stage.payment(0, nonce)).collect();
    stage.run(async {
        let pass_over = async {
            while stage.core().pending() < later.len() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            (0..16).for_each(|_| _ = stage.core().finalize());
        };
        let (outcomes, ()) =
            tokio::join!(stage.client.submit_batch(&later, Duration::from_secs(30)), pass_over);
        assert!(outcomes.unwrap().into_iter().all(|outcome| word(Ok(outcome)) == "busy"));
        until_waiting(&stage, 0).await;
        assert_eq!(word(stage.client.submit(&stage.payment(0, 0), NOW).await), "pending");
        assert_eq!(stage.core().pending(), 4);
    });
}

/// B380.
#[test]
fn a_transfer_that_is_repeated_on_a_stream_takes_one_seat_and_each_ticket_gets_its_receipt() {
    let stage = Stage::new(4, Limits { waiting_per_client: Some(3), ..Limits::default() });
    stage.run(async {
        let (pipeline, mut tickets) = (stage.client.pipeline(), Vec::new());
        for _ in 0..5 {
            assert!(tickets.push_mut(pipeline.submit(stage.payment(0, 0))).accepted().await);
        }
        stage.core().finalize();
        for ticket in tickets {
            assert_eq!(word(ticket.settled().await), "finalized");
        }
    });
}

#[test]
fn a_full_waiting_room_says_busy_and_empties_when_clients_leave() {
    let stage = Stage::new(4, Limits { waiting_per_client: Some(3), ..Limits::default() });
    let batch: Vec<_> = (0..5).map(|nonce| stage.payment(0, nonce)).collect();
    stage.run(async {
        let outcomes = stage.client.submit_batch(&batch, NOW).await.unwrap();
        let words: Vec<_> = outcomes.into_iter().map(|outcome| word(Ok(outcome))).collect();
        assert_eq!(words, ["pending", "pending", "pending", "busy", "busy"]);
        until_waiting(&stage, 0).await;
        assert_eq!(word(stage.client.submit(&batch[3], NOW).await), "pending");
    });
}

#[test]
fn a_client_over_its_rate_is_told_so() {
    let stage = Stage::new(4, Limits { points_per_second: NonZeroU32::MIN, ..Limits::default() });
    let batch: Vec<_> = (0..500).map(|nonce| stage.payment(0, nonce)).collect();
    stage.run(async {
        stage.client.submit_batch(&batch, NOW).await.unwrap();
        let (status, answer) = raw(&stage, "/v1/status", None).await;
        assert_eq!((status, &json(&answer)["retry"]), (429, &true.into()));
    });
}

/// The client has one point a second, and each of these costs over a hundred.
#[test]
fn b680_every_byte_that_a_client_sends_costs_points() {
    let padded = format!(r#"{{"transfers":[]{}}}"#, " ".repeat(750_000));
    let in_chunks = |route: &str, body: &str, bytes: usize| {
        let chunks = body.as_bytes().chunks(bytes).map(|it| str::from_utf8(it).unwrap());
        let chunks = Vec::from_iter(chunks.map(|it| format!("{:x}\r\n{it}\r\n", it.len()))).concat();
        format!(
            "POST /v1/{route} HTTP/1.1\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n{chunks}0\r\n\r\n"
        )
    };
    for request in [
        format!(
            "POST /v1/transfers/batch HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{padded}",
            padded.len()
        ),
        in_chunks("transfers/batch", &padded, 30_000),
        in_chunks("transfers/batch", &padded, 3_999),
        in_chunks("evidence", &padded, 30_000),
        in_chunks("sync", &padded[..8_000], 1),
    ] {
        let stage = Stage::new(4, Limits { points_per_second: NonZeroU32::MIN, ..Limits::default() });
        let mut client = TcpStream::connect(stage.url.trim_start_matches("http://")).unwrap();
        client.write_all(request.as_bytes()).unwrap();
        client.read_to_end(&mut Vec::new()).unwrap();
        assert_eq!(stage.run(raw(&stage, "/v1/status", None)).0, 429, "{request:.100}");
    }
}

#[test]
fn b831_every_route_takes_a_transfer_of_2000_bytes_and_none_a_longer_one() {
    let stage = stage();
    stage.run(stage.client.submit(&stage.payment(0, 0), NOW)).unwrap();
    stage.core().finalize();
    let plain = serde_json::to_string(&stage.payment(0, 0)).unwrap();
    for (bytes, expected) in [(2_000, "finalized"), (2_001, "too_large")] {
        let padded = format!("{{{}{}", " ".repeat(bytes - plain.len()), &plain[1..]);
        for (route, body) in [
            ("", padded.clone()),
            ("/batch", format!(r#"{{"transfers":[ {padded} ]}}"#)),
            ("/stream", format!("{padded}\n")),
            ("/stream", format!("{padded}\r\n")),
        ] {
            let (_, answer) = stage.run(raw(&stage, &format!("/v1/transfers{route}"), Some(body.into())));
            assert!(answer.contains(expected), "{route}, {bytes}: {answer}");
        }
    }
}

#[test]
fn a_point_buys_more_transfers_on_a_chain_with_larger_slots() {
    // A point a second, so the smaller chain's client is in debt for over a minute. The other never is.
    let statuses = [2_000_000, 80_000_000].map(|slot_bytes| {
        let limits = Limits { points_per_second: NonZeroU32::MIN, ..Limits::default() };
        let stage = Stage::of(Genesis { slot_bytes: Some(slot_bytes), ..fixture::genesis(4) }, limits);
        let batch: Vec<_> = (0..100).map(|nonce| stage.payment(0, nonce)).collect();
        stage.run(stage.client.submit_batch(&batch, NOW)).unwrap();
        stage.run(raw(&stage, "/v1/status", None)).0
    });
    assert_eq!(statuses, [429, 200]);
}

#[test]
fn a_connection_too_many_is_told_busy() {
    let stage = Stage::new(4, Limits { connections_per_client: 1, ..Limits::default() });
    let mut first = TcpStream::connect(stage.url.trim_start_matches("http://")).unwrap();
    first.write_all(b"GET /v1/feed/stream?after=0 HTTP/1.1\r\nhost: node\r\n\r\n").unwrap();
    first.read_exact(&mut [0; 12]).unwrap();
    assert_eq!(code(stage.run(stage.client.endpoint().status())), "busy");
    drop(first);
    stage.run(until(async || stage.client.endpoint().status().await.is_ok()));
}

/// B69. The format `int32` is a limit too, and tools that are made from the description go by the lower one.
#[test]
fn the_description_gives_no_parameter_a_format_that_is_too_small_for_its_maximum() {
    let stage = stage();
    let description = json(&stage.run(raw(&stage, "/openapi.json", None)).1);
    let paths = description["paths"].as_object().unwrap().values();
    let operations = paths.flat_map(|path| path.as_object().unwrap().values());
    let parameters = Vec::from_iter(operations.filter_map(|it| it["parameters"].as_array()).flatten());
    let wide = parameters.iter().filter(|it| it["schema"]["maximum"].as_f64() > Some(i32::MAX.into()));
    assert!(wide.clone().any(|it| it["name"] == "from"));
    wide.for_each(|parameter| assert_ne!(parameter["schema"]["format"], "int32", "{parameter}"));
}
