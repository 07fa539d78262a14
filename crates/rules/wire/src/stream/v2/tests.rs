//! Compares today's declarations with those of Tidewater 0.2.0, which `released.txt` pins.

use std::fs;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::layouts::{Layout, Layouts};
use crate::stream::{Call, Dialect, Response};
use crate::*;

/// Enough for a new refusal to turn up many times in its rarest place: the result of an order, in a
/// preview.
const EXAMPLES: usize = 20_000;

fn released() -> Layouts {
    Layouts::parse(include_str!("released.txt"))
}

/// The files at the top of this crate, joined, without their headers.
fn todays_source() -> String {
    let entries = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap();
    let files = entries.map(|it| it.unwrap().path()).filter(|it| it.is_file());
    files.map(|it| fs::read_to_string(it).unwrap().replace("//!", "//")).collect()
}

/// Today's layouts, without the variants that no answer can hold.
fn todays_answers() -> Layouts {
    let mut today = Layouts::parse(&todays_source());
    // Only `Mandates` lists commands, and only `Unacknowledged` lists messages.
    for (name, listed) in [
        ("Action", &["Operate", "Propose"][..]),
        ("Operation", &["ReplaceReplica", "SetOperators", "RepairLink"]),
        ("Message", &["Locked", "Payout"]),
    ] {
        let Some(Layout::Enum(variants)) = today.0.get_mut(name) else { panic!("{name} is gone") };
        variants.retain(|it| listed.contains(&&*it.name));
    }
    today
}

#[test]
fn released_types_have_only_gained_variants_at_their_ends() {
    let today = Layouts::parse(&todays_source());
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

/// JSON is not translated. Python's models in 0.2.0 pass over new fields, events and codes, but they
/// list the values of these.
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
        let call = released.example("Call", random);
        assert_eq!(encode(&decode::<Call>(&call).unwrap()), call);
        let bytes = released.example("Response", random);
        let response = Response::read(&bytes).unwrap();
        assert_eq!(Dialect::V2.encode(response.clone()), bytes, "{response:?}");
    }
}

#[test]
fn a_released_client_decodes_whatever_today_can_answer() {
    let (today, released) = (todays_answers(), released());
    let (random, at) = (&mut ChaCha8Rng::seed_from_u64(1), BlockInfo::default());
    for _ in 0..EXAMPLES {
        let mut example = |name| today.example(name, random);
        for mut response in [
            decode(&example("Response")).unwrap(),
            Response::Receipt(decode(&example("Receipt")).unwrap()),
            Response::View { at, view: decode(&example("View")).unwrap() },
            Response::View { at, view: View::Preview(decode(&example("Preview")).unwrap()) },
            Response::Update { sequence: 1, at, events: vec![decode(&example("Event")).unwrap()] },
        ] {
            if let Response::Update { events, .. } = &mut response {
                events.retain(|event| event.topics().next().is_some());
            }
            if let Err(why) = released.check("Response", &Dialect::V2.encode(response.clone())) {
                panic!("in 0.2.0, {why}; translate it in `stream/v2.rs`: {response:?}");
            }
        }
    }
}

#[test]
fn the_released_decoder_refuses_what_it_does_not_know() {
    let refused = |number| released().check("Response", &[9, number]);
    assert_eq!(refused(3), Ok(()));
    let lacking = format!("`Refusal` has no variant {}", super::REFUSALS);
    assert_eq!(refused(super::REFUSALS), Err(lacking));
}

#[test]
fn a_released_ledger_decodes_a_refused_release_whatever_the_refusal_was() {
    let (today, released) = (todays_answers(), released());
    let (random, lien) = (&mut ChaCha8Rng::seed_from_u64(1), "1-1".parse().unwrap());
    for _ in 0..EXAMPLES {
        let refusal = Dialect::V2.refusal(decode(&today.example("Refusal", random)).unwrap());
        let message = Message::ReleaseRefused { lien, owner: Key::FUND, refusal };
        assert_eq!(released.check("Message", &encode(&message)), Ok(()), "{message:?}");
    }
}
