//! Whatever could do harm after a restore names the timeline before it.

use tidewater_client::{Error, Options};
use tokio::time::sleep;
use wire::*;

use crate::scripted::*;

const PAYMENT: Action = Action::FundPool { asset: AssetId(0), amount: Amount(1) };

#[tokio::test(start_paused = true)]
async fn request_ids_end_as_the_shared_cases_say() {
    let table = include_str!("../../../../../docs/timeline-cases.json");
    let table: serde_json::Value = serde_json::from_str(table).unwrap();
    for case in table["cases"].as_array().unwrap() {
        let replicas = Scripted::start().await;
        replicas.script().active_version = case["version"].as_u64().map(|it| it as u16);
        replicas.script().skipped_terms = case["term"].as_u64().unwrap() - 1;
        replicas.script().restored_at = case["restored_at"].as_u64().map(Stamp);
        let action = table["actions"][case["action"].as_str().unwrap()].clone();
        let action = serde_json::from_value(action).unwrap();
        replicas.connect(Options::default()).execute(&trader(), action).await.unwrap();
        let id = replicas.script().copies[0].command.request.to_string();
        match case["ending"].as_str() {
            Some(ending) => assert!(id.ends_with(ending), "{id} in {case}"),
            None => assert!(!id.contains("73617665643a") && !id.contains("7465726d"), "{case}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_costs_one_unknown_outcome_or_none_after_a_pause_or_a_new_connection() {
    let replicas = Scripted::start().await;
    replicas.script().active_version = Some(7);
    let (venue, key) = (replicas.connect(Options::default()), trader());
    let names_term = async |term| {
        let request = venue.sign(&key, PAYMENT).await.unwrap().command.request;
        !request.misses_timeline(Some(Stamp(1)), &(term..=term))
    };
    assert!(names_term(1).await);

    replicas.script().skipped_terms = 2_000_000;
    replicas.script().refusals = vec![Refusal::OutcomeForgotten];
    assert!(matches!(venue.execute(&key, PAYMENT).await, Err(Error::Unknown { .. })));
    assert!(names_term(2_000_001).await);

    replicas.script().skipped_terms = 4_000_000;
    sleep(2_100 * MS).await;
    assert!(names_term(4_000_001).await);

    replicas.script().skipped_terms = 6_000_000;
    replicas.kill(0);
    replicas.elect(1);
    sleep(10 * MS).await;
    assert!(names_term(6_000_002).await);
}

#[tokio::test(start_paused = true)]
async fn a_saved_command_names_a_term_only_after_a_restore() {
    for restored_at in [None, Some(Stamp(9))] {
        let replicas = Scripted::start().await;
        replicas.script().active_version = Some(7);
        replicas.script().restored_at = restored_at;
        let venue = replicas.connect(Options::default());
        let saved = venue.draft_saved(Key::FUND, PAYMENT, Span::hours(1)).await.unwrap().request;
        assert_eq!(
            [saved.is_saved_by_term(), saved.misses_restore(None)],
            [restored_at.is_some(); 2]
        );
    }
}
