//! Known answers for what is signed and stored, so that a format never changes by accident.

use super::*;

#[test]
fn version_1_signs_and_logs_the_bytes_that_it_always_did() {
    let found = |id| Solo::<Puppet>::found_v1(&deployment(1), id, &encode(&Puppet::default()));
    let (mut venue, mut home) = (found(VENUE), found(HOME));
    let lock = Action::Lock { asset: AssetId(0), amount: Amount::whole(5), life: Span::hours(2) };
    let signed = home.sign(&SecretKey::from_phrase("alice"), lock);
    home.submit(signed.clone()).unwrap();
    home.say(VENUE, results(0..3));
    let proofs = home.proofs_for(&venue, 0);
    round_trip(&mut venue, &mut home);
    let checkpoint = proofs[0].certificate.checkpoint.signing_bytes();
    let block = Block {
        version: home.version,
        allowance: 0,
        clock_offset: Span(0),
        downtime: Downtime::Measured,
        stamp: Stamp(1),
        height: Height(2),
        handovers: vec![],
        proofs,
        commands: vec![signed.clone()],
        attested: vec![],
    };

    assert_eq!(decode(&encode(&block)).as_ref(), Ok(&block));
    let digests = [signed.command.signing_bytes(), checkpoint, encode(&block)]
        .map(|bytes| hex::encode(&Hash::of(&[&bytes]).0[..8]));
    assert_eq!(digests.join(" "), "0fe462f3dbc1fba9 bc87d1c686fdcfab 0fb302af6697956d");
}

#[test]
fn a_state_from_a_newer_format_is_refused_by_name() {
    let mut bytes = saved(&pair().0);
    bytes[0] = 3;
    let error = tidewater_ledger::Ledger::<Puppet>::load(&mut &bytes[..]).err().unwrap();
    assert_eq!(error.to_string(), "state format 3 needs a newer Tidewater");
}

#[test]
fn a_block_or_a_checkpoint_of_a_later_version_is_refused_by_name() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    let mut block = encode(&Block::default());
    let mut checkpoint = encode(&home.certificates[0].checkpoint);
    assert_eq!(
        (&block[..10], &checkpoint[16..20]),
        (&b"\xff\xff\xff\xff\xff\xff\xff\xff\x07\0"[..], &b"\xff\xff\x02\0"[..])
    );
    (block[8], checkpoint[18]) = (8, 3);
    let refusal = decode::<Block>(&block).unwrap_err().to_string();
    assert!(refusal.ends_with("version 8 of the rules needs a newer Tidewater"));
    let refusal = decode::<Checkpoint>(&checkpoint).unwrap_err().to_string();
    assert!(refusal.ends_with("a checkpoint past version 2 needs a newer Tidewater"));
}

#[test]
fn either_end_of_a_link_goes_from_version_2_to_3_alone_and_the_link_stays_fresh() {
    for versions in [(Version::V3, Version::V2), (Version::V2, Version::V3)] {
        let (mut venue, mut home) = pair();
        (venue.version, home.version) = (Version::V2, Version::V2);
        round_trip(&mut venue, &mut home);

        (venue.version, home.version) = versions;
        venue.wait(Span::seconds(3));
        home.say(VENUE, results(0..3));
        round_trip(&mut venue, &mut home);
        assert!(bound(&venue).fresh);
        assert_eq!((venue.received(), home.received()), (&results(0..3)[..], &[][..]));
        let mut certificates = venue.certificates.iter().chain(&home.certificates);
        assert!(certificates.all(|it| it.checkpoint.version == Version::V2));
    }
}

#[test]
fn a_link_with_one_end_upgraded_is_stale_and_loses_nothing() {
    let found = |id| Solo::<Puppet>::found_v1(&deployment(1), id, &encode(&Puppet::default()));
    let (mut venue, mut home) = (found(VENUE), found(HOME));
    round_trip(&mut venue, &mut home);
    assert!(bound(&venue).fresh);

    venue.version = Version::CURRENT;
    venue.wait(Span::seconds(3));
    venue.commit(vec![], vec![]);
    home.say(VENUE, results(0..3));
    assert_refused(&venue, HOME, &home.proofs_for(&venue, 0)[0], ProofFault::OldVersion);
    assert!(!bound(&venue).fresh);

    home.version = Version::CURRENT;
    round_trip(&mut venue, &mut home);
    assert!(bound(&venue).fresh);
    assert_eq!(venue.received()[..3], results(0..3));
}

fn results(numbers: std::ops::Range<u64>) -> Vec<Message> {
    numbers
        .map(|number| Message::SeizureResult { seizure: SeizureId(number), executed: true })
        .collect()
}
