//! What an audit found, and how much it looked at.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use wire::{Difference, LedgerId, Subject};

/// Past this many violations, which take some hundreds of megabytes, the rest are only counted.
const VIOLATIONS_KEPT_MAX: usize = 1_000_000;

/// One of Tidewater's six promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// What is acknowledged is committed, and stays so.
    P1,
    /// Credit stays within the haircut, and ends before the lien does.
    P2,
    /// Collateral is released only with a proof, or at expiry.
    P3,
    /// A seizure takes what is owed, and executes exactly once.
    P4,
    /// New risk is refused, never guessed.
    P5,
    /// Money is conserved.
    P6,
}

macro_rules! checks {
    ($($(#[$doc:meta])+ $name:ident = $promise:ident $code:literal,)+) => {
        /// A rule that the audit checks. Each has a stable code, and guards one promise.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
        pub enum Check {
            $($(#[$doc])+ #[serde(rename = $code)] $name,)+
        }

        impl Check {
            pub fn promise(self) -> Promise {
                match self { $(Self::$name => Promise::$promise,)+ }
            }

            pub fn code(self) -> &'static str {
                match self { $(Self::$name => $code,)+ }
            }
        }
    };
}

checks! {
    /// A record cannot be decoded, or its parts do not fit together.
    MalformedRecord = P1 "malformed_record",
    /// A record does not follow the one before it.
    Gap = P1 "gap",
    /// Two replicas gave different records for one block.
    ReplicasDisagree = P1 "replicas_disagree",
    /// A receipt is not in the committed block that it names.
    AcknowledgementLost = P1 "acknowledgement_lost",
    /// A command was decided twice.
    RanTwice = P1 "ran_twice",
    /// A command ran after its deadline, or after it was revoked.
    RanLate = P1 "ran_late",
    /// A command ran without the right signature.
    Unauthorised = P1 "unauthorised",
    /// A checkpoint does not describe a committed block, or lacks its signatures.
    FalseCheckpoint = P1 "false_checkpoint",
    /// A linearizable read missed a block that had committed before it was sent.
    StaleRead = P1 "stale_read",
    /// A stamp or a term fell.
    ClockFell = P2 "clock_fell",
    /// A height fell, skipped or rose too soon.
    HeightUnpaced = P2 "height_unpaced",
    /// The venue's bound on a height is not what its proofs allow.
    BoundUnproven = P2 "bound_unproven",
    /// A collateral ledger had really passed the venue's upper bound.
    BoundBelowRealHeight = P2 "bound_below_real_height",
    /// A claim is not what was proven locked, less seizures and drops.
    WrongClaim = P2 "wrong_claim",
    /// A claim is in the wrong stage for the block's bound.
    WrongStage = P2 "wrong_stage",
    /// A claim's credit is not its value less the haircut.
    WrongCredit = P2 "wrong_credit",
    /// New risk left initial margin uncovered.
    UncoveredRisk = P2 "uncovered_risk",
    /// A position outlived its collateral, or rests on a lien that is being left to expire.
    UnbackedPosition = P2 "unbacked_position",
    /// Collateral left a lien with no proof and no expiry.
    ReleasedWithoutProof = P3 "released_without_proof",
    /// A lien broke the rules on its id, life or expiry.
    WrongLien = P3 "wrong_lien",
    /// The venue dropped a claim that it had to keep.
    UncoveredRelease = P3 "uncovered_release",
    /// An applied message is not the next one that its source sent.
    FalseMessage = P4 "false_message",
    /// A block did not send exactly the messages that its changes call for.
    WrongMessages = P4 "wrong_messages",
    /// A seizure did not execute exactly once, or its result was misapplied.
    SeizureMisapplied = P4 "seizure_misapplied",
    /// A seizure took more than was owed, or from the wrong lien.
    SeizedTooMuch = P4 "seized_too_much",
    /// An account that was not in breach was liquidated.
    FalseBreach = P4 "false_breach",
    /// A fee was above its rate, or a solvent account was closed at a price worse than the mark.
    Overcharged = P4 "overcharged",
    /// A debt was not seized in a breach, at a settlement or for a short pool.
    MissedSeizure = P4 "missed_seizure",
    /// A debt rested on a lien with less than a seizure window left, and its seizure was late.
    BadDebt = P4 "bad_debt",
    /// An account was left in breach, though it could be closed.
    MissedLiquidation = P4 "missed_liquidation",
    /// Collateral behind a stale link backed new risk, a release or a payout.
    StaleLink = P5 "stale_link",
    /// Something was decided on prices that were too old, or not their reporters'.
    BadPrice = P5 "bad_price",
    /// Something went ahead while the venue, or its market, was closed to it.
    NotPaused = P5 "not_paused",
    /// A payout was not asked for, not covered, or not in the proven pool.
    UnbackedPayout = P6 "unbacked_payout",
    /// Money or positions appeared or vanished.
    NotConserved = P6 "not_conserved",
    /// A gate credited, burned or issued something other than its signers and owners called for.
    WrongGate = P6 "wrong_gate",
    /// A trade did not follow the book, or what its orders asked for.
    WrongMatch = P6 "wrong_match",
    /// Funding was not what the book and the time call for.
    WrongFunding = P6 "wrong_funding",
    /// A loss fell on someone who did not have to bear it, or an account was given too much.
    WrongLoss = P6 "wrong_loss",
    /// The fund took over more than its caps allow.
    FundCapPassed = P6 "fund_cap_passed",
    /// An asset passed its supply cap, or left its pool faster than the limit on outflow.
    LimitPassed = P6 "limit_passed",
    /// A deficit was not written down or repaid as it should be.
    WrongWriteDown = P6 "wrong_write_down",
    /// A statement was untrue, or the venue's corrections do not follow from it.
    WrongRepair = P6 "wrong_repair",
    /// A query's answer differs from the model.
    WrongView = P6 "wrong_view",
}

/// A broken rule, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub check: Check,
    /// The ledger's name.
    pub ledger: String,
    pub block: u64,
    pub detail: String,
}

/// A block of a ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Place {
    /// The ledger's name.
    pub ledger: String,
    pub block: u64,
}

/// What a repair found, and the venue booked: a claim with no lien, or cash that was out of line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Loss {
    /// The name of the ledger whose statement showed it.
    pub ledger: String,
    #[serde(flatten)]
    pub difference: Difference,
}

/// How much was checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Coverage {
    pub blocks: u64,
    /// Records that were compared with another replica's.
    pub blocks_compared: u64,
    pub commands: u64,
    pub signatures: u64,
    pub acknowledgements: u64,
    pub checkpoints: u64,
    pub messages: u64,
    /// Comparisons of the venue's upper bound with a height that had really been reached.
    pub real_heights: u64,
    pub fills: u64,
    pub margin_checks: u64,
    pub releases: u64,
    pub seizures: u64,
    pub late_seizures: u64,
    pub payouts: u64,
    pub views: u64,
    /// Observations that came too late to be judged, or whose records never came.
    pub unchecked: u64,
}

/// The result of an audit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// In the order found.
    pub violations: Vec<Violation>,
    /// How often each check failed in all.
    pub counts: BTreeMap<Check, u64>,
    pub coverage: Coverage,
    /// Ledgers whose records led on from neither their founding nor an exported state. If there are
    /// any, only blocks, receipts, checkpoints and bounds were checked from then on.
    pub partial: Vec<String>,
    /// The exported states that the audit took as given.
    pub states: Vec<Place>,
    /// Retired ledgers that have been switched off, whose messages it took as given.
    pub gone: Vec<String>,
    /// The last block that each restore kept.
    pub restores: Vec<Place>,
    pub losses: Vec<Loss>,
    /// Ledgers whose links await a repair, and whose liens were therefore not compared with claims.
    pub unrepaired: Vec<String>,
    /// Blocks that another ledger's record holds a proof of, and that never came. Nothing from that
    /// record on was checked.
    pub awaited: Vec<Place>,
    /// The one ledger that was audited, if the others were left out.
    pub only: Option<String>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    /// Whether it checked all the money, in all the records that it was given.
    pub fn is_whole(&self) -> bool {
        self.partial.is_empty() && self.unrepaired.is_empty() && self.awaited.is_empty()
    }
}

/// A report in the making, and the block that is being looked at.
pub(crate) struct Findings {
    pub report: Report,
    names: Vec<String>,
    place: (LedgerId, u64),
}

impl Findings {
    pub fn new(names: Vec<String>) -> Self {
        Self { report: Report::default(), names, place: Default::default() }
    }

    /// Sets the block that violations are charged to from now on.
    pub fn at(&mut self, ledger: LedgerId, block: u64) -> &mut Self {
        self.place = (ledger, block);
        self
    }

    pub fn name(&self, ledger: LedgerId) -> String {
        self.names.get(ledger.index()).cloned().unwrap_or_else(|| format!("ledger {ledger}"))
    }

    pub fn place(&self, ledger: LedgerId, block: u64) -> Place {
        Place { ledger: self.name(ledger), block }
    }

    pub fn lose(&mut self, ledger: LedgerId, difference: Difference) {
        self.report.losses.push(Loss { ledger: self.name(ledger), difference });
    }

    pub fn count(&mut self) -> &mut Coverage {
        &mut self.report.coverage
    }

    #[cold]
    pub fn violate(&mut self, check: Check, detail: impl fmt::Display) {
        *self.report.counts.entry(check).or_default() += 1;
        if self.report.violations.len() < VIOLATIONS_KEPT_MAX {
            let (ledger, block) = (self.name(self.place.0), self.place.1);
            let (promise, detail) = (check.promise(), detail.to_string());
            self.report.violations.push(Violation { promise, check, ledger, block, detail });
        }
    }
}

/// Records a violation of `$check` unless the condition holds, and gives the condition.
macro_rules! require {
    ($findings:expr, $holds:expr, $check:ident, $($detail:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            let detail = format!($($detail)+);
            $findings.violate($crate::Check::$check, detail);
        }
        holds
    }};
}
pub(crate) use require;

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, check, ledger, block, detail } = self;
        write!(f, "{promise:?} {} on {ledger} at block {block}: {detail}", check.code())
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Difference { account, asset, subject, booked, stated, cash } = self.difference;
        write!(f, "Loss on {}: ", self.ledger)?;
        match subject {
            Subject::Claim { lien } => write!(f, "{account}'s claim on lien {lien}")?,
            Subject::Seized => write!(f, "the total seized from {account}")?,
            Subject::Paid => write!(f, "the total paid to {account}")?,
            Subject::Pool => write!(f, "the fund's pool")?,
        }
        write!(f, " was {booked} of asset {asset}, and is {stated}. Cash moved by ${cash}.")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seen = &self.coverage;
        let rows = [
            ("blocks", seen.blocks),
            ("blocks compared between replicas", seen.blocks_compared),
            ("commands", seen.commands),
            ("signatures (a sample)", seen.signatures),
            ("acknowledgements", seen.acknowledgements),
            ("checkpoints", seen.checkpoints),
            ("messages", seen.messages),
            ("bounds against real heights", seen.real_heights),
            ("fills", seen.fills),
            ("margin checks", seen.margin_checks),
            ("releases", seen.releases),
            ("seizures", seen.seizures),
            ("late seizures", seen.late_seizures),
            ("payouts", seen.payouts),
            ("views", seen.views),
            ("observations left unchecked", seen.unchecked),
        ];
        rows.iter().try_for_each(|(what, count)| writeln!(f, "{count:>12}  {what}"))?;
        if let Some(ledger) = &self.only {
            writeln!(f, "Only {ledger} was checked. What its peers signed was taken as given.")?;
        }
        for Place { ledger, block } in &self.restores {
            writeln!(f, "{ledger} was restored, and lost whatever had followed block {block}.")?;
        }
        for ledger in &self.gone {
            writeln!(f, "{ledger} is retired and switched off, so its records were not checked.")?;
        }
        self.losses.iter().try_for_each(|loss| writeln!(f, "{loss}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation}"))?;
        for Place { ledger, block } in &self.states {
            writeln!(
                f,
                "The state of {ledger} at block {block} was taken as given. What led to it was NOT checked."
            )?;
        }
        for ledger in &self.unrepaired {
            writeln!(f, "Claims on {ledger} were NOT checked: its link awaits a repair.")?;
        }
        for Place { ledger, block } in &self.awaited {
            writeln!(f, "The last records were NOT checked: they need block {block} of {ledger}.")?;
        }
        if !self.partial.is_empty() {
            let ledgers = self.partial.join(", ");
            writeln!(f, "Money was NOT checked: the records of {ledgers} have no known start.")?;
        }
        match self.counts.values().sum() {
            0u64 if self.is_whole() => write!(f, "The audit is clean."),
            0 => write!(f, "The audit is not finished, and has found no violation so far."),
            count => write!(f, "A promise is broken. Violations: {count}."),
        }
    }
}
