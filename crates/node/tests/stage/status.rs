//! A made-up status, for the stage and for the unit tests of attendance.

use std::sync::Arc;

use tessel_protocol::{Chain, Height, Round, Slot, ValidatorId};
use tessel_replica::{Phase, Status};

/// That of validator 0, running on a chain that has no block yet.
pub fn at_genesis(chain: &Arc<Chain>) -> Status {
    Status {
        registry: Some(Arc::default()),
        chain: Arc::clone(chain),
        stepped: Default::default(),
        state_percent: None,
        behind_from: None,
        distrusted_clock: None,
        phase: Phase::Running,
        doubt: None,
        wait: None,
        few_witnesses: None,
        assurance: None,
        validator: Some(ValidatorId(0)),
        slot: Slot(0),
        round: Round(1),
        changes: Arc::default(),
        final_beat: chain.beat_of(None),
        justified: chain.origin(),
        kept: Round(0),
        finalized: chain.origin(),
        height: Height(0),
        anchored: Height(0),
        best: Arc::default(),
        pending: 0,
        fee_now: chain.fees().least,
        met: None,
        history: Default::default(),
        trails: Arc::default(),
    }
}
