//! The orders that have been revoked one by one, until their deadlines.
//!
//! From version 6 only a leader revokes them, when it sheds them. The rest replays versions 4 and 5.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Change, ClientOrderId, Command, CommandId, DEADLINE_MAX, GroupId, Hash, Instruction, Key,
    MarketId, OrderName, Refusal, Revocation, ShedOrder, Span, Stamp, Verified, Version, encode,
};

use crate::stored::{read_map, write_map};

/// Enough for 350,000 a second with the default deadline of 3 s. They then add 16 MiB to each cut.
const REVOKED_MAX: usize = 1 << 20;
/// Past this many, version 4 takes only short lives.
const REVOKED_FOR_LONG_MAX: usize = REVOKED_MAX / 8;
/// The furthest ahead that a revoked order's deadline may be, and the same for a short life.
const REVOCATION_LIFE_MAX: Span = Span::seconds(12);
const REVOCATION_LIFE_SHORT: Span = Span::seconds(4);
/// The room from version 5.
const PACED_MAX: usize = REVOKED_MAX * 5 / 2;
/// How many more a block may forget than it adds, so that none pauses for long.
const FORGET_PER_BLOCK: usize = 1_024;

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

    pub fn has_digest_of(&self, order: &CommandId) -> bool {
        self.contains(Revocation::of(order.deadline, order.digest))
    }

    /// One that version 4 revoked by its digest stays so.
    fn names(&self, order: &CommandId, version: Version) -> bool {
        self.has_digest_of(order)
            || version >= Version::V5
                && self.contains(Revocation::by_request(order.deadline, order.request))
    }

    /// No cancel or payment is ever barred. Nor is an exit before version 6, whose lists also speak for those.
    pub fn bars(&self, command: &Verified, version: Version) -> bool {
        let Command { signer, request, deadline, ref action, .. } = *command.command();
        self.names(&CommandId { signer, request, deadline, digest: command.digest() }, version)
            && (action.opens_risk()
                || version.has(Change::SessionsBarOrders) && action.has_orders())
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
            && command.action.has_orders()
            && kept.contains_key(&name_of_shed(command))
    }
}

/// Some of an account's orders.
#[derive(BorshSerialize)]
enum Scope {
    All,
    Market(MarketId),
    Group(GroupId),
    ClientId(ClientOrderId),
}

fn scopes_of(instruction: &Instruction) -> [Option<Scope>; 3] {
    let (order, group) = match instruction {
        Instruction::Place { order } => (order, None),
        Instruction::PlaceWith { order, options } => (order, options.group),
        _ => return Default::default(),
    };
    [
        Some(Scope::Market(order.market)),
        order.client_id.map(Scope::ClientId),
        group.map(Scope::Group),
    ]
}

/// How a leader named an order that a cancel had overtaken. A close's name covers what a cancel may call it.
fn name_of_shed(command: &Command) -> Revocation {
    let Command { signer, request, deadline, ref action, .. } = *command;
    let mut names = vec![];
    if !action.opens_risk() {
        let name = |scope: Scope| {
            let hash = Hash::of(&[&action.account(&signer).0, &encode(&scope)]);
            OrderName(*hash.0.first_chunk().expect("a hash is longer"))
        };
        let scopes = action.instructions().iter().flat_map(scopes_of).flatten();
        names.extend(scopes.chain([Scope::All]).map(name));
        names.sort_unstable();
        names.dedup();
    }
    Revocation::of(
        deadline,
        Hash::of(&[&signer.0, &encode(&ShedOrder { request, deadline, names })]),
    )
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
