//! A validator prunes an era only on proof that enough others can read it.

use tessel_protocol::{Hash, Height, ValidatorId};
use tessel_replica::{Audit, Era, Limits, Message, Piece, Request, Settings};

use crate::harness::{Cluster, MINUTE_MS};
use crate::keepers::keeping;

fn restart_to_prune(cluster: &mut Cluster, me: usize) {
    cluster.cut_power(me);
    cluster.nodes[me].settings.keep_bodies = Some(4);
    cluster.start(me);
}

fn holds(cluster: &Cluster, me: usize, height: Height) -> bool {
    cluster.store(me).held().unwrap().contains(&height)
}

fn line(cluster: &Cluster, era: Era) -> Vec<usize> {
    era.by_lot(&cluster.chain).into_iter().map(ValidatorId::index).collect()
}

fn is_proof(message: &Message) -> bool {
    matches!(message, Message::Pieces(pieces) if matches!(pieces[..], [Piece::Audited { .. }]))
}

#[test]
fn b810_the_last_sound_copy_stays_until_keepers_whose_copies_have_rotted_have_fetched_it() {
    let (mut cluster, height, era) = keeping(100_000);
    let block = cluster.store(0).final_header(height).unwrap().unwrap().checkpoint();
    let [ref keepers @ .., holder] = line(&cluster, era)[..] else { panic!("there is no validator") };
    // A start moves the log's bodies to the folder of their era.
    keepers.iter().for_each(|&keeper| restart_to_prune(&mut cluster, keeper));
    cluster.run(20_000);
    for &keeper in keepers {
        let files = &cluster.nodes[keeper].files;
        for (path, _) in files.files().iter().filter(|(path, _)| path.starts_with("store/eras")) {
            files.edit(path, |bytes| bytes.fill(0));
        }
    }
    assert!(holds(&cluster, holder, height));
    restart_to_prune(&mut cluster, holder);
    assert!(cluster.run_until(2 * MINUTE_MS, |it| !holds(it, holder, height)));
    assert!(keepers.iter().filter(|&&it| cluster.store(it).body(&block).unwrap().is_some()).count() >= 2);
}

#[test]
fn b810_neither_the_keepers_word_nor_a_proof_that_is_made_up_or_copied_lets_a_node_prune() {
    let (mut cluster, height, era) = keeping(100_000);
    let [honest, copier, guesser, holder] = line(&cluster, era)[..] else { panic!("they are not four") };
    let (overheard, proofs) = std::sync::mpsc::channel();
    cluster.link = Box::new(move |from, _, message| {
        if from == honest && is_proof(message) {
            overheard.send(message.clone()).unwrap();
        }
        from == honest || !is_proof(message)
    });
    restart_to_prune(&mut cluster, holder);
    let mut lies = 0;
    for _ in 0..120 {
        cluster.run(1_000);
        for proof in proofs.try_iter() {
            let Message::Pieces(pieces) = &proof else { continue };
            let Piece::Audited { audit, .. } = pieces[0] else { continue };
            let guess = Message::Pieces(vec![Piece::Audited { audit, proof: audit }]);
            cluster.tell(holder, guesser as u16, guess);
            cluster.tell(holder, copier as u16, proof);
            lies += 1;
        }
    }
    assert!(holds(&cluster, holder, height) && lies > 0);
    cluster.link = Box::new(|_, _, _| true);
    assert!(cluster.run_until(3 * MINUTE_MS, |it| !holds(it, holder, height)));
}

#[test]
fn b2050_a_validator_notes_each_era_that_it_proves_to_another() {
    let (mut cluster, line) = pruning(4);
    let has_proved =
        |it: &Cluster, me: usize| it.status(me).history.proved.as_ref().unwrap().contains(&Height(1));
    for me in 0..4 {
        cluster.nodes[me].settings.proved = Some(Default::default());
        restart_to_prune(&mut cluster, me);
    }
    assert!(cluster.run_until(2 * MINUTE_MS, |it| !holds(it, line[3], Height(1))));
    assert!(line[..3].iter().filter(|&&me| has_proved(&cluster, me)).count() >= 2);
    assert!(!has_proved(&cluster, line[3]));
}

/// So many validators that prune, and their order in the first era.
fn pruning(size: u16) -> (Cluster, Vec<usize>) {
    let limits = Limits { era_blocks: 4, snapshot_interval_blocks: 4, ..Limits::default() };
    let mut cluster = Cluster::healthy(size);
    for me in 0..usize::from(size) {
        cluster.nodes[me].settings = Settings { limits, ..Settings::default() };
        restart_to_prune(&mut cluster, me);
    }
    let line = line(&cluster, Era::of(&limits, Height(1)));
    (cluster, line)
}

/// Twelve are under a third of 37, and most of an era's 21 keepers. They could prove it, and then drop it.
#[test]
fn b810_under_a_third_cannot_make_all_others_prune_and_the_next_in_line_stands_in_for_silent_keepers() {
    let (mut cluster, line) = pruning(37);
    let silent = line[12..21].to_vec();
    cluster.link = Box::new(move |_, to, message| {
        !silent.contains(&to) || !matches!(message, Message::Ask(Request::Holding { .. }))
    });
    assert!(cluster.run_until(2 * MINUTE_MS, |it| line[22..].iter().all(|&me| !holds(it, me, Height(1)))));
    assert!(holds(&cluster, line[21], Height(1)));
}

/// They are under a third of 64, and nothing keeps them from dropping it afterwards.
#[test]
fn known_b810_among_many_validators_an_era_is_left_to_its_21_keepers() {
    let (mut cluster, line) = pruning(64);
    assert!(cluster.run_until(2 * MINUTE_MS, |it| line[21..].iter().all(|&me| !holds(it, me, Height(1)))));
}

#[test]
fn an_audit_of_blocks_that_a_node_lacks_or_of_several_eras_gets_no_answer() {
    let (mut cluster, _, _) = keeping(100_000);
    let (overheard, proofs) = std::sync::mpsc::channel();
    cluster.link = Box::new(move |_, _, message| !is_proof(message) || overheard.send(()).is_ok());
    for (start, end, answers) in
        [(1, 5, 1), (1, 6, 0), (5, 1, 0), (1_000_001, 1_000_002, 0), (0, u32::MAX, 0)]
    {
        let audit = Audit { challenge: Hash::ZERO, runs: vec![(Height(start), Height(end))] };
        cluster.tell(0, 1, Message::Ask(Request::Audit(audit)));
        assert_eq!(proofs.try_iter().count(), answers, "{start} to {end}");
    }
}
