//! Revoking orders that were shed, so that their refusal is final before their deadline.
//!
//! A gateway keeps the bytes of an order that it says was shed, and could still send them. So the venue
//! records that the order may no longer run, and a replica signs that for many orders at once.
//!
//! A sender that never heard of the shedding would send the order again too. So a leader revokes it
//! unasked, in the block that has its signer's next cancel.

use crate::derives::*;
use crate::text::hex_bytes;
use crate::*;

/// The most orders in one [`Action::Revoke`] or [`Query::Revoked`], which takes about 0.1 ms.
pub const REVOCATIONS_MAX: usize = 256;
/// The furthest ahead that a revoked order's deadline may be, since the venue keeps it until then.
pub const REVOCATION_LIFE_MAX: Span = Span::seconds(12);
/// Most of the venue's room is only for deadlines this near, which the default of 3 s is.
pub const REVOCATION_LIFE_SHORT: Span = Span::seconds(4);
/// The most shed orders that one cancel stops, newest first. A gateway's connection holds about as many.
pub const OVERTAKEN_MAX: usize = 4_096;
/// Revoking this many orders takes about as long as running one.
pub const REVOCATIONS_PER_STEP: usize = 16;
/// Each caller gets the whole list that names its order, so a longer one would cost more than it saves.
const ORDERS_PER_SIGNATURE: usize = 32;

hex_bytes! {
    /// The first eight bytes of a hash.
    DigestPrefix, 8, "16"
}

hex_bytes! {
    /// What revokes one order. The order's request id ends with a hash of it, so only its signer knows it.
    OrderSecret, 8, "16"
}

/// Names an order: by its digest in version 4, and from version 5 by its secret. A collision would only
/// refuse another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub deadline: Stamp,
    pub digest: DigestPrefix,
}

/// An order that was shed, as its signer's later cancel names it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShedOrder {
    pub request: RequestId,
    pub deadline: Stamp,
    /// What a cancel may call it, in order. One that opens risk has none, since any cancel stops it.
    pub names: Vec<OrderName>,
}

/// A short hash of an account, or of one of its markets, groups or client ids. A change here changes the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OrderName([u8; 4]);

/// Some of an account's orders.
#[derive(BorshSerialize)]
pub enum OrderScope {
    All,
    Market(MarketId),
    Group(GroupId),
    ClientId(ClientOrderId),
}

impl OrderScope {
    /// Its name in the account that `command` is for.
    pub fn name_in(self, command: &Command) -> OrderName {
        let hash = Hash::of(&[&command.action.account(&command.signer).0, &encode(&self)]);
        OrderName(*hash.0.first_chunk().expect("a hash is longer"))
    }

    fn of(instruction: &Instruction) -> [Option<Self>; 3] {
        let (order, group) = match instruction {
            Instruction::Place { order } => (order, None),
            Instruction::PlaceWith { order, options } => (order, options.group),
            _ => return Default::default(),
        };
        [
            Some(Self::Market(order.market)),
            order.client_id.map(Self::ClientId),
            group.map(Self::Group),
        ]
    }
}

impl ShedOrder {
    /// `None` unless a cancel must stop such a command.
    pub fn of(command: &Command) -> Option<Self> {
        let Command { request, deadline, ref action, .. } = *command;
        let mut names = action.has_orders().then(Vec::new)?;
        if !action.opens_risk() {
            let scopes = action.instructions().iter().flat_map(OrderScope::of).flatten();
            names.extend(scopes.chain([OrderScope::All]).map(|it| it.name_in(command)));
            names.sort_unstable();
            names.dedup();
            names.shrink_to_fit();
        }
        Some(Self { request, deadline, names })
    }

    /// How many orders it counts as toward a limit. Eight names take about as many bytes as the rest.
    pub fn weight(&self) -> usize {
        1 + self.names.len() / 8
    }

    /// How a leader names it. This needs no hash of the whole order, and fits no other signer's.
    /// A leader cannot check what a gateway says of an order, but with false `names` this fits none.
    pub fn revocation(&self, signer: Key) -> Revocation {
        Revocation::of(self.deadline, Hash::of(&[&signer.0, &encode(self)]))
    }
}

impl RequestId {
    /// Its first eight bytes, in which a client may count its calls.
    pub fn number(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("an id is longer"))
    }
}

impl OrderSecret {
    /// The request id that begins with `start`, for an order that this secret revokes.
    pub fn request(self, start: [u8; 8], deadline: Stamp) -> RequestId {
        let halves = [start, self.revocation(deadline).hashed().digest.0];
        RequestId(halves.as_flattened().try_into().expect("twice eight bytes"))
    }

    pub fn revocation(self, deadline: Stamp) -> Revocation {
        Revocation { deadline, digest: DigestPrefix(self.0) }
    }
}

impl Revocation {
    /// If it holds a secret: the order that it revokes, as [`by_request`](Self::by_request) names it.
    pub fn hashed(self) -> Self {
        Self::of(self.deadline, Hash::of(&[&encode_tagged(b"tidewater/secret/1\0", &self)]))
    }

    pub fn by_request(deadline: Stamp, request: RequestId) -> Self {
        Self { deadline, digest: DigestPrefix(*request.0.last_chunk().expect("an id is longer")) }
    }

    pub fn of(deadline: Stamp, digest: Hash) -> Self {
        Self { deadline, digest: DigestPrefix(*digest.0.first_chunk().expect("a hash is longer")) }
    }
}

/// One replica's word that no command with any of these ids has run at the venue, and that none which
/// opens risk ever can. It says nothing of other commands.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedRevocations {
    /// The SHA-256 hash of each encoded id.
    pub orders: Vec<Hash>,
    /// The replica's identity.
    pub replica: Key,
    pub signature: Signature,
}

impl CommandId {
    /// It covers every field, since the venue finds no receipt for an id in which any is false.
    pub fn hash(&self) -> Hash {
        Hash::of(&[&encode(self)])
    }
}

impl SignedRevocations {
    pub fn sign_all(deployment: DeploymentId, orders: &[CommandId], key: &SecretKey) -> Vec<Self> {
        let sign = |orders: &[CommandId]| {
            let orders = Vec::from_iter(orders.iter().map(CommandId::hash));
            let signature = key.sign(&signed_list(deployment, &orders));
            Self { orders, replica: key.public(), signature }
        };
        orders.chunks(ORDERS_PER_SIGNATURE).map(sign).collect()
    }

    pub fn is_signed_by_one_of(&self, replicas: &[Key], deployment: DeploymentId) -> bool {
        replicas.contains(&self.replica)
            && self.replica.verifies(&signed_list(deployment, &self.orders), &self.signature)
    }
}

fn signed_list(deployment: DeploymentId, orders: &[Hash]) -> Vec<u8> {
    encode_tagged(b"tidewater/revoked/1\0", &(deployment, orders))
}

#[test]
fn a_signed_list_holds_only_for_its_orders_its_deployment_and_a_listed_replica() {
    let (replica, deployment) = (SecretKey::from_phrase("replica"), DeploymentId([4; 16]));
    let (signer, request, digest) = (Key([1; 32]), RequestId([2; 16]), Hash([3; 32]));
    let ids = Vec::from_iter((0..33).map(|it| CommandId {
        signer,
        request,
        deadline: Stamp(it),
        digest,
    }));
    let [first, last] = SignedRevocations::sign_all(deployment, &ids, &replica).try_into().unwrap();
    let listed = [replica.public()];
    assert_eq!((first.orders.len(), &last.orders[..]), (32, &[ids[32].hash()][..]));
    assert!(last.is_signed_by_one_of(&listed, deployment));
    assert!(!last.is_signed_by_one_of(&[signer], deployment));
    assert!(!last.is_signed_by_one_of(&listed, DeploymentId([5; 16])));
    let changed = SignedRevocations { orders: first.orders, ..last };
    assert!(!changed.is_signed_by_one_of(&listed, deployment));
}
