//! The crate's modules import each other in one direction only, as the table in `lib.rs` lists them.

use std::fs;
use std::path::Path;

fn source_of(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| source_of(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap(),
    }
}

#[test]
fn no_module_imports_a_later_one() {
    let rows = include_str!("../../src/lib.rs").lines().filter_map(|it| it.split('|').nth(1));
    let order = Vec::from_iter(rows.flat_map(|it| it.split('`').skip(1).step_by(2)).chain(["lib"]));
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        let place = order.iter().position(|it| *it == module);
        let later = &order[1 + place.unwrap_or_else(|| panic!("the table lacks {module}"))..];
        let source = source_of(&path);
        let code = String::from_iter(source.lines().filter(|it| !it.trim().starts_with("//")));
        let paths = code.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
            Some(group) => group.split(';').next().unwrap().split(',').collect(),
            None => vec![rest],
        });
        for name in paths.filter_map(|it| it.trim().split([':', ';', '}']).next()) {
            assert!(!later.contains(&name), "{module} imports {name}");
        }
    }
}
