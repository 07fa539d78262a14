//! Guards against a mistyped key, since what is sent to one cannot be taken back.

use std::fmt;

use curve25519_dalek::edwards::CompressedEdwardsY;
use hex::FromHex;

use crate::{Action, Hash, KeeperTerms, Key, Operation, ParseError, Refusal, Upkeep};

const PREFIX: &str = "tw";
/// Receipts of transfers store this wording.
const UNUSABLE: &str = "the recipient is not a usable key; check it for typos";

/// A key as people pass it on: `tw`, its 64 hex digits, and the first 8 of its SHA-256 hash.
/// [`Key`] parses this form too.
#[derive(Clone, Copy)]
pub struct Address(pub Key);

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}{}", self.0, hex::encode(&Hash::of(&[&self.0.0]).0[..4]))
    }
}

impl std::str::FromStr for Key {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let Some(digits) = text.strip_prefix(PREFIX) else {
            let expected = "64 hex digits, or an address that starts with tw";
            return FromHex::from_hex(text).map(Self).map_err(|_| ParseError::new(text, expected));
        };
        (digits.get(..64).and_then(|it| FromHex::from_hex(it).ok()).map(Self))
            .filter(|key| Address(*key).to_string().eq_ignore_ascii_case(text))
            .ok_or_else(|| ParseError::new(text, "a valid address; check it for typos"))
    }
}

impl Key {
    /// Refuses a key that nobody, or everybody, can sign for. That catches half of all typos.
    pub fn check_usable(&self) -> Result<(), Refusal> {
        Refusal::unless(!self.is_weak(), UNUSABLE)
    }

    /// Refuses a key that no secret key has. That catches 15 typos in 16, and takes ten times as long.
    pub fn check_genuine(&self) -> Result<(), Refusal> {
        let point = CompressedEdwardsY(self.0).decompress();
        let is_genuine = point.is_some_and(|it| it.is_torsion_free() && !it.is_small_order());
        Refusal::unless(is_genuine, UNUSABLE)
    }
}

impl Action {
    /// Refuses funds or rights for a mistyped key. Logs hold such commands, and must replay as they
    /// ran, so only a leader asks this, before the log.
    pub fn check_recipients(&self) -> Result<(), Refusal> {
        match (self, self.operation()) {
            // A mint may have thousands of grants, and its issuer can repeat one that went astray.
            (Self::Mint { grants, .. }, _) => grants.iter().try_for_each(|it| it.to.check_usable()),
            (Self::ActFor { action, .. }, _) => action.check_recipients(),
            (Self::Transfer { to: key, .. } | Self::MoveCollateral { to: key, .. }, _)
            | (Self::FundSubAccount { account: key, upkeep: Upkeep::Lock { .. } }, _)
            | (Self::ApproveAgent { agent: key, life: Some(_) }, _)
            | (Self::ApproveKeeper { terms: Some(KeeperTerms { key, .. }), .. }, _)
            | (
                _,
                Some(
                    Operation::DrawFund { to: key, .. } | Operation::AssignDeposit { to: key, .. },
                ),
            ) => key.check_genuine(),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    /// Every way to get one hex digit of `text` wrong.
    fn typos(text: &str) -> impl Iterator<Item = String> {
        let at = move |place| {
            (0..16).map(move |digit| format!("{}{digit:x}{}", &text[..place], &text[place + 1..]))
        };
        (0..text.len()).flat_map(at).filter(move |it| it != text)
    }

    #[test]
    fn an_address_names_its_key_and_no_typo_names_any() {
        let key = SecretKey::from_phrase("ann").public();
        let address = Address(key).to_string();
        assert_eq!((address.parse(), key.to_string().parse()), (Ok(key), Ok(key)));
        let cut = (0..address.len()).map(|length| address[..length].to_owned());
        for text in typos(&address).chain(cut).chain([format!("{address}0"), "twé".repeat(30)]) {
            assert!(text.parse::<Key>().is_err(), "{text}");
        }
    }

    #[test]
    fn the_address_of_a_known_key() {
        assert_eq!(Address(Key([0; 32])).to_string(), format!("tw{}66687aad", "0".repeat(64)));
    }

    #[test]
    fn most_typos_in_a_bare_key_are_caught() {
        let key = SecretKey::from_phrase("ann").public();
        assert_eq!(key.check_genuine(), Ok(()));
        let passes = |it: &String| it.parse::<Key>().unwrap().check_genuine().is_ok();
        assert!(typos(&key.to_string()).filter(passes).count() < 64 * 15 / 10);
    }
}
