//! The commands that deploy contracts.

use std::path::PathBuf;

use chain::abi::Token::decimalsCall;
use chain::{Address, Node, Sender};
use client::Client;
use serde_json::json;
use vault::{Contracts, DELAY_USUAL, Founding, Token, Vault};
use wire::{Amount, Span};

use super::{Gas, Place, address, read_wallet};
use crate::commands::trader::names::held_asset;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside};
use crate::target::{Target, named, require_once_each};

/// Deploy a vault's contracts, and write its file
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater vault create --node http://127.0.0.1:8545 --wallet founder.key --token SALT=0x… \\
      --float SALT=50000 --signers 0x…,0x…,0x…,0x…,0x… --guardians 0x… --operators 0x…")]
pub struct Create {
    /// An asset, and the token that backs it. May be repeated, for assets of one ledger
    #[arg(long, value_name = "ASSET=ADDRESS", required = true, value_parser = named_address)]
    token: Vec<(String, Address)>,
    /// How much of an asset the float is to hold: about a day's withdrawals, and what stolen keys could take
    #[arg(long, value_name = "ASSET=AMOUNT", value_parser = named::<Amount>)]
    float: Vec<(String, Amount)>,
    /// One unit of the asset is 10 to this power of the token's raw units [default: the token's decimals]
    #[arg(long, value_name = "ASSET=COUNT", value_parser = named::<u8>)]
    decimals: Vec<(String, u8)>,
    /// The signers' addresses on the chain
    #[arg(long, value_name = "ADDRESS,…", required = true, value_delimiter = ',', value_parser = address)]
    signers: Vec<Address>,
    /// How many of them sign a payment [default: one more than the least majority, or all]
    #[arg(long, value_name = "COUNT")]
    threshold: Option<usize>,
    /// Who can cancel a request on the reserve
    #[arg(long, value_name = "ADDRESS,…", required = true, value_delimiter = ',', value_parser = address)]
    guardians: Vec<Address>,
    /// Who can stop the float at once, and change the reserve after seven days. Use a multisig
    #[arg(long, value_name = "ADDRESS", value_parser = address)]
    operators: Address,
    /// Who can pay from the reserve after 90 days, if no guardian objects
    #[arg(long, value_name = "ADDRESS", value_parser = address)]
    trustee: Option<Address>,
    /// How long a refill of the float waits, so that guardians can cancel it
    #[arg(long, value_name = "DURATION", default_value_t = DELAY_USUAL)]
    delay: Span,
    /// While nothing happens, signers report the balances once in this many blocks
    #[arg(long, value_name = "BLOCKS", default_value_t = 8)]
    stride: u64,
    #[command(flatten)]
    deployer: Deployer,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    target: Target,
}

/// Deploy a Safe in place of a float that was lost, and add it to the vault's file
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater vault new-float --since 21000000 --wallet founder.key"
)]
pub struct NewFloat {
    /// The block from which it counts. Every signer needs the new file before then
    #[arg(long, value_name = "BLOCK")]
    since: u64,
    #[command(flatten)]
    deployer: Deployer,
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Args)]
struct Deployer {
    /// The key file of the account that pays the gas. It keeps no power
    #[arg(long, value_name = "FILE")]
    wallet: PathBuf,
    /// Where npm has installed the published contracts
    #[arg(long, value_name = "DIR", default_value = "node_modules")]
    contracts: PathBuf,
    #[command(flatten)]
    gas: Gas,
}

impl Deployer {
    fn prepare(&self, node: &Node, chain_id: u64) -> Outcome<(Sender, Contracts)> {
        let sender = self.gas.sender(read_wallet(&self.wallet)?, node, chain_id);
        Ok((sender, Contracts::read(chain_id, &self.contracts)?))
    }
}

fn named_address(text: &str) -> Result<(String, Address), String> {
    named::<String>(text).and_then(|(name, value)| Ok((name, address(&value)?)))
}

fn value_of<T: Copy>(values: &[(String, T)], name: &str) -> Option<T> {
    values.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1)
}

fn invalid(cause: impl ToString) -> Failure {
    Failure::bad_input("invalid", cause)
}

impl Create {
    pub async fn run(self, output: Output) -> Outcome {
        let file = &self.place.file;
        if file.exists() {
            return Err(Failure::bad_input("exists", format!("{} exists already", file.display())));
        }
        let (client, node) = (self.target.connect()?, self.place.node()?);
        let plan = self.plan(&client, &node).await?;
        let (sender, contracts) = self.deployer.prepare(&node, plan.chain_id)?;
        let vault = Founding { node: &node, sender: &sender, contracts: &contracts }.vault(plan);
        let vault = vault.map_err(|it| Failure::from(it).after(sender.has_run()))?;
        cluster::files::write_new(file, vault.to_toml().as_bytes(), 0o644).map_err(|error| {
            print_aside(vault.to_toml());
            Failure::unknown(
                "io",
                format!(
                    "the vault is deployed, so save the text above as {}: {error}",
                    file.display()
                ),
            )
        })?;
        let Vault { reserve, float, threshold, .. } = vault;
        let text = format!(
            "The reserve is {reserve}, and the float is {float}, which {threshold} of {} sign for.\n\
             Give everyone {}. The vault opens in five days, when the reserve's delays come into force.",
            vault.signers.len(),
            file.display()
        );
        output.show(&vault, text)
    }

    async fn plan(&self, client: &Client, node: &Node) -> Outcome<Vault> {
        require_once_each(&self.float).and(require_once_each(&self.decimals))?;
        let mut named =
            self.float.iter().map(|it| &it.0).chain(self.decimals.iter().map(|it| &it.0));
        if let Some(name) = named.find(|it| value_of(&self.token, it).is_none()) {
            return Err(invalid(format!("give {name} a --token too")));
        }
        let (latest, mut tokens, mut ledger) = (node.latest()?, vec![], None);
        for &(ref name, address) in &self.token {
            let asset = held_asset(client, name).await?;
            if *ledger.get_or_insert(asset.ledger) != asset.ledger {
                return Err(invalid("a vault's assets must all be on one ledger"));
            }
            let float = value_of(&self.float, name);
            let float = float.ok_or_else(|| invalid(format!("give {name} a --float")))?;
            let own = || node.read(address, decimalsCall {}, &latest);
            let decimals = value_of(&self.decimals, name).map_or_else(own, Ok)?;
            tokens.push(Token { asset: asset.id, address, decimals, float, since: 0 });
        }
        let count = self.signers.len();
        Ok(Vault {
            deployment: client.deployment().id,
            ledger: ledger.expect("a token is required"),
            chain_id: node.chain_id()?,
            start: 0,
            stride: self.stride,
            whole_since: None,
            reserve: Address::ZERO,
            float: Address::ZERO,
            deployed_by: vec![],
            signers: self.signers.clone(),
            threshold: self.threshold.unwrap_or(count.min(count / 2 + 2)),
            delay: self.delay,
            operators: self.operators,
            outgoing_operators: None,
            guardians: self.guardians.clone(),
            trustee: self.trustee,
            tokens,
            later_floats: vec![],
        })
    }
}

impl NewFloat {
    pub fn run(self, output: Output) -> Outcome {
        let (mut vault, node) = self.place.open(None)?;
        let (sender, contracts) = self.deployer.prepare(&node, vault.chain_id)?;
        let (since, founding) =
            (self.since, Founding { node: &node, sender: &sender, contracts: &contracts });
        let address = founding.later_float(&mut vault, since);
        let address = address.map_err(|it| Failure::from(it).after(sender.has_run()))?;
        cluster::files::write_over(&self.place.file, vault.to_toml().as_bytes())?;
        let text = format!(
            "The float is {address} from block {since} on. Now run `tidewater vault apply`."
        );
        output.show(&json!({ "address": address, "since": since }), text)
    }
}
