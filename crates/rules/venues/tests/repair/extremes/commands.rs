//! Every command of a trader, sized by what its account has.

use wire::*;

use super::values::Values;

/// The account that a command is for, another of its owner's, and a key that is not related.
#[derive(Clone, Copy)]
pub struct Parties {
    pub account: Key,
    pub relative: Key,
    pub other: Key,
}

fn any_lien(values: &mut Values, liens: Vec<(LienId, Amount)>) -> (LienId, Amount) {
    let unknown = LienId { ledger: LedgerId(values.pick(&[0, 1, u16::MAX])), serial: u64::MAX };
    if liens.is_empty() { (unknown, Amount::MAX) } else { values.pick(&liens) }
}

pub fn for_account(account: Key, action: Action) -> Action {
    if account.is_sub_account() {
        Action::ActFor { account, action: action.into() }
    } else {
        action
    }
}

pub fn at_home(values: &mut Values, parties: Parties, asset: AssetId, held: &Holdings) -> Action {
    let Parties { account, relative, other } = parties;
    let (lien, locked) =
        any_lien(values, held.liens.iter().map(|it| (it.id, it.remaining)).collect());
    let amount = values.amount(held.balances.iter().map(|it| it.free).sum());
    let (life, part, limit) = (values.life(), values.amount(locked), values.usd(Usd::ZERO));
    let (some_life, part, seize_max) =
        (values.maybe(life), values.maybe(part), values.maybe(limit));
    let upkeep = values.pick(&[
        Upkeep::Lock { asset, amount, life },
        Upkeep::Lock { asset, amount, life },
        Upkeep::TopUp { lien, amount, life: some_life },
        Upkeep::Extend { lien, life },
    ]);
    let action = match values.below(14) {
        0 => return Action::Keep { owner: other, upkeep },
        1 | 2 => return Action::FundSubAccount { account: relative, upkeep },
        3 => {
            return Action::MoveCollateral {
                lien,
                to: relative,
                amount: part,
                life: some_life,
                seize_max,
            };
        }
        4 => Action::Transfer {
            asset,
            to: values.pick(&[account, relative, other, Key::FUND]),
            amount,
        },
        5 => Action::Release { lien, amount: part },
        6 => Action::ReleaseWithLimits { lien, amount: part, seize_max, within: some_life },
        7 => Action::FundPool { asset, amount: Amount(amount.0 / 100) },
        8 => {
            let terms =
                KeeperTerms { key: other, life, lien_life_max: life, budget: Amount(u64::MAX) };
            Action::ApproveKeeper { asset, terms: (!values.one_in(4)).then_some(terms) }
        }
        _ => upkeep.into(),
    };
    for_account(account, action)
}

pub fn at_venue(values: &mut Values, parties: Parties, held: &Account) -> Action {
    let Parties { account, relative, other } = parties;
    let (lien, claimed) =
        any_lien(values, held.claims.iter().map(|it| (it.lien, it.amount)).collect());
    let (value, amount, life) =
        (values.usd(held.margin.cash), values.amount(claimed), values.life());
    let (some_value, amount, life) =
        (values.maybe(value), values.maybe(amount), values.maybe(life));
    let (id, rate) = (values.pick(&[0, 0, 1, 1, 2, u16::MAX]), values.rate());
    let action = match values.below(11) {
        0 | 1 => return Action::TransferCash { from: account, to: relative, value },
        2 => return Action::DeadMansSwitch { account: Some(account), after: life },
        3 => {
            let preference = values.pick(&[
                Preference::InitialMargin { market: MarketId(id), rate: Some(rate) },
                Preference::MarginCall { level: Some(rate) },
                Preference::SeizeFirst { asset: Some(AssetId(id)) },
            ]);
            return Action::Prefer { account: Some(account), preference };
        }
        4 => Action::Release { lien, amount },
        5 => Action::ReleaseWithLimits { lien, amount, seize_max: some_value, within: life },
        6 => Action::PayDebt { lien, value: some_value },
        7 => Action::ApproveAgent { agent: other, life },
        _ => Action::Payout { asset: AssetId(id), value, cut_max: values.pick(&[rate, Rate::ONE]) },
    };
    for_account(account, action)
}

/// An order near the `mark` that may take all the `free` margin.
pub fn order(values: &mut Values, market: &Market, mark: Price, free: Usd) -> NewOrder {
    let most = (free.0 * MICRO / mark.wide()).min(Size::MAX.wide()).max(0) * MICRO
        / market.initial_margin.wide();
    let lots = values.part_of(most.min(Size::MAX.wide())) as i64 / market.lot.0;
    let price = if values.one_in(6) { values.price() } else { values.near(mark, 4) };
    let price = Price((price.0 - price.0 % market.tick.0).max(price.0.min(market.tick.0)));
    let (slippage, mark) = (values.rate(), values.near(mark, 6));
    let kind = match values.below(8) {
        0 => OrderKind::Market { slippage },
        1 => OrderKind::PostOnly { price },
        2 => OrderKind::ImmediateOrCancel { price },
        _ => OrderKind::Limit { price },
    };
    let (side, size) = (values.pick(&[Side::Buy, Side::Sell]), Size(lots.max(1) * market.lot.0));
    NewOrder {
        trigger: [Trigger::Stop { mark }, Trigger::TakeProfit { mark }]
            .get(values.below(16))
            .copied(),
        reduce_only: values.one_in(10),
        ..NewOrder::new(market.id, side, size, kind)
    }
}

pub fn instruction(
    values: &mut Values,
    new: NewOrder,
    held: &Account,
    mark: Price,
    now: Stamp,
) -> Instruction {
    let order = OrderRef::Id(held.orders.last().map_or(OrderId(u64::MAX), |it| it.id));
    let (price, size) = (values.price(), new.size);
    let instruction = match values.below(10) {
        0 => Instruction::CancelAll { market: None },
        1 => Instruction::Amend { order, price, size },
        2 => Instruction::Modify {
            order,
            price: None,
            total: Some(size),
            trigger: values.maybe(price),
        },
        _ => Instruction::Place { order: new },
    };
    match values.one_in(4) {
        true => fixtures::with_options(
            instruction,
            |_| mark,
            now,
            |end| values.below(end as usize) as u64,
        ),
        false => instruction,
    }
}
