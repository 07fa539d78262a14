//! The report as people read it.

use std::fmt;

use strum::VariantArray;
use wire::Span;

use super::Report;
use crate::measure::{STAGES, Usage};
use crate::scenario::Timing;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (people, measured) = (&self.scenario.population, &self.measured);
        let duration = Span::from(self.scenario.duration);
        writeln!(f, "{}, seed {}, for {duration}", self.name, self.seed)?;
        let (traders, positions) = (people.traders, measured.positions);
        writeln!(
            f,
            "{traders} traders and {positions} positions, loaded in {:.1} s",
            measured.loading_s
        )?;
        let (orders, fills, liens) =
            (measured.orders_per_s, measured.fills_per_s, measured.lien_ops_per_s);
        writeln!(f, "{orders:.0} orders/s, {fills:.0} fills/s and {liens:.0} lien operations/s\n")?;
        self.write_figures(f)?;
        self.write_lock_stages(f)?;
        self.write_refusals(f)?;
        self.write_processes(f)?;
        self.write_verdict(f)
    }
}

impl Report {
    fn write_figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let measured = &self.measured;
        let times =
            Timing::VARIANTS.iter().map(|timing| (timing.key(), time(measured.time(*timing))));
        let others = [
            ("served", percent(measured.served)),
            ("cancels_served", percent(measured.cancels_served)),
            ("accepted", percent(measured.accepted)),
            ("liquidated", measured.liquidated.to_string()),
            ("seizures", measured.seizures.to_string()),
            ("missed_seizures", measured.missed_seizures.to_string()),
            ("rejoin_max", time(measured.rejoin_max_ms)),
            ("observer_lag_max", time(measured.observer_lag_max_ms)),
            ("sending_p99", time(measured.sending_p99_ms)),
        ];
        let expectations = self.expectations();
        for (name, value) in times.chain(others) {
            write!(f, "  {name:<20}{value:>10}")?;
            for expectation in expectations.iter().filter(|it| it.key.starts_with(name)) {
                let verdict =
                    expectation.held.map_or("skipped", |held| if held { "held" } else { "MISSED" });
                write!(f, "   {}: {verdict}", expectation.limit)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn write_lock_stages(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.lock_stages.is_empty() {
            writeln!(f, "\n  {:<32}{:>10}{:>14}", "a lock's mean wait", "all", "slowest 1%")?;
        }
        for (stage, (_, name)) in self.lock_stages.iter().zip(STAGES) {
            let [all, slowest] = [stage.all_ms, stage.slowest_ms].map(|it| time(Some(it)));
            writeln!(f, "  {name:<32}{all:>10}{slowest:>14}")?;
        }
        Ok(())
    }

    fn write_refusals(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut refusals: Vec<_> = self.refusals.iter().collect();
        refusals.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        let refusals: Vec<_> =
            refusals.iter().map(|(code, count)| format!("{count} {code}")).collect();
        if refusals.is_empty() { Ok(()) } else { writeln!(f, "\nRefused: {}", refusals.join(", ")) }
    }

    /// One row for each ledger's replicas, for the relays, and for the drill itself.
    fn write_processes(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = |name: &'_ String| name.split('-').next().unwrap_or_default().to_owned();
        let all: Vec<_> = self.processes.iter().map(|(name, usage)| (role(name), usage)).collect();
        if !all.is_empty() {
            writeln!(
                f,
                "\n  {:<14}{:>8}{:>16}{:>12}{:>10}{:>12}",
                "processes", "cores", "most for one", "memory", "disk", "written"
            )?;
        }
        for group in all.chunk_by(|a, b| a.0 == b.0) {
            let cores = group.iter().map(|(_, usage)| usage.cores);
            let (total, most) = (cores.clone().sum::<f64>(), cores.fold(0.0, f64::max));
            let peak = |of: fn(&Usage) -> [u64; 4]| {
                group.iter().flat_map(|it| of(it.1)).max().unwrap_or(0)
            };
            let (name, memory, disk) =
                (&group[0].0, peak(|it| it.memory_mb), peak(|it| it.disk_mb));
            let written: f64 = group.iter().map(|(_, usage)| usage.written_mb_per_s).sum();
            write!(f, "  {name:<14}{total:>8.2}{most:>10.2} cores{memory:>9} MB{disk:>7} MB")?;
            writeln!(f, "{written:>7.0} MB/s")?;
        }
        if let Some(stolen) = self.stolen_cores {
            writeln!(f, "  {:<14}{stolen:>8.2}", "stolen by host")?;
        }
        Ok(())
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let audit::Coverage { blocks, acknowledgements, messages, fills, .. } = self.audited;
        writeln!(
            f,
            "\nAudited {blocks} blocks, {acknowledgements} receipts, {messages} messages and {fills} fills."
        )?;
        self.troubles.iter().try_for_each(|trouble| writeln!(f, "Trouble: {trouble}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "Violation: {violation}"))?;
        match (self.violations.is_empty(), self.missed.is_empty()) {
            (true, true) => write!(f, "PASSED: the audit is clean, and every expectation held."),
            (true, false) => write!(f, "MISSED: {}.", self.missed.join(", ")),
            (false, _) => write!(f, "BROKEN: the audit found a promise broken."),
        }
    }
}

pub fn time(millis: Option<f64>) -> String {
    match millis {
        None => "-".to_owned(),
        Some(f64::MAX) => "never".to_owned(),
        Some(millis @ 1_000.0..) => format!("{:.2} s", millis / 1e3),
        Some(millis) => format!("{millis:.1} ms"),
    }
}

/// Rounds down, so that a share which misses its bound never looks as if it met it.
pub fn percent(share: Option<f64>) -> String {
    share.map_or("-".to_owned(), |share| format!("{:.2}%", (share * 1e4 + 1e-9).floor() / 100.0))
}
