//! Saved commands in random histories, with rivals for one id, full slots, restarts and restores.

use std::collections::{BTreeMap, BTreeSet};

use fixtures::{Follower, Solo, key};
use ledger::CheckedBlock;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_collateral::Collateral;
use wire::*;

use crate::world::*;

const SEEDS: u64 = 12;
const STEPS: usize = 400;
const LIVES: [Span; 4] = [Span::seconds(2), DEADLINE_MAX, HOUR, SAVED_DEADLINE_MAX];

struct History {
    home: Solo<Collateral>,
    follower: Follower<Collateral>,
    backups: Vec<Solo<Collateral>>,
    signers: [SecretKey; 2],
    random: ChaCha8Rng,
    saved: Vec<Signed>,
    /// The command that each id was spent on, and its receipt, even if a restore has lost that block.
    ran: BTreeMap<RequestId, (Hash, Receipt)>,
    answers: BTreeSet<&'static str>,
}

impl History {
    fn new(seed: u64) -> Self {
        let World { mut home, alice, .. } = World::new();
        home.run(&key("issuer", HOME, 0), mint(alice.public(), usd(1_000_000))).unwrap();
        Self {
            follower: Follower::of(&home.ledger),
            backups: vec![home.clone()],
            home,
            signers: [alice, SecretKey::from_phrase("bob")],
            random: ChaCha8Rng::seed_from_u64(seed),
            saved: vec![],
            ran: BTreeMap::new(),
            answers: BTreeSet::new(),
        }
    }

    fn step(&mut self) {
        self.home.wait(Span::millis(self.random.random_range(1..2_000)));
        match self.random.random_range(0..100) {
            0..2 => self.restore(),
            2..5 => self.backups.push(self.home.clone()),
            5..8 => self.follower.restart(&self.home.ledger),
            8..11 => self.home.wait(*LIVES.choose(&mut self.random).unwrap()),
            11..14 => {
                let burst = Vec::from_iter((0..40).map(|_| self.save(SAVED_DEADLINE_MAX)));
                self.submit(burst);
            }
            14..40 => {
                let life = *LIVES.choose(&mut self.random).unwrap();
                self.save(life);
            }
            _ => {
                let reach = *[4, 50, usize::MAX].choose(&mut self.random).unwrap();
                let latest = &self.saved[self.saved.len().saturating_sub(reach)..];
                let chosen = (0..4).filter_map(|_| latest.choose(&mut self.random).cloned());
                let chosen = chosen.collect();
                self.submit(chosen);
            }
        }
    }

    /// A payment from one signer to the other, and sometimes a rival that would take it back.
    fn save(&mut self, life: Span) -> Signed {
        let from = usize::from(self.random.random_ratio(1, 4));
        let (signer, to) = (&self.signers[from], self.signers[1 - from].public());
        let payment = |whole| Action::Transfer { asset: USD, to, amount: usd(whole) };
        let signed = self.home.save(signer, payment(20), life);
        self.saved.push(signed.clone());
        if self.random.random_ratio(1, 4) {
            self.saved.push(Command { action: payment(10), ..signed.command.clone() }.sign(signer));
        }
        signed
    }

    fn restore(&mut self) {
        self.home.restore(self.backups.choose(&mut self.random).unwrap());
        self.home.commit(vec![], vec![]);
        self.home.wait(Span(2 * DEADLINE_MAX.0));
        self.home.operate(self.home.plan_reopening(&[LedgerId::VENUE])).unwrap();
        self.follower = Follower::of(&self.home.ledger);
    }

    fn submit(&mut self, commands: Vec<Signed>) {
        let block = self.home.block(vec![], commands.clone());
        let checked = CheckedBlock::check(block.clone(), self.home.ledger.links());
        let effects = self.home.commit_block(block.clone());
        for (Signed { command, .. }, receipt) in commands.iter().zip(&effects.receipts) {
            self.judge(command, receipt);
        }
        let BlockInfo { number, term, .. } = self.home.now;
        let record = Record { number, term, block, effects };
        self.follower.follow_checked(&record, &checked, &self.home.ledger);
    }

    fn judge(&mut self, command: &Command, receipt: &Receipt) {
        let (digest, answer) = (command.id().digest, code(receipt.outcome.clone()));
        self.answers.insert(answer);
        match answer {
            "outcome_forgotten" => {}
            "deadline_passed" | "deadline_too_far" | "request_reused" => {
                let has_run = self.ran.get(&command.request).is_some_and(|it| it.0 == digest);
                assert!(!has_run, "{answer} for a command that ran");
            }
            _ => {
                let first = self.ran.entry(command.request).or_insert((digest, receipt.clone()));
                assert_eq!(*first, (digest, receipt.clone()), "one id ran twice");
            }
        }
    }
}

#[test]
fn an_id_is_spent_once_and_a_command_that_ran_is_never_said_not_to_have() {
    let mut answers = BTreeSet::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut history = History::new(seed);
        (0..STEPS).for_each(|_| history.step());
        answers.extend(history.answers);
    }
    let expected =
        ["ok", "deadline_passed", "deadline_too_far", "outcome_forgotten", "request_reused"];
    assert!(answers.is_superset(&expected.into()), "{answers:?}");
}
