//! The story. SALT is worth $1 and has a 2% haircut; takers pay 0.045% and makers 0.015%.

use std::cell::RefCell;

use certified::Totals;
use client::Trader;
use cluster::Process;
use futures::future::try_join_all;
use wire::stream::Selection;
use wire::*;

use super::stage::{RELAYS, SALT, Stage, persist};
use super::{forgery, tokens};
use crate::failure::Outcome;
use crate::output::word;

const SALTMARSH: LedgerId = LedgerId(1);
const BTC: MarketId = MarketId(0);
const ETH: MarketId = MarketId(1);
const SOL: MarketId = MarketId(2);
const DAY: Span = Span::hours(24);

pub async fn tell(stage: &Stage) -> Outcome {
    tokens::tell_after(stage, async {
        let carol = open_the_venue(stage).await?;
        a_winner_leaves(stage, &carol).await?;
        a_loser_is_liquidated(stage, &carol).await?;
        a_forgery_is_refused(stage).await?;
        the_backing_is_proven(stage).await?;
        relays_stop(stage, &carol).await?;
        a_leader_is_killed(stage, &carol).await
    })
    .await?;
    a_lien_expires(stage).await?;
    the_books_balance(stage).await
}

async fn open_the_venue(stage: &Stage) -> Outcome<Trader> {
    stage.chapter("The venue opens")?;
    stage.step(
        "The operator gives the insurance fund 100000 SALT. Carol locks 1000000 to make markets.",
    )?;
    let insurance = Amount::whole(100_000);
    stage.enter("operator", insurance).await?.fund_pool(SALT, insurance).await?;
    Ok(join(stage, "Carol", 1_000_000, Usd::whole(980_000)).await?.0)
}

async fn a_winner_leaves(stage: &Stage, carol: &Trader) -> Outcome {
    stage.chapter("1. A winner is paid and leaves")?;
    stage.step("Alice locks 20000 SALT on saltmarsh, and a relay proves it to Tidewater.")?;
    let (alice, lien) = join(stage, "Alice", 20_000, Usd::whole(19_600)).await?;
    stage.step("She buys 1 BTC at 100000 and sells it at 105000, for 92.25 in fees.")?;
    trade(&alice, carol, limit(BTC, Side::Buy, 1, 100_000)).await?;
    stage.move_price("BTC", Price::whole(105_000)).await?;
    trade(&alice, carol, limit(BTC, Side::Sell, 1, 105_000)).await?;
    let gain = Usd(4_907_750_000);
    stage.check("her cash", gain, alice.account().await?.margin.cash)?;
    stage.step("She asks for a payout, and for her lien back.")?;
    persist(|| alice.payout(SALT, gain, Rate::ZERO)).await?;
    persist(|| alice.release(lien, None)).await?;
    stage.expect("her free SALT", Amount(24_907_750_000), || alice.free(SALT)).await
}

async fn a_loser_is_liquidated(stage: &Stage, carol: &Trader) -> Outcome {
    stage.chapter("2. A loser is liquidated, and exactly the debt is seized")?;
    stage.step("Bob locks 5000 SALT and buys 10 ETH at 4000, for 18 in fees. ETH falls 12%.")?;
    let (bob, lien) = join(stage, "Bob", 5_000, Usd::whole(4_900)).await?;
    trade(&bob, carol, limit(ETH, Side::Buy, 10, 4_000)).await?;
    // His units pay no debt until SALT is next reported, so an earlier liquidation would seize none.
    persist(async || {
        match bob.preview_part(Action::PayDebt { lien, value: None }).await?.refusal {
            Some(why @ Refusal::PricesStale) => Err(client::Error::Refused(why)),
            _ => Ok(()),
        }
    })
    .await?;
    stage.move_price("ETH", Price::whole(3_520)).await?;
    stage
        .expect("his open positions", 0, async || Ok(bob.account().await?.positions.len()))
        .await?;
    stage.step("He owes the 4800 that he lost and the fees, and releases the rest.")?;
    let seized = async || Ok(bob.holdings(SALTMARSH).await?.liens.iter().map(|it| it.seized).sum());
    stage.expect("seized on saltmarsh", Amount::whole(4_818), seized).await?;
    stage.check("his cash", Usd::ZERO, bob.account().await?.margin.cash)?;
    persist(|| bob.release(lien, None)).await?;
    stage.expect("his free SALT", Amount::whole(182), || bob.free(SALT)).await
}

async fn a_forgery_is_refused(stage: &Stage) -> Outcome {
    stage.chapter("3. A forged proof is refused")?;
    stage.step(
        "Mallory relays a lock of 1000000 that never happened, signed with keys of her own.",
    )?;
    let mallory = stage.client.trader(SecretKey::from_phrase("Mallory"));
    let lie = Message::Locked {
        lien: LienId { ledger: SALTMARSH, serial: 999 },
        owner: mallory.key(),
        asset: SALT,
        added: Amount::whole(1_000_000),
        expiry: Height(1_000_000),
    };
    let verdict = match forgery::offer(&stage.client, SALTMARSH, &lie).await? {
        Err(client::Error::Refused(Refusal::BadProof { fault })) => word(&fault),
        other => verdict(other),
    };
    stage.check("Tidewater's answer", "no_quorum", &verdict)?;
    stage.check("her credit", Usd::ZERO, mallory.account().await?.margin.credit)
}

async fn the_backing_is_proven(stage: &Stage) -> Outcome {
    stage.chapter("4. Anyone can check that margin is backed")?;
    stage.step(
        "A statement of every account and lien is verified, with only the deployment file.",
    )?;
    let (client, kept) = (stage.client.followers(), RefCell::new(None));
    let check = async || {
        let checked = backing::check(&client, Selection::All).await?;
        let is_open = checked.report.verdict == backing::Verdict::Unproven;
        let proven =
            if is_open { Amount::ZERO } else { checked.report.assets[SALT.index()].backed };
        *kept.borrow_mut() = Some(checked);
        Ok(proven)
    };
    stage.expect("Carol's SALT, proven to be locked", Amount::whole(1_000_000), check).await?;
    let backing::Checked { mut statement, report, .. } = kept.take().expect("it was checked");
    stage.check("the verdict", "backed", &word(&report.verdict))?;
    stage.step("Mallory edits the statement to show 1000000 more in the pool.")?;
    if let Totals::Venue(totals) = &mut statement.venue.certified.state.totals {
        totals.assets[SALT.index()].pool += Amount::whole(1_000_000);
    }
    let verified = statement.verify(client.deployment());
    stage.check("the verifier's answer", "refused", verified.map_or("refused", |_| "accepted"))
}

async fn relays_stop(stage: &Stage, carol: &Trader) -> Outcome {
    stage.chapter("5. Relays stop, new risk is refused, and trading resumes")?;
    let (dave, _) = join(stage, "Dave", 50_000, Usd::whole(49_000)).await?;
    stage.step("Every relay is killed. Dave tries to buy 1 BTC.")?;
    stage.cluster.kill_all(RELAYS);
    let fresh = async || {
        let links = stage.client.venue().overview().await?.value.links;
        Ok(links.iter().filter(|link| link.bound.is_some_and(|it| it.fresh)).count())
    };
    stage.expect("fresh links", 0, fresh).await?;
    let order = limit(BTC, Side::Buy, 1, 105_000);
    stage.check("Tidewater's answer", "link_stale", &verdict(dave.place(order).await))?;
    stage.step("One relay comes back, and he tries again.")?;
    stage.cluster.start(RELAYS[0])?;
    stage.expect("fresh links", 3, fresh).await?;
    trade(&dave, carol, order).await?;
    let held = dave.account().await?.positions.iter().map(|it| it.size).sum();
    stage.check("his BTC", Size::whole(1), held)
}

async fn a_leader_is_killed(stage: &Stage, carol: &Trader) -> Outcome {
    stage.chapter("6. A leader is killed, and nothing acknowledged is lost")?;
    stage.step("Carol places 50 orders. Tidewater's leader is killed, and she places 50 more.")?;
    let leader = Process::Replica(LedgerId::VENUE, stage.cluster.leader(LedgerId::VENUE).await?);
    let bid = |size| persist(move || carol.place(limit(SOL, Side::Buy, size, 199)));
    let mut acknowledged = try_join_all((1..=50).map(bid)).await?;
    stage.cluster.kill(leader);
    acknowledged.extend(try_join_all((51..=100).map(bid)).await?);
    let open = carol.account().await?.orders;
    let kept = acknowledged.iter().filter(|it| open.iter().any(|open| open.id == it.order));
    stage.check("acknowledged orders on the book", 100, kept.count())?;
    stage.check("her orders in all", 100, open.len())?;
    Ok(stage.cluster.start(leader)?)
}

async fn a_lien_expires(stage: &Stage) -> Outcome {
    stage.chapter("8. An abandoned lien expires")?;
    stage.step(
        "Erin locks 1000 SALT for 10 s, with 2 s of overtime. Then the last relay dies, so Tidewater can drop nothing.",
    )?;
    let amount = Amount::whole(1_000);
    let erin = stage.enter("Erin", amount).await?;
    erin.lock(SALT, amount, Span::seconds(10)).await?;
    let claimed = async || Ok(erin.account().await?.claims.iter().map(|it| it.amount).sum());
    stage.expect("Tidewater's claim", amount, claimed).await?;
    stage.cluster.kill_all(RELAYS);
    stage.check("her free SALT", Amount::ZERO, erin.free(SALT).await?)?;
    stage.expect("her free SALT after the lien's end", amount, || erin.free(SALT)).await?;
    stage.check("her credit", Usd::ZERO, erin.account().await?.margin.credit)
}

async fn the_books_balance(stage: &Stage) -> Outcome {
    stage.chapter("Every unit of SALT is accounted for")?;
    let supplies = stage.client.ledger(SALTMARSH)?.supply().await?.value;
    let total = |part: fn(&Supply) -> Amount| supplies.iter().map(part).sum::<Amount>();
    stage.check("free, with Alice, Bob and Erin", Amount(26_089_750_000), total(|it| it.free))?;
    stage.check("locked, by Carol and Dave", Amount::whole(1_050_000), total(|it| it.locked))?;
    stage.check("in Tidewater's pool", Amount(99_910_250_000), total(|it| it.pool))?;
    stage.check("minted in all", Amount::whole(1_176_000), total(|it| it.minted))
}

/// A new trader who locks all its SALT, and is given `credit`.
async fn join(stage: &Stage, name: &str, salt: u64, credit: Usd) -> Outcome<(Trader, LienId)> {
    let trader = stage.enter(name, Amount::whole(salt)).await?;
    let lien = trader.lock(SALT, Amount::whole(salt), DAY).await?;
    let credited = async || Ok(trader.account().await?.margin.credit);
    stage.expect(&format!("{name}'s credit for {salt} SALT"), credit, credited).await?;
    Ok((trader, lien.id))
}

fn limit(market: MarketId, side: Side, size: i64, price: u64) -> NewOrder {
    NewOrder::new(market, side, Size::whole(size), OrderKind::Limit { price: Price::whole(price) })
}

/// `maker` offers the other side of `order`, and `taker` takes it.
async fn trade(taker: &Trader, maker: &Trader, order: NewOrder) -> Outcome {
    persist(|| maker.place(NewOrder { side: order.side.opposite(), ..order })).await?;
    persist(|| taker.place(order)).await?;
    Ok(())
}

fn verdict<T>(answer: client::Result<T>) -> String {
    answer.map_or_else(|error| error.code(), |_| "accepted").to_owned()
}
