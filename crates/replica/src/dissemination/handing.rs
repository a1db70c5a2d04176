//! Handing out this validator's own shards: first to the nearest quorum, and to the rest if that proves too little.

use std::collections::BTreeSet;

use tessel_network::shards::{self, Audience, Deal, Duty, Shard};
use tessel_protocol::{BodyRef, Round, Time, ValidatorId};

use super::roll::Roll;
use super::{Dissemination, Outlook};
use crate::context::Context;
use crate::message::{Message, Recipients};

/// Relays that answer the call and then keep silent can delay one block in so many slots.
const WARY_SLOTS: u32 = 8;
/// The first so many duties come straight back to the leader, and show whether its relays are at work.
const RETURNED_DUTIES: usize = 32;
/// The first deal can lose over a quarter. The reserve leaves if more than this part of those relays is not heard.
const MISSED_PART: usize = 8;

/// Whether a shard's relay sends it back to the leader, before anyone else.
pub(super) fn is_returned(index: u16, audience: Audience) -> bool {
    usize::from(index) * usize::from(audience.parts) < RETURNED_DUTIES
}

#[derive(Default)]
pub(super) struct Handing {
    roll: Option<Roll>,
    reserve: Option<Reserve>,
    /// When a round last waited for shards that did not come.
    shortage: Option<Time>,
}

/// What is handed out if relays are not heard or the round is late, unless it has ended by then.
struct Reserve {
    round: Round,
    body: BodyRef,
    duties: Vec<Duty>,
    /// Those who have yet to return a shard, by when they should have, and how many of them may fail to.
    unheard: Vec<(Time, ValidatorId)>,
    excused: usize,
    /// Colluders can return shards and relay none.
    ended_by: Time,
}

impl Reserve {
    fn due(&self) -> Time {
        self.unheard.get(self.excused).map_or(self.ended_by, |&(due, _)| due)
    }
}

impl Handing {
    pub fn deadline(&self) -> Option<Time> {
        self.reserve.as_ref().map(Reserve::due)
    }

    pub fn hear(&mut self, from: ValidatorId, round: Round, body: BodyRef) {
        if let Some(reserve) = self.reserve.as_mut().filter(|it| (it.round, it.body) == (round, body)) {
            reserve.unheard.retain(|&(_, relay)| relay != from);
        }
    }

    pub fn on_shortage(&mut self, now: Time) {
        self.shortage = Some(now);
    }

    fn is_wary(&self, cx: &Context) -> bool {
        self.shortage.is_some_and(|at| cx.now.distance_to(at) < WARY_SLOTS * cx.chain.slot_duration())
    }
}

impl Dissemination {
    /// The rules have asked everyone to send this time back.
    pub fn on_roll_call(&mut self, cx: &Context, sent: Time) {
        self.handing.roll = Some(Roll::new(cx, sent));
    }

    /// A validator that takes part in the rounds has answered the ping of this time.
    pub fn on_pong(&mut self, cx: &Context, from: ValidatorId, sent: Time) {
        self.handing.roll.iter_mut().for_each(|roll| roll.on_pong(cx, from, sent));
    }

    /// A certificate for 1,200 takes a link of 200 Mbit/s some 25 ms. Only those who are near can spare that time.
    pub fn broadcast_order(&self, cx: &Context) -> Option<Vec<ValidatorId>> {
        Some(self.handing.roll.as_ref()?.farthest_first(cx))
    }

    /// Gives the shards of this validator's own body to their relays.
    pub fn hand_out(&mut self, cx: &mut Context, outlook: Outlook, shards: &[Shard]) {
        let Some(&Shard { round, body, .. }) = shards.first() else { return };
        self.assembler.keep_own(shards);
        let roll = self.handing.roll.as_ref().filter(|roll| roll.is_fresh(&cx.chain, cx.now));
        let Deal { first, reserve } =
            Deal::new(&cx.chain, self.me, &body, roll.map_or(&[], Roll::present), &mut cx.rng);
        self.send_duties(cx, round, body, &first);
        if self.handing.is_wary(cx) {
            self.send_duties(cx, round, body, &reserve);
        } else if let Some((roll, farthest)) = roll.zip(first.first()).filter(|_| !reserve.is_empty()) {
            let hop = outlook.rules.hop();
            let back_at = |duty: &Duty| cx.now + roll.round_trip_ms(duty.relay);
            let returned = first.iter().filter(|duty| is_returned(duty.index, duty.audience));
            let unheard = BTreeSet::from_iter(returned.map(|duty| (back_at(duty) + hop * 2 / 3, duty.relay)));
            let (excused, unheard) = (unheard.len() / MISSED_PART, Vec::from_iter(unheard));
            // A round takes little more than a round trip to a quorum, and the time to send and execute its block.
            let ended_by = back_at(farthest) + 2 * hop + shards::spread_time(&cx.chain, &body);
            self.handing.reserve = Some(Reserve { round, body, duties: reserve, unheard, excused, ended_by });
        }
    }

    /// Hands out the reserve once it is due.
    pub(super) fn top_up(&mut self, cx: &mut Context, outlook: Outlook) {
        if let Some(Reserve { round, body, duties, .. }) =
            self.handing.reserve.take_if(|it| it.due() <= cx.now)
            && round >= outlook.blocks.round()
        {
            self.send_duties(cx, round, body, &duties);
        }
    }

    fn send_duties(&self, cx: &mut Context, round: Round, body: BodyRef, duties: &[Duty]) {
        for &Duty { relay, index, audience } in duties {
            if let Some(shard) = self.assembler.shard(round, body, index, audience) {
                cx.send(Recipients::One(relay), Message::Shard(shard));
            }
        }
    }
}
