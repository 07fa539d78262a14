//! Reads that rest on three link keys' signatures, whoever passed them on.
//!
//! The deployment file cannot show that keys were retired. So a linked ledger that has recent news of
//! the ledger is asked which keys it accepts, or else three replicas which they use. That word ages as
//! a proof does. The latest keys that have been seen are remembered, but only to refuse older ones.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use certified::records::{BALANCES, LIENS};
use certified::{Authentic, Fault, Record, StateProof, Valuation, require_recent};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use wire::stream::{Evidence, Request, Response, Selection};
use wire::*;

use crate::{Client, Error, KeyMemory, Ledger, Result, SeenKeys};

/// How long linked ledgers have to answer before the replicas are asked too, and how long those then have.
const REPLICAS_AFTER: Duration = Duration::from_millis(250);
const REPLICAS_WAIT: Duration = Duration::from_secs(5);
/// Keys may be rotated between the two ledgers' states, which a later pair then agrees on. A state
/// may also grow too old on its way, where the next one, sent as soon as it is signed, does not.
const TRIES: usize = 3;

/// A value that three of a ledger's link keys have signed for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven<T> {
    pub at: BlockInfo,
    /// When that block was, by the replicas' wall clocks.
    pub time: Stamp,
    pub value: T,
}

/// Keys, and a time when they were in force.
type Confirmation = (KeySet, Stamp);

/// What a client's ledgers share to check proofs.
pub(crate) struct Verifier {
    deployment: Arc<Deployment>,
    /// By ledger: where proofs come from, which is a follower or the gateway.
    provers: Vec<Ledger>,
    age_max: Span,
    skew_max: Span,
    /// By ledger: the stamp and the time of the newest state that was accepted.
    newest: Mutex<Vec<(Stamp, Stamp)>>,
    memory: Arc<dyn KeyMemory>,
    /// By ledger: the keys that were last confirmed.
    confirmed: Mutex<Vec<Option<Confirmation>>>,
}

/// The least stamp that a later state can have.
fn next_after(proof: &StateProof) -> Stamp {
    proof.certified.state.block.stamp.after(Span(1))
}

impl Ledger {
    /// Part of the certified state, as it was sent.
    pub async fn evidence(&self, asked: Evidence) -> Result<Bytes> {
        match self.ask(&Request::Evidence(asked)).await? {
            Response::Evidence(bytes) => Ok(bytes),
            _ => Err(Error::Protocol { expected: "evidence" }),
        }
    }

    /// The newest certified state, once there is one stamped `from` or later. Nothing is checked.
    pub async fn state_proof(&self, from: Stamp, records: Selection) -> Result<StateProof> {
        let bytes = self.evidence(Evidence::State { from, records }).await?;
        decode(&bytes).map_err(|why| self.unproven(why))
    }

    pub fn unproven(&self, cause: impl ToString) -> Error {
        Error::Unproven { ledger: self.name().to_owned(), cause: cause.to_string() }
    }
}

impl Client {
    /// An account's cash, positions, claims and seizures, and the margin that follows from those. One
    /// that does not exist is proven to be empty. Its orders are left out. So is the credit of collateral
    /// whose price is in doubt, which makes the margin's credit and equity lower bounds.
    ///
    /// The state is no older than [`Options::proof_age_max`](crate::Options::proof_age_max), and is
    /// stamped `from` or later. Pass a receipt's stamp to see what that command did.
    pub async fn proven_account(&self, account: Key, from: Stamp) -> Result<Proven<Account>> {
        let Proven { at, time, value: (mut value, in_doubt) } =
            self.verifier.account(account, from).await?;
        value.margin.credit -= in_doubt;
        value.margin.equity -= in_doubt;
        Ok(Proven { at, time, value })
    }

    /// The same for all of an owner's balances and liens on one ledger. Its keepers are left out.
    pub async fn proven_holdings(
        &self,
        ledger: LedgerId,
        owner: Key,
        from: Stamp,
    ) -> Result<Proven<Holdings>> {
        self.verifier.holdings(self.ledger(ledger)?.id(), owner, from).await
    }

    /// Refuses a state whose keys are older than those that this client remembers.
    pub fn require_latest_keys(&self, state: &Authentic) -> Result<(), Fault> {
        self.verifier.recall(state).map(drop)
    }

    /// Whether three of a ledger's replicas, asked with no gateway, confirm the keys of its `state`.
    pub async fn replicas_confirm(&self, state: &Authentic<'_>) -> Result<bool, Fault> {
        self.verifier.ask_replicas(state).await.map(|time| time.is_some())
    }

    /// The earliest stamp that a state could have and be recent enough.
    pub fn earliest_provable(&self) -> Stamp {
        self.verifier.earliest(LedgerId::VENUE)
    }
}

impl Verifier {
    pub fn new(deployment: Arc<Deployment>, ledgers: &[Ledger], options: &crate::Options) -> Self {
        Self {
            provers: ledgers.iter().map(Ledger::follower).collect(),
            age_max: options.proof_age_max,
            memory: options.key_memory.clone(),
            skew_max: options.clock_skew_max.max(certified::CLOCK_SKEW_MAX),
            newest: vec![Default::default(); ledgers.len()].into(),
            confirmed: vec![None; ledgers.len()].into(),
            deployment,
        }
    }

    fn now(&self, ledger: LedgerId) -> Stamp {
        Stamp(self.provers[ledger.index()].host().clock.wall_micros())
    }

    fn earliest(&self, ledger: LedgerId) -> Stamp {
        Stamp(self.now(ledger).0.saturating_sub(self.age_max.0))
    }

    /// No read is older than an earlier one. That one binds only while it is recent, since a restore
    /// can set a ledger's stamps back.
    fn least_stamp(&self, ledger: LedgerId) -> Stamp {
        let ((stamp, time), earliest) = (self.newest.lock()[ledger.index()], self.earliest(ledger));
        if time >= earliest { stamp } else { earliest }
    }

    fn note_accepted(&self, ledger: LedgerId, stamp: Stamp, time: Stamp) {
        let newest = &mut self.newest.lock()[ledger.index()];
        if time > newest.1 {
            *newest = (stamp, time);
        }
    }

    /// Also tells how much of its credit rests on prices in doubt.
    async fn account(&self, owner: Key, from: Stamp) -> Result<Proven<(Account, Usd)>> {
        let value = |state: &Authentic, records: &[Vec<Record>]| {
            let valuation = Valuation::of(state.state(), self.deployment.protocol)?;
            let account = valuation.account(records)?;
            let in_doubt = valuation.credit_in_doubt(&account)?;
            Ok((account, in_doubt))
        };
        self.read(LedgerId::VENUE, owner, from, value).await
    }

    async fn holdings(
        &self,
        ledger: LedgerId,
        owner: Key,
        from: Stamp,
    ) -> Result<Proven<Holdings>> {
        if ledger == LedgerId::VENUE {
            return Err(Refusal::WrongLedger.into());
        }
        let value = |_: &Authentic, records: &[Vec<Record>]| {
            let mut holdings = Holdings {
                balances: records[BALANCES]
                    .iter()
                    .map(Record::balance)
                    .collect::<Result<_, _>>()?,
                liens: records[LIENS].iter().map(|it| it.lien(ledger)).collect::<Result<_, _>>()?,
                keepers: vec![],
            };
            holdings.balances.sort_by_key(|it| it.asset);
            holdings.liens.sort_by_key(|it| it.id);
            Ok(holdings)
        };
        self.read(ledger, owner, from, value).await
    }

    async fn read<T>(
        &self,
        ledger: LedgerId,
        owner: Key,
        from: Stamp,
        value: impl Fn(&Authentic, &[Vec<Record>]) -> Result<T, Fault>,
    ) -> Result<Proven<T>> {
        let (prover, mut from) =
            (&self.provers[ledger.index()], from.max(self.least_stamp(ledger)));
        let unproven = |fault| prover.unproven(fault);
        for tries_left in (0..TRIES).rev() {
            let proof = prover.state_proof(from, Selection::Owner(owner)).await?;
            let authentic = match self.check(&proof, ledger) {
                Err(Fault::TooOld { .. }) if tries_left > 0 => {
                    from = from.max(next_after(&proof));
                    continue;
                }
                checked => checked.map_err(unproven)?,
            };
            let (at, time) = (authentic.state().block, authentic.state().time());
            if at.stamp < from {
                return Err(prover.unproven("it is of an earlier state than was asked for"));
            }
            let records = authentic.records(&proof.trees, Some(&owner)).map_err(unproven)?;
            match self.confirm_keys(&authentic).await {
                Ok(()) => {
                    self.note_accepted(ledger, at.stamp, time);
                    return Ok(Proven {
                        at,
                        time,
                        value: value(&authentic, &records).map_err(unproven)?,
                    });
                }
                Err(Fault::RetiredKeys { .. } | Fault::OutdatedKeys(_)) if tries_left > 0 => {
                    from = next_after(&proof);
                }
                Err(fault) => return Err(unproven(fault)),
            }
        }
        unreachable!("the last try returns")
    }

    fn check<'a>(&self, proof: &'a StateProof, ledger: LedgerId) -> Result<Authentic<'a>, Fault> {
        let authentic = proof.certified.verify(&self.deployment, ledger)?;
        self.require_recent(ledger, authentic.state().time()).map(|()| authentic)
    }

    fn require_recent(&self, ledger: LedgerId, time: Stamp) -> Result<(), Fault> {
        let now = self.now(ledger);
        match (now..=now.after(self.skew_max)).contains(&time) {
            true => Ok(()),
            false => require_recent(time, now, self.age_max),
        }
    }

    /// The keys that are remembered of a state's ledger, unless they outdate it.
    fn recall(&self, state: &Authentic) -> Result<Option<SeenKeys>, Fault> {
        let ledger = state.state().ledger;
        match self.memory.recall(self.deployment.id, ledger) {
            Some(seen) if seen.outdate(state) => Err(Fault::OutdatedKeys(ledger)),
            seen => Ok(seen),
        }
    }

    /// Whether keys that were in force at `time` may still be taken. A healthy link's news can be
    /// `stale_after` older than the state that holds it.
    fn is_recent_news(&self, ledger: LedgerId, time: Stamp) -> bool {
        time.after(self.deployment.protocol.stale_after) >= self.earliest(ledger)
    }

    async fn confirm_keys(&self, state: &Authentic<'_>) -> Result<(), Fault> {
        self.recall(state)?;
        let (ledger, signed) = (state.state().ledger, state.signers());
        let confirmed = self.confirmed.lock()[ledger.index()];
        if confirmed
            .is_some_and(|(keys, time)| keys == signed.keys && self.is_recent_news(ledger, time))
        {
            return Ok(());
        }
        let answer = timeout(self.provers[0].patience(), self.ask_witnesses(state)).await;
        let time = answer.unwrap_or(Ok(None))?.ok_or(Fault::Unconfirmed(ledger))?;
        // Another read may have seen later keys meanwhile.
        let seen = self.recall(state)?;
        self.confirmed.lock()[ledger.index()] = Some((signed.keys, time));
        let latest = seen.as_ref().map_or_else(|| SeenKeys::of(state), |it| it.followed_by(state));
        if seen.as_ref() != Some(&latest) {
            self.memory.remember(self.deployment.id, ledger, latest);
        }
        Ok(())
    }

    /// A recent time when the state's keys were in force, by the first linked ledger that has anything
    /// to say or by three replicas. A linked ledger may be down, cut off, frozen, still on version 3, or
    /// hidden by the gateway.
    async fn ask_witnesses(&self, state: &Authentic<'_>) -> Result<Option<Stamp>, Fault> {
        let ledger = state.state().ledger;
        let ask = async |peer: LedgerId| {
            let mut from = self.earliest(peer);
            // Its newest state may be from just before the link came back, or grow too old on its way.
            for _ in 0..2 {
                let proof = self.provers[peer.index()].state_proof(from, Selection::None);
                let Ok(proof) = proof.await else { break };
                from = from.max(next_after(&proof));
                let witness = match self.check(&proof, peer) {
                    Ok(witness) if self.recall(&witness).is_ok() => witness,
                    Err(Fault::TooOld { .. }) => continue,
                    _ => break,
                };
                let time = state.confirmed_at(&witness, Span(u64::MAX))?;
                if time.is_some_and(|time| self.is_recent_news(ledger, time)) {
                    return Ok(time);
                }
            }
            Ok(None)
        };
        let ask_replicas = sleep(REPLICAS_AFTER).then(|()| self.ask_replicas(state));
        let peers = self.deployment.peers_of(ledger);
        let peers = peers.map(|peer| ask(peer).left_future());
        let mut answers = FuturesUnordered::from_iter(peers.chain([ask_replicas.right_future()]));
        while let Some(answer) = answers.next().await {
            if let Some(time) = answer? {
                return Ok(Some(time));
            }
        }
        Ok(None)
    }

    async fn ask_replicas(&self, state: &Authentic<'_>) -> Result<Option<Stamp>, Fault> {
        let ledger = state.state().ledger;
        let earliest = self.earliest(ledger);
        match timeout(REPLICAS_WAIT, self.keys_of_replicas(ledger)).await {
            Ok(Ok(keys)) if state.descends_from(&keys) => Ok(Some(earliest)),
            Ok(Ok(_)) => Err(Fault::OutdatedKeys(ledger)),
            _ => Ok(None),
        }
    }

    /// The keys that three replicas have a recent state of.
    async fn keys_of_replicas(&self, ledger: LedgerId) -> Result<KeySet> {
        let asked = Evidence::State { from: self.earliest(ledger), records: Selection::None };
        let keys = |response| match response {
            Response::Evidence(bytes) => {
                Some(self.check(&decode(&bytes).ok()?, ledger).ok()?.signers().keys)
            }
            _ => None,
        };
        let replicas = self.provers[ledger.index()].without_gateway();
        replicas.agreed_on(&Request::Evidence(asked), keys).await
    }
}
