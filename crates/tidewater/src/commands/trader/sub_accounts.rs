//! `tidewater sub-account`: list sub-accounts, and move collateral and cash between them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Feed, FeedItem, Ledger, Trader, Whereabouts};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wire::{
    Action, Amount, Done, Event, Key, Lien, LienChange, LienId, Message, Refusal, Sent, Span,
    Topic, TransferKind, Usd,
};

use super::account::require_answers;
use super::bulk::{self, require_proven, survey_to_release};
use super::member::{Member, name_of};
use super::preview::preview;
use super::{KeyFile, Labels, READ_WAIT, next_report};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, or_dash, print_aside, table};
use crate::target::Target;

const POLL: Duration = Duration::from_millis(20);
/// A move's request has ten seconds to reach the venue, and its answer must then come back.
const MOVE_WAIT: Duration = Duration::from_secs(15);
/// How many accounts or liens are worked on at once.
const AT_ONCE: usize = 16;

/// List sub-accounts, and move funds between them. Other commands use one with --sub
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater lock SALT 5000 --sub 1
  tidewater order buy BTC 0.01 --sub 1
  tidewater sub-account list")]
pub struct SubAccount {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Key(ShowKey),
    List(List),
    Move(Move),
    SendCash(SendCash),
    Sweep(Sweep),
}

impl SubAccount {
    pub async fn run(self, output: Output) -> Outcome {
        match self.step {
            Step::Key(it) => it.run(output).await,
            Step::List(it) => it.run(output).await,
            Step::Move(it) => it.run(output).await,
            Step::SendCash(it) => it.run(output).await,
            Step::Sweep(it) => it.run(output).await,
        }
    }
}

#[derive(clap::Args)]
struct Parent {
    #[command(flatten)]
    key: KeyFile,
    #[command(flatten)]
    target: Target,
}

impl Parent {
    /// A trader for `from`, and the key of `to`.
    async fn between(&self, from: &Member, to: &Member) -> Outcome<(Trader, Key)> {
        self.between_as(self.key.read()?, from, to).await
    }

    async fn between_as(
        &self,
        key: Arc<dyn client::Signer>,
        from: &Member,
        to: &Member,
    ) -> Outcome<(Trader, Key)> {
        let client = self.target.connect_for(&key)?;
        let from = from.listed_key(key.public(), &client).await?;
        let to = to.listed_key(key.public(), &client).await?;
        Ok((client.trader(key).as_agent_of(from), to))
    }
}

#[derive(clap::Args)]
struct Ends {
    /// The sub-account that gives, or main
    #[arg(long, value_name = "NAME", default_value = "main")]
    from: Member,
    /// The sub-account that gets it, or main
    #[arg(long, value_name = "NAME", default_value = "main")]
    to: Member,
}

/// Print a sub-account's key, which its agents and keepers need
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater sub-account key 1\n  tidewater sub-account key BTC")]
struct ShowKey {
    /// A number, or for an isolated one MARKET or MARKET:NUMBER
    name: Member,
    #[command(flatten)]
    parent: Parent,
}

impl ShowKey {
    async fn run(self, output: Output) -> Outcome {
        let (_, key) = self.parent.between(&Member::Main, &self.name).await?;
        output.show(&json!({ "key": key, "address": wire::Address(key).to_string() }), key)
    }
}

/// Show your own account, and each sub-account that holds or owes anything
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater sub-account list")]
struct List {
    /// Whose [default: your own]
    account: Option<Key>,
    #[command(flatten)]
    parent: Parent,
}

impl List {
    async fn run(self, output: Output) -> Outcome {
        let parent = self.account.map_or_else(|| self.parent.key.public(), Ok)?;
        let client = &self.parent.target.connect()?;
        let (labels, main) = tokio::join!(Labels::read(client), survey(client, parent));
        let (mut keys, mut failures) = (BTreeSet::new(), vec![]);
        let answering = main.ledgers.iter().filter(|it| it.at.is_some());
        let find = async |id| client.ledger(id)?.all_sub_accounts(parent).await;
        for found in join_all(answering.map(|it| find(it.ledger))).await {
            match found {
                Ok(found) => keys.extend(found),
                Err(error) => failures.push(Failure::from(error)),
            }
        }
        let subs = stream::iter(keys).map(|key| survey(client, key)).buffered(AT_ONCE);
        let all: Vec<_> = stream::iter([main]).chain(subs).collect().await;
        let named = Vec::from_iter(all.iter().map(|it| (name_of(&it.account, &labels), it)));
        let data = named.iter().map(|(name, it)| {
            json!({ "name": name, "account": it.account, "margin": it.margin, "totals": it.totals })
        });
        let rows = named.iter().map(|(name, it)| row(name, it, &labels));
        let text = table(["NAME", "EQUITY", "CASH", "MAINTENANCE", "LOCKED", "FREE"], rows);
        output.show(&json!({ "accounts": Vec::from_iter(data) }), text)?;
        failures.extend(all.iter().find_map(|it| require_answers(&it.ledgers).err()));
        Failure::require_none(failures)
    }
}

async fn survey(client: &Client, account: Key) -> Whereabouts {
    client::whereabouts(client, account, READ_WAIT).await
}

fn row(name: &str, all: &Whereabouts, labels: &Labels) -> [String; 6] {
    let amounts = |pick: fn(&client::AssetTotals) -> Option<Amount>| {
        let held = all.totals.iter().filter_map(|it| {
            let amount = pick(it).filter(|amount| *amount > Amount::ZERO)?;
            Some(format!("{amount} {}", labels.asset_name(it.asset)))
        });
        or_dash(held.reduce(|list, next| format!("{list}, {next}")))
    };
    [
        name.to_owned(),
        or_dash(all.margin.map(|it| it.equity)),
        or_dash(all.margin.map(|it| it.cash)),
        or_dash(all.margin.map(|it| it.maintenance)),
        amounts(|it| it.locked),
        amounts(|it| it.free),
    ]
}

/// Release collateral from one account, and lock it for another. What the first owes is seized first
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater sub-account move 1-42 1000 --from 1 --to BTC")]
struct Move {
    /// The lien, as `tidewater collateral` lists it
    lien: LienId,
    /// How much [default: all that its margin can spare]
    amount: Option<Amount>,
    #[command(flatten)]
    ends: Ends,
    /// The life of the new lien
    #[arg(long, value_name = "DURATION", default_value = "7days")]
    life: Span,
    /// Leave it free there, and make no lien
    #[arg(long, conflicts_with = "life")]
    free: bool,
    /// Refuse the move if more than this would be seized first [default: no limit]
    #[arg(long, value_name = "DOLLARS")]
    seize_max: Option<Usd>,
    /// Only show what it would do to the margin of the account that gives
    #[arg(long)]
    preview: bool,
    #[command(flatten)]
    parent: Parent,
}

impl Move {
    async fn run(self, output: Output) -> Outcome {
        let Self { lien: id, amount, seize_max, .. } = self;
        let key = self.parent.key.read()?;
        let (from, to) =
            self.parent.between_as(key.clone(), &self.ends.from, &self.ends.to).await?;
        let lien = from.lien(id).await?.ok_or(Refusal::UnknownLien { lien: id })?;
        let life = (!self.free).then_some(self.life);
        let release = Action::ReleaseWithLimits { lien: id, amount, seize_max, within: None };
        let (expected, room, labels) = tokio::join!(
            releasable(&from, release.clone()),
            timeout(READ_WAIT, from.client().venue().room(to, lien.asset)),
            Labels::read(from.client())
        );
        let (expected, room) = (expected?, room.ok().and_then(Result::ok));
        if life.is_some() && room.zip(expected).is_some_and(|(room, it)| room.value < it) {
            print_aside("warning: the asset is near its supply cap, so some may arrive unlocked");
        }
        if self.preview {
            return preview(&from, release, output).await;
        }
        let home = from.client().ledger(id.ledger)?;
        let mut feed = home.feed(Topic::Collateral { account: from.key() });
        // Its snapshot must come first, or the move's events could be missed.
        _ = timeout(MOVE_WAIT, feed.next()).await;
        let action = Action::MoveCollateral { lien: id, to, amount, life, seize_max };
        let receipt = home.submit(home.sign(&key, action).await?).await?;
        receipt.outcome?;
        let arrival = async {
            let ended = arrival(feed, receipt.block, id, to).await?;
            require_only_move(home, id, receipt.block, ended).await?;
            // The feed and the records are a gateway's word, and the lien is a replica's.
            let unseen = || Failure::unknown("outcome_unknown", "the lien does not show the move");
            has_left(&from, lien).await.then_some(()).ok_or_else(unseen)
        };
        let arrival = arrival.await;
        let (asset, name) = (labels.asset_name(lien.asset), name_of(&to, &labels));
        let text = match arrival {
            Ok(()) => format!(
                "Moved {asset} from lien {id} to {name}. `tidewater sub-account list` shows what each now has."
            ),
            Err(_) => "Asked, and it has not arrived. See `tidewater sub-account list`.".to_owned(),
        };
        let shown = output.show(&json!({ "lien": id, "to": to, "arrived": arrival.is_ok() }), text);
        arrival.and(shown)
    }
}

/// What the venue would release now, if it answers. Its refusal would otherwise come only on a feed.
async fn releasable(from: &Trader, release: Action) -> Outcome<Option<Amount>> {
    let Ok(Ok(preview)) = timeout(READ_WAIT, from.preview_part(release)).await else {
        return Ok(None);
    };
    match (preview.done, preview.refusal) {
        (Some(Done::Released { amount, .. }), _) => Ok(Some(amount)),
        (_, Some(refusal)) if !refusal.is_retryable() => Err(refusal.into()),
        _ => Ok(None),
    }
}

/// Waits for a move to pass a drop from the lien `id` on `to` that account, in a block after the one in
/// which this move `began`, and returns that block.
///
/// A refusal does not name its request. After one, or after lost updates, a move that arrives may be another.
async fn arrival(mut feed: Feed, began: u64, id: LienId, to: Key) -> Outcome<u64> {
    let deadline = Instant::now() + MOVE_WAIT;
    while let Ok(Ok(item)) = timeout_at(deadline, feed.next()).await {
        let (at, events) = match item {
            FeedItem::Update { at, events, .. } if at.number > began => (at, events),
            FeedItem::Snapshot { at, .. } if at.number > began => break,
            _ => continue,
        };
        if shows_move(&events, id, to) {
            return Ok(at.number);
        }
        for event in events {
            if let Event::ReleaseRefused { lien, refusal, .. } = event
                && lien == id
            {
                let why = format!("a request for lien {id} was refused: {refusal}");
                return Err(Failure::unknown(refusal.code(), why));
            }
        }
    }
    Err(Failure::unknown("outcome_unknown", "the move has had no answer, and may yet arrive"))
}

/// Fails if another move of the lien `id` was asked for after this one `began`, and before an `arrival`.
///
/// A lien has one move at a time, but a repair can end one with no event. The arrival is then the next one's.
async fn require_only_move(home: &Ledger, id: LienId, began: u64, arrival: u64) -> Outcome {
    let is_move =
        |it: &Sent| matches!(it.message, Message::MoveRequested { lien, .. } if lien == id);
    let mut records = home.records(began);
    let has_another = async {
        loop {
            let record = records.next().await?;
            if record.number >= arrival {
                return Ok::<_, client::Error>(false);
            }
            if record.effects.sent.iter().any(is_move) {
                return Ok(true);
            }
        }
    };
    let why = match timeout(MOVE_WAIT, has_another).await {
        Ok(Ok(false)) => return Ok(()),
        Ok(Ok(true)) => "another move of that lien began meanwhile",
        _ => "the ledger's records could not be read",
    };
    let why = format!("a move of lien {id} arrived, but may not be this one, since {why}");
    Err(Failure::unknown("outcome_unknown", why))
}

fn shows_move(events: &[Event], id: LienId, to: Key) -> bool {
    let events = Vec::from_iter(events.iter().filter(|it| !matches!(it, Event::Balance { .. })));
    events.windows(2).any(|pair| match pair {
        [Event::Lien { lien, change: LienChange::Released, .. }, Event::Transfer { kind, .. }] => {
            lien.id == id && *kind == TransferKind::Sent { to }
        }
        _ => false,
    })
}

/// Waits a moment for the next drop from `lien`, or for its end.
async fn has_left(owner: &Trader, lien: Lien) -> bool {
    let is_done = |now: Option<Lien>| now.is_none_or(|it| it.dropped > lien.dropped);
    let wait = async {
        while !owner.lien(lien.id).await.is_ok_and(is_done) {
            sleep(POLL).await;
        }
    };
    timeout(READ_WAIT, wait).await.is_ok()
}

/// Send cash at the venue to another account that is open there
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater sub-account send-cash 250 --from 1 --to 2")]
struct SendCash {
    /// How much
    dollars: Usd,
    #[command(flatten)]
    ends: Ends,
    #[command(flatten)]
    parent: Parent,
}

impl SendCash {
    async fn run(self, output: Output) -> Outcome {
        let (from, to) = self.parent.between(&self.ends.from, &self.ends.to).await?;
        from.transfer_cash(to, self.dollars).await?;
        let data = json!({ "from": from.key(), "to": to, "value": self.dollars });
        output.show(&data, format!("Sent ${}.", self.dollars))
    }
}

/// Pay a sub-account's debt, and bring back the collateral and cash that its margin can spare
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater sub-account sweep BTC")]
struct Sweep {
    /// A number, or for an isolated one MARKET or MARKET:NUMBER
    name: Member,
    #[command(flatten)]
    parent: Parent,
}

impl Sweep {
    async fn run(self, output: Output) -> Outcome {
        let (sub, parent) = self.parent.between(&self.name, &Member::Main).await?;
        parent.require_owner_of_both(&sub.key(), &parent)?;
        let client = sub.client();
        let (before, labels) = tokio::join!(survey_to_release(&sub), Labels::read(client));
        let claimed = before.liens.iter().filter(|it| it.claim.is_some());
        let liens = Vec::from_iter(claimed.filter_map(|it| it.lien));
        let ids = Vec::from_iter(liens.iter().map(|it| it.id));
        let mut failures = Vec::from_iter(require_proven(&before.liens).err());
        let results = next_report::release_each(&sub, &ids, None).await;
        let has_released = results.iter().any(|(_, it)| it.is_ok());
        for (lien, (id, result)) in liens.into_iter().zip(results) {
            match result {
                Ok(_) if has_left(&sub, lien).await => {}
                Ok(_) => {
                    let why = format!("lien {id} is released and not yet free; sweep again later");
                    failures.push(Failure::new("unreachable", why));
                    break;
                }
                Err(error) => failures.push(error.into()),
            }
        }

        let after = bulk::survey(&sub).await;
        let (mut returned, mut lines, mut cash) = (vec![], vec![], Usd::ZERO);
        for it in &after.free {
            match sub.transfer(it.asset, parent, it.free).await {
                Ok(()) => {
                    lines.push(format!("Returned {} {}.", it.free, labels.asset_name(it.asset)));
                    returned.push(json!({ "asset": it.asset, "amount": it.free }));
                }
                Err(error) => failures.push(error.into()),
            }
        }
        if let Some(idle) = after.margin.filter(|it| it.cash > Usd::ZERO && it.initial == Usd::ZERO)
        {
            match sub.transfer_cash(parent, idle.cash).await {
                Ok(()) => cash = idle.cash,
                Err(error) => {
                    failures.push(Failure::from(error).of("its cash, which `payout` can take"))
                }
            }
        }
        lines.extend((cash > Usd::ZERO).then(|| format!("Returned ${cash} of cash.")));
        let has_missed_liens = before.ledgers.iter().any(|it| it.error.is_some());
        let ledgers = if has_missed_liens { &before.ledgers } else { &after.ledgers };
        failures.extend(require_answers(ledgers).err());
        let has_acted = has_released || !lines.is_empty();
        let text =
            if lines.is_empty() { "Nothing came back.".to_owned() } else { lines.join("\n") };
        output.show(&json!({ "returned": returned, "cash": cash }), text)?;
        Failure::require_none(failures).map_err(|it| it.after(has_acted))
    }
}
