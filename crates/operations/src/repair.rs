//! Draws up both halves of a link's repair, from public information alone.
//!
//! Each lane is judged by comparing what its receiver applied with what its sender sent. A receiver
//! that holds false messages goes back to the last true one. A sender that has pruned messages which
//! the receiver lost takes them back from its records. Any other lane is left alone.

use client::Ledger;
use link::{Lane, Tree};
use serde::Serialize;
use wire::stream::CALL_BYTES_MAX;
use wire::*;

use crate::{Card, Error, Result};

/// What a repair may take of one call, leaving room for its signatures.
const REPAIR_BYTES_MAX: usize = CALL_BYTES_MAX - 4_096;

/// One ledger's end of the link, as of one block.
pub struct End {
    pub ledger: Ledger,
    pub block: u64,
    pub view: Box<LedgerView>,
    pub link: LinkView,
}

/// How what a receiver has applied stands to what its sender has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Sound,
    /// It applied something that the sender never sent, or no longer remembers sending.
    Forked,
    /// It has lost messages that it once acknowledged.
    Behind,
}

/// One lane, as both ends see it.
#[derive(Clone, Debug, Serialize)]
pub struct LaneReport {
    pub from: String,
    pub to: String,
    pub lane: u8,
    pub sent: u64,
    pub acknowledged: u64,
    pub applied: u64,
    pub verdict: Verdict,
}

/// What one ledger's operators must sign, and what it does to the lanes into that ledger.
pub struct Half {
    pub repair: Rewind,
    pub effects: Vec<String>,
}

impl End {
    /// Reads both ends of the link between `venue` and `home`.
    pub async fn both(venue: &Ledger, home: &Ledger) -> Result<[Self; 2]> {
        Refusal::unless(home.id() != LedgerId::VENUE, "name a link by its collateral ledger")?;
        Ok([Self::read(venue, home.id()).await?, Self::read(home, venue.id()).await?])
    }

    async fn read(ledger: &Ledger, peer: LedgerId) -> Result<Self> {
        let overview = ledger.overview().await?;
        let link = overview.value.links.iter().find(|link| link.peer == peer).cloned();
        let link = link.ok_or(Refusal::UnknownLedger { ledger: peer })?;
        Ok(Self { ledger: ledger.clone(), block: overview.at.number, view: overview.value, link })
    }

    /// Whether this ledger's own lane begins with the messages of `frontier`.
    async fn has_sent(&self, lane: u8, frontier: &Frontier) -> Result<bool> {
        let sent = self.ledger.sent_frontier(self.link.peer, lane, frontier.size).await?;
        Ok(sent.value == *frontier)
    }

    /// Passes over the records that this ledger still keeps, oldest first.
    async fn scan(&self, mut visit: impl FnMut(Record) -> Result<()>) -> Result<()> {
        let mut records = self.ledger.records(0);
        while records.position() < self.block {
            match records.next().await {
                Ok(record) => visit(record)?,
                Err(client::Error::Refused(Refusal::RecordsGone { oldest }))
                    if oldest > records.position() =>
                {
                    records = self.ledger.records(oldest);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Judges each lane from `sender` to `receiver`.
pub async fn compare(sender: &Ledger, receiver: &Ledger) -> Result<Vec<LaneReport>> {
    // On a live link the sender is read on both sides of the receiver, so that what it had pruned
    // before cannot be past a sound cursor, and what it has sent after cannot be short of one.
    let before = End::read(sender, receiver.id()).await?;
    let applied = End::read(receiver, sender.id()).await?.link.inbound;
    let after = End::read(sender, receiver.id()).await?;
    let mut reports = vec![];
    let lanes = before.link.outbound.iter().zip(&after.link.outbound).zip(applied);
    for (lane, ((earlier, later), frontier)) in (0..).zip(lanes) {
        let verdict = if frontier.size < earlier.acknowledged {
            Verdict::Behind
        } else if frontier.size > later.sent {
            Verdict::Forked
        } else {
            match after.has_sent(lane, &frontier).await {
                Ok(false) => Verdict::Forked,
                // Pruned meanwhile, which takes a later cursor that matched.
                Ok(true) | Err(Error::Ledger(client::Error::Refused(_))) => Verdict::Sound,
                Err(error) => return Err(error),
            }
        };
        reports.push(LaneReport {
            from: sender.name().to_owned(),
            to: receiver.name().to_owned(),
            lane,
            sent: later.sent,
            acknowledged: earlier.acknowledged,
            applied: frontier.size,
            verdict,
        });
    }
    Ok(reports)
}

/// The venue's half and the collateral ledger's. `cards` hold a new link key for all ten replicas.
pub async fn plan([venue, home]: &[End; 2], cards: &[Card]) -> Result<[Half; 2]> {
    let (venue_keys, home_keys) = (new_keys(venue, cards)?, new_keys(home, cards)?);
    let epochs = [venue, home].map(|end| end.link.own_epoch.max(end.link.peer_epoch));
    let epoch = epochs[0].max(epochs[1]).saturating_add(1);
    let (down, up) = (Direction::mend(venue, home).await?, Direction::mend(home, venue).await?);
    let half = |end: &End, own_keys, peer_keys, into: &Direction, out: &Direction| {
        let (inbound, outbound) = (into.cursors.clone(), out.pruned.clone());
        let repair = Rewind { peer: end.link.peer, epoch, own_keys, peer_keys, inbound, outbound };
        if encode(&repair).len() > REPAIR_BYTES_MAX {
            let why =
                "the lost messages do not fit in one command of 1 MiB; restore a later backup";
            return Err(Error::Unrepairable(why.into()));
        }
        Ok(Half { repair, effects: into.effects.clone() })
    };
    Ok([
        half(venue, venue_keys, home_keys, &up, &down)?,
        half(home, home_keys, venue_keys, &down, &up)?,
    ])
}

fn new_keys(end: &End, cards: &[Card]) -> Result<KeySet> {
    let own: Vec<_> =
        cards.iter().filter(|card| card.seat_in(&end.view).is_some()).cloned().collect();
    let keys = Card::seat_keys(&own, &end.view, end.link.own_keys)?;
    let Some(seat) = keys.0.iter().position(|key| end.link.own_keys.0.contains(key)) else {
        return Ok(keys);
    };
    let (name, how) = (end.ledger.name(), "`tidewater operator new-link-key` makes one");
    Err(Error::invalid(format!("{name} replica {seat} needs a card with a new link key; {how}")))
}

/// What must change on each lane of one direction.
#[derive(Default)]
struct Direction {
    cursors: Vec<Option<Frontier>>,
    pruned: Vec<Option<LaneRewind>>,
    effects: Vec<String>,
}

impl Direction {
    async fn mend(sender: &End, receiver: &End) -> Result<Self> {
        let mut direction = Self::default();
        for report in compare(&sender.ledger, &receiver.ledger).await? {
            let LaneReport { from, to, lane, applied, .. } = &report;
            let (mut cursor, mut pruned) = (None, None);
            match report.verdict {
                Verdict::Sound => {}
                Verdict::Forked => {
                    let agreed = cursor.insert(last_agreed(sender, receiver, &report).await?).size;
                    direction.effects.push(format!(
                        "{to} applied {} messages on lane {lane} that {from} does not have. It goes \
                         back to position {agreed}, and what they did is not undone",
                        applied - agreed
                    ));
                }
                Verdict::Behind => {
                    let lost =
                        pruned.insert(recover(sender, receiver, &report).await?).pruned.len();
                    direction.effects.push(format!(
                        "{to} lost {lost} messages on lane {lane}, which {from} sends again"
                    ));
                }
            }
            direction.cursors.push(cursor);
            direction.pruned.push(pruned);
        }
        Ok(direction)
    }
}

/// The longest start that the two ends' lanes share. It is never guessed: a point too early would
/// apply true messages twice.
async fn last_agreed(sender: &End, receiver: &End, report: &LaneReport) -> Result<Frontier> {
    let applied = applied_since(receiver, report.lane, report.acknowledged).await?;
    let frontier = |size| Some(applied.tree_at(size)?.frontier().clone());
    let (mut low, mut high) =
        (applied.pruned().max(report.acknowledged), report.sent.min(applied.size()));
    let agrees = async |size| match frontier(size) {
        Some(frontier) => sender.has_sent(report.lane, &frontier).await,
        None => Ok(false),
    };
    if applied.size() != report.applied || low > high || !agrees(low).await? {
        let LaneReport { from, to, lane, .. } = report;
        return Err(Error::Unrepairable(format!(
            "the records of {to} do not show where lane {lane} from {from} forked"
        )));
    }
    while low < high {
        let middle = (low + high).div_ceil(2);
        if agrees(middle).await? { low = middle } else { high = middle - 1 }
    }
    Ok(frontier(low).expect("it agreed"))
}

/// What `receiver` applied of a lane, from about position `from` on, as far as its records show.
async fn applied_since(receiver: &End, lane: u8, from: u64) -> Result<Lane> {
    let tree = |frontier: &Frontier| Tree::try_from(frontier.clone()).map_err(Error::invalid);
    let mut applied = Lane::default();
    let visit = |record: Record| {
        for Delivery { proof, before } in &record.effects.deliveries {
            let Some(Proof { certificate, run }) = record.block.proofs.get(*proof as usize) else {
                continue;
            };
            if (certificate.checkpoint.source, run.lane) != (receiver.link.peer, lane) {
                continue;
            }
            if before.size <= from || before.size != applied.size() {
                applied = Lane::resume(tree(before)?, []);
            }
            let new = run.messages.iter().skip(before.size.saturating_sub(run.start) as usize);
            new.for_each(|message| _ = applied.push(message.clone()));
        }
        Ok(())
    };
    receiver.scan(visit).await?;
    Ok(applied)
}

/// The messages that `sender` has pruned and `receiver` no longer has.
async fn recover(sender: &End, receiver: &End, report: &LaneReport) -> Result<LaneRewind> {
    let (wanted, mut pruned) = (report.applied..report.acknowledged, vec![]);
    let visit = |record: Record| {
        let lost = record.effects.sent.iter().filter(|sent| {
            (sent.destination, sent.message.lane()) == (sender.link.peer, report.lane)
                && wanted.contains(&sent.position)
        });
        pruned.extend(lost.map(|sent| Payload::of(&sent.message)));
        Ok(())
    };
    sender.scan(visit).await?;
    let agreed = receiver.link.inbound[usize::from(report.lane)].clone();
    let rebuilt =
        Lane::resume(Tree::try_from(agreed.clone()).map_err(Error::invalid)?, pruned.clone());
    match rebuilt.tree_at(wanted.end) {
        Some(tree) if sender.has_sent(report.lane, tree.frontier()).await? => {
            Ok(LaneRewind { agreed, pruned })
        }
        _ => Err(Error::Unrepairable(format!(
            "the records of {} no longer hold messages {wanted:?} of lane {}; restore a later backup",
            report.from, report.lane
        ))),
    }
}
