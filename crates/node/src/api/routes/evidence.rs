//! Evidence from anyone. A private branch may be shown only to an exchange, which no validator asks.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::{Extension, Json, extract::State};
use tessel_client::EvidenceStatus;
use tessel_ledger::Refusal;
use tessel_protocol::{Chain, Evidence, EvidenceError, Offence};

use super::{Called, Shared};
use crate::api::callers::Caller;
use crate::api::readers::Kind;
use crate::api::{Api, Rejection, extract};

/// Room for a charge against each of 1,200 validators.
const MAX_EVIDENCE_BYTES: usize = 4 << 20;
const SYNC_TIME: Duration = Duration::from_secs(5);
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(20);
const NO_ROOM: Rejection = Rejection::Busy("its core has no room");
const UNSYNCED: Rejection = Rejection::Busy("the evidence is not on its disk yet");

/// Hand this node an evidence file.
///
/// It verifies each offence that is news to it, at the caller's expense, and passes it on to its peers. It
/// halts on proof of a fork, unless that is spent, since its culprits have left.
/// If it has not reached the file's epoch, it takes only a fork, and only with the handovers that it lacks. Otherwise it says `catching_up`.
/// It says that to any fork while it is catching up through old epochs.
/// A key that has left is charged only once, unless it has signed a fork.
/// The answer comes once all that is on its disk. Given in every phase.
#[utoipa::path(post, path = "/v1/evidence", tag = "node", request_body = Evidence,
    responses((status = OK, body = EvidenceStatus, description = "The node holds all that the file proves.")))]
pub async fn hand_in(
    State(api): Shared,
    Extension(caller): Called,
    body: Body,
) -> Result<Json<EvidenceStatus>, Rejection> {
    let text = extract::bytes(&caller, body, MAX_EVIDENCE_BYTES).await?;
    // The text keeps its room to the end, for the offences that are read from it.
    let _room = text.clone();
    let evidence: Evidence = api.read(Kind::Claims, &caller, move |_, _| extract::parse(&text)).await?;
    if evidence.epoch_number() > api.node.chain().epoch().number {
        return halt_ahead(&api, &caller, evidence).await.map(Json);
    }
    let (chain, news) = api.read(Kind::Claims, &caller, move |api, _| news(api, evidence)).await?;
    // One turn for each, so that a long file waits for the readers and is cut short by the caller's rate.
    for offence in news.iter().cloned() {
        let (epoch, chain) = (chain.epoch().number, chain.clone());
        let verified = api.read(Kind::Claims, &caller, move |_, _| Ok(offence.verify(&chain)?)).await?;
        if verified.halts(epoch, &api.node.furthest()) {
            check_may_halt(&api)?;
        }
        if !api.node.accuse(epoch, verified) {
            return Err(NO_ROOM);
        }
    }
    let synced = tokio::time::timeout(SYNC_TIME, once_held(&api, &chain, &news)).await;
    synced.map(Json).map_err(|_| UNSYNCED)
}

/// For a file of an epoch that this node has not reached.
async fn halt_ahead(
    api: &Arc<Api>,
    caller: &Arc<Caller>,
    mut evidence: Evidence,
) -> Result<EvidenceStatus, Rejection> {
    let (mut way, epoch) = (api.node.way_on(), evidence.epoch_number());
    if evidence.chain != way.furthest().id() {
        return Err(EvidenceError::WrongChain.into());
    }
    let known = way.furthest().epoch().number;
    let is_false =
        |error| Rejection::Malformed(format!("its handovers do not lead on from this node's: {error}"));
    for handover in std::mem::take(&mut evidence.handovers).into_iter().filter(|it| it.terms.epoch > known) {
        way =
            api.read(Kind::Claims, caller, move |_, _| way.follow(vec![handover]).map_err(is_false)).await?;
    }
    let chain = way.furthest().in_epoch(epoch).ok_or(Refusal::CatchingUp)?;
    evidence.check_form(&chain)?;
    let fork = evidence.fork(&chain).filter(|_| evidence.halts(way.furthest())).ok_or(Refusal::CatchingUp)?;
    let (unverified, its_chain) = (fork.clone(), chain.clone());
    let verified = api.read(Kind::Claims, caller, move |_, _| Ok(unverified.verify(&its_chain)?)).await?;
    check_may_halt(api)?;
    if !api.node.accuse_later(way, epoch, verified) {
        return Err(NO_ROOM);
    }
    let synced = once_held(api, &chain, std::slice::from_ref(fork));
    tokio::time::timeout(SYNC_TIME, synced).await.map_err(|_| UNSYNCED)
}

/// E13: anyone can post a fork by keys that have left, and a halt is for good. Such a node confirms nothing meanwhile.
fn check_may_halt(api: &Api) -> Result<(), Refusal> {
    let is_serving = api.node.status().phase.refusal().is_none();
    if !is_serving && api.node.expects_handovers() { Err(Refusal::CatchingUp) } else { Ok(()) }
}

/// The evidence to serve. A node halts a sync before it has the proof on its disk, and must not deny it meanwhile.
pub(super) async fn to_serve(api: &Api) -> Result<Arc<Evidence>, Rejection> {
    let synced = async {
        while api.node.is_halted() && !held(api).halts(&api.node.furthest()) {
            tokio::time::sleep(SYNC_POLL_INTERVAL).await;
        }
        held(api)
    };
    tokio::time::timeout(SYNC_TIME, synced).await.map_err(|_| UNSYNCED)
}

fn held(api: &Api) -> Arc<Evidence> {
    api.node.evidence().unwrap_or_else(|| Evidence::new(&api.node.chain()).into())
}

fn held_in(api: &Api, chain: &Chain) -> Arc<Evidence> {
    let none = Evidence::new(chain);
    let latest = api.node.evidence().filter(|latest| latest.epoch == none.epoch);
    let earlier = || api.node.evidence().and(api.node.store().evidence_in(chain));
    latest.or_else(earlier).unwrap_or_else(|| none.into())
}

/// The file's epoch, and the offences that this node lacks, if they are genuine. A fork comes first, since it matters most.
/// The node goes by its own handovers, and not by the file's.
fn news(api: &Api, evidence: Evidence) -> Result<(Chain, Vec<Offence>), Rejection> {
    let chain = &api.node.chain().in_epoch(evidence.epoch_number()).ok_or(EvidenceError::OtherEpoch)?;
    let (evidence, held) = (Evidence { handovers: Vec::new(), ..evidence }, held_in(api, chain));
    evidence.check_form(chain)?;
    let offences = evidence.charges.into_iter().map(|charge| charge.offence);
    let furthest = api.node.furthest();
    let mut news: Vec<_> = offences.filter(|offence| held.would_grow(offence, &furthest)).collect();
    news.sort_by_cached_key(|offence| !offence.halts(chain.epoch().number, &furthest));
    Ok((chain.clone(), news))
}

async fn once_held(api: &Api, chain: &Chain, news: &[Offence]) -> EvidenceStatus {
    loop {
        let (latest, held) = (held(api), held_in(api, chain));
        // After a fork a node takes no evidence of any other epoch.
        if latest.epoch != held.epoch && latest.halts(&api.node.furthest()) {
            return EvidenceStatus {
                culprits: latest.charges.iter().map(|it| it.culprits.len()).sum(),
                halted: true,
            };
        }
        let furthest = api.node.furthest();
        let (own, cases) = (api.node.chain(), api.node.store().cases());
        let others = cases.into_iter().filter(|it| it.epoch != held.epoch);
        let cases = Vec::from_iter(others.chain([Arc::clone(&held)]));
        let is_awaited = |offence: &Offence| {
            held.would_grow(offence, &furthest) && !offence.is_redundant(chain.epoch().number, &own, &cases)
        };
        if !news.iter().any(is_awaited) {
            return EvidenceStatus { culprits: held.culprits(chain).count(), halted: held.halts(&furthest) };
        }
        tokio::time::sleep(SYNC_POLL_INTERVAL).await;
    }
}

impl From<EvidenceError> for Rejection {
    fn from(error: EvidenceError) -> Self {
        Self::Malformed(format!("this evidence is false: {error}"))
    }
}
