//! Signed lists of orders that can never run.
//!
//! A gateway keeps the bytes of an order that it says was shed, and could still send them. So that
//! refusal is final only once the order has expired, the leader has revoked it, or its [`Session`] has
//! barred it. A replica signs that for many orders at once.
//!
//! In versions 4 and 5 others revoked orders too. Their logs and clients still have those types.

use crate::derives::*;
use crate::text::hex_bytes;
use crate::*;

/// The most orders in one [`Query::Revoked`], which takes about 0.1 ms, or in one [`Action::Revoke`].
pub const REVOCATIONS_MAX: usize = 256;
/// Revoking this many orders took about as long as running one.
pub(crate) const REVOCATIONS_PER_STEP: usize = 16;
/// Each caller gets the whole list that names its order, so a longer one would cost more than it saves.
const ORDERS_PER_SIGNATURE: usize = 32;

hex_bytes! {
    /// The first eight bytes of a hash.
    DigestPrefix, 8, "16"
}

hex_bytes! {
    /// What revoked one order in version 5. The order's request id ended with a hash of it.
    OrderSecret, 8, "16"
}

/// Names an order: by its secret in version 5, and otherwise by its digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub deadline: Stamp,
    pub digest: DigestPrefix,
}

/// An order that was shed, as its signer's later cancel named it in version 5.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShedOrder {
    pub request: RequestId,
    pub deadline: Stamp,
    /// What a cancel may call it, in order. One that opens risk has none, since any cancel stops it.
    pub names: Vec<OrderName>,
}

/// A short hash of an account, or of one of its markets, groups or client ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OrderName(pub [u8; 4]);

impl Refusal {
    /// What [`Action::Revoke`] now gets, unless it is a leader's own.
    pub fn no_revoking() -> Self {
        Self::invalid(
            "orders are no longer revoked; a later cancel bars them, as in docs/signing.md",
        )
    }
}

impl Receipt {
    /// For an order that was shed, and could never run by that `stamp`. It was in no block.
    pub fn of_shed(stamp: Stamp) -> Self {
        Self { block: 0, stamp, outcome: Err(Refusal::Overloaded) }
    }

    pub fn is_of_shed(&self) -> bool {
        *self == Self::of_shed(self.stamp)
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
/// opens risk ever can. From version 6, nor can any that places or amends. It says nothing of others.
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
