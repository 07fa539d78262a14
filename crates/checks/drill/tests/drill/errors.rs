//! Every error names its key and its line.

use tidewater_drill::scenario::Source;

use crate::{HEAD, event, read};

#[track_caller]
fn refused(more: &str, start: &str) {
    let error = read(more).expect_err(more).to_string();
    assert!(error.starts_with(start), "{error}");
}

#[test]
fn an_unknown_key_is_named_wherever_it_is() {
    refused(
        "trader = 5",
        "line 7: population.trader is an unknown key; the keys here are traders,",
    );
    refused("[trafic]", "line 7: trafic is an unknown key");
    refused(
        "[traffic]\norder_mix = { limit = 1, amend = 2 }",
        "line 8: traffic.order_mix.amend is an",
    );
    refused("[expect]\n\nproof_p95 = \"1s\"", "line 9: expect.proof_p95 is an unknown key");
    let misplaced =
        event("at = '1s'; kind = 'pause'; ledger = 'ferrow'; replicas = 'all'; disk = 'old'");
    refused(&misplaced, "line 12: event.disk is an unknown key");
}

#[test]
fn a_misspelt_key_is_blamed_rather_than_the_one_that_it_leaves_missing() {
    refused(
        &event("at = '1s'; kind = 'breach'; acounts = 5"),
        "line 10: event.acounts is an unknown",
    );
    refused(&event("at = '1s'; kind = 'breach'"), "line 7: event.accounts is missing");
    refused(&event("kind = 'breach'; accounts = 5"), "line 7: event.at is missing");
    assert_eq!(Source::new("").read().unwrap_err().to_string(), "line 1: duration is missing");
}

#[test]
fn a_value_out_of_range_is_named_with_the_range() {
    refused("long_share = 1.5", "line 7: population.long_share must be from 0 to 1, not 1.5");
    refused("long_share = 1", "line 7: population.long_share must be above 0 and below 1");
    refused("size_skew = nan", "line 7: population.size_skew must be from 0 to 10, not NaN");
    refused(
        "leverage = [5.0, 1.0]",
        "line 7: population.leverage must be two values, the lower first",
    );
    refused("leverage = [1, 11]", "line 7: population.leverage must be from 0 to 10, not 11");
    refused("ledger_share = [1, 2]", "line 7: population.ledger_share must be 3 weights");
    refused(
        "lien_life = [\"1m\", \"2h\"]",
        "line 7: population.lien_life must start at 25m or more",
    );
    refused("[traffic]\norders_per_s = -1", "line 8: traffic.orders_per_s must be from 0 to");
    refused("[traffic]\nlien_mix = { lock = 0 }", "line 8: traffic.lien_mix must have a weight");
    refused("[relays]\nhonest = -1", "line 8: relays.honest is wrong");
    refused(
        "[relays]\nhostile = [\"rude\"]",
        "line 8: relays.hostile is wrong: unknown variant `rude`",
    );
    refused("[network]\nrtt = 40", "line 8: network.rtt is wrong");
    refused("[protocol]\nseizure_window = \"1s\"", "line 8: protocol.seizure_window is wrong");
    refused(
        "[expect]\norder_p99 = \"soon\"",
        "line 8: expect.order_p99 must be a duration such as",
    );
    let crowded = Source::new(HEAD.replace("4_000", "16_001")).read().unwrap_err();
    assert_eq!(
        crowded.to_string(),
        "line 5: population.positions must be at most traders × markets"
    );
}

#[test]
fn an_event_that_cannot_be_staged_is_refused_before_anything_runs() {
    let cases = [
        ("at = '60s'; kind = 'relay_stop'", "line 8: event.at must be before the drill ends at 1m"),
        (
            "at = '1s'; kind = 'earthquake'",
            "line 9: event.kind is wrong: unknown variant `earthquake`",
        ),
        (
            "at = '1s'; kind = 'stall'; ledger = 'ledger4'",
            "line 10: event.ledger must be one of tidewater,",
        ),
        ("at = '1s'; kind = 'kill'; replicas = 'followers:5'", "line 10: event.replicas must be"),
        ("at = '1s'; kind = 'kill'; replicas = 'observers:3'", "line 10: event.replicas must be"),
        (
            "at = '1s'; kind = 'kill'; replicas = 'feed_servers:1'; ledger = 'ferrow'",
            "line 10: event.replicas can name feed servers only at the venue",
        ),
        (
            "at = '1s'; kind = 'partition'; replicas = 'observers:1'; ledger = 'ferrow'",
            "line 10: event.replicas must name voters",
        ),
        ("at = '1s'; kind = 'price_move'; percent = -100", "line 10: event.percent must be from"),
        (
            "at = '1s'; kind = 'price_move'; only = '9-17'",
            "line 10: event.only must be a range of markets",
        ),
        (
            "at = '1s'; kind = 'backlog'; proofs = 9",
            "line 8: event.at must fall within a relay_stop or a",
        ),
        (
            "at = '1s'; kind = 'breach'; expiring_in = '35s'",
            "line 10: event.expiring_in must be more than 30m",
        ),
    ];
    cases.into_iter().for_each(|(keys, start)| refused(&event(keys), start));
}

#[test]
fn text_that_is_not_toml_is_quoted() {
    refused("markets = 8", "line 7: \"markets = 8\" is not TOML: duplicate key");
    refused("size_skew = 0,6", "line 7: \"size_skew = 0,6\" is not TOML");
}
