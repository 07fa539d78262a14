//! When each seizure was first called for.
//!
//! The audit names the block whose prices or lapse put the account in breach. This goes on back to
//! when that price was due to be reported, through any time in which the venue held it as suspect.

use std::collections::BTreeMap;
use std::time::Duration;

use audit::SeizureCause;
use foldhash::HashMap;
use wire::{Doubt, Event, Key, Price, Priced, SeizureId, SeizureReason};

#[derive(Default)]
pub struct Causes {
    /// When each of the venue's blocks was committed, and whether it acted on price reports.
    blocks: Vec<(u64, Duration, bool)>,
    /// When the last price report in each block was due.
    reports: BTreeMap<u64, Duration>,
    /// Each price, and the block that set it.
    prices: BTreeMap<Priced, (Price, u64)>,
    /// What is reported of each suspect price, and the block that first held it back.
    suspects: BTreeMap<Priced, (Price, u64)>,
    /// By a suspect price and the block that accepted it: the block that first held it back.
    held_since: BTreeMap<(Priced, u64), u64>,
    /// A bankrupt account is closed first, after which the audit cannot value it at earlier prices.
    bankrupt_since: HashMap<Key, u64>,
    /// For each seizure in a breach or at a lapse, the block that brought that about.
    seizures: HashMap<SeizureId, u64>,
}

impl Causes {
    /// A price report that was due at `due` went into `block`.
    pub fn reported(&mut self, block: u64, due: Duration) {
        self.reports.entry(block).and_modify(|last| *last = due.max(*last)).or_insert(due);
    }

    /// Takes in one of the venue's blocks, which was committed `at`.
    pub fn block(&mut self, number: u64, at: Duration, events: &[Event]) {
        let mut is_priced = false;
        for event in events {
            match event {
                Event::Prices { markets, assets } => {
                    is_priced = true;
                    for it in markets {
                        self.accept(Priced::Market { market: it.market }, it.price, number);
                    }
                    for it in assets {
                        self.accept(Priced::Asset { asset: it.asset }, it.price, number);
                    }
                }
                Event::Doubt { of, doubt: Some(Doubt::Suspect { reported }) } => {
                    is_priced = true;
                    self.suspects.entry(*of).or_insert((*reported, number)).0 = *reported;
                }
                Event::Bankruptcy { account, anchors, .. } => {
                    let prices = anchors.iter().map(|it| Priced::Market { market: it.market });
                    let moves = prices.filter_map(|it| Some((it, self.prices.get(&it)?.1)));
                    let last = moves.clone().map(|(_, block)| block).max();
                    let last_moves = moves.filter(|(_, block)| Some(*block) == last);
                    let since = last_moves.map(|(it, block)| self.first_seen(it, block)).min();
                    self.bankrupt_since.insert(*account, since.unwrap_or(number));
                }
                Event::Seizure { account, seizure, .. } => {
                    let since = self.bankrupt_since.remove(account).unwrap_or(number);
                    if let SeizureReason::Breach | SeizureReason::Lapse = seizure.reason {
                        self.seizures.insert(seizure.id, since);
                    }
                }
                _ => {}
            }
        }
        for event in events {
            if let Event::Doubt { of, doubt: None } = event {
                self.suspects.remove(of);
            }
        }
        self.blocks.push((number, at, is_priced));
    }

    /// Takes in what the audit's model found.
    pub fn traced(&mut self, SeizureCause { seizure, block, price }: SeizureCause) {
        let block = price.map_or(block, |price| self.first_seen(price, block));
        self.seizures.entry(seizure).and_modify(|known| *known = block.min(*known));
    }

    /// When each seizure's price was due to be reported, or else when its block was committed.
    pub fn times(&self) -> impl Iterator<Item = (SeizureId, Duration)> {
        self.seizures.iter().map(|(seizure, block)| {
            let place = self.blocks.partition_point(|(number, ..)| number < block);
            let (_, committed, is_priced) = self.blocks[place];
            let report = self.reports.range(..=block).next_back().filter(|_| is_priced);
            (*seizure, report.map_or(committed, |(_, due)| committed.min(*due)))
        })
    }

    fn accept(&mut self, of: Priced, price: Price, block: u64) {
        let old = self.prices.insert(of, (price, block));
        // If the reporters only went back to the old price, nothing waited.
        if let Some(&(reported, since)) = self.suspects.get(&of)
            && old.is_none_or(|(old, _)| price.0.abs_diff(reported.0) < price.0.abs_diff(old.0))
        {
            self.held_since.insert((of, block), since);
        }
    }

    /// The first block that knew of the price which `block` accepted.
    fn first_seen(&self, of: Priced, block: u64) -> u64 {
        self.held_since.get(&(of, block)).copied().unwrap_or(block)
    }
}

#[cfg(test)]
mod tests {
    use wire::*;

    use super::*;

    const MARKET: MarketId = MarketId(0);
    const OF: Priced = Priced::Market { market: MARKET };

    /// The price is 100 in second 1, is reported at 40 in second 2, and becomes `accepted` in second 62.
    /// Returns the second from which a seizure in second 63 is timed.
    fn timed_from(accepted: u64, price: Option<Priced>, is_bankrupt: bool) -> u64 {
        let moved = |price| Event::Prices {
            markets: vec![MarketPrice { market: MARKET, price: Price(price) }],
            assets: vec![],
        };
        let (account, id) = (Key([1; 32]), SeizureId(1));
        let seizure = Seizure {
            id,
            lien: LienId { ledger: LedgerId(1), serial: 1 },
            asset: AssetId(0),
            amount: Amount(1),
            value: Usd(1),
            reason: SeizureReason::Breach,
        };
        let anchors = vec![Anchor { market: MARKET, price: FinePrice(1) }];
        let bankruptcy = Event::Bankruptcy { account, shortfall: Usd(1), anchors };
        let last = [bankruptcy, Event::Seizure { account, seizure, figures: None }];
        let suspect = Some(Doubt::Suspect { reported: Price(40) });
        let mut causes = Causes::default();
        let mut block = |number, events| causes.block(number, Duration::from_secs(number), events);
        let blocks = [
            (1, vec![moved(100)]),
            (2, vec![Event::Doubt { of: OF, doubt: suspect }]),
            (62, vec![Event::Doubt { of: OF, doubt: None }, moved(accepted)]),
            (63, last[usize::from(!is_bankrupt)..].to_vec()),
        ];
        blocks.iter().for_each(|(number, events)| block(*number, events));
        causes.traced(SeizureCause { seizure: id, block: 62 + u64::from(is_bankrupt), price });
        causes.times().next().unwrap().1.as_secs()
    }

    #[test]
    fn a_seizure_is_timed_from_when_its_suspect_price_was_first_reported() {
        assert_eq!(timed_from(40, Some(OF), false), 2);
        assert_eq!(timed_from(40, None, true), 2);
    }

    #[test]
    fn a_suspect_price_that_was_withdrawn_or_is_anothers_delays_nothing() {
        assert_eq!(timed_from(99, Some(OF), false), 62);
        assert_eq!(timed_from(40, Some(Priced::Market { market: MarketId(1) }), false), 62);
    }
}
