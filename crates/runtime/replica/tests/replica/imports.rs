//! The crate's modules import each other in one direction only.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// Any module may import these, and they import only each other.
const SHARED: &[&str] = &[
    "anchor",
    "config",
    "connection",
    "error",
    "fingerprint",
    "limits",
    "metrics",
    "payments",
    "pulls",
    "reports",
];

/// Each other module, and all else that it may import. It must come after those.
const STAGES: &[(&str, &[&str])] = &[
    ("execute", &[]),
    ("stamps", &["execute"]),
    ("node", &["execute", "stamps"]),
    ("peers", &["node"]),
    ("readers", &["node", "peers"]),
    ("records", &["execute", "peers"]),
    ("attest", &["node", "peers"]),
    ("backfill", &["node", "peers"]),
    ("lead", &["execute", "node", "peers", "attest"]),
    ("sign", &["execute", "node", "peers", "lead"]),
    ("notices", &["node", "peers"]),
    ("monitor", &["execute", "node"]),
    ("serve", &["execute", "node", "peers", "readers", "records", "lead", "sign", "notices"]),
    ("standby", &["execute", "monitor"]),
    ("observer", &["execute", "records", "monitor", "serve", "standby"]),
    ("feed_server", &["monitor", "serve", "standby"]),
    (
        "routes",
        &["execute", "node", "peers", "readers", "attest", "backfill", "lead", "sign", "serve"],
    ),
];

/// These put the others together, and nothing imports them.
const TOP: &[&str] = &["run", "lib"];

fn source_of(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| source_of(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap(),
    }
}

/// The modules that `source` names in paths from the crate's root.
fn imports(source: &str) -> BTreeSet<&str> {
    let paths = source.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(group) => group.split(';').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    let names = paths.filter_map(|path| path.trim().split(|c| !is_in_name(c)).next());
    names.filter(|name| name.starts_with(char::is_lowercase)).collect()
}

fn is_in_name(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

#[test]
fn imports_are_found_in_paths_and_groups() {
    let source = "use crate::a::B;\nuse crate::{Config, c, d::E};\nlet _ = crate::f::g();";
    assert_eq!(Vec::from_iter(imports(source)), ["a", "c", "d", "f"]);
}

#[test]
fn the_stages_form_no_circle() {
    for (place, (stage, allowed)) in STAGES.iter().enumerate() {
        let is_earlier = |name: &&str| STAGES[..place].iter().any(|(earlier, _)| earlier == name);
        assert!(allowed.iter().all(is_earlier), "{stage} may import a later stage");
    }
}

#[test]
fn each_module_imports_only_what_it_may() {
    let mut forbidden = vec![];
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        let allowed = match STAGES.iter().find(|(stage, _)| *stage == module) {
            Some((_, allowed)) => *allowed,
            None if SHARED.contains(&module) => &[],
            None if TOP.contains(&module) => continue,
            None => panic!("{module} has no place in this file's tables"),
        };
        let may_import = |it: &&str| *it == module || SHARED.contains(it) || allowed.contains(it);
        let source = source_of(&path);
        let others = imports(&source).into_iter().filter(|it| !may_import(it));
        forbidden.extend(others.map(|other| format!("{module} imports {other}")));
    }
    assert_eq!(forbidden, [""; 0]);
}
