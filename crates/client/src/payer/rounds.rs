//! Getting the receipt of whichever transfer takes one nonce.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::stream::{self, Stream};
use tessel_protocol::{FailureReason, Receipt, Serial, SignedTransfer, Slot, Transfer};
use tokio::time::{sleep, timeout_at};

use super::fees::{Extra, Offer};
use super::lines::Call;
use super::purchases::Turn;
use super::{Deadline, Paid, PayError, Payer, Shared, is_cancellation, refusal};
use crate::nodes::{Word, Worth};
use crate::{BEHIND, Client, Error, Outcome, Problem};

/// A transfer's last valid slot is a multiple of this, and at least this far ahead. So payers that are given one order
/// at about one time sign the same transfer, which nodes need carry only once.
const LIFE_SLOTS: u32 = 32;
/// After a round that brings no receipt, the fee is looked at again and the nodes are dialled anew.
const ROUND_SLOTS: u32 = 2;
const SHORTEST_ROUND: Duration = Duration::from_secs(4);
/// Behind a balancer, a refusal may come from a node that has not yet seen a top-up or a change of settings. So it
/// stands only once it has been given in this many rounds, a tenth of a slot apart.
const REFUSALS: u32 = 6;
/// The refusals that nothing but a mistake of the payer's can cause.
const MISTAKES: [&str; 4] = ["malformed", "wrong_chain", "overflow", "weak_address"];
/// Those that a node which was cut off may give long after they were true.
const OF_THE_PRESENT: [&str; 5] =
    ["no_orders", "insufficient_funds", "not_spending_key", "reserve", "tag_missing"];

impl Payer {
    /// The draft's fee is left to this, and its last valid slot is added to the usual one.
    pub(super) async fn settle(&self, draft: Transfer, deadline: Deadline<'_>) -> Result<Paid, PayError> {
        let Shared { nodes, key, room, lines, market, repeats, window, .. } = &*self.shared;
        let _room = until(deadline, room.acquire()).await?;
        let slot = nodes.chain().slot_duration();
        let (pause, round) = (slot / 10, SHORTEST_ROUND.max(ROUND_SLOTS * slot));
        let mut news = market.known(nodes, self.account, deadline()).boxed().await;
        let (mut offer, mut refusals, mut short_since) = (Offer::new(&news), 0, None::<Instant>);
        // Whether a node has said that the number was free.
        let (mut last, was_new) = (None::<SignedTransfer>, AtomicBool::new(false));
        let began = news.present(nodes.chain());
        let paid = |receipt: Receipt, last: Option<SignedTransfer>, offer: Offer| {
            offer.close(market);
            // A node's first word may be the receipt. Another call has hardly drawn the same last slot just now.
            let is_recent = nodes.home().slot_of(&receipt.finality.header).is_ok_and(|it| it + 1 >= began);
            let is_new = was_new.load(Relaxed) || (draft.last_valid_slot > Slot(0) && is_recent);
            let is_own = is_new && last.is_some_and(|it| it.transfer == receipt.transfer);
            Paid { receipt, is_repeat: !is_own }
        };
        loop {
            // Others may be waiting for what it buys, and a node has just answered it.
            let is_buying = offer.turns().any(Turn::is_held);
            let leave = Mutex::new(match is_buying {
                true => None,
                false => match until(deadline, repeats.admit(&draft)).await? {
                    Ok(leave) => Some(leave),
                    Err(receipt) => return Ok(paid(*receipt, last, offer)),
                },
            });
            let fee = offer.fee(&nodes.home().verifier().latest(), self.fee, self.max_fee)?;
            let signed = last.filter(|it| it.transfer.fee == fee).unwrap_or_else(|| {
                let present = news.present(nodes.chain()).0;
                let usual = Slot(present - present % LIFE_SLOTS) + 2 * LIFE_SLOTS;
                key.sign_for(Transfer { fee, last_valid_slot: usual + draft.last_valid_slot.0, ..draft })
            });
            last = Some(signed);
            let (is_busy, can_add) = (window - room.available_permits() > Call::FEW, self.fee.is_none());
            let adds = |code: &str| offer.lacks(code).filter(|_| can_add);
            let hear = |code: &str| {
                leave.lock().unwrap_or_else(PoisonError::into_inner).take().inspect(|_| repeats.note_new());
                if code == "pending" || adds(code).is_some() {
                    was_new.store(true, Relaxed);
                } else if !is_passing(code) {
                    offer.turns().for_each(Turn::fail);
                }
            };
            let turn = |node: &Client, is_choosy| {
                let place = nodes.clients().iter().position(|it| std::ptr::eq(it, node));
                self.turn(
                    lines.call(place.expect("the race is among these nodes"), &signed, is_busy, is_choosy),
                    &signed,
                    &adds,
                    &hear,
                )
            };
            let sent = Instant::now();
            let answer = nodes.race(deadline().min(sent + round), turn).await;
            drop(leave);
            let (code, trouble) = match answer {
                Ok(Outcome::Finalized { receipt }) => {
                    if !was_new.load(Relaxed) {
                        repeats.note_old(&receipt, nodes).boxed().await;
                    }
                    return Ok(paid(*receipt, last, offer));
                }
                Ok(Outcome::Refused(problem)) => (problem.code.clone(), PayError::Refused(problem)),
                Ok(Outcome::Expired) => ("expired".into(), not_final()),
                Ok(Outcome::Pending) => ("pending".into(), not_final()),
                Err(error @ (Error::Forked(_) | Error::TwoPasts { .. })) => return Err(error.into()),
                Err(error) if error.is_passing() && !error.is_refusal() => ("silent".into(), error.into()),
                Err(error) => ("wrong".into(), error.into()),
            };
            // It was signed here, so the node has checked it as a plain transfer.
            if code == "bad_signature" {
                let why = "the node knows no orders or settings, which need release 0.4.0 and version 9 of the rules";
                return Err(refusal("old_rules", why));
            }
            if Instant::now() >= deadline() || MISTAKES.contains(&&*code) {
                return Err(trouble);
            }
            if let Some(extra) = adds(&code) {
                offer.add(extra, &draft, market, sent, deadline()).boxed().await;
                continue;
            }
            offer.turns().for_each(|it| it.give_up_after(round));
            if !is_passing(&code) {
                // A round that has waited for a silent node has given the others time enough.
                refusals += if sent.elapsed() >= SHORTEST_ROUND { REFUSALS / 2 } else { 1 };
                if refusals >= REFUSALS {
                    if !OF_THE_PRESENT.contains(&&*code) {
                        return Err(trouble);
                    }
                    news = market.fresh(nodes, self.account, deadline()).boxed().await;
                    news.check_current(nodes.chain())?;
                    if !news.belies(&code, &signed) {
                        return Err(trouble);
                    }
                }
            }
            if ["outbid", "busy", "pending", "expired", "fee_too_low"].contains(&&*code) {
                news = market.fresh(nodes, self.account, deadline()).boxed().await;
                // A node keeps an order for which the funds have run out. Once is not enough, since it may just have been paid.
                let is_short =
                    ["pending", "outbid"].contains(&&*code) && news.shows_too_little_for(&signed.transfer);
                short_since = is_short.then(|| short_since.unwrap_or_else(Instant::now));
                if short_since.is_some_and(|it| it.elapsed() >= round) {
                    news.check_current(nodes.chain())?;
                    let why = "the wallet's final balance does not cover it; it waits at a node until funds come, or it expires";
                    return Err(PayError::Refused(Problem::new("insufficient_funds", why, true)));
                }
                // What is to be cancelled may be waiting at that node, which gives its place only to a higher fee.
                offer.raise(&news, (code == "outbid" && is_cancellation(&draft)).then_some(fee));
                last = last.filter(|it| it.transfer.last_valid_slot > news.present(nodes.chain()));
            }
            sleep(pause).await;
            lines.renew_older_than(pause);
        }
    }

    /// One node's words in one round. A refusal is conclusive if the payer `adds` to its fee for it.
    ///
    /// `hear` gets the code of each word that is not about an earlier payment.
    fn turn<'a>(
        &'a self,
        call: Call<'a>,
        signed: &'a SignedTransfer,
        adds: &'a (impl Fn(&str) -> Option<Extra> + Sync),
        hear: &'a (impl Fn(&str) + Sync),
    ) -> impl Stream<Item = Word<Outcome>> + Send {
        stream::unfold((call, false), move |(mut call, is_used)| async move {
            let answer = match is_used {
                true => self.rival(call.node(), signed.transfer).boxed().await,
                false => call.next().await,
            };
            let code = match &answer {
                Ok(Outcome::Refused(problem)) => &*problem.code,
                Ok(Outcome::Pending) => "pending",
                _ => "",
            };
            if !is_used && code == "nonce_used" {
                // The look-up may have to wait behind thousands, which is no fault of the node's.
                return Some(((Worth::Pending, Ok(Outcome::Pending)), (call, true)));
            }
            let worth = match &answer {
                Ok(Outcome::Finalized { .. }) => Worth::Conclusive,
                Ok(Outcome::Pending) => Worth::Pending,
                Ok(Outcome::Refused(_)) if adds(code).is_some() => Worth::Conclusive,
                Ok(Outcome::Refused(_)) if code == BEHIND => Worth::NotYet,
                // The round ends once each node has failed, since the next one dials them anew.
                Ok(_) | Err(_) => Worth::Refusal,
            };
            if !is_used && !["", BEHIND, "history_unavailable"].contains(&code) {
                hear(code);
            }
            Some(((worth, answer), (call, is_used)))
        })
    }

    /// What has used a transfer's nonce, after a node has said that something has.
    async fn rival(&self, node: &Client, transfer: Transfer) -> Result<Outcome, Error> {
        let _turn = self.shared.look_ups.acquire().await;
        let found = match transfer.serial() {
            Serial::Order(number) => node.order(transfer.from, number).await,
            _ => node.failure(transfer, None).await.map(|proof| match proof.reason {
                FailureReason::Replaced { rival } => Some(rival),
                FailureReason::Expired { .. } => None,
            }),
        };
        Ok(match found {
            Ok(Some(receipt)) => Outcome::Finalized { receipt: receipt.into() },
            // Behind a balancer, this request may have reached a node that is not as far on.
            Ok(None) => {
                Outcome::Refused(Problem::new("undecided", "no node has shown what used its number", true))
            }
            Err(Error::Node(problem)) => Outcome::Refused(problem),
            Err(error) => return Err(error),
        })
    }
}

/// Whether waiting, or signing again, gets past this answer.
fn is_passing(code: &str) -> bool {
    ["silent", "pending", "expired", "outbid", "busy", "stalled", "catching_up", "rate_limited", "undecided"]
        .contains(&code)
}

async fn until<T>(deadline: Deadline<'_>, work: impl Future<Output = T>) -> Result<T, PayError> {
    let mut work = pin!(work);
    loop {
        match timeout_at(deadline().into(), &mut work).await {
            Ok(done) => return Ok(done),
            Err(_) if Instant::now() >= deadline() => return Err(not_final()),
            Err(_) => {}
        }
    }
}

fn not_final() -> PayError {
    Error::Undecided("it is not final yet, and may still be paid".into()).into()
}
