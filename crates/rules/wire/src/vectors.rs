//! Pins what traders sign to the vectors that are published with the docs.

use std::collections::BTreeSet;

use strum::VariantNames;

use crate::derives::*;
use crate::*;

#[derive(Deserialize)]
struct Vectors {
    vectors: Vec<Vector>,
}

#[derive(Deserialize)]
struct Vector {
    name: String,
    seed: Hash,
    command: Command,
    bytes: String,
    signature: Signature,
}

#[test]
fn every_published_vector_encodes_and_signs_as_written() {
    let text = include_str!("../../../../docs/signing-vectors.json");
    let Vectors { vectors } = serde_json::from_str(text).unwrap();
    let mut lacking = BTreeSet::from_iter(Action::VARIANTS.iter().copied());
    for Vector { name, seed, command, bytes, signature } in vectors {
        lacking.remove(<&str>::from(&command.action));
        assert_eq!(hex::encode(command.signing_bytes()), bytes, "{name}");
        let key = SecretKey::from_seed(seed.0);
        let signed = command.sign(&key);
        assert_eq!(signed.signature, signature, "{name}");
        assert!(Verified::check(signed).is_ok(), "{name}");
    }
    assert_eq!(
        lacking,
        ["Operate", "Propose"].into(),
        "every action but the operators' has a vector"
    );
}
