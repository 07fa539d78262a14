//! Known answers for what is signed and stored, so that a format never changes by accident.

use super::*;

#[test]
fn signed_and_stored_bytes_are_pinned() {
    let (mut venue, mut home) = pair();
    let lock = Action::Lock { asset: AssetId(0), amount: Amount::whole(5), life: Span::hours(2) };
    let signed = home.sign(&SecretKey::from_phrase("alice"), lock);
    home.submit(signed.clone()).unwrap();
    home.say(VENUE, notes(0..3));
    let proofs = home.proofs_for(&venue, 0);
    round_trip(&mut venue, &mut home);
    let checkpoint = proofs[0].certificate.checkpoint.signing_bytes();
    let block = Block {
        stamp: Stamp(1),
        height: Height(2),
        handovers: vec![],
        proofs,
        commands: vec![signed.clone()],
    };

    let digests =
        [signed.command.signing_bytes(), checkpoint, encode(&block), saved(&home), saved(&venue)]
            .map(|bytes| hex::encode(&Hash::of(&[&bytes]).0[..8]));
    assert_eq!(
        digests.join(" "),
        "0fe462f3dbc1fba9 bc87d1c686fdcfab 0fb302af6697956d a7bffb58a4bab022 b7e3ddc342bac504"
    );
}

#[test]
fn a_state_from_a_newer_format_is_refused_by_name() {
    let mut bytes = saved(&pair().0);
    bytes[0] = 2;
    let error = tidewater_ledger::Ledger::<Puppet>::load(&mut &bytes[..]).err().unwrap();
    assert_eq!(error.to_string(), "state format 2 needs a newer Tidewater");
}
