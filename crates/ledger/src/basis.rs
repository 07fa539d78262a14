//! What a proposal was drawn up from, so that it cannot undo a change that it never saw.
//!
//! Most operations hold a whole value, filled in from the ledger days before they run. A digest of
//! the value that they replace goes in the request id, which the operators sign with the rest.
//! Whoever applies the operation compares it just before, since its rival may be in the same block.

use borsh::BorshSerialize;
use wire::{Asset, Hash, KeySet, LinkView, Market, Refusal, RequestId, encode};

/// Begins a request id that ends in a digest. The bytes between are random.
const MARKER: &[u8] = b"over";
const DIGEST_BYTES: usize = 6;

/// The encodings of a value that an operation overwrites.
pub struct Basis {
    /// Empty for a market or an asset that is not listed yet.
    current: Vec<u8>,
    proposed: Vec<u8>,
    /// Whether the id is another market's or asset's.
    is_taken: bool,
}

impl Basis {
    /// For the venue's terms, the operators, or the [`latest_keys`].
    pub fn of<T: BorshSerialize>(current: &T, proposed: &T) -> Self {
        Self { current: encode(current), proposed: encode(proposed), is_taken: false }
    }

    /// `current` is the market that has the id of `proposed`.
    pub fn of_market(current: Option<&Market>, proposed: &Market) -> Self {
        Self::of_listing(current, proposed, |it| &it.name)
    }

    /// `current` is the asset that has the id of `proposed`.
    pub fn of_asset(current: Option<&Asset>, proposed: &Asset) -> Self {
        Self::of_listing(current, proposed, |it| &it.name)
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

    pub fn is_stamped(RequestId(id): RequestId) -> bool {
        id.starts_with(MARKER)
    }

    /// Fails if the value has changed since `request` was stamped, other than to what it proposes.
    /// A request with no stamp passes: the logs of 0.1.0 hold such, and must replay as they ran.
    pub fn require_unchanged(&self, request: RequestId) -> Result<(), Refusal> {
        let has_changed = !request.0.ends_with(&self.digest()) && self.current != self.proposed;
        if Self::is_stamped(request) && (self.is_taken || has_changed) {
            return Err(Refusal::ProposalOutdated);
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
pub fn latest_keys(links: &[LinkView]) -> KeySet {
    links.iter().max_by_key(|link| link.own_epoch).expect("every ledger has a link").own_keys
}
