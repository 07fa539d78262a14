//! Commands that read a gateway's history: `statement` and `proof`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use api::{Remote, RemoteError, RemoteStatement};
use history::{
    AbsentSegments, Coverage, Entry, LIENS_MAX, PAGE_MAX, Page, Period, ProofFile, Proven,
};
use serde::de::DeserializeOwned;
use serde_json::json;
use wire::{Amount, Deployment, Event, Height, KEYS, Key, KeySet, LienId, Message, Stamp};

use super::Owner;
use crate::api_address::ApiAddress;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, print, table};
use crate::target::DeploymentFile;

/// A proof file is a few kilobytes, and one more for each change of keys.
const PROOF_MIB_MAX: u64 = 8;

/// How many lists of receipts are read at once. The HTTP client keeps this many connections open.
const CONNECTIONS: usize = 3;

/// Which gateway to ask.
#[derive(clap::Args)]
pub(super) struct Api {
    #[command(flatten)]
    address: ApiAddress,
    #[command(flatten)]
    pub(super) deployment: DeploymentFile,
}

/// Print fills, fees, funding, seizures and payouts as CSV that adds up to the balance
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater statement > statement.csv\n  tidewater statement --collateral --from 2027-01-01 --to 2027-02-01"
)]
pub struct Statement {
    /// Whose statement [default: your own]
    account: Option<Key>,
    /// The statement of the collateral ledgers instead: every movement of free and locked units
    #[arg(long)]
    collateral: bool,
    /// Start at this UTC date or time, with the cash and positions at that time
    #[arg(long, value_name = "TIME")]
    from: Option<Stamp>,
    /// End just before this UTC date or time
    #[arg(long, value_name = "TIME")]
    to: Option<Stamp>,
    #[command(flatten)]
    key: Owner,
    #[command(flatten)]
    api: Api,
}

/// Export the proof of a lock, drop or seizure, or check one offline
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater proof list 1-42
  tidewater proof export 1041 > lock.json
  tidewater proof verify lock.json")]
pub struct Proof {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// List the receipts of some liens, or of all that an account has had, newest first
    #[command(after_help = "Example:\n  tidewater proof list\n  tidewater proof list 1-42")]
    List {
        /// The liens, such as 1-42 [default: all of yours]
        liens: Vec<LienId>,
        /// List those of this account instead
        #[arg(long, value_name = "KEY", conflicts_with = "liens")]
        account: Option<Key>,
        #[command(flatten)]
        key: Owner,
        #[command(flatten)]
        api: Api,
    },
    /// Print one receipt as a proof file
    #[command(after_help = "Example:\n  tidewater proof export 1041 > lock.json")]
    Export {
        /// Its number in the list
        receipt: u64,
        #[command(flatten)]
        api: Api,
    },
    /// Check a proof file against a ledger's public keys, without the network
    #[command(
        after_help = "Example:\n  tidewater proof verify lock.json --deployment deployment.toml"
    )]
    Verify(Verify),
}

#[derive(clap::Args)]
struct Verify {
    /// The proof file
    file: PathBuf,
    /// Trust these five keys, and no earlier ones
    #[arg(long, value_name = "KEY", num_args = KEYS, action = clap::ArgAction::Set, requires = "epoch")]
    link_keys: Option<Vec<Key>>,
    /// The epoch of those keys
    #[arg(long, value_name = "N", requires = "link_keys")]
    epoch: Option<u32>,
    #[command(flatten)]
    pub(super) deployment: DeploymentFile,
}

impl Api {
    pub(super) fn connect(&self) -> Outcome<Remote> {
        self.address.connect(&self.deployment)
    }
}

impl Statement {
    pub async fn run(self, output: Output) -> Outcome {
        let account = self.key.account_or_own(self.account, &self.api.deployment)?;
        let (name, silent, end) = match self.collateral {
            true => (
                "collateral-statement",
                "a ledger did not answer or is not in the gateway's file",
                "holdings",
            ),
            false => ("statement", "the venue did not answer", "cash"),
        };
        let (route, period) =
            (format!("/v1/accounts/{account}/{name}"), Period { from: self.from, to: self.to });
        let RemoteStatement { mut csv, gaps, absent, history_only, retired, complete_until } =
            self.api.connect()?.statement(&route, period)?;
        if let Some(names) = retired {
            eprintln!(
                "note: this is current but for {names} (retired and silent), whose lines end at the \
                 last block stored"
            );
        } else if history_only {
            eprintln!("warning: {silent}, so this ends with the {end} last recorded");
        }
        if let Some(time) = complete_until {
            eprintln!(
                "warning: those lines are complete up to {time}, and later ones may be missing"
            );
        }
        warn_of(gaps, "what they changed is on the not_recorded lines");
        absent.into_iter().for_each(warn_of_absent);
        if output.json {
            let mut lines = csv::Reader::from_reader(csv);
            return lines.deserialize().try_for_each(|line| {
                let line: BTreeMap<String, Option<String>> = line.map_err(broke_off)?;
                output.show(&line, "")
            });
        }
        match io::copy(&mut csv, &mut io::stdout()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(broke_off(error)),
            _ => Ok(()),
        }
    }
}

impl Proof {
    pub async fn run(self, output: Output) -> Outcome {
        match self.step {
            Step::List { mut liens, account, key, api } => {
                let remote = api.connect()?;
                if liens.is_empty() {
                    liens = liens_of(&remote, key.account_or_own(account, &api.deployment)?)?;
                }
                let receipts = receipts_of(&remote, &liens)?;
                let deployment = api.deployment.read().ok();
                let row = |it: &Proven| {
                    let note = if it.undone { " (undone by a restore)" } else { "" };
                    [it.id.to_string(), describe(&it.message, deployment.as_ref()) + note]
                };
                output.show(&receipts, table(["RECEIPT", "WHAT"], receipts.iter().map(row)))
            }
            Step::Export { receipt, api } => {
                let file: ProofFile = api.connect()?.json(&format!("/v1/receipts/{receipt}"))?;
                print(format_args!("{:#}", json!(file)))
            }
            Step::Verify(verify) => verify.run(output),
        }
    }
}

impl Verify {
    fn run(self, output: Output) -> Outcome {
        let (deployment, file) = (self.deployment.read()?, read_proof(&self.file)?);
        let keys = self.link_keys.map(|keys| KeySet(std::array::from_fn(|seat| keys[seat])));
        keys.iter().try_for_each(KeySet::check)?;
        file.verify(&deployment, self.epoch.zip(keys)).map_err(|refusal| {
            let advice = match (file.checkpoint().lane_epoch, keys.is_none() && file.repair.is_empty()) {
                (0, _) | (_, false) => String::new(),
                (epoch, true) => format!(
                    "; it lacks its link's repair, so give the published keys with --epoch {epoch} --link-keys"
                ),
            };
            Failure::new(refusal.code(), format!("{refusal}{advice}"))
        })?;
        let (checkpoint, what) = (file.checkpoint(), describe(&file.message, Some(&deployment)));
        let (source, block) = (&deployment.ledger(checkpoint.source)?.name, checkpoint.block);
        let (destination, lane, position) =
            (&deployment.ledger(checkpoint.destination)?.name, file.excerpt.lane, file.position());
        let lane_epoch = checkpoint.lane_epoch;
        let data = json!({
            "message": file.message,
            "source": source,
            "destination": destination,
            "lane": lane,
            "lane_epoch": lane_epoch,
            "position": position,
            "block": block,
        });
        output.show(
            &data,
            format_args!(
                "Proven: {what}.\n\
                 It is message {position} of lane {lane} from {source} to {destination}, in lane \
                 epoch {lane_epoch}. Any receipt with the same place is a copy.\n\
                 A quorum of {source} signed that it had been sent by block {block}."
            ),
        )
    }
}

/// Every lien that the account's history mentions.
fn liens_of(remote: &Remote, account: Key) -> Outcome<Vec<LienId>> {
    let route = format!("/v1/accounts/{account}/history");
    let (entries, coverage) =
        read_pages::<Entry>(remote, &route, &["kind=lien".to_owned()], usize::MAX, |_| true)?;
    // With no lien left to ask about, no list of receipts would say it.
    absent_in(&coverage).filter(|_| entries.is_empty()).into_iter().for_each(warn_of_absent);
    let liens = entries.iter().filter_map(|entry| match entry.event {
        Event::Lien { lien, .. } => Some(lien.id),
        Event::Claim { claim, .. } => Some(claim.lien),
        _ => None,
    });
    Ok(BTreeSet::from_iter(liens).into_iter().collect())
}

fn receipts_of(remote: &Remote, liens: &[LienId]) -> Outcome<Vec<Proven>> {
    let read = |liens: &[LienId]| {
        let query =
            format!("liens={}", Vec::from_iter(liens.iter().map(LienId::to_string)).join(","));
        read_pages::<Proven>(remote, "/v1/receipts", &[query], usize::MAX, |_| true)
    };
    let lists = std::thread::scope(|scope| {
        let shares = liens.chunks(liens.len().div_ceil(CONNECTIONS).max(1));
        let readers = shares
            .map(|it| scope.spawn(|| it.chunks(LIENS_MAX).map(read).collect::<Outcome<Vec<_>>>()));
        let readers = Vec::from_iter(readers).into_iter();
        readers.map(|it| it.join().expect("reading never panics")).collect::<Outcome<Vec<_>>>()
    })?;
    let (lists, coverages): (Vec<_>, Vec<_>) = lists.into_iter().flatten().unzip();
    let (mut receipts, gaps) =
        (lists.concat(), coverages.iter().map(|it| gaps_in(it)).max().unwrap_or(0));
    warn_of(gaps, "receipts may be missing");
    coverages.first().and_then(|it| absent_in(it)).into_iter().for_each(warn_of_absent);
    warn_of_silence(remote);
    receipts.sort_by_key(|it| Reverse(it.id));
    Ok(receipts)
}

/// The newest `most` items of a paged list that are `wanted`, and the list's coverage. `query` holds
/// `NAME=VALUE` pairs.
pub(super) fn read_list<T: DeserializeOwned>(
    remote: &Remote,
    route: &str,
    query: &[String],
    most: usize,
    wanted: fn(&T) -> bool,
) -> Outcome<(Vec<T>, Vec<Coverage>)> {
    let (items, coverage) = read_pages(remote, route, query, most, wanted)?;
    warn_of(gaps_in(&coverage), "some may be missing");
    absent_in(&coverage).into_iter().for_each(warn_of_absent);
    warn_of_silence(remote);
    Ok((items, coverage))
}

/// The same, with no warnings.
fn read_pages<T: DeserializeOwned>(
    remote: &Remote,
    route: &str,
    query: &[String],
    most: usize,
    wanted: fn(&T) -> bool,
) -> Outcome<(Vec<T>, Vec<Coverage>)> {
    let (mut paging, mut items) = (format!("limit={}", most.min(PAGE_MAX as usize)), vec![]);
    let mut coverage = None;
    loop {
        let query = [query, &[paging]].concat().join("&");
        let page: Page<T> = remote.json(&format!("{route}?{query}"))?;
        items.extend(page.items.into_iter().filter(wanted));
        // A later page may cover less time.
        coverage.get_or_insert(page.coverage);
        let Some(next) = page.next.filter(|_| items.len() < most) else {
            items.truncate(most);
            return Ok((items, coverage.unwrap_or_default()));
        };
        // The page was short, so the next one may have far to go.
        paging = format!("limit={PAGE_MAX}&before={next}");
    }
}

fn gaps_in(coverage: &[Coverage]) -> usize {
    coverage.iter().map(|it| it.gaps.len()).sum()
}

/// Each ledger's coverage names the same segments.
fn absent_in(coverage: &[Coverage]) -> Option<String> {
    coverage.first().filter(|it| !it.absent.is_empty()).map(|it| AbsentSegments::list(&it.absent))
}

fn warn_of_absent(segments: String) {
    eprintln!("warning: this gateway's history no longer has {segments}");
}

fn broke_off(cause: impl std::fmt::Display) -> Failure {
    Failure::new("incomplete", format!("the statement broke off ({cause}); see the gateway's log"))
}

fn warn_of_silence(remote: &Remote) {
    if remote.was_stored_only() {
        eprintln!(
            "warning: this gateway is behind or cannot hear a ledger, so the newest may be missing"
        );
    }
}

fn warn_of(gaps: usize, effect: &str) {
    if gaps > 0 {
        eprintln!("warning: this gateway's history lacks {gaps} run(s) of blocks; {effect}");
    }
}

fn read_proof(path: &Path) -> Outcome<ProofFile> {
    let unusable = |why: &dyn std::fmt::Display| {
        Failure::bad_input("bad_proof_file", format!("{}: {why}", path.display()))
    };
    let text = cluster::files::read_public(path, PROOF_MIB_MAX).map_err(|why| unusable(&why))?;
    api::parse_exactly(text.as_bytes()).map_err(|why| unusable(&why))
}

/// An asset that `deployment` lacks, having been listed later, goes by its number.
fn describe(message: &Message, deployment: Option<&Deployment>) -> String {
    let assets = deployment.map(|it| it.names().assets).unwrap_or_default();
    // A message does not say whether its lien is from before overtime.
    let dates = |expiry: &Height| match deployment {
        Some(it) => {
            let end = expiry.plus(it.protocol.heights_ceil(it.overtime()));
            format!("expiring at height {expiry} and ending by {end}")
        }
        None => format!("expiring at height {expiry}"),
    };
    match message {
        Message::Locked { lien, owner, added: Amount::ZERO, expiry, .. } => {
            format!("extension of lien {lien}, {}, by {owner}", dates(expiry))
        }
        Message::Locked { lien, owner, asset, added, expiry } => {
            let name = assets.get(asset.index()).map(|it| it.name.clone());
            let asset = name.unwrap_or_else(|| format!("of asset {asset}"));
            format!("lock of {added} {asset} on lien {lien}, {}, by {owner}", dates(expiry))
        }
        Message::Seize { seizure, lien, amount } => {
            format!("seizure {seizure}, of {amount} from lien {lien}")
        }
        Message::Drop { lien, amount } => format!("drop of the claim on {amount} of lien {lien}"),
        other => json!(other).to_string(),
    }
}

impl From<RemoteError> for Failure {
    fn from(error: RemoteError) -> Self {
        match &error {
            RemoteError::Refused { code, .. } => Self::new(code.clone().leak(), error),
            RemoteError::Unreachable { .. } => Self::new("unreachable", error),
            RemoteError::BadOption(_) => Self::bad_input("invalid", error),
        }
    }
}
