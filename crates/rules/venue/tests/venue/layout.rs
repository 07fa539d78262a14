//! The state's layout imports no rule.

use std::fs;

#[test]
fn the_state_names_nothing_outside_itself_but_arithmetic() {
    let mut outside = vec![];
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/state")).unwrap() {
        let source = fs::read_to_string(entry.unwrap().path()).unwrap();
        let code = source.lines().filter(|line| !line.trim_start().starts_with("//"));
        let reaches_out = |line: &&str| {
            line.replace("crate::math::", "").contains("crate::") || line.contains("super::super")
        };
        outside.extend(code.filter(reaches_out).map(str::to_owned));
    }
    assert_eq!(outside, [""; 0]);
}
