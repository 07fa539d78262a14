use wire::Key;

use super::*;
use crate::{LinkEnd, Totals, numbers};

fn zeroed<T: borsh::BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

/// The credit, and the part in doubt, of 10 units of one asset at $1 and 20 of another. The venue's
/// totals show `shown` for each.
fn credit_of(upper: Height, in_doubt: [bool; 2], shown: Usd) -> [Usd; 2] {
    let (ledger, price) = (LedgerId(1), Price::whole(1));
    let asset = |in_doubt| AssetCount { ledger, price, in_doubt, credit: shown, ..zeroed() };
    let state = State {
        links: vec![LinkEnd { peer: ledger, upper: Some(upper), ..zeroed() }],
        totals: Totals::Venue(VenueTotals { assets: in_doubt.map(asset).into(), ..zeroed() }),
        ..zeroed()
    };
    let mut numbers = vec![];
    for number in [[1, 1, 0, 10 * MICRO, 1 << 40], [1, 2, 1, 20 * MICRO, 1 << 40]].concat() {
        numbers::write(number, &mut numbers);
    }
    let claims = vec![Record { owner: Key::FUND, id: 0, numbers: &numbers }];
    let valuation = Valuation::of(&state, Protocol::default()).unwrap();
    let account = valuation.account(&[vec![], claims, vec![]]).unwrap();
    [account.margin.credit, valuation.credit_in_doubt(&account).unwrap()]
}

#[test]
fn only_the_credit_of_an_asset_in_doubt_is_in_doubt() {
    assert_eq!(credit_of(Height(1), [false, false], Usd(1)), [30, 0].map(Usd::whole));
    assert_eq!(credit_of(Height(1), [false, true], Usd(1)), [30, 20].map(Usd::whole));
}

#[test]
fn after_a_power_cut_credit_is_withheld_only_if_the_venue_withholds_it() {
    let upper = Height(1).unmeasured();
    assert_eq!(credit_of(upper, [false; 2], Usd(1)), [30, 0].map(Usd::whole));
    assert_eq!(credit_of(upper, [false; 2], Usd::ZERO), [Usd::ZERO; 2]);
}
