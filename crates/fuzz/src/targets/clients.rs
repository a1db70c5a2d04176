//! What a client can send to a node, and a node to a client.

use tessel_client::{AccountStatus, Batch, BatchStatus, BlockPage, FailureRequest, FeedUpdate, Inclusion};
use tessel_client::{BatchAnswer, Bundle, compact_line, read_compact_line};
use tessel_client::{NodeStatus, Outcome, Problem, TransferStatus, Update};
use tessel_ledger::Pool;
use tessel_protocol::json::read_plain;
use tessel_protocol::{
    AccountProof, Address, Cursor, Evidence, FailureProof, FailureReason, FeedBlock, fixture,
};
use tessel_protocol::{
    Receipt, SignedTransfer, Slot, Time, Transfer, TransferId, Wallet, WalletSignature, encode,
};
use tessel_replica::{Request, serve};

use super::{binary, json, peers, sequence, strict_json, to_json};
use crate::sample::SAMPLE;

/// The body of any request to the API, or a segment of its path.
pub fn request(input: &[u8]) -> bool {
    let text = std::str::from_utf8(input).unwrap_or_default();
    assert_eq!(read_plain::<SignedTransfer>(input, 0).ok(), strict_json(input));
    assert_eq!(read_plain::<Batch>(input, 1).ok(), strict_json(input));
    let submitted = strict_json(input)
        .or_else(|| read_compact_line(input).inspect(|it| assert_eq!(compact_line(it).as_bytes(), input)))
        .map(|one| vec![one])
        .or_else(|| strict_json(input).map(|batch: Batch| batch.transfers));
    submitted.map(|transfers| admit(&transfers)).is_some()
        || strict_json::<FailureRequest>(input).is_some()
        || text.parse::<Address>().is_ok_and(|address| SAMPLE.first_state.find(&address).is_some())
        || text.parse::<TransferId>().is_ok_and(|id| SAMPLE.store.locate(&id).is_ok())
        || binary::<Request>(input)
            .map(|asked| serve(&SAMPLE.store, &SAMPLE.chain, &asked).expect("no request is an error"))
            .is_some()
}

fn admit(transfers: &[SignedTransfer]) {
    let mut pool = Pool::new(&SAMPLE.chain, Pool::DEFAULT_LIMIT, SAMPLE.first_state.clone(), Slot(0));
    for verified in SignedTransfer::verify_all(transfers, &SAMPLE.chain).into_iter().flatten() {
        let _ = pool.admit(verified, Time(0));
    }
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let transfers = SAMPLE.transfers()[..2].to_vec();
    let (transfer, one) = (transfers[0].transfer, to_json(&transfers[0]));
    let texts = [transfer.from.to_string(), transfer.id().to_string()].map(String::into_bytes);
    let bodies = [
        one,
        compact_line(&transfers[0]).into_bytes(),
        to_json(&Batch { transfers }),
        to_json(&FailureRequest { transfer, rival: Some(transfer.id()) }),
    ];
    bodies.into_iter().chain(texts).chain(peers::requests().iter().map(encode)).collect()
}

/// Keys, messages of 32 bytes and signatures, in a row. These are really checked: a batch, which may go to our own
/// code, must pass just if the library passes each.
pub fn signatures(input: &[u8]) -> bool {
    let claims: Vec<(Address, TransferId, WalletSignature)> = sequence(input).take(20).collect();
    let claims = claims.iter().map(|(key, id, signature)| (key, &id.0[..], signature));
    let (good, bad): (Vec<_>, Vec<_>) = claims.partition(|(key, id, signature)| key.verify(id, signature));
    assert!(Address::verify_batch(good.iter().copied()));
    assert!(!bad.iter().any(|bad| Address::verify_batch(good.iter().chain([bad]).copied())));
    !good.is_empty()
}

pub fn signature_seeds() -> Vec<Vec<u8>> {
    let transfer = SAMPLE.transfers()[0].transfer;
    let signed = |wallet: Wallet| encode(&(wallet.address(), transfer.id(), wallet.sign(transfer).signature));
    let weak = |key: &Address| [key.0, transfer.id().0, key.0, [0; 32]].concat();
    let honest = [0, 1, 0].map(Wallet::dev).map(signed).concat();
    fixture::weak_addresses().iter().map(|key| [honest.clone(), weak(key)].concat()).collect()
}

/// Any answer of the API, which covers the files that `tessel verify` reads, evidence aside.
pub fn answer(input: &[u8]) -> bool {
    let chain = &SAMPLE.chain;
    let follow = |block: FeedBlock| block.verify(chain, &Cursor::before(chain, &block.finality.header));
    json(input)
        .map(|mut saved: Receipt| chain.following(&mut saved.handovers).map(|it| saved.verify(&it)))
        .is_some()
        || json(input).map(|proof: AccountProof| proof.verify(chain)).is_some()
        || json(input).map(|proof: FailureProof| proof.verify(chain)).is_some()
        || json(input)
            .map(|page: BlockPage| {
                (page.verify(chain), page.blocks.into_iter().all(|block| follow(block).is_ok()))
            })
            .is_some()
        || json::<BatchStatus>(input).is_some()
        || json::<Update>(input).is_some()
        || json::<FeedUpdate>(input).is_some()
        || json::<AccountStatus>(input).is_some()
        || json::<Problem>(input).is_some()
        || serde_json::from_slice::<NodeStatus>(input).is_ok()
}

pub fn answer_seeds() -> Vec<Vec<u8>> {
    let (block, last) = (SAMPLE.block(), &SAMPLE.blocks[SAMPLE.blocks.len() - 1]);
    let receipt = block.receipt(1).expect("the block has transfers");
    let (account, path) = (block.state.get(2).expect("it is funded"), block.state.path(2));
    let sender = AccountProof::new(account, 2, path, block.proof.clone());
    let rival = FailureReason::Replaced { rival: receipt.clone() };
    let justification = SAMPLE.store.certificate_for(last.proof.header.link()).ok().flatten();
    let justification = justification.expect("the block is justified");
    let transfers = last.transfers.list().to_vec();
    let fed = FeedBlock::new(last.proof.clone(), justification, transfers);
    let status = TransferStatus {
        id: receipt.transfer.id(),
        outcome: Outcome::Finalized { receipt: receipt.clone().into() },
        sender: None,
    };
    let included = vec![Inclusion { line: 0, index: 1, path: receipt.path.clone(), transfer: None }];
    let terms = fixture::terms(&SAMPLE.chain, *SAMPLE.chain.parameters(), &[0], &[9]);
    let handovers = vec![fixture::handover(&SAMPLE.chain, block.proof.header.clone(), terms, 1)];
    vec![
        to_json(&Receipt { handovers: handovers.clone(), ..receipt.clone() }),
        to_json(&BlockPage { handovers, ..BlockPage::of(vec![fed.clone()]) }),
        to_json(&receipt),
        to_json(&sender),
        to_json(&FailureProof::new(&SAMPLE.chain, Transfer { amount: 0, ..receipt.transfer }, rival)),
        to_json(&BlockPage::of(vec![fed])),
        to_json(&BatchStatus { transfers: vec![status] }),
        to_json(&Update::Finalized { finality: block.proof.clone().into(), included }),
    ]
}

/// The compact answer to a batch of the sample block's transfers. A receipt from it that verifies is the true one.
pub fn bundles(input: &[u8]) -> bool {
    let (block, batch) = (SAMPLE.block(), bundled());
    let Ok(answer) = serde_json::from_slice::<BatchAnswer>(input) else { return false };
    let Ok(statuses) = answer.statuses(&batch) else { return false };
    assert_eq!(statuses.len(), batch.len());
    for status in statuses {
        if let Outcome::Finalized { receipt } = status.outcome
            && receipt.finality.header == block.proof.header
            && receipt.verify(&SAMPLE.chain).is_ok()
        {
            let truth = block.receipt(receipt.index).expect("the block has it");
            assert_eq!((receipt.transfer, receipt.path), (truth.transfer, truth.path));
        }
    }
    true
}

fn bundled() -> Vec<SignedTransfer> {
    let unsigned = |&transfer| SignedTransfer::new(transfer, WalletSignature([0; 64]));
    SAMPLE.block().transfers.list().iter().map(unsigned).collect()
}

pub fn bundle_seeds() -> Vec<Vec<u8>> {
    let (block, count) = (SAMPLE.block(), bundled().len() as u32);
    let inclusion = |index: u32| Inclusion {
        line: index.into(),
        index,
        path: block.transfers.path(index),
        transfer: None,
    };
    let seed = |step: u32| {
        let (paid, pending): (Vec<u32>, Vec<u32>) = (0..count).partition(|index| index % step == 0);
        let bundle = Bundle::new(block.proof.clone().into(), paid.into_iter().map(inclusion).collect());
        let lines = pending.into_iter().map(u64::from).collect();
        to_json(&serde_json::json!({ "updates": [Update::Pending { lines }, Update::Bundle(bundle)] }))
    };
    [1, 2, 3].map(seed).into()
}

/// An evidence file. Whatever it convicts, it convicts by two messages that conflict.
pub fn evidence(input: &[u8]) -> bool {
    let Some(evidence) = json::<Evidence>(input) else { return false };
    for culprit in evidence.verify(&SAMPLE.chain).iter().flat_map(|culprits| culprits.iter()) {
        let mut offences = evidence.charges.iter().map(|charge| &charge.offence);
        assert!(
            offences
                .any(|offence| offence.conflict().is_some()
                    && offence.culprits(&SAMPLE.chain).contains(culprit))
        );
    }
    true
}

pub fn evidence_seeds() -> Vec<Vec<u8>> {
    let whole = SAMPLE.evidence();
    let alone = |charge| to_json(&Evidence { charges: vec![charge], ..whole.clone() });
    whole.charges.iter().cloned().map(alone).chain([to_json(&whole)]).collect()
}
