//! What clients, gateways and a leader can do by lying about who sent a command.

use std::io;

use consensus::{Consensus, Cuts, Entry, Saved, StateMachine};
use futures::future::{BoxFuture, join_all};
use host::simulated::World;
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::group::Group;
use crate::links::{pair, proofs};
use crate::notebook::{RECEIVED, add, counter, send_urgent};
use crate::{HOME, VENUE, alice, pass, until};

pub const RECHECKS: &str = "signature_rechecks_total";
pub const FORGED: &str = "forged_commands_total";
const BAD_SIGNATURE: Signature = Signature([1; 64]);

/// A venue that has run one command of Alice's. Her counter is at 1.
async fn group_that_knows_alice() -> Group {
    after_alices_first_command(VENUE).await
}

async fn after_alices_first_command(ledger: LedgerId) -> Group {
    let group = Group::start(&World::new(1), ledger, Default::default()).await;
    group.run(&alice(), add(alice().public(), 1)).await;
    pass(500).await;
    group
}

/// Alice's command that adds `amount` to her counter.
async fn adding(group: &Group, amount: u64) -> Signed {
    group.sign(&alice(), add(alice().public(), amount)).await
}

pub fn badly_signed(signed: Signed) -> Signed {
    Signed { signature: BAD_SIGNATURE, ..signed }
}

pub async fn metrics(group: &Group, seats: &[usize], name: &str) -> Vec<u64> {
    join_all(seats.iter().map(async |seat| group.metric(*seat, name).await as u64)).await
}

async fn assert_counters(group: &Group, seats: &[usize], totals: &[u64]) {
    let read =
        async |seat: &usize| group.read(*seat, alice().public(), Consistency::Committed).await;
    let expected = Vec::from_iter(totals.iter().map(|total| Ok(counter(*total))));
    assert_eq!(join_all(seats.iter().map(read)).await, expected);
}

/// A leader that logs whatever it likes, with the key and the disk of a real replica.
pub struct Liar {
    consensus: Consensus,
    notes: tokio::sync::mpsc::Receiver<consensus::Note>,
    pub seat: usize,
    pub honest: [usize; 4],
    /// Where the last honest leader left off.
    pub last: BlockInfo,
}

pub struct NoState;

impl StateMachine for NoState {
    fn apply(&mut self, _: Vec<Entry>) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn restore(&mut self, _: Saved, _: Cuts) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }
}

impl Liar {
    /// Takes the leader's seat.
    pub async fn take_over(group: &mut Group) -> Self {
        let [seat, honest @ ..] = group.ranks().await;
        group.seats[seat].kill();
        let (host, config) = (group.seats[seat].machine.start(), &group.seats[seat].config);
        let started = Consensus::start(host, config.for_consensus().unwrap(), NoState).await;
        let (consensus, notes) = started.unwrap();
        consensus.status().wait_for(|status| status.is_sound()).await.unwrap();
        pass(1_000).await;
        if consensus.status().borrow().leading.is_none() {
            group.operate(Operation::HandOver { to: ReplicaId(seat as u8) }).await.unwrap();
        }
        consensus.status().wait_for(|status| status.leading.is_some()).await.unwrap();
        pass(100).await;
        let last = group.status(honest[0]).await.unwrap().executed;
        Self { consensus, notes, seat, honest, last }
    }

    /// Sends `seat` a note, and waits for one of that `kind`.
    pub async fn ask(&mut self, seat: usize, note: Vec<u8>, kind: u8) -> Vec<u8> {
        self.consensus.send(seat as u8, note.into());
        pass(50).await;
        let mut heard = std::iter::from_fn(|| self.notes.try_recv().ok());
        heard.find(|it| it.bytes[0] == kind).expect("an answer").bytes.to_vec()
    }

    /// Tells `seats` that its clock reads `stamp`.
    pub fn tell_time(&self, seats: &[usize], stamp: Stamp) {
        let term = self.consensus.status().borrow().term;
        let ask_clock = encode(&(3_u8, term, 0_u64, Some(stamp)));
        seats.iter().for_each(|it| self.consensus.send(*it as u8, ask_clock.clone().into()));
    }

    pub fn leads(&self) -> bool {
        self.consensus.status().borrow().leading.is_some()
    }

    /// Proposes an empty block for each stamp and height, all at once.
    pub async fn log_times(&self, times: impl IntoIterator<Item = (Stamp, Height)>) {
        let term = self.consensus.status().borrow().leading.unwrap();
        for (stamp, height) in times {
            let block = Block { stamp, height, ..Block::default() };
            self.consensus.propose(term, encode(&block).into()).unwrap();
        }
        pass(500).await;
    }

    /// How many signatures on checkpoints it has been sent since the last call.
    pub fn count_signatures(&mut self) -> usize {
        std::iter::from_fn(|| self.notes.try_recv().ok()).filter(|it| it.bytes[0] == 0).count()
    }

    async fn log(&self, commands: &[Signed]) {
        self.log_attested(commands, vec![]).await;
    }

    pub async fn log_attested(&self, commands: &[Signed], attested: Vec<AttestedBatch>) {
        self.log_parts(commands, attested, vec![]).await;
    }

    async fn log_parts(
        &self,
        commands: &[Signed],
        attested: Vec<AttestedBatch>,
        proofs: Vec<Proof>,
    ) {
        let BlockInfo { stamp, height, .. } = self.last;
        let Block { version, allowance, clock_offset, downtime, handovers, .. } = Block::default();
        let commands = commands.iter().collect();
        let block = Block {
            version,
            stamp,
            height,
            allowance,
            clock_offset,
            downtime,
            handovers,
            proofs,
            commands,
            attested,
        };
        let term = self.consensus.status().borrow().leading.unwrap();
        self.consensus.propose(term, LogEntry::new(&block).bytes).unwrap();
        pass(500).await;
    }
}

#[tokio::test(start_paused = true)]
async fn followers_check_every_signature() {
    let group = group_that_knows_alice().await;
    for _ in 0..10 {
        group.client.submit(adding(&group, 1).await).await.unwrap();
    }
    pass(500).await;
    let seats = group.ranks().await;
    assert_counters(&group, &seats, &[11; 5]).await;
    assert_eq!(metrics(&group, &seats, RECHECKS).await, [0, 11, 11, 11, 11]);
}

#[tokio::test(start_paused = true)]
async fn no_bad_signature_or_changed_command_gets_past_an_honest_leader() {
    let group = group_that_knows_alice().await;
    let (seats, good) = (group.ranks().await, adding(&group, 10).await);
    let mut changed = good.clone();
    changed.command.action = add(alice().public(), 99);
    let connection = group.connect(seats[0]).await;
    for signed in [badly_signed(good), changed] {
        let answer = connection.call(&Request::Submit(signed)).await;
        assert_eq!(answer, Some(Response::Refused(Refusal::BadSignature)));
    }
    pass(500).await;
    assert_counters(&group, &seats, &[1; 5]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lying_leader_forges_nothing_and_every_follower_reports_it() {
    let mut group = group_that_knows_alice().await;
    let good = adding(&group, 10).await;
    let liar = Liar::take_over(&mut group).await;
    let mut changed = good.clone();
    changed.command.action = add(alice().public(), 99);
    liar.log(&[changed, badly_signed(good.clone()), good]).await;
    assert_counters(&group, &liar.honest, &[11; 4]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [2; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_forged_certificate_or_command_fails_alone_though_a_block_is_checked_as_one_batch() {
    let (mut venue, home) = pair().await;
    home.run(&alice(), send_urgent(3)).await;
    pass(1_000).await;
    let [proof] = proofs(&home, VENUE, 0, 4).await.try_into().unwrap();
    let mut unsigned = proof.clone();
    let [first, second, _] = &mut unsigned.certificate.attestations[..] else {
        panic!("not three")
    };
    first.signature = second.signature;
    let (good, mut changed) = (adding(&venue, 1).await, adding(&venue, 10).await);
    changed.command.action = add(alice().public(), 99);

    let liar = Liar::take_over(&mut venue).await;
    for (command, proof, received) in [(good, unsigned, 0), (changed, proof, 3)] {
        liar.log_parts(&[command], vec![], vec![proof]).await;
        assert_counters(&venue, &liar.honest, &[1; 4]).await;
        for seat in liar.honest {
            assert_eq!(
                venue.read(seat, RECEIVED, Consistency::Committed).await,
                Ok(counter(received))
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgery_is_refused_whichever_job_of_a_long_block_has_it() {
    for forged_at in [0, 150, 299] {
        let mut group = group_that_knows_alice().await;
        let mut commands = join_all((0..300).map(|_| adding(&group, 1))).await;
        commands[forged_at].command.action = add(alice().public(), 1_000);
        let liar = Liar::take_over(&mut group).await;
        let before = metrics(&group, &liar.honest, RECHECKS).await;
        liar.log(&commands).await;
        assert_counters(&group, &liar.honest, &[300; 4]).await;
        assert_eq!(metrics(&group, &liar.honest, FORGED).await, [1; 4]);
        let once_each = Vec::from_iter(before.iter().map(|it| it + 300));
        assert_eq!(metrics(&group, &liar.honest, RECHECKS).await, once_each);
    }
}

#[tokio::test(start_paused = true)]
async fn a_falling_stamp_or_height_stands_still_and_stops_no_replica() {
    for ledger in [VENUE, HOME] {
        let mut group = after_alices_first_command(ledger).await;
        let commands = [adding(&group, 10).await, adding(&group, 100).await];
        let mut liar = Liar::take_over(&mut group).await;
        let last = liar.last;
        assert!(last.height > Height(0));
        let lies = [BlockInfo { stamp: Stamp(1), ..last }, BlockInfo { height: Height(0), ..last }];
        for (lie, command) in lies.into_iter().zip(commands) {
            liar.last = lie;
            liar.log(&[command]).await;
        }
        assert_counters(&group, &liar.honest, &[111; 4]).await;
        for seat in liar.honest {
            let executed = group.status(seat).await.unwrap().executed;
            assert_eq!((executed.stamp, executed.height), (last.stamp, last.height));
        }

        group.seats[liar.seat].kill();
        let restarted = liar.honest[0];
        group.seats[restarted].kill();
        group.seats[restarted].start();
        group.run(&alice(), add(alice().public(), 1)).await;
        pass(2_000).await;
        assert_counters(&group, &liar.honest, &[112; 4]).await;
        let records = group.records().await;
        assert!(records.is_sorted_by_key(|it| it.block.stamp));
        assert!(records.is_sorted_by_key(|it| it.block.height));
    }
}

async fn assert_no_follower_runs_a_bad_signature(ledger: LedgerId) {
    let mut group = after_alices_first_command(ledger).await;
    let signed = badly_signed(adding(&group, 10).await);
    let liar = Liar::take_over(&mut group).await;
    liar.log(&[signed.clone(), signed]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [2; 4], "a follower ran it");
    assert_counters(&group, &liar.honest, &[1; 4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lying_leader_and_client_together_cannot_split_a_collateral_ledger() {
    assert_no_follower_runs_a_bad_signature(HOME).await;
}

#[tokio::test(start_paused = true)]
async fn a_lying_leader_and_client_together_cannot_split_the_venue() {
    assert_no_follower_runs_a_bad_signature(VENUE).await;
}

#[tokio::test(start_paused = true)]
async fn a_resend_gets_the_first_receipt_even_from_a_new_leader() {
    let group = group_that_knows_alice().await;
    let (seats, good) = (group.ranks().await, adding(&group, 10).await);
    let first = group.client.submit(good.clone()).await.unwrap();
    for leader in [seats[0], seats[1]] {
        group.operate(Operation::HandOver { to: ReplicaId(leader as u8) }).await.unwrap();
        pass(500).await;
        assert_eq!(group.leader().await, leader);
        assert_eq!(group.client.submit(good.clone()).await.unwrap(), first);
        let forged = Request::Submit(badly_signed(good.clone()));
        let answer = group.connect(leader).await.call(&forged).await;
        assert_eq!(answer, Some(Response::Refused(Refusal::BadSignature)));
    }
    pass(500).await;
    assert_counters(&group, &seats, &[11; 5]).await;
    assert_eq!(metrics(&group, &seats, FORGED).await, [0; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_anyone_can_sign_for_gets_one_verdict_everywhere() {
    let group = group_that_knows_alice().await;
    // The neutral point is both the key and the nonce, and the scalar is zero.
    let weak = Key(std::array::from_fn(|at| u8::from(at == 0)));
    let signature = Signature(std::array::from_fn(|at| u8::from(at == 0)));
    for _ in 0..3 {
        let mut signed = Signed { signature, ..adding(&group, 10).await };
        signed.command.signer = weak;
        assert_eq!(group.client.submit(signed).await.unwrap().outcome, Ok(Done::Accepted));
        pass(500).await;
    }
    let seats = group.ranks().await;
    assert_counters(&group, &seats, &[31; 5]).await;
    assert_eq!(metrics(&group, &seats, RECHECKS).await, [0, 4, 4, 4, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_forged_copy_does_not_use_up_a_request() {
    let mut group = group_that_knows_alice().await;
    let good = adding(&group, 10).await;
    let liar = Liar::take_over(&mut group).await;
    liar.log(&[Signed { signature: BAD_SIGNATURE, ..good.clone() }]).await;
    assert_counters(&group, &liar.honest, &[1; 4]).await;
    liar.log(std::slice::from_ref(&good)).await;
    liar.log(&[good.clone(), good]).await;
    assert_counters(&group, &liar.honest, &[11; 4]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [1; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_checks_only_the_blocks_that_it_had_not_found_good() {
    let mut group = group_that_knows_alice().await;
    let good = adding(&group, 10).await;
    let forged = Signed { signature: BAD_SIGNATURE, ..adding(&group, 100).await };
    let liar = Liar::take_over(&mut group).await;
    liar.log(&[good]).await;
    liar.log(&[forged]).await;
    let seat = liar.honest[0];
    let executed = group.status(seat).await.unwrap().executed.number;

    let mut restart = async |erased: &[&str]| {
        group.seats[seat].kill();
        let host = group.seats[seat].machine.start();
        let verdicts = host.disk.folder("data/verdicts".as_ref()).unwrap();
        erased.iter().for_each(|name| verdicts.replace(name, &[7; 45]).unwrap());
        group.seats[seat].start_on(host);
        let has_replayed = |status: &ReplicaStatus| status.executed.number >= executed;
        until("it replays", async || group.status(seat).await.filter(has_replayed)).await;
        pass(500).await;
        assert_counters(&group, &[seat], &[11]).await;
        let commands = group.metric(seat, "commands_total").await;
        (commands, group.metric(seat, RECHECKS).await, group.metric(seat, FORGED).await)
    };
    let (commands, rechecked, forged) = restart(&[]).await;
    assert!(commands >= 3.0, "the log was replayed");
    assert_eq!((rechecked, forged), (1.0, 1.0));
    assert_eq!(restart(&["newer"]).await, (commands, commands, 1.0));
    assert_eq!(restart(&[]).await, (commands, 1.0, 1.0));
}
