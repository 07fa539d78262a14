//! Every change that the operators can make to a running ledger's rules, with ordinary and extreme values.

use wire::*;

use super::Run;
use crate::world::VENUE;

impl Run {
    fn listings(&self) -> Listings {
        let view = self.venue.ledger.query(&Query::Listings);
        let Ok(View::Listings(listings)) = view else { panic!("{view:?}") };
        listings
    }

    fn span(&mut self) -> Span {
        match self.values.one_in(8) {
            true => Span(self.values.pick(&[0, u64::MAX / 3, u64::MAX / 2, u64::MAX])),
            false => Span::seconds(self.values.pick(&[1, 2, 10, 60, 3_600])),
        }
    }

    fn terms(&mut self, present: VenueTerms) -> VenueTerms {
        match self.values.below(6) {
            0..3 => VenueTerms { price_age_max: self.span(), ..present },
            3 => VenueTerms { settlement_interval: self.span(), ..present },
            4 => VenueTerms { order_value_min: self.values.usd(Usd::whole(1)), ..present },
            _ => {
                let mut terms = self.values.deployment().venue;
                terms.reporters.rotate_left(self.values.below(2));
                terms
            }
        }
    }

    fn market_change(&mut self, listed: &Listings) -> MarketChange {
        use MarketStatus::*;
        let (market, other) = (self.values.pick(&listed.markets).market, self.values.deployment());
        let Market { id, name, lot, .. } = market.clone();
        let other = Market { id, name, ..self.values.pick(&other.markets) };
        let market = match self.values.below(8) {
            0 => Market::standard(MarketId(listed.markets.len() as u16), "NEW"),
            1 => other,
            2 => Market { tick: market.tick, lot, ..other },
            3 => Market { open_interest_cap: Size::ZERO, ..market },
            _ => {
                let status = self.values.pick(&[Open, Open, ReduceOnly, Halted]);
                return MarketChange::Status { market: id, status };
            }
        };
        MarketChange::Terms { market }
    }

    pub(super) fn change_at_venue(&mut self) -> Operation {
        let listed = self.listings();
        let (market, asset) = (self.values.pick(&listed.markets), self.values.pick(&listed.assets));
        let (market, asset) = (market.market.id, asset.asset);
        let (to, payer) = (self.parties().1.account, self.parties().1.account);
        let (value, rate) = (self.values.usd(Usd::whole(1_000)), self.values.rate());
        match self.values.below(28) {
            0..7 => Operation::SetTerms { terms: self.terms(listed.terms) },
            7..10 => self.market_change(&listed).operation(),
            10 => Operation::SetMarkets {
                changes: [(); 3].map(|()| self.market_change(&listed)).into(),
            },
            11 => Operation::HaltAll,
            12..16 => {
                let kept = listed.markets.iter().filter(|it| it.status != MarketStatus::Delisted);
                let open = |it: &ListedMarket| MarketChange::Status {
                    market: it.market.id,
                    status: MarketStatus::Open,
                };
                Operation::SetMarkets { changes: kept.map(open).collect() }
            }
            16 | 17 => {
                let other = self.values.deployment();
                let Asset { haircut, conversion_fee, .. } = self.values.pick(&other.assets);
                Operation::SetAsset { asset: Asset { haircut, conversion_fee, ..asset } }
            }
            18 => {
                let id = AssetId(listed.assets.len() as u16);
                Operation::SetAsset { asset: Asset { id, name: "NEW".into(), ..asset } }
            }
            19 => {
                let cap =
                    self.values.pick(&[Amount::ZERO, Amount::whole(500), Amount::MAX, Amount::MAX]);
                Operation::SetSupplyCap { asset: asset.id, cap }
            }
            20 => Operation::SetFundCap { total: rate },
            21 => Operation::DrawFund { asset: asset.id, value, to },
            22 => {
                let maker_fee = self.values.pick(&[rate, Rate(-100), Rate(-999_999)]);
                Operation::SetFeeTiers {
                    tiers: vec![FeeTier { volume: value, taker_fee: rate, maker_fee }],
                }
            }
            23 => Operation::EndGrace,
            24 => Operation::AcceptShortfalls {
                total_max: self.values.pick(&[value, Usd(i128::MAX)]),
            },
            25 => {
                let view = self.venue.ledger.query(&Query::Shortfalls { after: None });
                let Ok(View::Shortfalls(page)) = view else { return Operation::EndGrace };
                let charge = |it: &Shortfall| Charge {
                    debtor: it.account,
                    payer,
                    value: self.values.usd(it.value),
                };
                Operation::ChargeShortfalls {
                    charges: page.shortfalls.iter().map(charge).collect(),
                }
            }
            26 if self.values.one_in(2) => Operation::Delist { market, price: self.values.price() },
            _ if self.values.one_in(4) => Operation::RetireLedger { ledger: asset.ledger },
            _ => self.change_of_keys(VENUE),
        }
    }

    pub(super) fn change_at_home(&mut self, place: usize) -> Operation {
        let asset = self.deployment.assets[place].clone();
        match self.values.below(4) {
            0 => {
                let amount = self.values.amount(Amount::whole(100));
                Operation::SetMinimumBalance { asset: asset.id, amount }
            }
            1 => Operation::SetAsset { asset: Asset { issuer: self.parties().1.other, ..asset } },
            2 => {
                let (to, amount) =
                    (self.parties().1.account, self.values.amount(Amount::whole(100)));
                Operation::AssignDeposit {
                    asset: asset.id,
                    deposit: self.values.below(4) as u64,
                    to,
                    amount,
                }
            }
            _ => self.change_of_keys(asset.ledger),
        }
    }

    fn change_of_keys(&mut self, ledger: LedgerId) -> Operation {
        let name = format!("link {}", self.venue.now.stamp.0);
        let ring = match ledger {
            VENUE => &mut self.venue.key_ring,
            _ => &mut self.homes[ledger.index() - 1].key_ring,
        };
        ring.extend((0..KEYS).map(|seat| fixtures::key(&name, ledger, seat)));
        Operation::RotateKeys { keys: fixtures::key_set(&name, ledger) }
    }
}
