//! What is done to validators and their links, and when.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::ValidatorId;

use super::Amendment;
use crate::messages::Kind;

/// Beyond this a `slow` validator would run for less than a millisecond at a time. Use `pause` instead.
const MOST_SLOW_FACTOR: f64 = 20.0;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub at_s: f64,
    #[serde(flatten)]
    pub action: Action,
    /// Someone else does it, to the machines or the network themselves. A drill only takes note.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub outside: bool,
    /// For a `kill` or a `power_loss`: the simulator has it strike up to a slot sooner, at one of
    /// the signer's writes or syncs. A drill cannot aim that well.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub while_signing: bool,
    /// For a `power_loss`: the simulator has it strike up to [`Self::AIMING_SLOTS`] sooner, as soon as a
    /// validator that it spares learns that a block is justified. The voters may still be syncing that block.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub while_syncing: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Action {
    Kill {
        validators: Group,
    },
    Restart {
        validators: Group,
    },
    Pause {
        validators: Group,
    },
    Resume {
        validators: Group,
    },
    /// A kill that also loses unsynced writes. A drill can only kill.
    PowerLoss {
        validators: Group,
    },
    /// The store and the signing record are gone, and a running validator restarts.
    Wipe {
        validators: Group,
    },
    /// Copies their disks, signing records included.
    SnapshotDisk {
        validators: Group,
    },
    /// Puts those copies back. See also [`super::Scenario::vouches`].
    RestoreDisk {
        validators: Group,
        #[serde(default, skip_serializing_if = "Restore::is_image")]
        form: Restore,
    },
    /// Replaces the last partition. Clients, and validators on no side, reach everyone.
    Partition {
        sides: Vec<Group>,
    },
    Heal {},
    /// Every honest operator approves it, in place of any change that has not been made.
    Change(Amendment),
    /// Their owners ask for that, and go on asking until it is done.
    Join {
        validators: Group,
    },
    Leave {
        validators: Group,
    },
    /// Starts a second, honest node for each seat. Later faults strike both, and clients move two epochs later.
    Rotate {
        validators: Group,
    },
    /// Founders get an owner and a deposit.
    Claim {
        validators: Group,
    },
    /// A link gets the impairment of its worse end. With no `validators`, every link does.
    Delay {
        #[serde(flatten)]
        impairment: Impairment,
        validators: Option<Group>,
    },
    /// Their clocks are off by `ms`.
    ClockSkew {
        validators: Group,
        ms: i64,
    },
    /// Their processors are so many times slower, through pauses of tens of ms and now and then up to a second, as on a
    /// crowded host. A factor of 1 ends it.
    Slow {
        validators: Group,
        factor: f64,
    },
    /// Each write to their stores takes up to this much longer. Only the simulator can do this.
    SlowDisk {
        validators: Group,
        ms: u32,
    },
    /// Their jobs take up to this much longer, and so finish in any order. Only the simulator can do this.
    SlowJobs {
        validators: Group,
        ms: u32,
    },
    /// What they send of these kinds is lost. Replaces their last one. Only the simulator can do this.
    Mute {
        validators: Group,
        kinds: Vec<Kind>,
    },
}

/// What a link suffers, on top of its network's delay.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Impairment {
    pub one_way_ms: f64,
    /// A random extra delay of up to this much, drawn for each datagram.
    pub jitter_ms: f64,
    pub loss_percent: f64,
    /// The link has just this, instead of its network's delay and its other end's impairment. If
    /// both ends are exact, the faster decides.
    pub exact: bool,
}

impl Fault {
    pub const AIMING_SLOTS: u64 = 3;

    pub fn new(at_s: f64, action: Action) -> Self {
        Self { at_s, action, outside: false, while_signing: false, while_syncing: false }
    }

    pub fn at_ms(&self) -> u64 {
        super::ms(self.at_s)
    }

    pub(super) fn validate(&self) -> Result<()> {
        let at = self.at_s;
        let is_crash = matches!(self.action, Action::Kill { .. } | Action::PowerLoss { .. });
        ensure!(
            is_crash || !self.while_signing,
            "the fault at {at} s is no crash, so it cannot be `while_signing`"
        );
        ensure!(
            matches!(self.action, Action::PowerLoss { .. }) || !self.while_syncing,
            "the fault at {at} s is no power loss, so it cannot be `while_syncing`"
        );
        match &self.action {
            Action::Partition { sides } => {
                ensure!(sides.len() <= 255, "the partition at {at} s has over 255 sides");
                ensure!(Group::are_disjoint(sides), "the partition at {at} s puts a validator on two sides");
            }
            Action::Delay { impairment: Impairment { one_way_ms, jitter_ms, loss_percent, .. }, .. } => {
                ensure!(
                    *one_way_ms >= 0.0 && *jitter_ms >= 0.0 && (0.0..=100.0).contains(loss_percent),
                    "the delay at {at} s is negative, or its loss is not a percentage"
                )
            }
            Action::Slow { factor, .. } if !(1.0..=MOST_SLOW_FACTOR).contains(factor) => {
                bail!("the slow at {at} s needs a factor from 1 to {MOST_SLOW_FACTOR}")
            }
            Action::Slow { .. }
            | Action::Wipe { .. }
            | Action::SnapshotDisk { .. }
            | Action::RestoreDisk { .. }
            | Action::Change(_)
            | Action::ClockSkew { .. } => {
                ensure!(!self.outside, "the {} at {at} s cannot be left to the outside", self.action.word());
            }
            seats => ensure!(
                !(self.outside && seats.is_of_seats()),
                "the owners at {at} s cannot be left to the outside"
            ),
        }
        Ok(())
    }
}

/// How an old disk comes back.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restore {
    /// Into new files, on a machine that still has the signer's mirror.
    NoReboot,
    /// Into new files, after a reboot.
    Files,
    /// Exactly, after a reboot. Nothing on the machine shows it.
    #[default]
    Image,
}

impl Restore {
    fn is_image(&self) -> bool {
        *self == Self::Image
    }
}

macro_rules! groups_of {
    ($action:expr, $one:ident, $optional:ident) => {
        match $action {
            Action::Kill { validators }
            | Action::Restart { validators }
            | Action::Pause { validators }
            | Action::Resume { validators }
            | Action::PowerLoss { validators }
            | Action::Wipe { validators }
            | Action::Join { validators }
            | Action::Leave { validators }
            | Action::Rotate { validators }
            | Action::Claim { validators }
            | Action::SnapshotDisk { validators }
            | Action::RestoreDisk { validators, .. }
            | Action::Slow { validators, .. }
            | Action::SlowDisk { validators, .. }
            | Action::SlowJobs { validators, .. }
            | Action::Mute { validators, .. }
            | Action::ClockSkew { validators, .. } => std::slice::$one(validators),
            Action::Partition { sides } => sides,
            Action::Delay { validators, .. } => validators.$optional(),
            Action::Heal {} | Action::Change(_) => Default::default(),
        }
    };
}

impl Action {
    pub fn restore_image(validators: Group) -> Self {
        Self::RestoreDisk { validators, form: Restore::Image }
    }

    /// Whether the machine's memory is lost, and the signer's mirror with it.
    pub fn reboots(&self) -> bool {
        match self {
            Self::RestoreDisk { form, .. } => *form != Restore::NoReboot,
            _ => matches!(self, Self::PowerLoss { .. } | Self::Wipe { .. }),
        }
    }

    /// The validators that the action names.
    pub fn groups(&self) -> &[Group] {
        groups_of!(self, from_ref, as_slice)
    }

    pub(super) fn groups_mut(&mut self) -> &mut [Group] {
        groups_of!(self, from_mut, as_mut_slice)
    }

    pub fn is_of_seats(&self) -> bool {
        matches!(self, Self::Join { .. } | Self::Leave { .. } | Self::Rotate { .. } | Self::Claim { .. })
    }

    /// Whether it is done to a validator's surroundings, which a successor shares.
    pub(super) fn outlasts_a_node(&self) -> bool {
        matches!(self, Self::Partition { .. } | Self::Delay { .. } | Self::ClockSkew { .. })
    }

    pub fn names(&self, validator: ValidatorId) -> bool {
        self.groups().iter().any(|group| group.contains(validator))
    }

    /// Whether the validators named lose what they hold in memory.
    pub fn ends_process(&self) -> bool {
        use Action::{Kill, PowerLoss, Restart, RestoreDisk, Wipe};
        matches!(self, Kill { .. } | PowerLoss { .. } | Restart { .. } | Wipe { .. } | RestoreDisk { .. })
    }

    /// The action's word in a scenario.
    pub fn word(&self) -> String {
        let json = serde_json::to_value(self).unwrap_or_default();
        json["do"].as_str().unwrap_or_default().to_owned()
    }
}

/// Some validators, written as a list of numbers and of ranges such as `"0-398"`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Member>")]
pub struct Group(BTreeSet<ValidatorId>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a validator's number, or a range such as \"0-398\"")]
enum Member {
    One(u16),
    Range(String),
}

impl TryFrom<Vec<Member>> for Group {
    type Error = String;

    fn try_from(members: Vec<Member>) -> Result<Self, String> {
        let range = |member| match member {
            Member::One(number) => Ok(number..=number),
            Member::Range(text) => (text.split_once('-'))
                .and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?))
                .filter(|range| !range.is_empty())
                .ok_or(format!("`{text}` is not a range such as \"0-398\"")),
        };
        let ranges = members.into_iter().map(range).collect::<Result<Vec<_>, _>>()?;
        Ok(ranges.into_iter().flatten().map(ValidatorId).collect())
    }
}

impl FromIterator<ValidatorId> for Group {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(members: I) -> Self {
        Self(members.into_iter().collect())
    }
}

impl Group {
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.contains(&validator)
    }

    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        self.0.iter().copied()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn add_if(&mut self, member: ValidatorId, other: ValidatorId) {
        self.0.extend(self.contains(member).then_some(other));
    }

    pub(super) fn are_disjoint<'a>(groups: impl IntoIterator<Item = &'a Self>) -> bool {
        let mut seen = BTreeSet::new();
        groups.into_iter().flat_map(Self::iter).all(|validator| seen.insert(validator))
    }
}
