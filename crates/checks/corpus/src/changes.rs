//! Finds the changed rules that need a case.

use std::fs;
use std::path::Path;

use wire::Change;

/// The changes that the live rules ask about. Only those can be taken a version early by mistake,
/// since nobody edits the frozen venues.
pub fn live_changes() -> Vec<Change> {
    let mut source = String::new();
    read_source(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../rules"), &mut source);
    let names = Vec::from_iter(
        source.split("Change::").filter_map(|it| it.split(|c: char| !c.is_alphanumeric()).next()),
    );
    Change::ALL.iter().copied().filter(|it| names.contains(&&*format!("{it:?}"))).collect()
}

fn read_source(path: &Path, source: &mut String) {
    if path.is_dir() && !path.ends_with("tests") {
        for entry in fs::read_dir(path).expect("a folder of source") {
            read_source(&entry.expect("a folder of source").path(), source);
        }
    } else if path.extension().is_some_and(|it| it == "rs") {
        *source += &fs::read_to_string(path).expect("a source file");
    }
}
