//! A scenario in words, as it will be run: with its defaults filled in and its scale applied.

use std::fmt;

use wire::Span;

use super::{Happening, Population, Scenario, Stretch};

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Population { traders, positions, markets, ledger_share, .. } = &self.population;
        writeln!(f, "{}, seed {}, for {}", self.name, self.seed, Span::from(self.duration))?;
        let ledgers = ledger_share.len();
        writeln!(
            f,
            "{traders} traders, {positions} positions, {markets} markets, {ledgers} collateral ledgers"
        )?;
        let (honest, hostile) = (self.honest_relays, self.hostile_relays.len());
        write!(
            f,
            "{honest} honest and {hostile} hostile relays, {} added to round trips",
            Span::from(self.rtt)
        )?;
        for Stretch { from, traffic, .. } in self.stretches() {
            let (from, orders, liens) =
                (Span::from(from), traffic.orders_per_s, traffic.lien_ops_per_s);
            write!(f, "\nfrom {from}: {orders:.0} orders/s and {liens:.0} lien operations/s")?;
        }
        for event in self.events.iter().filter(|it| !matches!(it.what, Happening::Traffic(_))) {
            write!(
                f,
                "\nfrom {} to {}: {}",
                Span::from(event.at),
                Span::from(event.until),
                event.kind()
            )?;
        }
        Ok(())
    }
}
