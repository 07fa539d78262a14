//! The chapter in which ERC-20 tokens on a simulated chain become collateral.

use wire::{Amount, SecretKey, Span};

use super::stage::{Stage, persist};
use crate::commands::trader::gate::read_gate;
use crate::commands::vault::local::{LocalVault, WEALTH};
use crate::failure::Outcome;

/// Tells `earlier` chapters first, while the vault's float waits for its first refill.
pub async fn tell_after(stage: &Stage, earlier: impl Future<Output = Outcome>) -> Outcome {
    let ferro = stage.client.names().assets.swap_remove(1);
    let local = LocalVault::open(stage.cluster.site(), &stage.client, Some(ferro)).await?;
    let local = local.expect("an asset was given");
    tokio::select! {
        failed = local.run() => failed,
        told = tell(stage, &local, earlier) => told,
    }
}

async fn tell(
    stage: &Stage,
    local: &LocalVault,
    earlier: impl Future<Output = Outcome>,
) -> Outcome {
    let (LocalVault { vault, node, .. }, wallet) = (local, local.sender("wallet")?);
    let (token, home) = (&vault.tokens[0], stage.client.ledger(vault.ledger)?);
    let (frank, amount) =
        (stage.client.trader(SecretKey::from_phrase("Frank")), Amount::whole(5_000));
    let deposit = async {
        local.opened().await?;
        let call =
            vault.deposit(node, &*read_gate(home).await?, (token.asset, amount), frank.key())?;
        Ok(wallet.run(&call).map(drop)?)
    };
    tokio::try_join!(deposit, earlier)?;

    stage.chapter("7. Tokens come in from a chain, and go back out")?;
    stage.step(
        "Frank has sent 5000 tokens to ferrow's vault, on a simulated chain. He locks them.",
    )?;
    stage.expect("his free FERRO", amount, || frank.free(token.asset)).await?;
    let lien = frank.lock(token.asset, amount, Span::hours(24)).await?.id;
    let claimed = async || Ok(frank.account().await?.claims.iter().map(|it| it.amount).sum());
    stage.expect("Tidewater's claim", amount, claimed).await?;
    stage.step(
        "He releases them, and withdraws 2000. Four of the vault's five signers sign that.",
    )?;
    persist(|| frank.release(lien, None)).await?;
    stage.expect("his free FERRO", amount, || frank.free(token.asset)).await?;
    let (withdrawn, to) = (Amount::whole(2_000), wallet.address());
    frank.redeem(token.asset, withdrawn, &to.to_string(), Amount::ZERO).await?;
    let owed = async || Ok(home.gate().await?.value.map_or(Amount::ZERO, |it| it.books[0].owed));
    stage.expect("what ferrow owes", amount - withdrawn, owed).await?;
    let held = vault.backing(node, &(&*read_gate(home).await?).into())?.assets[0].balances.held;
    stage.check("what the vault holds", amount - withdrawn, held)?;
    let balance = token.amount_floor(token.balance(node, to, &node.latest()?)?);
    stage.check("the tokens in his wallet", WEALTH - amount + withdrawn, balance)
}
