//! A treasurer's commands: debts, explanations, statements, many liens at once, and the keeper.

use client::Trader;

use super::*;
use crate::shell::Shell;

/// A shell whose key has 1,000 SALT, a client with the same key, and someone to trade with.
async fn traders(rig: &Rig) -> (Shell, Trader, Trader) {
    let shell = Shell::for_site(rig.site()).patient();
    shell.text("keys new").await;
    shell.text("faucet SALT 1000").await;
    let key = cluster::keys::read(&shell.path().join("trader.key")).unwrap();
    (shell, rig.client.trader(key), rig.margined("maker", 9_000).await.0)
}

async fn lock(owner: &Trader, salt: u64, hours: u64) -> LienId {
    let (before, amount) = (claimed(owner).await, Amount::whole(salt));
    let lien = owner.lock(SALT, amount, Span::hours(hours)).await.unwrap();
    becomes(before + amount, || claimed(owner)).await;
    lien.id
}

/// Each line's cells `from..to`.
fn cells(csv: &str, from: usize, to: usize) -> Vec<String> {
    csv.lines().skip(1).map(|line| Vec::from_iter(line.split(','))[from..to].join(",")).collect()
}

#[tokio::test]
async fn a_chosen_payment_and_a_breach_are_explained_and_stated() {
    let (rig, _web) = open().await;
    let (shell, alice, maker) = traders(&rig).await;
    let (first, chosen) = (lock(&alice, 100, 2).await, lock(&alice, 50, 48).await);
    rig.report_is_read().await;
    shell.fails("explain", 1, "nothing_to_explain").await;
    shell.fails(&format!("pay-debt {chosen}"), 1, "nothing_owed").await;
    trade(&alice, &maker, limit(Side::Buy, 10, 100)).await;
    rig.move_price(Price::whole(97)).await;
    assert!(
        shell.text("account").await.contains("It owes $30.45, which settlement seizes from 20")
    );
    let preview = shell.text(&format!("pay-debt {chosen} 10 --preview")).await;
    assert!(preview.contains("you would then owe $20.45"), "{preview}");
    assert_eq!(
        shell.text(&format!("pay-debt {chosen}")).await,
        format!("Paid $30.45 with 30.45 SALT of lien {chosen}. You now owe $0.")
    );

    let steps = |told: &Value| -> Vec<String> {
        let line = |it: &Value| {
            ["what", "working", "result"].map(|key| it[key].as_str().unwrap()).join(" | ")
        };
        told["steps"].as_array().unwrap().iter().map(line).collect()
    };
    let expected = [
        "Value of BTC | 10 at a mark of 97 | 970",
        "Unrealised result | value 970 - cost 1000 | -30",
        "Balance | cash -0.45 + unrealised -30 + funding 0 | -30.45",
        "Credit for SALT | 150 × 1 × (1 - haircut 0.02) | 147",
        "Equity | credit 147 + balance -30.45 | 116.55",
        "Margin for BTC | 10 × 97 × 0.05 | 48.5",
        "Maintenance margin | the sum of the margins | 48.5",
        "Debt | the balance, if it is negative | 30.45",
        "SALT to pay it all | 30.45 ÷ (1 × (1 - conversion fee 0)) | 30.45",
        "SALT seized | all of that | 30.45",
        "Debt paid | 30.45 × 1 × (1 - 0) | 30.45",
        "Conversion fee | 30.45 × 1 - 30.45 | 0",
    ];
    assert_eq!(steps(&shell.json("explain").await), expected);

    // Equity falls to 43.159 against 44.8. The seizure of 74 adds only its haircut, 1.48.
    rig.move_price(Price(89_600_000)).await;
    becomes(Amount(45_550_000), || claimed(&alice)).await;
    let second = shell.json("explain 2").await;
    assert_eq!(
        second["summary"][0],
        format!("Seizure 2 took 74 SALT of lien {first}, and paid $74 of debt.")
    );
    let breach = shell.text(&format!("explain --breach {}", second["block"])).await;
    assert!(breach.contains("had $43.159 of equity against $44.8 of maintenance"), "{breach}");
    assert_eq!(steps(&shell.json("explain 1").await), expected);
    shell.fails("explain 3", 1, "nothing_to_explain").await;

    let from = second["stamp"].as_u64().unwrap();
    let kinds = async |options: String| {
        let csv = shell.text(&format!("statement {options}")).await;
        Vec::from_iter(
            cells(&csv, 2, 3)
                .into_iter()
                .zip(cells(&csv, 10, 11))
                .map(|(kind, total)| format!("{kind} {total}")),
        )
    };
    assert_eq!(
        kinds(format!("--to {from}")).await.join(", "),
        "fill -0.45, seizure 30, cash 30, unrealised 0, unpaid_funding 0, balance 0"
    );
    assert_eq!(
        kinds(format!("--from {from}")).await[..6].join(", "),
        "opening 30, opening_unrealised 0, opening_unpaid_funding 0, opening_balance 0, \
         opening_reversal 30, seizure 104"
    );
    assert_eq!(kinds("--from 2020-01-01 --to 2020-02-01".into()).await, ["opening 0", "cash 0"]);
    shell.fails("statement --from 2020-02-01 --to 2020-01-01", 1, "invalid").await;
    shell.fails("statement --from 2020-02-01 --to 2020-02-01", 1, "invalid").await;
    assert_eq!(kinds("--to 2020-02-01T18:30".into()).await, ["cash 0"]);
    for not_microseconds in [20_270_106, from / 1_000_000, from / 1_000] {
        shell.fails(&format!("statement --to {not_microseconds}"), 2, "usage").await;
    }

    let mut web = Web::open(&rig.cluster.gateway(0).unwrap().http).await;
    assert_eq!(web.peek("/v1/markets/btc/trades").await["value"][0]["price"], "100");
    assert_eq!(
        web.json("GET", "/v1/markets/DOGE/book", "").await.1["error"]["code"],
        "unknown_market"
    );
    rig.finish().await;
}

#[tokio::test]
async fn many_liens_are_added_up_extended_released_and_stated() {
    let (rig, _web) = open().await;
    let (shell, alice, maker) = traders(&rig).await;
    for hours in (2..26).chain([72]) {
        lock(&alice, 10, hours).await;
    }
    let listed = shell.text("collateral").await;
    assert_eq!(
        Vec::from_iter(listed.lines().nth(1).unwrap().split_whitespace()),
        ["SALT", "750", "25", "250", "250", "245"]
    );
    assert!(
        listed.ends_with("the 20 of 25 liens that expire first. --all lists every one."),
        "{listed}"
    );
    assert_eq!(shell.text("collateral --all").await.lines().count(), 29);
    assert_eq!(
        shell.text("extend --all --life 2days").await,
        "Extended 24 liens to 2days. Left 1 lien with at least that long to live."
    );

    rig.report_is_read().await;
    // The position needs 100 of credit, which is 102.040817 SALT, and its fee of 0.45 is seized.
    trade(&alice, &maker, limit(Side::Buy, 10, 100)).await;
    shell.fails("release --all --seize-max 0.44", 1, "seizure_too_large").await;
    assert_eq!(claimed(&alice).await, Amount::whole(250));
    persist(|| alice.pay_debt(LienId { ledger: SALTMARSH, serial: 2 }, None)).await.unwrap();
    becomes(vec![], async || alice.account().await.unwrap().seizures).await;
    shell.text("release --all --asset salt --seize-max 0").await;
    shell.text(&format!("transfer SALT 7 --to {}", maker.key())).await;
    becomes(Amount(102_040_817), || claimed(&alice)).await;
    becomes(Amount(890_509_183), || free(&alice)).await;

    let lines = cells(&shell.text("statement --collateral").await, 2, 8);
    assert_eq!(lines[..2], ["mint,SALT,1000,0,1000,0", "lock,SALT,-10,10,990,10"]);
    assert_eq!(lines.last().unwrap(), "closing,SALT,,,890.509183,102.040817");
    for part in ["seizure,SALT,0,-0.45,", "transfer_out,SALT,-7,0,"] {
        assert_eq!(lines.iter().filter(|line| line.starts_with(part)).count(), 1, "{lines:#?}");
    }
    let receipts = shell.text("proof list").await;
    assert_eq!(
        ["lock of", "extension of", "seizure 1,"].map(|it| receipts.matches(it).count()),
        [25, 24, 1]
    );
    rig.finish().await;
}

#[tokio::test]
async fn the_keeper_renews_and_tops_up_until_its_budget_is_spent() {
    let rig = Rig::steady(|_| {}).await;
    let (shell, alice, maker) = traders(&rig).await;
    let (soon, _) = (lock(&alice, 100, 2).await, lock(&alice, 50, 72).await);
    trade(&alice, &maker, limit(Side::Buy, 10, 100)).await;
    let key = shell.json("keys new --key keeper.key").await["key"].as_str().unwrap().to_owned();
    let run = format!("keeper run {} --key keeper.key", alice.key());
    shell.fails(&format!("{run} --once"), 1, "not_allowed").await;
    shell.text(&format!("keeper approve {key} SALT=100 --lien-life-max 1day")).await;
    // None of these mistakes may pass for done, or displace the keeper.
    shell.fails(&format!("keeper approve {} SALT=1", alice.key()), 2, "invalid").await;
    shell.fails(&format!("keeper approve {key} SALT=1 salt=5"), 2, "invalid").await;
    shell.fails("keeper revoke --key keeper.key", 1, "invalid").await;
    assert_eq!(shell.text(&format!("{run} --once")).await, "Renewed 1 lien on SALT to 1day.");
    shell.fails(&format!("release {soon} --key keeper.key"), 1, "unknown_lien").await;

    // At 94 equity is 86.55, below twice the 47 of margin. Three times takes 54.45 more credit.
    let mut keeper = shell.command(&run).stdout(std::process::Stdio::null()).spawn().unwrap();
    let locked = async || alice.holdings(SALTMARSH).await.unwrap().liens[0].locked;
    rig.move_price(Price::whole(94)).await;
    becomes(Amount(155_561_225), locked).await;
    // Without that top-up, the next fall would be a breach.
    becomes(Amount(205_561_225), || claimed(&alice)).await;
    rig.move_price(Price::whole(88)).await;
    becomes(Amount::whole(200), locked).await;
    keeper.kill().await.unwrap();
    rig.move_price(Price::whole(83)).await;
    shell.fails(&format!("{run} --once"), 1, "margin_short").await;

    assert_eq!(shell.text("keeper revoke").await, "Revoked the keeper for 1 of your assets.");
    shell.fails(&format!("{run} --once"), 1, "not_allowed").await;
    assert_eq!(free(&alice).await, Amount::whole(750));
    rig.finish().await;
}

#[tokio::test]
async fn the_keeper_notices_when_a_full_cap_sends_its_top_up_back() {
    let rig = Rig::steady(|_| {}).await;
    let (shell, alice, maker) = traders(&rig).await;
    lock(&alice, 110, 240).await;
    trade(&alice, &maker, limit(Side::Buy, 10, 100)).await;
    rig.operate(VENUE, Operation::SetSupplyCap { asset: SALT, cap: Amount(1) }).await.unwrap();
    let key = shell.json("keys new --key keeper.key").await["key"].as_str().unwrap().to_owned();
    shell.text(&format!("keeper approve {key} SALT=500")).await;
    let run = format!("keeper run {} --key keeper.key --below 3 --once", alice.key());
    shell.fails(&run, 1, "lock_returned").await;
    assert_eq!(free(&alice).await, Amount::whole(890));
    let said = async || shell.text("lock SALT 1").await;
    becomes(true, async || said().await.contains("holds 0 SALT. It gives no credit")).await;
    rig.finish().await;
}

#[tokio::test]
async fn release_all_pays_a_debt_of_more_liens_than_one_release_seizes_within_its_limit() {
    let rig = Rig::start().await;
    let (shell, alice, maker) = traders(&rig).await;
    for _ in 0..200 {
        lock(&alice, 1, 2).await;
    }
    rig.report_is_read().await;
    trade(&alice, &maker, limit(Side::Buy, 10, 104)).await;
    trade(&alice, &maker, limit(Side::Sell, 10, 96)).await;
    shell.text("release --all --seize-max 80.9").await;
    becomes(Amount(919_100_000), || free(&alice)).await;
    assert_eq!(shell.text("release --all").await, "Nothing was released.");
    rig.finish().await;
}

#[tokio::test]
async fn callers_who_ask_together_where_collateral_is_share_two_answers() {
    let rig = Rig::start().await;
    let alice = rig.margined("alice", 100).await.0.key();
    let deployment = Deployment::clone(rig.site().deployment());
    let gateway = gateway::Gateway::new(host::Host::real(), deployment, 1_024);
    becomes(Ok(()), || gateway.ready()).await;
    let asked = futures::future::try_join_all((0..50).map(|_| gateway.whereabouts(alice)));
    let mut answers = asked.await.unwrap();
    answers.dedup_by(|one, other| std::sync::Arc::ptr_eq(one, other));
    assert!(answers.len() <= 2 && answers[0].liens.len() == 1);
    rig.finish().await;
}

#[tokio::test]
async fn a_home_release_has_time_to_arrive_at_a_slow_pace() {
    let slow =
        |it: &mut wire::Protocol| (it.pace, it.stale_after) = (Span::seconds(5), Span::seconds(40));
    let rig = Rig::with(|plan| slow(&mut plan.protocol)).await;
    let (ann, lien) = rig.margined("ann", 1_000).await;
    cluster::keys::write(&rig.shell.path().join("ann.key"), &SecretKey::from_phrase("ann"))
        .unwrap();
    let has_come_back = async || {
        rig.shell.run(&format!("release {lien} 1 --at-home --key ann.key")).await;
        ann.free(SALT).await.unwrap() > Amount::ZERO
    };
    becomes(true, has_come_back).await;
}

#[tokio::test]
async fn a_past_range_opens_and_closes_with_the_balances_that_the_venue_gave_at_the_time() {
    let (rig, _web) = open().await;
    let (shell, alice, maker) = traders(&rig).await;
    lock(&alice, 500, 48).await;
    let venue = rig.client.venue();
    let mut terms = venue.listings().await.unwrap().value.terms;
    terms.settlement_interval = Span::seconds(3);
    rig.operate(VENUE, Operation::SetTerms { terms }).await.unwrap();

    let mut ends = vec![];
    for (order, mark) in [(limit(Side::Buy, 7, 100), 101), (limit(Side::Sell, 3, 101), 103)] {
        trade(&alice, &maker, order).await;
        rig.move_price(Price::whole(mark)).await;
        let funding = async || venue.account(alice.key()).await.unwrap().value.positions[0].funding;
        becomes(true, async || funding().await != Usd::ZERO).await;
        let account = venue.account(alice.key()).await.unwrap();
        ends.push((account.at.stamp.after(Span(1)), account.value.margin.balance));
    }
    trade(&alice, &maker, limit(Side::Sell, 4, 103)).await;

    let csv = shell.text(&format!("statement --from {} --to {}", ends[0].0, ends[1].0)).await;
    let lines = cells(&csv, 2, 3).into_iter().zip(cells(&csv, 10, 11));
    let balances = lines.filter(|(kind, _)| kind.ends_with("balance")).map(|(_, total)| total);
    assert!(balances.eq(ends.iter().map(|(_, balance)| balance.to_string())), "{ends:?}\n{csv}");
}
