//! A vault's balances beside what its ledger owes, for `vault show` and `backing`.

use chain::Node;
use client::Client;
use serde_json::json;
use vault::{Backing, Request, Reserve, Vault};
use wire::{Amount, AssetId, Names, Stamp};

use super::Place;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, table};
use crate::target::Target;

/// Check a vault's contracts against its file, and its balances against what its ledger owes
#[derive(clap::Args)]
#[command(after_help = "\
It exits with 3 if the vault is short, and with 1 if it is not open or its contracts differ from its file.

Example:
  tidewater vault show --vault vault.toml --node http://127.0.0.1:8545")]
pub struct Show {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    target: Target,
}

fn time(seconds: u64) -> Stamp {
    Stamp(seconds.saturating_mul(1_000_000))
}

pub fn asset_name(names: &Names, asset: AssetId) -> String {
    let found = names.assets.iter().find(|it| it.id == asset);
    found.map_or(format!("asset {asset}"), |it| it.name.clone())
}

async fn read_backing(client: &Client, vault: &Vault, node: &Node) -> Outcome<Backing> {
    let gate = crate::commands::trader::gate::read_gate(client.ledger(vault.ledger)?).await?;
    Ok(vault.backing(node, &(&*gate).into())?)
}

pub fn describe(names: &Names, backing: &Backing) -> String {
    let Backing { block, finalized, .. } = backing;
    let rows = backing.assets.iter().map(|it| {
        let [owed, held, reserve, float, short] =
            [it.owed, it.balances.held, it.balances.reserve, it.balances.float, it.short]
                .map(|it| it.to_string());
        [asset_name(names, it.asset), owed, held, reserve, float, short]
    });
    format!(
        "The vault in block {block}, of {}. The chain has finalized block {finalized}.\n{}",
        time(backing.time),
        table(["ASSET", "OWED", "HELD", "RESERVE", "FLOAT", "SHORT"], rows)
    )
}

pub fn short_by(amount: Amount, asset: &str) -> Failure {
    let why = format!("the vault is {amount} {asset} short");
    Failure { code: "reserve_short", ..Failure::promise_broken(why) }
}

pub fn require_held(names: &Names, backing: &Backing) -> Outcome {
    let short = backing.assets.iter().filter(|it| it.short > Amount::ZERO);
    Failure::require_none(short.map(|it| short_by(it.short, &asset_name(names, it.asset))))
}

pub fn require_current(&Backing { block, finalized, is_current, .. }: &Backing) -> Outcome {
    let why =
        || format!("the signers have reported nothing on blocks {} to {finalized}", block + 1);
    if is_current { Ok(()) } else { Err(Failure::new("unproven", why())) }
}

impl Show {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let (vault, node) = self.place.open(Some(client.deployment()))?;
        let (reserve, names) = (Reserve::read(&vault, &node)?, client.names());
        let inspected = vault.inspect(&node, &reserve).map_err(Failure::from);
        let backing = read_backing(&client, &vault, &node).await;

        let row = |it: &Request| {
            let purpose = match it.refill(&vault, vault.float_at(reserve.at.number)) {
                Some((token, amount)) => {
                    format!("refill {amount} {}", asset_name(&names, token.asset))
                }
                None => {
                    format!("{} calls {} with {:.138}", it.caller, it.target, it.data.to_string())
                }
            };
            [time(it.ready).to_string(), purpose]
        };
        let requests = Vec::from_iter(reserve.requests());
        let coming = Vec::from_iter(vault.changes(&reserve).into_iter().map(|it| it.purpose));
        let parts = [
            inspected.is_ok().then(|| match &coming[..] {
                [] => "The contracts are the published ones, with the file's rules.".into(),
                _ => format!(
                    "The contracts are the published ones. Their operators have yet to {}.",
                    coming.join(", and to ")
                ),
            }),
            backing.as_ref().ok().map(|it| describe(&names, it)),
            (!requests.is_empty())
                .then(|| table(["READY", "REQUEST"], reserve.requests().map(row))),
        ];
        let data = json!({ "sound": inspected.is_ok(), "backing": backing.as_ref().ok(), "requests": requests });
        output.show(&data, Vec::from_iter(parts.into_iter().flatten()).join("\n\n"))?;
        let held = backing.and_then(|it| require_held(&names, &it).and(require_current(&it)));
        let mut failures = Vec::from_iter([inspected, held].into_iter().filter_map(Result::err));
        failures.sort_by_key(|it| it.code != "reserve_short");
        Failure::require_none(failures)
    }
}
