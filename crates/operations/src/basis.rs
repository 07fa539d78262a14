//! What a proposal was drawn up from, so that it cannot undo a change that it never saw.
//!
//! Most operations hold a whole value, filled in from the ledger days before they run. A digest of
//! the value that they replace goes in the request id, which the operators sign with the rest.

use borsh::BorshSerialize;
use client::Ledger;
use wire::*;

use crate::{Error, Result};

/// Begins a request id that ends in a digest. The bytes between are random.
const MARKER: &[u8] = b"over";
const DIGEST_BYTES: usize = 6;

/// The encodings of a value that an operation overwrites.
pub(crate) struct Basis {
    /// Empty for a market or an asset that is not listed yet.
    current: Vec<u8>,
    proposed: Vec<u8>,
    /// Whether the id is another market's or asset's.
    is_taken: bool,
}

impl Basis {
    /// Reads what `operation` would overwrite now, if it is of a kind that does.
    pub async fn read(ledger: &Ledger, operation: &Operation) -> Result<Option<Self>> {
        let whole = |current, proposed| Self { current, proposed, is_taken: false };
        Ok(Some(match operation {
            Operation::SetMarket { market } => {
                let listed = ledger.listings().await?.value.markets;
                let current = listed.iter().map(|it| &it.market).find(|it| it.id == market.id);
                Self::of_listing(current, market, |it| &it.name)
            }
            Operation::SetAsset { asset } => {
                let listed = assets(ledger).await?;
                Self::of_listing(listed.iter().find(|it| it.id == asset.id), asset, |it| &it.name)
            }
            Operation::SetTerms { terms } => {
                whole(encode(&ledger.listings().await?.value.terms), encode(terms))
            }
            Operation::RotateKeys { keys } => {
                whole(encode(&latest_keys(&ledger.overview().await?.value)), encode(keys))
            }
            Operation::SetOperators { operators } => {
                whole(encode(&ledger.overview().await?.value.operators), encode(operators))
            }
            _ => return Ok(None),
        }))
    }

    fn of_listing<T: BorshSerialize>(
        current: Option<&T>,
        proposed: &T,
        name: fn(&T) -> &str,
    ) -> Self {
        Self {
            current: current.map(encode).unwrap_or_default(),
            proposed: encode(proposed),
            is_taken: current.is_some_and(|it| name(it) != name(proposed)),
        }
    }

    /// Writes this basis into a new request id.
    pub fn stamp(&self, RequestId(id): &mut RequestId) {
        id[..MARKER.len()].copy_from_slice(MARKER);
        *id.last_chunk_mut().expect("an id is longer") = self.digest();
    }

    /// Fails if the value has changed since `request` was stamped, other than to what it proposes.
    pub fn require_unchanged(&self, RequestId(request): RequestId) -> Result<()> {
        let has_changed = request.starts_with(MARKER) && !request.ends_with(&self.digest());
        if self.is_taken || (has_changed && self.current != self.proposed) {
            return Err(Error::Outdated);
        }
        Ok(())
    }

    fn digest(&self) -> [u8; DIGEST_BYTES] {
        *Hash::of(&[b"tidewater/basis/1\0", &self.current])
            .0
            .first_chunk()
            .expect("a hash is longer")
    }
}

/// After a repair the links differ. The latest keys are those most surely held.
pub fn latest_keys(view: &LedgerView) -> KeySet {
    view.links.iter().max_by_key(|link| link.own_epoch).expect("every ledger has a link").own_keys
}

async fn assets(ledger: &Ledger) -> Result<Vec<Asset>> {
    Ok(match ledger.id() {
        LedgerId::VENUE => {
            ledger.listings().await?.value.assets.into_iter().map(|it| it.asset).collect()
        }
        _ => ledger.supply().await?.value.into_iter().map(|it| it.asset).collect(),
    })
}
