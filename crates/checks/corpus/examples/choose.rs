//! Checks that today's code replays every case in one folder exactly. Then, for each changed rule
//! that has no case in a second folder, copies there the shortest that tells its two forms apart.

use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, fs, io, panic};

use tidewater_corpus::{Case, Restarts};
use wire::{Change, with_forced};

type Replay = tidewater_corpus::Replay<venue::Versioned, collateral::Collateral>;

fn main() -> io::Result<ExitCode> {
    let folders: Vec<PathBuf> = env::args_os().skip(1).map(PathBuf::from).collect();
    let [recorded, chosen] = &folders[..] else { panic!("usage: choose RECORDED CHOSEN") };
    let mut paths = vec![];
    for entry in fs::read_dir(recorded)? {
        let entry = entry?;
        paths.push((entry.metadata()?.len(), entry.path()));
    }
    paths.sort();

    let mut missing: Vec<_> = (Change::ALL.iter())
        .map(|change| (*change, chosen.join(format!("{change:?}"))))
        .filter(|(_, path)| !path.exists())
        .collect();
    let mut is_exact = true;
    for (_, path) in &paths {
        let case = Case::read(path)?;
        let difference = || Replay::first_difference(&case, Restarts::Never);
        if let Some(step) = difference() {
            println!("{} differs from the release at step {step}", path.display());
            is_exact = false;
            continue;
        }
        // One rule without the others may break an invariant, and that shows no difference.
        let run = || panic::catch_unwind(panic::AssertUnwindSafe(difference));
        let is_shown = |(change, _): &mut _| matches!(with_forced(*change, run), Ok(Some(_)));
        for (_, to) in missing.extract_if(.., is_shown) {
            fs::copy(path, to)?;
        }
    }
    println!("{} cases were replayed.", paths.len());
    for (change, _) in &missing {
        println!("No test tells the two forms of {change:?} apart.");
    }
    Ok(if is_exact && missing.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
