//! A collateral ledger that is added amid the faults, backs one trader's positions, and is retired.

use std::sync::atomic::Ordering::Relaxed;

use fixtures::{deployment, key};
use futures::future::join_all;
use host::Host;
use wire::*;

use super::examiner::until;
use super::office::send;
use super::traders::mint;
use super::user::User;
use super::{Stage, dawdle};
use crate::setup::{LATECOMER, reporter};

const VENUE: LedgerId = LedgerId::VENUE;

pub(crate) async fn latecomer(host: Host, stage: Stage) {
    let (user, asset) = (User::new(host, stage), deployment(LATECOMER.0).assets.pop());
    let asset = asset.expect("each ledger has an asset");
    let assets = vec![AssetPrice { asset: asset.id, price: Price::whole(1) }];
    user.begin(come_and_go(user.clone(), asset));

    let report = Action::Report { markets: vec![], assets };
    let keys = Vec::from_iter((0..user.stage.deployment.venue.reporters.len()).map(reporter));
    loop {
        join_all(keys.iter().map(|key| user.ledger(VENUE).execute(key, report.clone()))).await;
        dawdle(&user.random, 600).await;
    }
}

async fn come_and_go(user: User, asset: Asset) {
    let (user, asset, trader) = (&user, &asset, &key("trader", LATECOMER, 0));
    dawdle(&user.random, 2_000).await;
    let info = Box::new(user.stage.deployment.ledgers[LATECOMER.index()].clone());
    until(|| async {
        send(user.clone(), VENUE, Operation::AddLedger { ledger: LATECOMER, info: info.clone() })
            .await;
        user.ledger(VENUE).overview().await.ok()?.value.added.pop()
    })
    .await;
    user.stage.awaits_latecomer.store(false, Relaxed);
    for ledger in [VENUE, LATECOMER] {
        until(|| send(user.clone(), ledger, Operation::SetAsset { asset: asset.clone() })).await;
    }
    until(|| mint(user, asset, trader.public())).await;

    for _ in 0..user.random.range(4..12) {
        let lock =
            Action::Lock { asset: asset.id, amount: Amount::whole(100), life: Span::hours(24) };
        user.act(LATECOMER, trader, lock).await;
        dawdle(&user.random, 500).await;
        let (side, kind) = (Side::Buy, OrderKind::Market { slippage: Rate(30_000) });
        let order = NewOrder::new(MarketId(0), side, Size::whole(5), kind);
        let instructions = vec![Instruction::Place { order }];
        user.act(VENUE, trader, Action::Trade { account: None, instructions }).await;
    }

    until(|| send(user.clone(), VENUE, Operation::RetireLedger { ledger: LATECOMER })).await;
    until(|| async {
        let query = Query::Holdings { owner: trader.public() };
        let held = user.read(user.ledger(LATECOMER), query).await?.value;
        matches!(held, View::Holdings(held) if held.liens.is_empty()).then_some(())
    })
    .await;
}
