//! Checks of the venue's prices, listings and insurance fund.

use wire::*;

use super::{Facts, Finding, listed};

/// An outflow bucket counts as empty below this part of its size, since it refills all the time.
const NEARLY_EMPTY: u64 = 20;

pub(super) fn check(facts: &Facts) -> Vec<Finding> {
    let mut findings = Vec::from_iter(shortfalls(facts));
    findings.extend(silent_reporters(facts));
    if let Some(listings) = &facts.listings {
        findings.extend(prices(facts, listings));
        findings.extend(assets(facts, listings));
    }
    if let Some(risk) = &facts.risk {
        findings.extend([pause(facts, risk), fund(risk), write_downs(risk)].into_iter().flatten());
    }
    if let Some((risk, listings)) = facts.risk.as_ref().zip(facts.listings.as_ref()) {
        let assets = risk.assets.iter().zip(&listings.assets);
        let assets = assets.filter(|(_, listed)| !facts.has_left(listed.asset.ledger));
        findings.extend(assets.flat_map(|(risk, listed)| limits(risk, &listed.asset.name)));
    }
    findings
}

fn shortfalls(facts: &Facts) -> Option<Finding> {
    let ShortfallPage { shortfalls, unrepaired } =
        &facts.ledgers[LedgerId::VENUE.index()].shortfalls;
    // A closed venue that awaits those links has a finding of its own.
    let is_held = facts.risk.as_ref().is_none_or(|it| it.pause == Some(Pause::Restored));
    let ledgers =
        unrepaired.iter().filter(|_| !is_held).flat_map(|it| facts.ledgers.get(it.index()));
    let hidden = ledgers.map(|it| format!("any that the link with {} hides", it.name));
    let debts = shortfalls.iter().map(|it| format!("${} of {}", it.value, it.account));
    let all = listed(&Vec::from_iter(hidden.chain(debts)))?;
    Some(Finding::error(
        "repair_shortfalls",
        format!(
            "nothing is paid or released until the operators decide who bears a restore's bad debts: {all}"
        ),
        "`tidewater operator shortfalls` lists them, and says what to propose",
    ))
}

/// With a majority silent, `prices_stale` says what to do.
fn silent_reporters(facts: &Facts) -> Option<Finding> {
    let all = &facts.ledgers[LedgerId::VENUE.index()].reporters;
    let describe = |it: &ListedReporter| match it.reported_at {
        Some(stamp) => format!("{} (since {stamp})", it.key),
        None => format!("{} (has never reported)", it.key),
    };
    let silent = Vec::from_iter(all.iter().filter(|it| it.silent).map(describe));
    let (names, spare) =
        (listed(&silent)?, (all.len() - silent.len()).checked_sub(all.len() / 2 + 1)?);
    let problem =
        format!("{} of the {} price reporters went silent: {names}", silent.len(), all.len());
    let fix = "start that price feed again and check its source, or have the operators replace the reporter";
    Some(match spare {
        0 => Finding::error("reporter_silent", problem + ". Losing one more stops every fill", fix),
        _ => Finding::warning("reporter_silent", problem, fix),
    })
}

/// Such a venue keeps its backup's prices, which turn old as soon as the reporters move on.
fn is_closed_and_reported(facts: &Facts) -> bool {
    let all = &facts.ledgers[LedgerId::VENUE.index()].reporters;
    facts.risk.as_ref().is_some_and(|it| it.pause == Some(Pause::Restored))
        && all.iter().filter(|it| !it.silent).count() > all.len() / 2
}

fn prices(facts: &Facts, listings: &Listings) -> impl Iterator<Item = Finding> {
    let markets = listings.markets.iter().filter(|it| it.status != MarketStatus::Delisted);
    let markets = markets.map(|it| (&it.market.name, it.mark, it.doubt));
    let assets = listings.assets.iter().filter(|it| !facts.has_left(it.asset.ledger));
    let assets = assets.map(|it| (&it.asset.name, it.price, it.doubt));
    let (mut old, mut suspect, mut halted) = (vec![], vec![], vec![]);
    let stands_still = is_closed_and_reported(facts);
    for (name, price, doubt) in markets.chain(assets) {
        match doubt {
            Some(Doubt::Old) if stands_still && price.is_some() => {}
            Some(Doubt::Old) => old.push(name.clone()),
            Some(Doubt::Suspect { reported }) => suspect.push(format!("{name} at {reported}")),
            Some(Doubt::Halted) => halted.push(name.clone()),
            // Its ledger's gate has the finding.
            Some(Doubt::ReserveShort { .. }) | None => {}
        }
    }
    let reporters = listings.terms.reporters.len();
    let old = listed(&old).map(|names| {
        Finding::error(
            "prices_stale",
            format!("there is no current price for {names}, so nothing fills or is seized at it"),
            format!(
                "start the price feeds of at least {} of the {reporters} reporters",
                reporters / 2 + 1
            ),
        )
    });
    let suspect = listed(&suspect).map(|prices| {
        Finding::error(
            "price_suspect",
            format!("the venue is holding back a jump in price: {prices}"),
            "check the reporters' sources. A true price counts after a minute, or if it has moved \
             over tenfold, once the operators confirm it",
        )
    });
    let halted = listed(&halted).map(|names| {
        let problem = format!("the operators have halted {names}");
        Finding::warning("market_halted", problem, "have them open or delist it")
    });
    [old, suspect, halted].into_iter().flatten()
}

/// A closed venue has a finding of its own.
fn pause(facts: &Facts, risk: &Risk) -> Option<Finding> {
    let pause =
        risk.pause.filter(|_| facts.ledgers[LedgerId::VENUE.index()].reopening.is_none())?;
    let problem = format!("the venue fills, releases and pays nothing {pause}");
    Some(match pause {
        Pause::Restored => {
            Finding::error("venue_paused", problem, "follow the runbook's \"Restore a ledger\"")
        }
        _ => Finding::warning("venue_paused", problem, "wait; it takes seconds"),
    })
}

fn write_downs(risk: &Risk) -> Option<Finding> {
    (risk.written_down > Usd::ZERO).then(|| {
        Finding::warning(
            "written_down",
            format!("${} of traders' gains has been written down and not repaid", risk.written_down),
            "add to the insurance fund with `tidewater fund-pool`. Each settlement repays what it can",
        )
    })
}

fn limits(asset: &AssetRisk, name: &str) -> impl Iterator<Item = Finding> {
    let AssetRisk { supply_cap, room, deposits_waiting, outflow_limit, outflow_available, .. } =
        *asset;
    let is_full =
        (supply_cap > Amount::ZERO && room == Amount::ZERO) || deposits_waiting > Amount::ZERO;
    let full = is_full.then(|| {
        Finding::warning(
            "supply_cap_reached",
            format!("{name} has reached its supply cap of {supply_cap}, so new locks are returned"),
            "if its issuer is sound, raise it with `tidewater operator propose supply-cap`",
        )
    });
    let empty = (outflow_available.0 < outflow_limit.0 / NEARLY_EMPTY).then(|| {
        Finding::warning(
            "outflow_exhausted",
            format!("only {outflow_available} of the hour's {outflow_limit} {name} may still be paid out"),
            "find out who took the payouts, and what collateral paid for their gains",
        )
    });
    full.into_iter().chain(empty)
}

/// An asset takes one operator command at the venue and one on its own ledger.
fn assets(facts: &Facts, listings: &Listings) -> Vec<Finding> {
    let mut findings = vec![];
    for (id, home) in facts.deployment.ledger_ids().zip(&facts.ledgers) {
        let Some(supplies) = &home.supplies else { continue };
        let held = Vec::from_iter(supplies.iter().map(|it| &it.asset));
        let listed: Vec<_> =
            listings.assets.iter().map(|it| &it.asset).filter(|it| it.ledger == id).collect();
        let unheld = listed.iter().filter(|asset| held.iter().all(|it| it.id != asset.id));
        let unlisted = held.iter().filter(|asset| listed.iter().all(|it| it.id != asset.id));
        let venue = &facts.ledgers[0].name;
        let gaps =
            unheld.map(|it| (&it.name, &home.name)).chain(unlisted.map(|it| (&it.name, venue)));
        findings.extend(gaps.map(|(asset, ledger)| {
            Finding::warning(
                "asset_half_listed",
                format!("{ledger} does not know the asset {asset}, so it cannot be used as collateral"),
                format!("have the operators of {ledger} propose `list-asset {asset}`, as docs/runbook.md says"),
            )
        }));
    }
    findings
}

fn fund(risk: &Risk) -> Option<Finding> {
    let Risk { deficit, fund_value, .. } = *risk;
    if fund_value < Usd::ZERO {
        let problem = format!("the insurance fund is worth ${fund_value}, so payouts are cut");
        Some(Finding::error("fund_negative", problem, "add to it with `tidewater fund-pool`"))
    } else if deficit > Usd::ZERO {
        Some(Finding::warning(
            "deficit",
            format!("${deficit} of gains rest on stale links, so payouts are cut"),
            "make those links fresh, or cover the gap with `tidewater fund-pool` on a fresh one",
        ))
    } else {
        None
    }
}
