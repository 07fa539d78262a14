//! Every fuzz target, on its examples, on the inputs that once broke it, and on seeded mutations.

use std::fs;
use std::path::Path;

use host::Random;
use tidewater_fuzzing::{TARGETS, Target, mutate};

const MUTATIONS: u64 = 1_000;

fn check(target: &Target) {
    let examples = (target.examples)();
    examples.iter().for_each(|example| (target.run)(example));
    let found = Path::new(env!("CARGO_MANIFEST_DIR")).join("found").join(target.name);
    for file in fs::read_dir(found).into_iter().flatten() {
        (target.run)(&fs::read(file.unwrap().path()).unwrap());
    }
    for seed in 0..MUTATIONS {
        let input = mutate(&examples, &Random::from_seed(seed));
        let survived = std::panic::catch_unwind(|| (target.run)(&input)).is_ok();
        assert!(survived, "mutation {seed} broke the target `{}`", target.name);
    }
}

#[test]
fn no_mutated_input_breaks_any_decoder() {
    std::thread::scope(|scope| {
        TARGETS.iter().for_each(|target| drop(scope.spawn(|| check(target))))
    });
}
