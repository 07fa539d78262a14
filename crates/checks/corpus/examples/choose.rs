//! Checks that today's code replays every case in one folder exactly. Then copies to a second folder
//! the shortest case that tells apart the two forms of each changed rule, and of each single branch
//! of one, unless a case there does so already.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc;
use std::{env, fs, io, panic, thread};

use tidewater_corpus::{Case, Restarts, live_changes};
use wire::{Branch, Change, Version, with_forced};

type Replay = tidewater_corpus::Replay<venues::Versioned, collateral::Collateral>;

/// Single branches are forced only on those histories of the money search that are kept, or this short.
const BYTES_TRIED_MAX: u64 = 100_000;

/// Shortest first.
fn cases_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = vec![];
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        paths.push((entry.metadata()?.len(), entry.path()));
    }
    paths.sort();
    Ok(paths.into_iter().map(|(_, path)| path).collect())
}

/// The branches that a case reaches, or the step at which it differs from the release.
fn replay(case: &Case) -> Result<BTreeSet<Branch>, usize> {
    let (sender, reached) = mpsc::channel();
    let mut seen = BTreeSet::new();
    let note = move |branch| seen.insert(branch) && sender.send(branch).is_err();
    let difference = with_forced(note, || Replay::first_difference(case, Restarts::Never));
    difference.map_or_else(|| Ok(reached.try_iter().collect()), Err)
}

fn replay_all(paths: &[PathBuf]) -> io::Result<Vec<Result<BTreeSet<Branch>, usize>>> {
    let threads = thread::available_parallelism()?.get();
    let share = |first| {
        paths
            .iter()
            .skip(first)
            .step_by(threads)
            .map(|it| Ok(replay(&Case::read(it)?)))
            .collect::<Vec<_>>()
    };
    let mut shares = thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("a case replays").into_iter()))
    });
    (0..paths.len()).filter_map(|place| shares[place % threads].next()).collect()
}

fn notices(case: &Case, forced: impl FnMut(Branch) -> bool + 'static) -> bool {
    // One rule without the others may break an invariant, and that shows no difference.
    let difference = panic::AssertUnwindSafe(|| Replay::first_difference(case, Restarts::Never));
    matches!(with_forced(forced, || panic::catch_unwind(difference)), Ok(Some(_)))
}

fn main() -> io::Result<ExitCode> {
    let folders: Vec<PathBuf> = env::args_os().skip(1).map(PathBuf::from).collect();
    let [recorded, chosen] = &folders[..] else { panic!("usage: choose RECORDED CHOSEN") };
    let name = |change: Change| chosen.join(format!("{change:?}"));
    let lacks_case = |it: &Change| it.since() == Version::CURRENT && !name(*it).exists();
    let mut missing = Vec::from_iter(live_changes().into_iter().filter(lacks_case));
    let (mut unnoticed, mut noticed) = (BTreeSet::new(), BTreeSet::new());
    let (paths, mut is_exact) = ([cases_in(chosen)?, cases_in(recorded)?].concat(), true);
    for (path, reached) in paths.iter().zip(replay_all(&paths)?) {
        let reached = reached.unwrap_or_else(|step| {
            println!("{} differs from the release at step {step}", path.display());
            is_exact = false;
            BTreeSet::new()
        });
        let case = Case::read(path)?;
        let mut is_kept = path.starts_with(chosen);
        let is_shown = |&mut change: &mut Change| {
            reached.iter().any(|it| it.0 == change) && notices(&case, move |it| it.0 == change)
        };
        for change in missing.extract_if(.., is_shown) {
            fs::copy(path, name(change))?;
            is_kept = true;
        }
        // The search's threads have no names.
        let is_of_search = path.file_stem().is_some_and(|name| name == "thread");
        let is_tried = is_kept || !is_of_search || fs::metadata(path)?.len() <= BYTES_TRIED_MAX;
        let tries = if is_tried { &reached - &noticed } else { BTreeSet::new() };
        unnoticed.extend(reached);
        for branch in tries.into_iter().filter(|&branch| notices(&case, move |it| it == branch)) {
            noticed.insert(branch);
            if !std::mem::replace(&mut is_kept, true) {
                fs::copy(path, chosen.join(path.file_name().expect("a file")))?;
            }
        }
    }
    println!(
        "{} cases were replayed, and {} branches are noticed alone.",
        paths.len(),
        noticed.len()
    );
    for (change, at) in &unnoticed - &noticed {
        println!("Forcing only the branch of {change:?} at {at} changes no case.");
    }
    for change in &missing {
        println!("No test tells the two forms of {change:?} apart.");
    }
    Ok(if is_exact && missing.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
