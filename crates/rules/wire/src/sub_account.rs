//! Sub-accounts: owners that have no secret key, and for which their parent signs.
//!
//! A sub-account's key says whose it is, so no ledger stores or derives anything. It is the first 20
//! bytes of its parent's key, a tag, its number, its market, and a counter that makes it a valid key.

use std::io::{self, Read};
use std::ops::Bound;

use crate::derives::*;
use crate::*;

/// How many keys one [`Query::SubAccounts`] returns at most.
pub const SUB_ACCOUNTS_PER_PAGE: usize = 1_000;

/// Finding a secret for a key with 160 given bits is no easier than breaking the parent's own.
const FAMILY_BYTES: usize = 20;
/// One ordinary key in 2⁴⁸ has this by chance.
const TAG: &[u8; 6] = b"subacc";
const NUMBER_AT: usize = FAMILY_BYTES + TAG.len();
const ANY_MARKET: u16 = u16::MAX;
/// The first byte of an [`Action::ActFor`].
const ACT_FOR: u8 = 19;
const NESTED: &str = "act_for cannot hold another act_for";

/// Which of its parent's sub-accounts a key names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubAccount {
    pub number: u16,
    /// The only market that it may trade, if it is isolated.
    pub market: Option<MarketId>,
}

impl SubAccount {
    pub fn numbered(number: u16) -> Self {
        Self { number, market: None }
    }

    pub fn isolated(market: MarketId) -> Self {
        Self { number: 0, market: Some(market) }
    }

    /// Its key under `parent`. This takes about half a millisecond, so keep the result.
    pub fn key(self, parent: &Key) -> Key {
        let market = self.market.map_or(ANY_MARKET, |it| it.0);
        let mut candidates = (0..=u16::MAX).map(|counter| {
            let fields = [self.number, market, counter].map(u16::to_be_bytes);
            let bytes = [parent.family(), TAG, fields.as_flattened()].concat();
            Key(bytes.try_into().expect("the parts have 32 bytes"))
        });
        candidates.find(|key| key.check_genuine().is_ok()).expect("one in 16 is genuine")
    }
}

impl Key {
    /// What a parent and all its sub-accounts have in common.
    #[inline]
    pub fn family(&self) -> &[u8] {
        &self.0[..FAMILY_BYTES]
    }

    #[inline]
    pub fn is_sub_account(&self) -> bool {
        self.0[FAMILY_BYTES..NUMBER_AT] == *TAG
    }

    #[inline]
    pub fn as_sub_account(&self) -> Option<SubAccount> {
        let field = |at: usize| u16::from_be_bytes([self.0[at], self.0[at + 1]]);
        self.is_sub_account().then(|| SubAccount {
            number: field(NUMBER_AT),
            market: Some(field(NUMBER_AT + 2)).filter(|it| *it != ANY_MARKET).map(MarketId),
        })
    }

    /// Whether the two are one account, or belong to one parent.
    #[inline]
    pub fn is_related_to(&self, other: &Key) -> bool {
        self.family() == other.family()
            && (self.is_sub_account() || other.is_sub_account() || self == other)
    }

    #[inline]
    pub fn is_parent_of(&self, account: &Key) -> bool {
        account.is_sub_account() && self.family() == account.family() && !self.is_sub_account()
    }

    /// Whether `account` is this key's own, or one of its sub-accounts.
    #[inline]
    pub fn owns(&self, account: &Key) -> bool {
        self == account || self.is_parent_of(account)
    }

    /// Refuses unless `from` and `to` are two different accounts that this key [owns](Self::owns).
    pub fn require_owner_of_both(&self, from: &Key, to: &Key) -> Result<(), Refusal> {
        if !self.owns(from) || !self.owns(to) {
            return Err(Refusal::NotAllowed);
        }
        Refusal::unless(from != to, "the source and the destination are the same account")
    }

    pub fn require_parent_of(&self, account: &Key) -> Result<(), Refusal> {
        if self.is_parent_of(account) { Ok(()) } else { Err(Refusal::NotAllowed) }
    }

    /// Refuses an order in `market` if this account is isolated in another.
    #[inline]
    pub fn require_market(&self, market: MarketId) -> Result<(), Refusal> {
        match self.as_sub_account().and_then(|it| it.market) {
            Some(own) if own != market => Err(Refusal::invalid(format_args!(
                "this sub-account is isolated, and trades only market {own}"
            ))),
            _ => Ok(()),
        }
    }

    /// The keys that its sub-accounts may have, or its parent's if it is one itself.
    pub fn sub_accounts_after(&self, after: Option<Key>) -> (Bound<Key>, Bound<Key>) {
        let [first, last] = [0, u8::MAX].map(|filler| {
            let mut key = *self;
            key.0[FAMILY_BYTES..NUMBER_AT].copy_from_slice(TAG);
            key.0[NUMBER_AT..].fill(filler);
            key
        });
        let after = after.filter(|it| *it >= first).map(|it| Bound::Excluded(it.min(last)));
        (after.unwrap_or(Bound::Included(first)), Bound::Included(last))
    }
}

impl Action {
    /// What it does, whether for its signer or for a sub-account.
    pub fn inner(&self) -> &Action {
        if let Self::ActFor { action, .. } = self { action } else { self }
    }

    /// What its parent signs to have the sub-account `account` do this.
    pub fn on_behalf_of(mut self, account: Key) -> Self {
        if let Self::Trade { account: named, .. }
        | Self::DeadMansSwitch { account: named, .. }
        | Self::Prefer { account: named, .. } = &mut self
        {
            named.get_or_insert(account);
            return self;
        }
        match self.check_inner() {
            Ok(()) => Self::ActFor { account, action: Box::new(self) },
            Err(_) => self,
        }
    }

    /// The account at the venue that it is for. `signer` may still lack the right to trade for that.
    #[inline]
    pub fn account<'a>(&'a self, signer: &'a Key) -> &'a Key {
        match self {
            Self::Trade { account, .. }
            | Self::DeadMansSwitch { account, .. }
            | Self::Prefer { account, .. } => account.as_ref().unwrap_or(signer),
            Self::ActFor { account, .. } | Self::TransferCash { from: account, .. }
                if signer.owns(account) =>
            {
                account
            }
            _ => signer,
        }
    }

    /// Refuses what [`ActFor`](Self::ActFor) may not hold: all that is not an owner's, or names its account.
    pub(crate) fn check_inner(&self) -> Result<(), Refusal> {
        let names_account = matches!(
            self,
            Self::Trade { .. }
                | Self::DeadMansSwitch { .. }
                | Self::Prefer { .. }
                | Self::Keep { .. }
                | Self::ActFor { .. }
                | Self::FundSubAccount { .. }
                | Self::MoveCollateral { .. }
                | Self::TransferCash { .. }
        );
        Refusal::unless(!names_account, "this action names its account; send it without act_for")?;
        let needs_role =
            matches!(self, Self::Mint { .. }) || self.is_report() || self.operation().is_some();
        Refusal::unless(!needs_role, "a sub-account cannot mint, report prices or operate")?;
        let is_signers = matches!(self, Self::Attest { .. } | Self::Endorse { .. });
        Refusal::unless(!is_signers, "a sub-account cannot sign for a gate")?;
        let is_revocation = matches!(self, Self::Revoke { .. });
        Refusal::unless(!is_revocation, "any key can revoke an order; send it without act_for")?;
        self.check_size()
    }

    /// Refuses in JSON what no replica could read, so that a gateway never passes it on.
    pub(crate) fn parse_inner<'de, D: serde::Deserializer<'de>>(
        text: D,
    ) -> Result<Box<Self>, D::Error> {
        match Deserialize::deserialize(text)? {
            Self::ActFor { .. } => Err(serde::de::Error::custom(NESTED)),
            action => Ok(Box::new(action)),
        }
    }

    /// Refuses a nested `ActFor` before reading it, or a long chain would overflow the stack.
    pub(crate) fn read_inner(reader: &mut impl Read) -> io::Result<Box<Self>> {
        match u8::deserialize_reader(reader)? {
            ACT_FOR => Err(io::Error::other(NESTED)),
            variant => {
                let mut whole: &mut dyn Read = &mut io::Cursor::new([variant]).chain(reader);
                Box::deserialize_reader(&mut whole)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeBounds;

    use super::*;

    #[test]
    fn a_key_shows_its_parent_its_number_and_its_market() {
        let [parent, stranger] = ["ann", "bob"].map(|it| SecretKey::from_phrase(it).public());
        let sibling = SubAccount::numbered(9).key(&parent);
        for sub in [SubAccount::numbered(0), SubAccount::isolated(MarketId(0))] {
            let key = sub.key(&parent);
            assert_eq!((key.as_sub_account(), key.check_genuine()), (Some(sub), Ok(())));
            assert!(parent.is_parent_of(&key) && parent.sub_accounts_after(None).contains(&key));
            assert!(!stranger.owns(&key) && !sibling.owns(&key) && !key.owns(&parent));
            assert_eq!(key.require_market(MarketId(1)).is_ok(), sub.market.is_none());
            assert_eq!(key.require_market(MarketId(0)), Ok(()));
        }
    }

    #[test]
    fn act_for_does_not_nest() {
        let wrap = |action| Action::ActFor { account: Key::FUND, action: Box::new(action) };
        let once = wrap(Action::ApproveAgent { agent: Key::FUND, life: None });
        assert_eq!(borsh::from_slice::<Action>(&encode(&once)).unwrap(), once);
        assert_eq!(once.check_size(), Ok(()));
        let twice = wrap(once);
        assert!(borsh::from_slice::<Action>(&encode(&twice)).is_err());
        let parses = |it: &Action| serde_json::from_value::<Action>(serde_json::json!(it)).is_ok();
        assert!(parses(twice.inner()) && !parses(&twice));
        assert!(twice.check_size().is_err());
    }
}
