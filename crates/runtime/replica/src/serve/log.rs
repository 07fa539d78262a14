//! Sends a standby the committed log, as fast as it reads. A leader does so only until a listed observer
//! has caught up, since it may be the last to hold what that one lacks.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use consensus::Position;
use consensus::standby::{Shipped, Unshipped};
use tokio::time::{Instant, sleep};
use wire::stream::Response;
use wire::{Refusal, Stamp};

use super::{Reply, Services};
use crate::error::LEADS;
use crate::limits::{SEED_LEASE, SEED_TIME_MAX, SEED_WAIT_MAX, time_to_read};
use crate::readers::Reading;

/// Blocks are gathered for this long, so that each does not cost a write here and a sync there.
const GATHERING_TIME: Duration = Duration::from_millis(10);
/// An observer executes only this often, so it gains little from more shipments.
const OBSERVER_GATHERING_TIME: Duration = Duration::from_millis(30);

/// Where a standby asks to begin.
#[derive(Clone, Copy)]
pub enum Start {
    /// After the entry with this term and index.
    After(u64, u64),
    Snapshot,
    Base,
}

/// Returns why it had to stop.
pub async fn ship(services: Arc<Services>, reply: Reply, start: Start) -> Refusal {
    let Err(refusal) = send(&services, &reply, start).await;
    refusal
}

async fn send(
    services @ Services { node, seeds, .. }: &Services,
    reply: &Reply,
    start: Start,
) -> Result<Infallible, Refusal> {
    let refusal = |why| match why {
        Unshipped::NotReady => Refusal::unavailable("this replica is behind"),
        Unshipped::Gone => {
            Refusal::RecordsGone { oldest: node.consensus.progress().snapshot_index }
        }
    };
    let busy = || Refusal::unavailable("this replica is already seeding other standbys");
    let caller = &reply.connection.caller;
    let mut turn = match start {
        Start::After(..) => None,
        _ => Some(seeds.take_on_lease(caller, SEED_WAIT_MAX, SEED_LEASE).await.ok_or_else(busy)?),
    };
    let shipper = match start {
        Start::After(term, index) => node.consensus.ship(Some(Position { term, index })),
        Start::Snapshot => node.consensus.ship(None),
        Start::Base => node.consensus.ship_from_base().await,
    };
    let mut shipper = shipper.map_err(refusal)?;
    let (mut heads, began) = (node.head.clone(), Instant::now());
    let mut lease_end = began + SEED_LEASE;
    let mut may_lead = services.observer_on(&reply.connection).is_some();
    // A standby's lag is what a lost site costs. Nobody waits for an observer.
    let mut reading = Some(Reading::new(node));
    loop {
        reply.connection.outbox.room().await;
        reading.take_if(|_| services.observer_on(&reply.connection).is_some());
        node.require_sound()?;
        if node.status.borrow().leading.is_some() && !may_lead {
            return Err(Refusal::unavailable(LEADS));
        }
        let newest = heads.borrow_and_update().as_ref().map(|head| {
            let wall = Stamp(head.block.stamp.0.saturating_sub(head.clock_offset.0));
            (head.position, (head.block, wall))
        });
        let (executed, newest) = newest.ok_or(Unshipped::NotReady).map_err(refusal)?;
        let Shipped { bytes, reaches_end } = shipper.next(executed).await.map_err(refusal)?;
        // Buffers take the first megabytes at once, so time cannot be saved up.
        lease_end = lease_end.min(Instant::now() + SEED_LEASE) + time_to_read(bytes.len() as u64);
        turn.iter().for_each(|turn| turn.lease(lease_end));
        reply.send(Response::Log { shipment: bytes, newest: reaches_end.then_some(newest) });

        may_lead &= !reaches_end;
        turn = turn.filter(|_| shipper.is_seeding());
        if turn.is_some() && began.elapsed() > SEED_TIME_MAX {
            return Err(Refusal::unavailable("the snapshot was read too slowly"));
        } else if turn.is_some() || !reaches_end {
            tokio::task::yield_now().await;
        } else {
            sleep(if reading.is_some() { GATHERING_TIME } else { OBSERVER_GATHERING_TIME }).await;
            heads.changed().await.map_err(|_| Refusal::unavailable("this replica is stopping"))?;
        }
    }
}
