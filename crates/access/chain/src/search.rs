//! Searches a node's index of logs, within whatever limits it has on ranges and sizes.
//!
//! An index can leave logs out with no error, so a [`Follower`](crate::Follower) checks what it finds.

use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::{Address, B256, Bloom, BloomInput, Log, U64};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Error, Node, Result};

/// The most blocks that nodes commonly search in one call.
pub(crate) const SPAN_MAX: u64 = 10_000;
/// A search that takes too long looks like a node that is down, so a few shorter ones are tried.
const SILENCES_MAX: u32 = 3;

/// Which logs are wanted. An empty list of addresses allows any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub addresses: Vec<Address>,
    /// The values that each of the first topics may have.
    pub topics: Vec<Vec<B256>>,
}

impl Filter {
    pub(crate) fn matches(&self, log: &Log) -> bool {
        let mut topics = log.topics().iter();
        (self.addresses.is_empty() || self.addresses.contains(&log.address))
            && self.topics.iter().all(|any| topics.next().is_some_and(|it| any.contains(it)))
    }

    pub(crate) fn may_match(&self, bloom: &Bloom) -> bool {
        let has = |bytes: &[u8]| bloom.contains_input(BloomInput::Raw(bytes));
        (self.addresses.is_empty() || self.addresses.iter().any(|it| has(&it[..])))
            && self.topics.iter().all(|any| any.iter().any(|it| has(&it[..])))
    }
}

impl Node {
    /// The logs from block `first` to block `last`, in order and with their blocks' numbers.
    pub fn search(&self, filter: &Filter, mut first: u64, last: u64) -> Result<Vec<(u64, Log)>> {
        let (mut logs, mut silences) = (vec![], 0);
        while first <= last {
            let span = self.span();
            let count = span.min(last - first + 1);
            match self.search_once(filter, first, first + count - 1) {
                Ok(found) => {
                    logs.extend(found);
                    // A refusal may have been for one crowded range alone.
                    self.span.store(SPAN_MAX.min(span + count / 8 + 1), Relaxed);
                    (first, silences) = (first + count, 0);
                }
                Err(Error::Refused { .. } | Error::BadAnswer(_)) if count == 1 => {
                    let found = self.logs(&self.head(first)?, std::slice::from_ref(filter))?;
                    logs.extend(found.into_iter().map(|it| (first, it)));
                    first += 1;
                }
                Err(error) => {
                    let is_refusal = matches!(error, Error::Refused { .. } | Error::BadAnswer(_));
                    silences += u32::from(!is_refusal);
                    if silences == SILENCES_MAX {
                        return Err(error);
                    }
                    self.span.store(count.div_ceil(2), Relaxed);
                }
            }
        }
        Ok(logs)
    }

    /// How many blocks the node is expected to search in one call.
    pub(crate) fn span(&self) -> u64 {
        self.span.load(Relaxed)
    }

    fn search_once(&self, filter: &Filter, first: u64, last: u64) -> Result<Vec<(u64, Log)>> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Found {
            block_number: U64,
            #[serde(flatten)]
            log: Log,
        }
        let (Filter { addresses, topics }, [from, to]) = (filter, [first, last].map(U64::from));
        let query =
            json!([{ "address": addresses, "topics": topics, "fromBlock": from, "toBlock": to }]);
        let found = self.ask::<Vec<Found>>("eth_getLogs", query)?.into_iter();
        let found = found.map(|it| (it.block_number.to(), it.log));
        Ok(found.filter(|(at, it)| (first..=last).contains(at) && filter.matches(it)).collect())
    }
}
