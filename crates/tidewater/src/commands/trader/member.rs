//! How the command line names a key's own account and its sub-accounts.

use std::str::FromStr;

use client::Client;
use wire::{Key, MarketId, SubAccount};

use super::{Labels, names};
use crate::failure::{Failure, Outcome};

#[derive(Clone, Debug, PartialEq)]
pub enum Member {
    Main,
    Numbered(u16),
    Isolated { market: String, number: u16 },
    Key(Key),
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |it: &str| it.parse().map_err(|_| "a sub-account's number is from 0 to 65535");
        Ok(match (text.parse(), text.split_once(':').unwrap_or((text, "0"))) {
            (Ok(key), _) => Self::Key(key),
            _ if text == "main" => Self::Main,
            _ if text.bytes().all(|it| it.is_ascii_digit()) => Self::Numbered(number(text)?),
            (_, (market, rest)) => Self::Isolated { market: market.into(), number: number(rest)? },
        })
    }
}

impl Member {
    pub fn key(&self, parent: Key, find: impl FnOnce(&str) -> Outcome<MarketId>) -> Outcome<Key> {
        match *self {
            Self::Main => Ok(parent),
            Self::Numbered(number) => Ok(SubAccount::numbered(number).key(&parent)),
            Self::Isolated { ref market, number } => {
                Ok(SubAccount { number, market: Some(find(market)?) }.key(&parent))
            }
            Self::Key(key) if parent.owns(&key) => Ok(key),
            Self::Key(key) => {
                Err(Failure::bad_input("invalid", format!("{key} is no sub-account of {parent}")))
            }
        }
    }

    /// The same for any market that the venue lists.
    pub async fn listed_key(&self, parent: Key, client: &Client) -> Outcome<Key> {
        let market = match self {
            Self::Isolated { market, .. } => names::market(client, market).await?,
            _ => MarketId::default(),
        };
        self.key(parent, |_| Ok(market))
    }
}

/// The name that parses back to `key`.
pub fn name_of(key: &Key, labels: &Labels) -> String {
    match key.as_sub_account() {
        None => "main".to_owned(),
        Some(sub) if sub.key(key) != *key => key.to_string(),
        Some(SubAccount { number, market: None }) => number.to_string(),
        Some(SubAccount { number: 0, market: Some(market) }) => labels.market_name(market),
        Some(SubAccount { number, market: Some(market) }) => {
            format!("{}:{number}", labels.market_name(market))
        }
    }
}

#[test]
fn names_are_numbers_markets_or_both() {
    let isolated = |number| Ok(Member::Isolated { market: "BTC".into(), number });
    assert_eq!(["main", "7"].map(str::parse), [Ok(Member::Main), Ok(Member::Numbered(7))]);
    assert_eq!(["BTC", "BTC:2"].map(str::parse), [isolated(0), isolated(2)]);
    assert!(["", "65536", "BTC:x"].iter().all(|it| it.parse::<Member>().is_err()));
}
