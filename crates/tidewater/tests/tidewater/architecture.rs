//! Holds the crates to the table in `ARCHITECTURE.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use serde_json::Value;

const PAGE: &str = include_str!("../../../../ARCHITECTURE.md");

struct Crate {
    manifest: String,
    /// What it needs outside its tests.
    needs: Vec<String>,
}

fn crates() -> BTreeMap<String, Crate> {
    let arguments = ["metadata", "--format-version=1", "--no-deps", "--offline"];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let name =
        |it: &Value| it["name"].as_str().unwrap().trim_start_matches("tidewater-").to_owned();
    let read = |package: &Value| {
        let needs = package["dependencies"].as_array().unwrap().iter();
        let needs = needs.filter(|it| it["kind"].is_null()).map(name).collect();
        (name(package), Crate { manifest: package["manifest_path"].to_string(), needs })
    };
    let all = metadata["packages"].as_array().unwrap().iter().map(read);
    all.filter(|(name, _)| name != "bench").collect()
}

fn reached<'a>(from: &str, crates: &'a BTreeMap<String, Crate>) -> BTreeSet<&'a str> {
    let needs = crates.get(from).into_iter().flat_map(|it| &it.needs);
    needs.flat_map(|it| reached(it, crates).into_iter().chain([it.as_str()])).collect()
}

fn quoted(cell: &str) -> impl Iterator<Item = &str> {
    cell.split('`').skip(1).step_by(2)
}

#[test]
fn every_crate_is_in_its_folder_and_knows_nothing_of_what_the_table_says() {
    let (crates, mut listed, mut folder) = (crates(), BTreeSet::new(), "");
    let section = PAGE.split("\n## ").find(|it| it.starts_with("Crates")).unwrap();
    for row in section.lines().filter(|line| line.starts_with("| ")) {
        let cells: Vec<_> = row.split('|').map(str::trim).collect();
        let unknown: Vec<_> = match cells[3] {
            "any other crate here" => crates.keys().map(String::as_str).collect(),
            names => quoted(names).collect(),
        };
        for name in quoted(cells[1]) {
            if name.ends_with('/') {
                folder = name;
                continue;
            }
            listed.insert(name);
            assert!(crates[name].manifest.contains(&format!("crates/{folder}{name}/")), "{name}");
            let known = reached(name, &crates);
            for other in &unknown {
                let exists = crates.values().any(|it| it.needs.iter().any(|it| it == other));
                assert!(exists || crates.contains_key(*other), "there is no {other}");
                assert!(!known.contains(other), "{name} depends on {other}");
            }
        }
    }
    assert!(crates.keys().eq(listed.iter().copied()), "the table lists {listed:?}");
}

#[test]
fn only_one_crate_outside_their_folder_depends_on_the_frozen_venues() {
    let crates = crates();
    let is_frozen =
        |name: &String| crates.get(name).is_some_and(|it| it.manifest.contains("crates/released/"));
    let users =
        crates.iter().filter(|(name, it)| !is_frozen(name) && it.needs.iter().any(is_frozen));
    assert_eq!(Vec::from_iter(users.map(|(name, _)| name)), ["venues"]);
}
