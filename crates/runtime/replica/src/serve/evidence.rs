//! Answers requests for the certified state. Nothing here visits the live state, and what takes any
//! time is done on threads that give way to all other work.

use std::sync::Arc;
use std::time::Duration;

use certified::StateProof;
use host::Priority;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Evidence, Response, Selection};
use wire::{Refusal, Stamp, Version};

use super::{Reply, Services};
use crate::sign::{Certified, Newest};

/// A drain can put a cut off for four seconds.
const STATE_WAIT_MAX: Duration = Duration::from_secs(5);
/// How often a reader of a whole state looks for room.
const HOLD_GAP: Duration = Duration::from_millis(250);
/// The most messages in one answer, which is then about a page.
const MESSAGES_MAX: u64 = 16 << 10;

type Encode = Box<dyn FnOnce() -> Vec<u8> + Send>;

/// `building` lets a connection have one answer made at a time, since each may be large.
pub async fn answer(
    services: Arc<Services>,
    reply: Reply,
    asked: Evidence,
    building: Arc<tokio::sync::Mutex<()>>,
    _turn: OwnedSemaphorePermit,
) {
    let encode = match find(&services, asked).await {
        Ok(encode) => encode,
        Err(refusal) => return reply.refuse(refusal),
    };
    let _building = building.lock().await;
    reply.connection.outbox.room().await;
    let bytes = services.node.host.compute_at(Priority::Low, encode).await;
    reply.send(Response::Evidence(bytes.into()));
}

async fn find(services: &Services, asked: Evidence) -> Result<Encode, Refusal> {
    let Services { node, evidence, .. } = services;
    node.require_sound()?;
    Ok(match asked {
        Evidence::State { from, records } => {
            let state = match records {
                Selection::All => hold_state(services, from).await?,
                _ => wait_for_state(services, from, records != Selection::None).await?,
            };
            Box::new(move || {
                let trees = state.trees.iter().flatten().filter_map(|tree| match records {
                    Selection::Owner(owner) => Some(tree.prove(&owner).into()),
                    Selection::None | Selection::All => None,
                });
                let (certified, trees) = (state.certified.clone(), trees.collect());
                wire::encode(&StateProof { certified, trees })
            })
        }
        Evidence::Page { state, tree, offset } => {
            let tree = evidence.read(state, tree, offset, node.now());
            let tree = tree.ok_or_else(|| Refusal::invalid("this replica holds no such tree"))?;
            Box::new(move || tree.page(offset, Evidence::PAGE_BYTES))
        }
        Evidence::Messages { peer, lane_epoch, lane, start, end } => {
            let positions = start..end.min(start.saturating_add(MESSAGES_MAX));
            let parts = evidence.lanes_with((peer, lane_epoch, lane), positions);
            Refusal::unless(!parts.is_empty(), "this replica does not have those messages")?;
            Box::new(move || {
                let messages = parts.iter().flat_map(|(lane, part)| lane.messages_in(part.clone()));
                wire::encode(&Vec::from_iter(messages))
            })
        }
    })
}

/// Waits for room to hold a state. Whoever gets that room first holds one that will do for all who wait.
async fn hold_state(services: &Services, from: Stamp) -> Result<Arc<Certified>, Refusal> {
    let end = Instant::now() + STATE_WAIT_MAX;
    loop {
        let state = wait_for_state(services, from, true).await?;
        match services.evidence.hold(state, from, services.node.now()) {
            Err(_) if Instant::now() < end => sleep(HOLD_GAP).await,
            held => return held,
        }
    }
}

async fn wait_for_state(
    Services { node, evidence, .. }: &Services,
    from: Stamp,
    needs_trees: bool,
) -> Result<Arc<Certified>, Refusal> {
    // Only a replica that keeps up knows which version runs.
    if !node.runs(Version::V4) && node.barrier().await.map(|()| !node.runs(Version::V4))? {
        let active = node.head.borrow().as_ref().map_or(0, |head| head.version.number());
        return Err(Refusal::NotActivated { needed: Version::V4.number(), active });
    }
    if needs_trees {
        evidence.note_reader(node.now());
    }
    let will_do = |it: &Arc<Certified>| it.stamp() >= from && (it.trees.is_some() || !needs_trees);
    let is_restored = |it: &Newest| it.trouble == Some(Refusal::AwaitingRepair);
    let mut newest = evidence.newest();
    let is_settled = |it: &Newest| is_restored(it) || it.state.as_ref().is_some_and(will_do);
    _ = timeout(STATE_WAIT_MAX, newest.wait_for(is_settled)).await;
    let newest = newest.borrow().clone();
    let state = newest.state.clone().filter(|it| will_do(it) && !is_restored(&newest));
    let late = || Refusal::unavailable("three replicas have not signed a recent enough state");
    state.ok_or_else(|| newest.trouble.unwrap_or_else(late))
}
