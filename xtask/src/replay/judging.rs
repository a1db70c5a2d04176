//! Writes traces as the module `Traces`, runs TLC on it, and reads its verdicts.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::Value;
use tessel_consensus::{HELPED_BEATS, Roster};
use tessel_protocol::{
    Chain, Genesis, Parameters, Round, Rules, Time, ValidatorId, fixture, fixture::Credulous,
};

use super::parts;
use super::run::{Run, Trace, name_of};
use super::spelling::Speller;
use crate::checker::{self, Checker, Model};

/// Traces are checked together, to share the start of Java. This bounds a batch.
const BATCH_LINES: usize = 15_000;
/// The draw is given for this many rounds after a trace's last.
const DRAWN_AHEAD: u32 = 64;

/// The modules of spec/replay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Judge {
    /// Only the rules' inputs and outputs.
    Equal,
    /// All that one node did.
    Node,
    /// What the nodes of a run say of each other.
    Together,
    /// What blocks did to the seats, and which forks halt.
    Seats,
}

/// What the spec made of one node's trace.
pub struct Verdict {
    file: PathBuf,
    pub lines: usize,
    pub rejection: Option<Rejection>,
}

pub struct Rejection {
    line: usize,
    /// Every line was taken, and something is left undone.
    pub is_at_end: bool,
    pub rule: String,
    /// What the spec would have put out, if that is what differs.
    expected: String,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let file = self.file.display();
        match &self.rejection {
            None => write!(f, "ok      {file}: {} events", self.lines),
            Some(Rejection { line, rule, expected, .. }) => {
                write!(f, "FAILED  {file}:{line} breaks \"{rule}\"{expected}")
            }
        }
    }
}

impl Judge {
    /// One verdict for each trace, in order.
    pub fn judge(self, checker: &Checker, run: &Run) -> Result<Vec<Verdict>> {
        if matches!(self, Self::Together | Self::Seats) {
            return self.check(checker, &run.genesis, &run.traces);
        }
        let mut batches: Vec<Vec<&Trace>> = Vec::new();
        for trace in &run.traces {
            let lines = |batch: &[&Trace]| batch.iter().map(|trace| trace.lines.len()).sum::<usize>();
            match batches.last_mut() {
                Some(batch) if lines(batch) + trace.lines.len() <= BATCH_LINES => batch.push(trace),
                _ => batches.push(vec![trace]),
            }
        }
        let verdicts = checker.each(&batches, |batch| self.check(checker, &run.genesis, batch))?;
        Ok(verdicts.into_iter().flatten().collect())
    }

    /// The same, in one run of TLC.
    pub fn check(
        self,
        checker: &Checker,
        genesis: &Genesis,
        batch: &[impl AsRef<Trace>],
    ) -> Result<Vec<Verdict>> {
        let parts = Vec::from_iter(batch.iter().map(|trace| parts::of(trace.as_ref(), self)));
        let batch = Vec::from_iter(&parts);
        if self == Self::Seats
            && parts.iter().flat_map(Trace::events).all(|it| !["enacted", "accused"].contains(&name_of(it)))
        {
            return Ok(Vec::new());
        }
        let mut speller = Speller::new(genesis, batch.iter().flat_map(|trace| trace.events()))?;
        let mut traces = Vec::new();
        for trace in &batch {
            let lines = trace.events().map(|event| speller.line(event)).collect::<Result<Vec<_>>>()?;
            let (me, is_branch) = (trace.validator, if trace.is_branch { "TRUE" } else { "FALSE" });
            traces.push(format!(
                "[me |-> {me}, is_branch |-> {is_branch}, lines |-> <<{}>>]",
                lines.join(",\n")
            ));
        }
        let module = format!(
            "---- MODULE Traces ----\nEXTENDS Rules, TLC\n{}Traces == <<{}>>\n{}====\n",
            speller.definitions,
            traces.join(",\n"),
            draw(genesis, &batch)?,
        );
        let (name, behaviour) = match self {
            Self::Equal => ("Equal", "INIT First NEXT Compare"),
            Self::Node => ("Replay", "INIT Init NEXT Next CONSTANT Must <- Require"),
            Self::Together => ("Together", "INIT AtFirstLine NEXT Next"),
            Self::Seats => ("Enacted", "INIT Init NEXT Next"),
        };
        let constants = match self {
            Self::Equal | Self::Node => constants(genesis, &batch, &speller.time(genesis.start.0)),
            Self::Together | Self::Seats => String::new(),
        };
        let config = format!("{behaviour} VIEW View CONSTANTS {constants} None = None Dropped = {{}}");
        let model = Model { module: name, config: &config, generated: Some(("Traces", &module)), workers: 1 };
        let output = checker.run(&model)?;
        match batch.iter().zip(1..).map(|(trace, number)| verdict(trace, number, &output)).collect() {
            Some(verdicts) if checker::completed(&output) => Ok(verdicts),
            _ => bail!("TLC did not finish the replay; see {}", checker::save_log(name, &output)?.display()),
        }
    }
}

impl AsRef<Trace> for Trace {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Those of Validator.tla.
fn constants(genesis: &Genesis, batch: &[&Trace], start: &str) -> String {
    let (beats, bytes) = (genesis.blocks_per_slot, genesis.slot_bytes.unwrap_or(Parameters::V3.slot_bytes));
    let calendar = match batch.iter().flat_map(|trace| trace.events()).any(|it| traced_beats(it).is_some()) {
        true => format!(
            "BeatsPerSlot <- TracedBeats SlotBytes <- TracedBytes FoundedBeats = {beats} FoundedBytes = {bytes}"
        ),
        false => format!("BeatsPerSlot = {beats} SlotBytes = {bytes}"),
    };
    let size = genesis.validators.len();
    let is_reseated = batch.iter().flat_map(|trace| trace.events()).any(|it| traced_size(it).is_some());
    let members = match is_reseated {
        true => format!(
            "N <- TracedSize Validators <- TracedSet Leader <- TracedLeader Sample <- TracedSample Incumbent <- TracedIncumbent FoundedSize = {size}"
        ),
        false => {
            format!("N = {size} Leader <- DrawnLeader Sample <- DrawnSample Incumbent <- TracedIncumbent")
        }
    };
    format!("{members} Epoch = {start} SlotLength = {} {calendar}", genesis.slot_ms)
}

/// Those of a line's epoch, if that is not the first.
fn traced_beats(event: &Value) -> Option<u8> {
    event["blocks_per_slot"].as_u64()?.try_into().ok()
}

/// The same for its members, if those are not the founders.
fn traced_size(event: &Value) -> Option<u16> {
    Some(event["members"].as_array()?.len() as u16)
}

/// L1, as tables of ranks for the rounds and beats that these traces come to. There is one for each size of set, and from
/// version 7 of the rules for each series of sets that led to it.
fn draw(genesis: &Genesis, batch: &[&Trace]) -> Result<String> {
    let chain = Chain::with_scheme(genesis.clone(), Box::new(Credulous))?;
    let first = |size: usize| Vec::from_iter(0..size as u16);
    let mut draws = BTreeSet::from([(Vec::<Vec<u16>>::new(), first(chain.size()))]);
    for event in batch.iter().flat_map(|trace| trace.events()) {
        let sets: Vec<Vec<u16>> = serde_json::from_value(event["sets"].clone()).unwrap_or_default();
        let named = ["members", "veterans"]
            .map(|name| serde_json::from_value::<Vec<u16>>(event.get(name)?.clone()).ok());
        for among in named.into_iter().flatten().chain(sets.last().cloned()) {
            draws.insert((sets.clone(), if sets.is_empty() { first(among.len()) } else { among }));
        }
    }
    let (mut leaders, mut samples) = (Vec::new(), Vec::new());
    for (sets, among) in draws {
        let rules = if sets.is_empty() { fixture::PARAMETERS.rules } else { Rules::V7 };
        let mut settled = chain.clone();
        // One epoch later, none is a newcomer.
        for (round, set) in (1..).zip(sets.iter().chain([&among; 2])) {
            let old = Vec::from_iter(settled.validators().map(|it| it.0));
            let [left, seated] = [(&old, set), (set, &old)].map(|(these, others)| {
                Vec::from_iter(these.iter().copied().filter(|it| !others.contains(it)))
            });
            let terms = fixture::terms(&settled, Parameters { rules, ..fixture::PARAMETERS }, &left, &seated);
            settled = settled.after(&fixture::handover(
                &settled,
                fixture::header(&settled, None, round),
                terms,
                0,
            ))?;
        }
        let founded = Parameters { rules: rules.max(Rules::V6), ..*chain.parameters() };
        let sampling =
            fixture::changed(&settled, fixture::header(&settled, None, sets.len() as u32 + 3), founded);
        let [its_leaders, its_samples] =
            tables(&chain, &among, [&settled, &sampling].map(Roster::new), batch);
        let key = format!("[{sets:?}, {}]", among.len()).replace('[', "<<").replace(']', ">>");
        leaders.push(format!("({key} :> <<{its_leaders}>>)"));
        samples.push(format!("({key} :> {{{its_samples}}})"));
    }
    Ok(format!("DrawnLeaders == {}\nDrawnSamples == {}\n", leaders.join(" @@ "), samples.join(" @@ ")))
}

fn tables(chain: &Chain, among: &[u16], [leading, sampling]: [Roster; 2], batch: &[&Trace]) -> [String; 2] {
    let rank = |drawn: ValidatorId| among.partition_point(|&it| it < drawn.0).to_string();
    let events = || batch.iter().flat_map(|trace| trace.events());
    let last = events().filter_map(|event| event["shown"]["round"].as_u64()).max().unwrap_or_default() as u32;
    let leaders = (1..last + DRAWN_AHEAD).map(|round| rank(leading.leader(Round(round))));
    let counting = |blocks_per_slot| {
        let parameters = Parameters { blocks_per_slot, ..fixture::PARAMETERS };
        (blocks_per_slot, fixture::changed(chain, fixture::header(chain, None, 1), parameters))
    };
    let later: HashMap<_, _> =
        BTreeSet::from_iter(events().filter_map(traced_beats)).into_iter().map(counting).collect();
    let beat = |event: &Value| {
        let chain = traced_beats(event).map_or(chain, |beats| &later[&beats]);
        Some((chain.beat_at(Time(event["at"].as_u64()?)), chain.long_beat()))
    };
    let recent = |(beat, long_beat): (_, u32)| (0..HELPED_BEATS).map(move |back| beat - back * long_beat);
    let samples = BTreeSet::from_iter(events().filter_map(beat).flat_map(recent)).into_iter().map(|beat| {
        let sample: Vec<_> = sampling.sample(beat).into_iter().map(rank).collect();
        format!("<<{beat}, <<{}>>>>", sample.join(", "))
    });
    [leaders.collect::<Vec<_>>(), samples.collect()].map(|rows| rows.join(",\n"))
}

/// Reads what TLC printed about a trace. `None` if it neither accepted nor rejected it.
fn verdict(trace: &Trace, number: usize, output: &str) -> Option<Verdict> {
    let said = || output.lines().map(|line| line.trim().trim_matches('"'));
    let last = |word: &str| {
        let prefix = format!("{word} {number} ");
        said().filter_map(|line| line.strip_prefix(&prefix)).next_back()
    };
    let rejection = if said().any(|line| line == format!("accepted {number}")) {
        None
    } else {
        let (position, rule) = last("rejected")?.split_once(' ')?;
        let position = position.parse::<usize>().ok()?;
        let expected =
            last("expected").map(|value| format!("\n        the spec has {}", value.replace('\\', "")));
        let line = trace.lines.get(position.min(trace.lines.len()).checked_sub(1)?)?.0;
        Some(Rejection {
            line,
            is_at_end: position > trace.lines.len(),
            rule: rule.to_owned(),
            expected: expected.unwrap_or_default(),
        })
    };
    Some(Verdict { file: trace.file.clone(), lines: trace.lines.len(), rejection })
}
