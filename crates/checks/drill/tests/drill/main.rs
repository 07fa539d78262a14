//! Scenario files: what they mean, and how bad ones are refused. Whole drills are tested with the
//! binary, in `crates/tidewater`.

mod errors;
mod meaning;

use tidewater_drill::scenario::{Scenario, ScenarioError, Source};

/// Six lines, after which a test adds its own.
const HEAD: &str = "\
name = \"test\"
duration = \"60s\"
[population]
traders = 1_000
positions = 4_000
markets = 16
";

fn read(more: &str) -> Result<Scenario, ScenarioError> {
    Source::new(format!("{HEAD}{more}")).read()
}

/// An `[[event]]` table, from its keys with `;` for line ends.
fn event(keys: &str) -> String {
    format!("[[event]]\n{}\n", keys.replace("; ", "\n").replace('\'', "\""))
}
