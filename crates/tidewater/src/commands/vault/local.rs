//! A vault on a simulated chain, for a local cluster. The chain and all of its servers run in this process.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chain::abi::TestToken::setBalanceCall;
use chain::{Address, Call, Node, Sender, Simulated, Wallet};
use client::{Client, Ledger};
use cluster::Site;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::sleep;
use vault::{Carrier, Contracts, Founding, Guardian, Signer, Token, Vault};
use wire::{Amount, AssetName, GateAsset, GateTerms, KEYS, Operation, QUORUM, SecretKey, Span};

use super::rounds::Rounds;
use super::saving::{Guarding, Saving};
use super::{Gas, read_wallet};
use crate::failure::{Failure, Outcome};

/// What `wallet.key` starts with, and the gate's allowance.
pub const WEALTH: Amount = Amount::whole(1_000_000);
const FLOAT: Amount = Amount::whole(10_000);
const DELAY: Span = Span::seconds(3);
const BLOCK_TIME: Duration = Duration::from_millis(250);
/// The chain rests this long after anything last happened, so that an idle one does not grow.
const MINING_TIME: Duration = Duration::from_secs(30);
/// The vault is deployed this far in the past, so that it is open at once.
const AGE_SECONDS: i64 = 6 * 86_400;

pub struct LocalVault {
    pub vault: Vault,
    pub node: Node,
    chain: Arc<Simulated>,
    ledger: Ledger,
    folder: PathBuf,
}

impl LocalVault {
    /// Opens the site's vault, if it has one. Otherwise it makes one for `asset`, if that is given.
    pub async fn open(
        site: &Site,
        client: &Client,
        asset: Option<AssetName>,
    ) -> Outcome<Option<Self>> {
        let folder = std::path::absolute(site.folder().join("vault"))?;
        let (file, blocks) = (folder.join("vault.toml"), folder.join("blocks.jsonl"));
        let (vault, chain) = match (file.exists(), &asset) {
            (false, None) => return Ok(None),
            (true, _) => {
                (Vault::from_toml(&cluster::files::read_config(&file)?)?, Simulated::open(&blocks)?)
            }
            (false, Some(asset)) => {
                require_unused(client, asset).await?;
                cluster::files::create_folder(&folder)?;
                let chain = Simulated::open(&blocks)?;
                let vault = deploy(&chain, &folder, client, asset)?;
                cluster::files::write_new(&file, vault.to_toml().as_bytes(), 0o644)?;
                (vault, chain)
            }
        };
        if asset.is_some_and(|it| vault.token(it.id).is_err()) {
            let why =
                "this cluster's vault is for another asset; choose another folder with --data";
            return Err(Failure::bad_input("bad_config", why));
        }
        let ledger = client.ledger(vault.ledger)?.clone();
        let local = Self { vault, node: chain.node(), chain, ledger, folder };
        if local.ledger.gate_if_any().await?.is_none() {
            local.set_gate(&site.operators(local.vault.ledger)?).await?;
        }
        Ok(Some(local))
    }

    pub fn file(&self) -> PathBuf {
        self.folder.join("vault.toml")
    }

    /// The key of an account that has tokens.
    pub fn wallet_file(&self) -> PathBuf {
        self.folder.join("wallet.key")
    }

    pub fn sender(&self, name: &str) -> Outcome<Sender> {
        sender(&self.node, &self.folder, name)
    }

    fn signer_key(&self, seat: usize) -> Outcome<SecretKey> {
        let path = self.folder.join(format!("signer-{seat}.key"));
        Ok(if path.exists() { cluster::keys::read(&path) } else { cluster::keys::create(&path) }?)
    }

    async fn set_gate(&self, operators: &[SecretKey]) -> Outcome {
        let signers = (0..KEYS).map(|seat| Ok(self.signer_key(seat)?.public()));
        let (asset, minimum) = (self.vault.tokens[0].asset, Amount::whole(1));
        let terms = Box::new(GateTerms {
            signers: signers.collect::<Outcome<_>>()?,
            threshold: QUORUM as u8,
            window: 16,
            first_slot: 0,
            assets: vec![GateAsset { asset, allowance: WEALTH, minimum, fee: Amount::ZERO }],
            fees_to: None,
        });
        let signed =
            self.ledger.sign_operation(operators, Operation::SetGate { terms, cursor: None });
        Ok(self.ledger.submit(signed.await?).await?.outcome.map(drop)?)
    }

    /// Serves the chain's JSON-RPC on loopback, where it last did if it can. Returns its URL.
    pub async fn listen(&self) -> Outcome<String> {
        let saved = self.folder.join("port");
        let port = std::fs::read_to_string(&saved).ok().and_then(|it| it.parse().ok()).unwrap_or(0);
        let listener = match TcpListener::bind(("127.0.0.1", port)).await {
            Err(_) => TcpListener::bind("127.0.0.1:0").await?,
            Ok(listener) => listener,
        };
        let address = listener.local_addr()?;
        cluster::files::write_over(&saved, address.port().to_string().as_bytes())?;
        tokio::spawn(self.chain.clone().serve(listener));
        Ok(format!("http://{address}"))
    }

    /// Mines blocks, and runs five signers, a carrier and a guardian.
    pub async fn run(&self) -> Outcome {
        let (vault, node) = (&self.vault, &self.node);
        let rounds = |replica| Rounds::new(&self.ledger, vault, node, replica);
        let sign = async |seat| {
            let (key, wallet) =
                (self.signer_key(seat)?, wallet(&self.folder, &format!("chain-{seat}"))?);
            let signer = Signer::new(vault.clone(), node.clone(), key.public(), wallet);
            let signer =
                Saving::new(signer, vault, self.folder.join(format!("signer-{seat}.checked")))?;
            rounds(Some(seat as u8)).signed_by(key).run(signer).await
        };
        let carrier = Carrier::new(vault.clone(), node.clone(), self.sender("carrier")?, 0);
        let guardian = Guardian::new(vault.clone(), node.clone(), self.sender("guardian")?);
        let guardian = Guarding::new(guardian, &self.folder.join("guardian.checked"));
        let (carry, guard) = (rounds(None).run(carrier), rounds(None).run(guardian));
        tokio::try_join!(try_join_all((0..KEYS).map(sign)), carry, guard, self.mine()).map(drop)
    }

    /// Waits until deposits are taken.
    pub async fn opened(&self) -> Outcome {
        while self.ledger.gate_if_any().await?.is_none_or(|it| it.progress.mark.is_empty()) {
            sleep(BLOCK_TIME / 5).await;
        }
        Ok(())
    }

    async fn mine(&self) -> Outcome {
        let (mut last, mut changed_at) = (None, Instant::now());
        loop {
            let gate = self.ledger.gate_if_any().await.ok().flatten();
            let gate = gate.map(|it| (it.progress.phase, it.books));
            if last != Some((self.node.latest()?.number, gate.clone())) {
                changed_at = Instant::now();
            }
            if changed_at.elapsed() < MINING_TIME {
                self.node.ask::<Value>("anvil_mine", json!([1]))?;
            }
            last = Some((self.node.latest()?.number, gate));
            sleep(BLOCK_TIME).await;
        }
    }
}

async fn require_unused(client: &Client, asset: &AssetName) -> Outcome {
    let ledger = client.ledger(asset.ledger)?;
    let supplies = ledger.supply().await?.value;
    let is_minted = supplies.iter().any(|it| it.asset.id == asset.id && it.minted > Amount::ZERO);
    if is_minted || ledger.gate_if_any().await?.is_some() {
        let why = format!("{} has units or a gate already, so choose another asset", asset.name);
        return Err(Failure::bad_input("invalid", why));
    }
    Ok(())
}

fn wallet(folder: &Path, name: &str) -> Outcome<Wallet> {
    let path = folder.join(format!("{name}.key"));
    if !path.exists() {
        cluster::keys::create(&path)?;
    }
    read_wallet(&path)
}

fn sender(node: &Node, folder: &Path, name: &str) -> Outcome<Sender> {
    Ok(Gas::USUAL.sender(wallet(folder, name)?, node, Simulated::CHAIN_ID))
}

fn deploy(
    chain: &Arc<Simulated>,
    folder: &Path,
    client: &Client,
    asset: &AssetName,
) -> Outcome<Vault> {
    let (node, decimals) = (chain.node(), 18);
    let (sender, address) = (sender(&node, folder, "operators")?, |name: &str| {
        wallet(folder, name).map(|it| it.address())
    });
    chain.shift_clock(-AGE_SECONDS);
    let token = sender.deploy(&[&Simulated::token_bytecode()[..], &[decimals]].concat().into())?.0;
    let token = Token { asset: asset.id, address: token, decimals, float: FLOAT, since: 0 };
    let fill = setBalanceCall { owner: address("wallet")?, balance: token.raw(WEALTH) };
    sender.run(&Call::new(token.address, &fill))?;
    let plan = Vault {
        deployment: client.deployment().id,
        ledger: asset.ledger,
        chain_id: Simulated::CHAIN_ID,
        start: 0,
        stride: 1,
        whole_since: None,
        reserve: Address::ZERO,
        float: Address::ZERO,
        deployed_by: vec![],
        signers: (0..KEYS).map(|seat| address(&format!("chain-{seat}"))).collect::<Outcome<_>>()?,
        threshold: QUORUM + 1,
        delay: DELAY,
        operators: sender.address(),
        outgoing_operators: None,
        guardians: vec![address("guardian")?],
        trustee: None,
        tokens: vec![token],
        later_floats: vec![],
    };
    let contracts = Contracts::read(Simulated::CHAIN_ID, folder)?;
    let vault = Founding { node: &node, sender: &sender, contracts: &contracts }.vault(plan)?;
    chain.shift_clock(AGE_SECONDS);
    node.ask::<Value>("anvil_mine", json!([Simulated::FINALITY + 1]))?;
    Ok(vault)
}
