//! Sheds the orders that have waited too long for a narrow path to the leader.
//!
//! A connection is first come, first served, which keeps each signer's order. So a cancel waits for the
//! orders ahead of it, and that wait is bounded as it is at a leader.

use std::time::Duration;

use tokio::time::Instant;
use wire::stream::Request;
use wire::{Key, OVERTAKEN_MAX, Refusal, ShedOrder};

use crate::overtaking::{Cancel, ShedOrders};

const WAIT_MAX: Duration = Duration::from_micros(admission::shedding::WAIT_MAX);

/// What a connection needs to know of a trade.
#[derive(Clone)]
pub(crate) struct Trade {
    pub signer: Key,
    /// If it may be shed.
    pub order: Option<ShedOrder>,
    /// If it takes orders back: which, and the shed ones that it has overtaken so far.
    pub overtaken: Option<(Cancel, Vec<ShedOrder>)>,
    /// A signer's only command may wait twice as long, and so outlasts a flood.
    pub is_alone: bool,
}

#[derive(Default)]
pub(crate) struct Congestion(ShedOrders);

impl Congestion {
    /// Sheds the trade of call `id`, or returns any request that must go just ahead of it.
    pub fn admit(
        &mut self,
        id: u64,
        trade: Trade,
        queued_at: Instant,
    ) -> Result<Option<Request>, Refusal> {
        let Trade { signer, order, overtaken, is_alone } = trade;
        if let Some(order) = order
            && queued_at.elapsed() > WAIT_MAX * (1 + u32::from(is_alone))
        {
            self.0.add(&signer, id, order);
            return Err(Refusal::Overloaded);
        }
        let Some((cancel, earlier)) = overtaken else { return Ok(None) };
        let here = self.0.take(&signer, id, &cancel, OVERTAKEN_MAX).orders;
        let orders = Vec::from_iter(here.into_iter().map(|it| it.1).chain(earlier));
        Ok((!orders.is_empty()).then_some(Request::Shed { signer, orders }))
    }
}
