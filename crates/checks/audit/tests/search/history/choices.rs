//! Owners who choose their leverage, a margin call and what is seized first.

use wire::*;

use super::{ASSETS, History};

impl History {
    pub(super) fn prefer(&mut self) {
        let choose = |_| {
            let (trader, market) = (self.anyone(), self.market());
            let rate =
                self.pick(&[None, Some(100_001), Some(150_000), Some(333_333), Some(1_000_000)]);
            let level = self.pick(&[None, Some(1_000_001), Some(2_000_000), Some(100_000_000)]);
            let asset = Some(self.pick(&ASSETS));
            let preference = self.pick(&[
                Preference::InitialMargin { market, rate: rate.map(Rate) },
                Preference::MarginCall { level: level.map(Rate) },
                Preference::SeizeFirst { asset },
            ]);
            (trader, Action::Prefer { account: None, preference })
        };
        let choices = (0..8).map(choose).collect();
        self.world.act(choices);
    }
}
