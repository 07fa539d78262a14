//! Saved records read back exactly, and a damaged one is refused with its cause.

use tidewater_audit::saved::{Error, Reader, Writer};
use tidewater_audit::{Moment, Observation};
use wire::*;

use crate::story::story;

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
    save(&ledger::testing::deployment(1), &[record])
}

#[test]
fn a_saved_record_reads_back_as_it_was_observed() {
    let (deployment, observations) = (story().deployment, story().observations());
    assert!(load(&save(&deployment, &observations)).unwrap() == (deployment, observations));
}

#[test]
fn the_format_is_pinned() {
    let bytes = small();
    assert_eq!(bytes[..20], *b"tidewater audit\n\x01\0\0\0");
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
    newer[16] = 2;
    let message = load(&newer).unwrap_err().to_string();
    assert_eq!(message, "its format is version 2, and this program reads version 1");
    assert_eq!(load(&[small(), small()].concat()).unwrap_err().code(), "record_damaged");
}
