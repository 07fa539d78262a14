//! The orders that may no longer run, although their deadlines have not passed.
//!
//! Each is kept only until its deadline, which is seconds away, so they are no table: nearly all of
//! its rows would change between two cuts.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Change, Command, CommandId, DEADLINE_MAX, Key, REVOCATION_LIFE_MAX, REVOCATION_LIFE_SHORT,
    Refusal, Revocation, ShedOrder, Span, Stamp, Verified, Version,
};

use crate::stored::{read_map, write_map};

/// Enough for 350,000 a second with the default deadline of 3 s. They then add 16 MiB to each cut.
const REVOKED_MAX: usize = 1 << 20;
/// Past this many, version 4 takes only short lives.
const REVOKED_FOR_LONG_MAX: usize = REVOKED_MAX / 8;
/// A shorter life costs as much as this, since a caller could aim ever shorter ones at one deadline.
const LIFE_CHARGED_MIN: Span = Span(REVOCATION_LIFE_MAX.0 / 4);
/// The room from version 5. At [`revocation_cost`], even that caller fills only 1 + ln 4 times `REVOKED_MAX`.
const PACED_MAX: usize = REVOKED_MAX * 5 / 2;
/// How many more a block may forget than it adds, so that none pauses for long.
const FORGET_PER_BLOCK: usize = 1_024;

/// How long a leader waits, after it takes a revocation of `orders`, before it takes another. They
/// then expire as fast as they come, so nobody can fill their room.
pub fn revocation_cost(orders: &[Revocation], now: Stamp) -> Span {
    let life =
        |it: &Revocation| it.deadline.since(now).clamp(LIFE_CHARGED_MIN, REVOCATION_LIFE_MAX);
    Span(orders.iter().map(|it| life(it).0).sum::<u64>().div_ceil(REVOKED_MAX as u64))
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Revoked(
    #[borsh(serialize_with = "write_map", deserialize_with = "read_map")]
    imbl::OrdMap<Revocation, ()>,
);

impl Revoked {
    /// Revokes all of `orders`, or none.
    pub fn add(
        &mut self,
        orders: &[Revocation],
        now: Stamp,
        version: Version,
    ) -> Result<(), Refusal> {
        let life = orders.iter().map(|it| it.deadline.since(now)).max().unwrap_or_default();
        let cause = format_args!(
            "an order can be revoked only within {REVOCATION_LIFE_MAX} of its deadline"
        );
        Refusal::unless(life <= REVOCATION_LIFE_MAX, cause)?;
        self.forget(orders.len(), now);
        let room = match version.has(Change::OnlySignersRevoke) {
            true => PACED_MAX,
            false if life <= REVOCATION_LIFE_SHORT => REVOKED_MAX,
            false => REVOKED_FOR_LONG_MAX,
        };
        if self.0.len() + orders.len() > room {
            return Err(Refusal::Overloaded);
        }
        self.0.extend(orders.iter().filter(|it| it.deadline >= now).map(|it| (*it, ())));
        Ok(())
    }

    /// Moves on to a block with this stamp.
    pub fn advance(&mut self, now: Stamp) {
        self.forget(FORGET_PER_BLOCK, now);
    }

    fn contains(&self, order: Revocation) -> bool {
        // A new order's deadline is nearly always past all of these.
        self.0.get_max().is_some_and(|(last, ())| order <= *last) && self.0.contains_key(&order)
    }

    /// One that version 4 revoked by its digest stays so.
    pub fn names(&self, order: &CommandId, version: Version) -> bool {
        self.contains(Revocation::of(order.deadline, order.digest))
            || version >= Version::V5
                && self.contains(Revocation::by_request(order.deadline, order.request))
    }

    /// Only a command that opens risk is ever barred, so nobody can revoke a cancel or a payment.
    pub fn bars(&self, command: &Verified, version: Version) -> bool {
        let Command { signer, request, deadline, ref action, .. } = *command.command();
        self.names(&CommandId { signer, request, deadline, digest: command.digest() }, version)
            && action.opens_risk()
    }

    fn forget(&mut self, most: usize, now: Stamp) {
        for _ in 0..most {
            let Some(&(first, ())) = self.0.get_min().filter(|it| it.0.deadline < now) else {
                break;
            };
            self.0.remove(&first);
        }
    }
}

/// The orders that a leader revoked, because they were shed and their signer's cancel then ran.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Overtaken {
    orders: Revoked,
    /// The identities that were just replaced, and until when each may still revoke.
    replaced: Vec<(Key, Stamp)>,
}

impl Overtaken {
    /// A leader goes on proposing blocks until it has heard of its own replacement.
    pub fn note_replacement(&mut self, identity: Key, now: Stamp) {
        self.replaced.push((identity, now.after(DEADLINE_MAX)));
    }

    pub fn was_just_replaced(&self, identity: Key) -> bool {
        self.replaced.iter().any(|(key, _)| *key == identity)
    }

    /// A cancel is never refused, so a full list drops the most distant deadlines.
    pub fn add(&mut self, orders: &[Revocation], now: Stamp) {
        self.orders.forget(orders.len(), now);
        let Revoked(kept) = &mut self.orders;
        kept.extend(orders.iter().filter(|it| it.deadline >= now).map(|it| (*it, ())));
        while let Some(&(last, ())) = kept.get_max().filter(|_| kept.len() > REVOKED_MAX) {
            kept.remove(&last);
        }
    }

    pub fn advance(&mut self, now: Stamp) {
        self.orders.advance(now);
        self.replaced.retain(|(_, until)| now < *until);
    }

    pub fn bars(&self, command: &Verified) -> bool {
        let (command, Revoked(kept)) = (command.command(), &self.orders);
        // Naming an order takes hashes, and a new one's deadline is nearly always past all of these.
        kept.get_max().is_some_and(|(last, ())| command.deadline <= last.deadline)
            && ShedOrder::of(command)
                .is_some_and(|it| kept.contains_key(&it.revocation(command.signer)))
    }
}

#[test]
fn a_flood_of_distant_deadlines_displaces_no_near_one() {
    let at = |deadline: usize| Revocation::of(Stamp(deadline as u64), wire::Hash([0; 32]));
    let mut overtaken = Overtaken::default();
    overtaken.add(&Vec::from_iter((1..=REVOKED_MAX).map(at)), Stamp(0));
    overtaken.add(&[at(0)], Stamp(0));
    assert!(overtaken.orders.contains(at(0)) && !overtaken.orders.contains(at(REVOKED_MAX)));
}

#[test]
fn a_full_list_takes_no_more_until_some_have_expired() {
    let at = |deadline: usize| Revocation::of(Stamp(deadline as u64), wire::Hash([0; 32]));
    let mut revoked = Revoked::default();
    revoked.add(&Vec::from_iter((0..REVOKED_FOR_LONG_MAX).map(at)), Stamp(0), Version::V4).unwrap();
    assert_eq!(revoked.add(&[at(5_000_000)], Stamp(0), Version::V4), Err(Refusal::Overloaded));
    revoked
        .add(&Vec::from_iter((REVOKED_FOR_LONG_MAX..REVOKED_MAX).map(at)), Stamp(0), Version::V4)
        .unwrap();
    let more = [at(REVOKED_MAX), at(REVOKED_MAX + 1)];
    assert_eq!(revoked.add(&more, Stamp(1), Version::V4), Err(Refusal::Overloaded));
    assert!(revoked.contains(at(1)) && !revoked.contains(more[0]));
    assert_eq!(revoked.add(&more, Stamp(2), Version::V4), Ok(()));
}

#[test]
fn paced_revocations_that_all_have_one_deadline_leave_room() {
    let deadline = Stamp(0).after(REVOCATION_LIFE_MAX);
    let orders = [Revocation::of(deadline, wire::Hash([0; 32])); wire::REVOCATIONS_MAX];
    let next = |now: &Stamp| Some(now.after(revocation_cost(&orders, *now)));
    let taken = std::iter::successors(Some(Stamp(0)), next).take_while(|now| *now <= deadline);
    assert!(taken.count() * orders.len() + 100_000 < PACED_MAX);
}
