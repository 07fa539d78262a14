//! Saved records read back exactly, and a damaged one is refused with its cause.

use tidewater_audit::saved::{self, Error, Reader, Writer};
use tidewater_audit::{Auditor, Check, Moment, Observation};
use wire::*;

use crate::story::story;
use crate::tape::Tape;
use crate::world::VENUE;

fn save(deployment: &Deployment, observations: &[Observation]) -> Vec<u8> {
    let mut writer = Writer::start(vec![], deployment).unwrap();
    observations.iter().for_each(|observation| writer.write(observation).unwrap());
    writer.finish().unwrap()
}

fn load(bytes: &[u8]) -> Result<(Deployment, Vec<Observation>), Error> {
    let (deployment, mut reader) = Reader::open(bytes)?;
    let observations = std::iter::from_fn(|| reader.read().transpose());
    Ok((deployment, observations.collect::<Result<_, _>>()?))
}

fn small() -> Vec<u8> {
    let record =
        Observation::Record { ledger: LedgerId(1), at: Moment(2), encoded: vec![3].into() };
    save(&fixtures::deployment(1), &[record])
}

#[test]
fn a_saved_record_reads_back_as_it_was_observed() {
    let (deployment, observations) = (story().deployment, story().observations());
    assert!(load(&save(&deployment, &observations)).unwrap() == (deployment, observations));
}

#[test]
fn the_format_is_pinned() {
    let bytes = small();
    assert_eq!(bytes[..20], *b"tidewater audit\n\x02\0\0\0");
    let tail: String = bytes[bytes.len() - 32..].iter().map(|byte| format!("{byte:02x}")).collect();
    assert_eq!(tail, "100000000126dd9200010002000000000000000100000003000000001cdf4421");
}

#[test]
fn every_flipped_byte_and_every_cut_is_an_error() {
    let sound = small();
    for place in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[place] ^= 0x10;
        assert!(load(&flipped).is_err(), "byte {place}");
        let code = if place < 16 { "not_a_record" } else { "record_cut_short" };
        assert_eq!(load(&sound[..place]).unwrap_err().code(), code);
    }
}

#[test]
fn another_version_and_trailing_bytes_are_named() {
    let mut newer = small();
    newer[16] = 3;
    let message = load(&newer).unwrap_err().to_string();
    assert_eq!(message, "its format is version 3, and this program reads versions 1 to 2");
    assert_eq!(load(&[small(), small()].concat()).unwrap_err().code(), "record_damaged");
}

/// The state after the first `count` records, if there is one.
fn state_after(tape: &Tape, count: usize) -> Option<Vec<u8>> {
    let mut auditor = Auditor::new(&tape.deployment);
    for (id, at, record) in &tape.records[..count] {
        auditor.observe(Observation::record(*id, *at, record));
    }
    saved::state(&auditor, &tape.deployment).unwrap()
}

pub fn resume_after(tape: &Tape, count: usize) -> tidewater_audit::Report {
    let state = state_after(tape, count).unwrap();
    let mut auditor = saved::resume(&state[..], &tape.deployment).unwrap();
    let mut rest = tape.clone();
    rest.records.drain(..count);
    rest.told.retain(|it| matches!(it, Observation::Read(_)));
    rest.observations().into_iter().for_each(|it| _ = auditor.observe(it));
    auditor.finish()
}

#[test]
fn an_audit_goes_on_from_its_state_at_any_point_and_still_checks_money() {
    let mut tape = story();
    for count in (0..120).step_by(7) {
        let report = resume_after(&tape, count);
        assert_eq!((report.violations, report.partial), (vec![], vec![]), "after {count}");
        assert_eq!(report.coverage.views, 13);
    }
    let is_payout = |event: &Event| matches!(event, Event::Payout { .. });
    let paid = tape.records.iter().position(|it| it.2.effects.events.iter().any(is_payout));
    let Some(Event::Payout { payout, .. }) = tape.events(VENUE).find(|it| is_payout(it)) else {
        unreachable!()
    };
    payout.amount = Amount::whole(100_000);
    assert!(resume_after(&tape, paid.unwrap()).counts.contains_key(&Check::UnbackedPayout));
    assert_eq!(state_after(&tape, paid.unwrap() + 1), None, "a violation is never left behind");
}

#[test]
fn a_state_is_refused_if_it_is_damaged_or_for_another_deployment() {
    let tape = story();
    let state = state_after(&tape, 40).unwrap();
    let refusal = |bytes: &[u8], deployment| saved::resume(bytes, deployment).err().unwrap().code();
    let other =
        Deployment { id: DeploymentId(tape.deployment.id.0.map(|it| !it)), ..story().deployment };
    assert_eq!(refusal(&state, &other), "not_a_state");
    assert_eq!(refusal(&small(), &tape.deployment), "not_a_state");
    assert_eq!(refusal(&state[..state.len() - 1], &tape.deployment), "record_cut_short");
}

/// Both were saved by version 0.1.0 from one cluster: the state while an order was half filled,
/// and the record once the rest had filled and its buyer had been liquidated.
#[test]
fn a_record_and_a_state_of_release_0_1_0_open() {
    let (deployment, observations) = load(include_bytes!("../fixtures/0.1.0.audit")).unwrap();
    let whole = crate::tape::audit(&deployment, observations.clone());
    assert_eq!((whole.violations, whole.coverage.fills, whole.coverage.views), (vec![], 8, 12));

    let state = include_bytes!("../fixtures/0.1.0.state");
    let mut auditor = saved::resume(&state[..], &deployment).unwrap();
    observations.into_iter().for_each(|it| _ = auditor.observe(it));
    let rest = auditor.finish();
    assert!(rest.is_whole());
    assert_eq!((rest.violations, rest.coverage.fills, rest.coverage.views), (vec![], 6, 12));
}

/// Both were saved by version 0.2.0, just after a lock.
#[test]
fn a_record_and_a_state_of_release_0_2_0_open() {
    let (deployment, observations) = load(include_bytes!("../fixtures/0.2.0.audit")).unwrap();
    let whole = crate::tape::audit(&deployment, observations);
    assert_eq!(whole.violations, []);
    assert!(whole.coverage.acknowledgements > 0 && whole.coverage.views > 0);
    let state = include_bytes!("../fixtures/0.2.0.state");
    assert_eq!(saved::resume(&state[..], &deployment).unwrap().finish().violations, []);
}

/// Version 1 kept no totals, so a later repair's statement has none of its seizures.
#[test]
fn a_state_of_version_1_does_not_count_a_seizure_from_before_the_upgrade() {
    let (deployment, observations) = load(include_bytes!("../fixtures/0.1.0.audit")).unwrap();
    let state = include_bytes!("../fixtures/0.1.0.state");
    let mut auditor = saved::resume(&state[..], &deployment).unwrap();
    observations.iter().for_each(|it| _ = auditor.observe(it.clone()));
    let state = saved::state(&auditor, &deployment).unwrap().unwrap();

    let events = observations.iter().flat_map(|it| match it {
        Observation::Record { encoded, .. } => decode::<Record>(encoded).unwrap().effects.events,
        _ => vec![],
    });
    let totals = Vec::from_iter(events.filter_map(|event| match event {
        Event::SeizureSettled { account, seizure, executed: true } => {
            Some(encode(&(account, seizure.asset, seizure.amount, Amount::ZERO)))
        }
        _ => None,
    }));
    let is_saved = |total: &Vec<u8>| state.windows(total.len()).any(|it| it == total);
    assert!(!totals.is_empty() && !totals.iter().any(is_saved));
}
