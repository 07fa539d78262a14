//! One block's results that may be forgotten together, as entries end to end.
//!
//! An entry is a request, its command, the length of its result, and the result. Before version 4
//! that is a whole receipt. A later page begins with [`SHORT`] and its block's number and stamp. Its
//! integers are short, and its receipts count their block and stamp back from the page's.

use borsh::BorshDeserialize;
use table::Short;
use wire::{BlockInfo, Receipt, Stamp, Version};

use super::Digest;

/// It stands where an earlier page has its first request. Nobody can find one with this digest.
const SHORT: Digest = [0; 16];

/// A short page's block and stamp.
type Base = Option<(u64, u64)>;

/// Puts one page after another together.
#[derive(Clone, Default)]
pub(super) struct Writer {
    is_short: bool,
    base: Base,
    page: Vec<u8>,
    result: Vec<u8>,
}

impl Writer {
    pub fn run_under(&mut self, version: Version) {
        self.is_short = version >= Version::V4;
    }

    pub fn begin(&mut self, now: &BlockInfo) {
        self.base = self.is_short.then_some((now.number, now.stamp.0));
        self.base.inspect(|base| wire::append(&(SHORT, base), &mut self.page));
    }

    pub fn add(&mut self, request: Digest, command: Digest, receipt: &Receipt) {
        let Self { base, page, result, .. } = self;
        wire::append(&(request, command), page);
        if let Some((block, stamp)) = base {
            let before = (block.wrapping_sub(receipt.block), stamp.wrapping_sub(receipt.stamp.0));
            Short(&mut *result).append(&(before, &receipt.outcome));
            Short(&mut *page).append(&(result.len() as u32));
        } else {
            wire::append(receipt, result);
            wire::append(&(result.len() as u32), page);
        }
        debug_assert_eq!(Entry { request, command, base: *base, result }.receipt(), *receipt);
        page.append(result);
    }

    pub fn finish(&mut self) -> std::sync::Arc<[u8]> {
        self.page.drain(..).as_slice().into()
    }
}

pub(super) struct Entry<'a> {
    pub request: Digest,
    pub command: Digest,
    base: Base,
    result: &'a [u8],
}

impl Entry<'_> {
    pub fn receipt(&self) -> Receipt {
        const SOUND: &str = "a receipt decodes as it was encoded";
        let Some((block, stamp)) = self.base else {
            return wire::decode(self.result).expect(SOUND);
        };
        let (blocks, micros, outcome) = Short(self.result).decode().expect(SOUND);
        let stamp = Stamp(stamp.wrapping_sub(micros));
        Receipt { block: block.wrapping_sub(blocks), stamp, outcome }
    }
}

pub(super) fn entries(page: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let (base, mut rest) = match page.strip_prefix(&SHORT) {
        Some(mut rest) => (BorshDeserialize::deserialize(&mut rest).ok(), Short(rest)),
        None => (None, Short(page)),
    };
    std::iter::from_fn(move || {
        let (request, bytes) = rest.0.split_first_chunk()?;
        let command;
        (command, rest.0) = bytes.split_first_chunk()?;
        let length = if base.is_some() { rest.decode() } else { u32::deserialize(&mut rest.0) };
        let result = rest.0.split_off(..length.ok()? as usize)?;
        Some(Entry { request: *request, command: *command, base, result })
    })
}

#[test]
fn both_kinds_of_page_give_their_receipts_back_and_the_later_is_shorter() {
    use wire::{Done, Refusal};

    let now = BlockInfo { number: 900, stamp: Stamp(1 << 50), ..BlockInfo::default() };
    let refused = (0..20).map(|length| Err(Refusal::invalid("x".repeat(length))));
    let own = refused.map(|outcome| Receipt { block: now.number, stamp: now.stamp, outcome });
    let earlier = Receipt { block: 3, stamp: Stamp(7), outcome: Ok(Done::Accepted) };
    let written = Vec::from_iter(
        (1..).zip(own.chain([earlier])).map(|(it, receipt)| ([it; 16], [!it; 16], receipt)),
    );
    let mut writer = Writer::default();
    let [old, new] = [Version::V3, Version::V4].map(|version| {
        writer.run_under(version);
        writer.begin(&now);
        written.iter().for_each(|it| writer.add(it.0, it.1, &it.2));
        let page = writer.finish();
        let read = entries(&page).map(|it| (it.request, it.command, it.receipt()));
        assert_eq!(Vec::from_iter(read), written);
        page.len()
    });
    assert!(new < old);
}
