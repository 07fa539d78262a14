//! Compares today's declarations with those of the previous release, which `0.5.0.txt` pins.

mod layouts;

use std::fs;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::layouts::{Layout, Layouts};
use crate::stream::{Call, Response};
use crate::*;

/// Enough for a refusal to turn up many times in its rarest place: the result of an order, in a
/// preview.
const EXAMPLES: usize = 20_000;

fn released() -> Layouts {
    Layouts::parse(include_str!("0.5.0.txt"))
}

/// The files at the top of this crate and in two of its folders, joined, without their headers.
fn todays_source() -> String {
    let read = |folder| fs::read_dir(format!("{}/{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let entries = ["src", "src/answer", "src/stream"].into_iter().flat_map(read);
    let files = entries.map(|it| it.unwrap().path()).filter(|it| it.is_file());
    files.map(|it| fs::read_to_string(it).unwrap().replace("//!", "//")).collect()
}

#[test]
fn released_types_have_only_gained_variants_at_their_ends() {
    // A lien's end has an encoding of its own, which `overtime.rs` tests.
    let source = todays_source()
        .replace("pub end: Option<Height>", "#[borsh(skip)] pub end: Option<Height>");
    let today = Layouts::parse(&source);
    for (name, released) in &released().0 {
        match (released, &today.0[name]) {
            (Layout::Enum(old), Layout::Enum(new)) => {
                assert!(new.len() >= old.len(), "{name} has lost a variant");
                old.iter().zip(new).for_each(|(old, new)| assert_eq!(new, old, "in {name}"));
            }
            (old, new) => assert_eq!(new, old, "{name} has changed; see `stream/added.rs`"),
        }
    }
}

/// The released Python models pass over new fields, events and codes, but they list the values of these.
#[test]
fn the_enums_that_released_python_models_list_have_not_grown() {
    let (today, released) = (Layouts::parse(&todays_source()), released());
    for name in ["Side", "Stage", "Trigger", "InstructionResult"] {
        assert_eq!(today.0[name], released.0[name]);
    }
}

#[test]
fn each_field_that_released_layouts_leave_out_is_listed_as_added() {
    let (list, _) = include_str!("../added.rs").split_once("trait Extended").unwrap();
    for field in released().skipped_in(&todays_source()) {
        assert!(list.contains(&format!(".{field})")), "list `{field}` in `stream/added.rs`");
    }
}

#[test]
fn released_calls_and_answers_are_read_and_written_unchanged() {
    let (released, random) = (released(), &mut ChaCha8Rng::seed_from_u64(1));
    for _ in 0..EXAMPLES {
        // The declarations allow an `ActFor` within another, and the decoder does not.
        let assert_nested = |why: &dyn ToString| assert!(why.to_string().contains("act_for"));
        let call = released.example("Call", random);
        match decode::<Call>(&call) {
            Ok(read) => assert_eq!(encode(&read), call),
            Err(why) => assert_nested(&why),
        }
        let bytes = released.example("Response", random);
        match Response::read(&bytes) {
            Ok(read) => assert_eq!(read.clone().into_bytes(), bytes, "{read:?}"),
            Err(why) => assert_nested(&why),
        }
    }
}

#[test]
fn a_refused_release_holds_only_a_refusal_that_every_ledger_decodes() {
    let (today, random) = (Layouts::parse(&todays_source()), &mut ChaCha8Rng::seed_from_u64(1));
    let Layout::Enum(variants) = &today.0["Refusal"] else { panic!("a refusal is an enum") };
    let first_of_version_4 = variants.iter().position(|it| it.name == "NotActivated").unwrap();
    for _ in 0..EXAMPLES {
        let bytes = today.example("Refusal", random);
        let refusal: Refusal = decode(&bytes).unwrap();
        let sent = refusal.clone().for_link();
        assert!(usize::from(encode(&sent)[0]) < first_of_version_4, "{refusal:?}");
        assert_eq!(sent == refusal, usize::from(bytes[0]) < first_of_version_4, "{refusal:?}");
        assert_eq!(sent.is_retryable(), refusal.is_retryable());
    }
}
