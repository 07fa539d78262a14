//! `docs/state-vectors.json`, which other verifiers are tested against.
//!
//! A state's `rest` changes with the venue's layout, so the file is checked, and not made again.

use serde_json::{Value, json};
use tidewater_backing::Statement;
use wire::stream::Selection;
use wire::*;

use crate::forgeries::forged_in_the_dark;
use crate::honest::{
    with_a_lien_in_overtime, with_a_retired_ledger_left_behind, with_a_retired_pool,
};
use crate::planted::{ONE_UNIT_MORE, Planted, with_released_liens};
use crate::world::{VENUE, World, attest, deployment, forms, trader};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/state-vectors.json");

fn outcome(bytes: &[u8], deployment: &Deployment) -> Value {
    let Ok(report) = Statement::from_bytes(bytes).and_then(|it| it.verify(deployment)) else {
        return Value::Null;
    };
    let mut report = json!(report);
    // Their wording is no part of the format.
    ["problems", "does_not_prove"]
        .into_iter()
        .for_each(|text| drop(report.as_object_mut().unwrap().remove(text)));
    report
}

#[test]
fn each_published_statement_has_its_published_report() {
    let vectors: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    let deployment = Deployment::from_toml(vectors["deployment"].as_str().unwrap()).unwrap();
    let statements = vectors["statements"].as_array().unwrap();
    for vector in statements {
        let bytes = hex::decode(vector["bytes"].as_str().unwrap()).unwrap();
        assert_eq!(outcome(&bytes, &deployment), vector["report"], "{}", vector["name"]);
    }
    assert_eq!(statements.len(), 18);
}

#[test]
#[ignore = "it writes the vectors, for a new version of the format"]
fn write_the_vectors() {
    let [short, account, full] = forms().map(<World>::busy);
    let mut world: World = World::traded();
    (2..40).for_each(|number| _ = world.lock(0, &trader(number), 100, crate::world::LIFE));
    (0..11).for_each(|_| {
        world.pass(Span::seconds(1));
        world.settle()
    });
    let (present, absent) = (trader(1).public(), trader(99).public());
    let [present, absent] = [present, absent].map(|it| world.statement_now(Selection::Owner(it)));

    let mut world: World = World::traded();
    world.venue.operate(Operation::SuspendLink { peer: LedgerId(2) });
    let frozen = world.statement_now(Selection::None);
    let mut operators = fixtures::key_set("operator", LedgerId(2));
    operators.0[1] = fixtures::key("new operator", LedgerId(2), 1).public();
    let newcomer = fixtures::key("new operator", LedgerId(2), 1);
    let signed =
        world.homes[1].solo.sign_operation(Operation::SetOperators { operators }).cosign(&newcomer);
    world.homes[1].commit(vec![], vec![signed]).receipts.remove(0).outcome.unwrap();
    world.repair(1, 5);
    world.settle();
    world.homes[1].rotate("later");
    world.settle();
    let repaired = world.statement_now(Selection::All);
    let (mut retired, mut unsigned) = (repaired.clone(), full.clone());
    let certified = &mut retired.venue.certified;
    certified.lineage.handovers.clear();
    certified.attestations = attest(&certified.state, |seat| fixtures::key("link", VENUE, seat));
    unsigned.venue.certified.state.block.number += 1;

    let dark =
        |ledger, seconds| forged_in_the_dark(ledger, Span::seconds(seconds), Selection::None).0;
    let down = |records| {
        let mut statement = with_a_retired_pool().statement_now(records);
        statement.homes[1] = None;
        statement
    };
    let statements = [
        ("short, with messages in flight", short),
        ("an account, with messages in flight", account),
        ("full, with messages in flight", full),
        ("an account among forty, after funding", present),
        ("an account that does not exist", absent),
        ("a frozen link", frozen),
        ("after new operators, a repair and a rotation", repaired),
        ("one millionth too much", World::<Planted<ONE_UNIT_MORE>>::busy(Selection::All)),
        ("signed with retired keys", retired),
        ("changed after it was signed", unsigned),
        (
            "released liens, and a venue's state with a later date",
            with_released_liens(Selection::All),
        ),
        (
            "a retired ledger that has the venue's old keys",
            with_a_retired_ledger_left_behind().statement_now(Selection::None),
        ),
        ("the venue's keys, retired a second ago in the dark", dark(VENUE, 1)),
        ("the venue's keys, retired three seconds ago in the dark", dark(VENUE, 3)),
        ("a collateral ledger's keys, retired three seconds ago in the dark", dark(LedgerId(1), 3)),
        ("short, without a retired ledger whose pool is needed", down(Selection::None)),
        ("full, without a retired ledger whose pool is needed", down(Selection::All)),
        ("full, with a debtor's lien in overtime", with_a_lien_in_overtime()),
    ];
    let lines = statements.map(|(name, statement)| {
        let bytes = statement.to_bytes();
        json!({ "name": name, "report": outcome(&bytes, &deployment()), "bytes": hex::encode(bytes) }).to_string()
    });
    let (deployment, lines) = (json!(deployment().to_toml()), lines.join(",\n"));
    std::fs::write(
        PATH,
        format!("{{\"deployment\": {deployment},\n\"statements\": [\n{lines}\n]}}\n"),
    )
    .unwrap();
}
