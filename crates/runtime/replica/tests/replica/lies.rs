//! What clients, gateways and a leader can do by lying about who sent a command.

use std::io;

use consensus::{Consensus, Cuts, Entry, Saved, StateMachine};
use fixtures::key;
use futures::future::{BoxFuture, join_all};
use host::simulated::World;
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::group::Group;
use crate::notebook::{add, counter};
use crate::{HOME, VENUE, alice, pass, until};

const RECHECKS: &str = "signature_rechecks_total";
const FORGED: &str = "forged_commands_total";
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

/// Alice's command that adds `amount` to her counter, with the authenticator of an older client.
async fn adding(group: &Group, amount: u64) -> Signed {
    let signed = group.sign(&alice(), add(alice().public(), amount)).await;
    signed.authenticate(&alice(), &group.client.identities())
}

/// Spoils the MACs for `seats`.
fn spoiled(mut signed: Signed, seats: &[usize]) -> Signed {
    seats.iter().for_each(|seat| signed.authenticator.as_mut().unwrap().0[8 * seat] ^= 1);
    signed
}

/// What only the signer can make: good MACs over a bad signature.
fn badly_signed(group: &Group, signed: Signed) -> Signed {
    Signed { signature: BAD_SIGNATURE, ..signed }.authenticate(&alice(), &group.client.identities())
}

async fn metrics(group: &Group, seats: &[usize], name: &str) -> Vec<u64> {
    join_all(seats.iter().map(async |seat| group.metric(*seat, name).await as u64)).await
}

async fn assert_counters(group: &Group, seats: &[usize], totals: &[u64]) {
    let read =
        async |seat: &usize| group.read(*seat, alice().public(), Consistency::Committed).await;
    let expected = Vec::from_iter(totals.iter().map(|total| Ok(counter(*total))));
    assert_eq!(join_all(seats.iter().map(read)).await, expected);
}

/// A leader that logs whatever it likes, with the key and the disk of a real replica.
struct Liar {
    consensus: Consensus,
    seat: usize,
    honest: [usize; 4],
    /// Where the last honest leader left off.
    last: BlockInfo,
}

struct NoState;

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
    async fn take_over(group: &mut Group) -> Self {
        let [seat, honest @ ..] = group.ranks().await;
        group.seats[seat].kill();
        let (host, config) = (group.seats[seat].machine.start(), &group.seats[seat].config);
        let started = Consensus::start(host, config.for_consensus().unwrap(), NoState).await;
        let consensus = started.unwrap().0;
        consensus.status().wait_for(|status| status.is_sound()).await.unwrap();
        pass(1_000).await;
        if consensus.status().borrow().leading.is_none() {
            group.operate(Operation::HandOver { to: ReplicaId(seat as u8) }).await.unwrap();
        }
        consensus.status().wait_for(|status| status.leading.is_some()).await.unwrap();
        pass(100).await;
        let last = group.status(honest[0]).await.unwrap().executed;
        Self { consensus, seat, honest, last }
    }

    async fn log(&self, commands: &[Signed]) {
        let BlockInfo { stamp, height, .. } = self.last;
        let Block { version, allowance, clock_offset, downtime, handovers, proofs, .. } =
            Block::default();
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
        };
        let term = self.consensus.status().borrow().leading.unwrap();
        self.consensus.propose(term, LogEntry::new(&block).bytes).unwrap();
        pass(500).await;
    }
}

#[tokio::test(start_paused = true)]
async fn followers_check_every_signature_whatever_its_macs() {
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
async fn a_client_or_gateway_that_spoils_or_strips_macs_only_has_signatures_checked() {
    let group = group_that_knows_alice().await;
    let seats = group.ranks().await;
    let commands = [
        spoiled(adding(&group, 10).await, &seats[1..3]),
        Signed { authenticator: None, ..adding(&group, 100).await },
        Signed {
            authenticator: adding(&group, 7).await.authenticator,
            ..adding(&group, 1_000).await
        },
    ];
    for signed in commands {
        assert_eq!(group.client.submit(signed).await.unwrap().outcome, Ok(Done::Accepted));
    }
    pass(500).await;
    assert_counters(&group, &seats, &[1_111; 5]).await;
    assert_eq!(metrics(&group, &seats, RECHECKS).await, [0, 4, 4, 4, 4]);
    assert_eq!(metrics(&group, &seats, FORGED).await, [0; 5]);
}

#[tokio::test(start_paused = true)]
async fn good_macs_get_no_bad_signature_or_changed_command_past_an_honest_leader() {
    let group = group_that_knows_alice().await;
    let (seats, good) = (group.ranks().await, adding(&group, 10).await);
    let mut changed = good.clone();
    changed.command.action = add(alice().public(), 99);
    let two_faced = spoiled(badly_signed(&group, good.clone()), &seats[1..3]);
    let connection = group.connect(seats[0]).await;
    for signed in [badly_signed(&group, good), two_faced, changed] {
        let answer = connection.call(&Request::submit(signed)).await;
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
    let identities = group.client.identities();
    let forgeries = [
        changed.clone(),
        Signed { authenticator: None, ..changed.clone() },
        changed.authenticate(&key("identity", VENUE, liar.seat), &identities),
        Signed { signature: BAD_SIGNATURE, ..good.clone() },
    ];
    liar.log(&[&forgeries[..], &[good]].concat()).await;
    assert_counters(&group, &liar.honest, &[11; 4]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [4; 4]);
}

async fn assert_good_macs_do_not_pass_a_bad_signature(ledger: LedgerId) {
    let mut group = after_alices_first_command(ledger).await;
    let signed = badly_signed(&group, adding(&group, 10).await);
    let liar = Liar::take_over(&mut group).await;
    liar.log(&[spoiled(signed.clone(), &liar.honest[2..]), signed]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [2; 4], "a follower ran it");
    assert_counters(&group, &liar.honest, &[1; 4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lying_leader_and_client_together_cannot_split_a_collateral_ledger() {
    assert_good_macs_do_not_pass_a_bad_signature(HOME).await;
}

#[tokio::test(start_paused = true)]
async fn a_lying_leader_and_client_together_cannot_split_the_venue() {
    assert_good_macs_do_not_pass_a_bad_signature(VENUE).await;
}

#[tokio::test(start_paused = true)]
async fn a_resend_with_other_macs_gets_the_first_receipt_even_from_a_new_leader() {
    let group = group_that_knows_alice().await;
    let (seats, good) = (group.ranks().await, adding(&group, 10).await);
    let first = group.client.submit(spoiled(good.clone(), &seats[1..3])).await.unwrap();
    for leader in [seats[0], seats[1]] {
        group.operate(Operation::HandOver { to: ReplicaId(leader as u8) }).await.unwrap();
        pass(500).await;
        assert_eq!(group.leader().await, leader);
        let stripped = Signed { authenticator: None, ..good.clone() };
        for resent in [good.clone(), stripped, spoiled(good.clone(), &seats[3..])] {
            assert_eq!(group.client.submit(resent).await.unwrap(), first);
        }
        let two_faced = spoiled(badly_signed(&group, good.clone()), &seats[3..]);
        let answer = group.connect(leader).await.call(&Request::submit(two_faced)).await;
        assert_eq!(answer, Some(Response::Refused(Refusal::BadSignature)));
    }
    pass(500).await;
    assert_counters(&group, &seats, &[11; 5]).await;
    assert_eq!(metrics(&group, &seats, FORGED).await, [0; 5]);
}

#[tokio::test(start_paused = true)]
async fn macs_for_false_identities_only_have_signatures_checked() {
    let group = group_that_knows_alice().await;
    let (seats, mut rotated) = (group.ranks().await, group.client.identities());
    rotated.rotate_left(1);
    let invented = std::array::from_fn(|seat| key("gateway", VENUE, seat).public());
    for identities in [rotated, invented] {
        let signed = adding(&group, 10).await.authenticate(&alice(), &identities);
        assert_eq!(group.client.submit(signed).await.unwrap().outcome, Ok(Done::Accepted));
    }
    pass(500).await;
    assert_counters(&group, &seats, &[21; 5]).await;
    assert_eq!(metrics(&group, &seats, RECHECKS).await, [0, 3, 3, 3, 3]);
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
    liar.log(&[spoiled(good.clone(), &liar.honest[2..])]).await;
    liar.log(&[good.clone(), spoiled(good, &liar.honest[..2])]).await;
    assert_counters(&group, &liar.honest, &[11; 4]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [1; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_checks_only_the_blocks_that_it_had_not_found_good() {
    let mut group = group_that_knows_alice().await;
    let unauthenticated = Signed { authenticator: None, ..adding(&group, 10).await };
    let forged = Signed { signature: BAD_SIGNATURE, ..adding(&group, 100).await };
    let liar = Liar::take_over(&mut group).await;
    liar.log(&[unauthenticated]).await;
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
