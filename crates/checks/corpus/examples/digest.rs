//! Writes into each case that is named what this build makes of it. `scripts/record-corpus` runs it
//! as the released commit builds it.

use std::path::PathBuf;
use std::{env, fs, io, panic};

use tidewater_corpus::{Case, Restarts};

type Replay = tidewater_corpus::Replay<venues::Versioned, collateral::Collateral>;

fn main() -> io::Result<()> {
    // A test that changes its ledger by hand can record a step that no ledger could run.
    panic::set_hook(Box::new(|_| {}));
    for path in env::args_os().skip(1).map(PathBuf::from) {
        // The release cannot read a command that is newer than itself.
        let Ok(mut case) = Case::read(&path) else {
            fs::remove_file(path)?;
            continue;
        };
        let mut digests = vec![];
        let run = || Replay::digests(&case, Restarts::Never).for_each(|it| digests.push(it));
        let _ = panic::catch_unwind(panic::AssertUnwindSafe(run));
        case.steps.truncate(digests.len());
        match digests.is_empty() {
            true => fs::remove_file(path)?,
            false => fs::write(path, wire::encode(&Case { digests, ..case }))?,
        }
    }
    Ok(())
}
