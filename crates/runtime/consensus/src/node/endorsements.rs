//! Signatures on a state's hash, so that a snapshot rests on the word of two replicas.
//!
//! Each replica signs the hash of each of its cuts, and a snapshot carries the signatures that were
//! compared with it. A replica takes a peer's snapshot only if two seats have signed its hash, and
//! loading it then checks the state against that hash. Nobody is asked anything at the time, so a
//! leader can still bring up two followers while the other two replicas are down.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use host::tls::PublicKey;
use parking_lot::Mutex;
use store::{Header, Manifest, Snapshot, Store};
use tokio::sync::{Notify, watch};

use super::Node;
use crate::format::{Endorsement, encode, read_meta};
use crate::{Checker, Config, Member, Position, Saved, Seat, StateHash, StateMachine};

/// How many seats must sign. One of them may be a liar.
const SIGNERS_MIN: usize = 2;
/// A snapshot with more is refused unchecked. Each replica that passes it on adds only new keys.
const ENDORSEMENTS_MAX: usize = 64;
/// How many of each peer's hashes are remembered, for when this replica is the slower one.
const HEARD_MAX: usize = 256;

type Heard = VecDeque<(Position, StateHash, Endorsement)>;

pub(crate) struct Endorsements {
    /// What each peer has announced, newest first.
    heard: watch::Sender<BTreeMap<Seat, Heard>>,
    /// The seat and generation of each latest holder that the configuration or the state machine has
    /// named. The roster will not do, since any one peer can add to it.
    trusted: Mutex<BTreeMap<PublicKey, (Seat, u64)>>,
    /// The state before the first entry, which has no signatures and needs none.
    founding_state: Option<Vec<u8>>,
    checker: Checker,
    /// The last snapshot that was refused, so that a leader's retries are logged once.
    refused: Mutex<Option<Position>>,
    pub refusals: Notify,
}

impl Endorsements {
    pub fn new(config: &Config, machine: &impl StateMachine) -> Self {
        let (founding_state, checker) = (machine.founding_state(), machine.checker());
        let listed = config.members.iter().zip(0..);
        let trusted =
            Mutex::new(listed.map(|(it, seat)| (it.key, (seat, it.generation))).collect());
        let (heard, refused, refusals) = Default::default();
        Self { heard, trusted, founding_state, checker, refused, refusals }
    }

    /// Forgets the seat's earlier holders, which may have been replaced because their keys were stolen.
    pub fn trust(&self, seat: Seat, holder: &Member) {
        let mut trusted = self.trusted.lock();
        trusted.retain(|_, (of, generation)| *of != seat || *generation >= holder.generation);
        if !trusted.values().any(|(of, generation)| *of == seat && *generation > holder.generation)
        {
            trusted.entry(holder.key).or_insert((seat, holder.generation));
        }
    }

    /// Changes whenever a peer announces a hash.
    pub fn watch(&self) -> watch::Receiver<impl Sized + Send + Sync + use<>> {
        self.heard.subscribe()
    }

    /// `header` with the endorsements of every peer that has announced the same hash, if any has.
    pub fn add_to(&self, header: &Header) -> Option<Header> {
        let (own, heard) = ((header.last.into(), header.hash?), self.heard.borrow());
        let mut same = heard.values().flatten().filter(|it| (it.0, it.1) == own).peekable();
        same.peek()?;
        let mut keys = BTreeSet::from_iter(read_meta(&header.meta).ok()?.1.iter().map(|it| it.key));
        let mut header = header.clone();
        header.meta.extend(same.filter(|it| keys.insert(it.2.key)).flat_map(|it| encode(&it.2)));
        Some(header)
    }

    /// What a peer needs to copy `file`, with the endorsements that have come since it was installed.
    pub fn manifest_of(&self, file: &Snapshot) -> Manifest {
        let mut manifest = file.manifest();
        manifest.header = self.add_to(&manifest.header).unwrap_or(manifest.header);
        manifest
    }
}

/// Notes a peer's announcement, unless the holder of `seat` has not signed it.
pub(crate) fn hear(node: &Node, seat: Seat, position: Position, hash: StateHash, by: Endorsement) {
    if node.roster.confirm(seat, by.key).is_ok() && by.is_for(&node.config.group, position, hash) {
        node.endorsements.heard.send_modify(|peers| {
            let heard = peers.entry(seat).or_default();
            heard.truncate(HEARD_MAX - 1);
            heard.push_front((position, hash, by));
        });
    }
}

/// The signatures in `header`, unless its label does not fit it.
fn endorsements_of(header: &Header) -> Option<Vec<Endorsement>> {
    let (label, endorsements) = read_meta(&header.meta).ok()?;
    label.fits(header.last.into()).then_some(endorsements)
}

/// Whether the holders of two of `group`'s seats have signed the hash in `header`.
pub(crate) fn is_endorsed(
    group: &str,
    header: &Header,
    seat_of: impl Fn(&PublicKey) -> Option<Seat>,
) -> bool {
    let Some((hash, endorsements)) = header.hash.zip(endorsements_of(header)) else { return false };
    let signer =
        |it: &Endorsement| seat_of(&it.key).filter(|_| it.is_for(group, header.last.into(), hash));
    endorsements.len() <= ENDORSEMENTS_MAX
        && BTreeSet::from_iter(endorsements.iter().filter_map(signer)).len() >= SIGNERS_MIN
}

/// Whether a peer's snapshot is worth receiving: two seats have signed it, or it claims to be the
/// founding state, which [`is_genuine`] checks once it has arrived.
pub(crate) fn is_plausible(node: &Node, header: &Header) -> bool {
    let position = Position::from(header.last);
    let is_plausible = match header.hash {
        None => position == Position::default() && endorsements_of(header).is_some(),
        Some(_) => {
            let trusted = node.endorsements.trusted.lock();
            is_endorsed(&node.config.group, header, |key| Some(trusted.get(key)?.0))
        }
    };
    if !is_plausible {
        node.endorsements.refusals.notify_one();
        if node.endorsements.refused.lock().replace(position) != Some(position) {
            tracing::warn!(
                position.index,
                "refused a snapshot that two known replicas have not signed"
            );
        }
    }
    is_plausible
}

/// Whether this replica may take a leader's snapshot from before there were signatures. It may only
/// while it is itself as that release left it, which took a leader's word. Otherwise it could never
/// make a majority with two peers whose logs begin after its own ends.
pub(crate) fn predates_signatures(node: &Node, store: &Store, offered: &Header) -> bool {
    offered.hash.is_none()
        && read_meta(&offered.meta).is_ok_and(|(label, _)| label.fits(offered.last.into()))
        && store.snapshot().is_some_and(|own| own.header().hash.is_none())
        && node.roster.recorded().has_never_rejoined()
}

/// Whether a plausible snapshot that has arrived may be installed. Installing it gives up the
/// `store`'s own, so false contents under a true hash must be found first.
pub(crate) async fn is_genuine(node: &Node, store: &Store, file: &Snapshot) -> bool {
    let founding = node.endorsements.founding_state.clone();
    match (file.header().hash, file.parts(), founding) {
        (Some(_), ..) if store.snapshot().is_none() => true,
        (Some(_), ..) => {
            let (checker, saved) = (node.endorsements.checker, Saved::from(file));
            let is_true = node.host.compute(move || checker(saved)).await;
            if !is_true {
                let index = file.last().index;
                tracing::warn!(
                    index,
                    "refused a snapshot that does not hold the state that it names"
                );
            }
            is_true
        }
        (None, [part], Some(founding)) if file.size() == founding.len() as u64 => {
            let part = part.clone();
            node.transfers.run(move |()| part.read().is_ok_and(|it| it == founding)).await
        }
        (None, ..) => false,
    }
}
