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
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Consistency, Evidence, Request, Response, Selection};
use wire::*;

use crate::proof_clock::ProofClock;
use crate::{At, Client, Error, KeyMemory, Ledger, Result, SeenKeys};

/// How long linked ledgers have to answer before the replicas are asked too, and how long those then have.
const REPLICAS_AFTER: Duration = Duration::from_millis(250);
const REPLICAS_WAIT: Duration = Duration::from_secs(5);
/// Keys may be rotated between the two ledgers' states, which a later pair then agrees on. A state
/// may also grow too old on its way, where the next one, sent as soon as it is signed, does not.
const TRIES: usize = 3;
/// The owner to ask about when no record is needed.
const NOBODY: Key = Key([0; 32]);
/// An answer that is dated further than this from the clock casts doubt on the clock.
const CLOCK_DOUBT: Span = Span::seconds(3);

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
#[derive(Clone)]
pub(crate) struct Verifier {
    deployment: Arc<Deployment>,
    /// By ledger: where proofs come from, which is a follower or the gateway.
    provers: Vec<Ledger>,
    age_max: Span,
    skew_max: Span,
    clocks: Arc<[ProofClock]>,
    /// By ledger: the stamp and the time of the newest state that was accepted.
    newest: Arc<Mutex<Vec<(Stamp, Stamp)>>>,
    needs_witnesses: bool,
    memory: Arc<dyn KeyMemory>,
    /// By ledger: the keys that were last confirmed.
    confirmed: Arc<Mutex<Vec<Option<Confirmation>>>>,
    /// By ledger: when three of its replicas last said that it has no proofs.
    lacked_proofs: Arc<Mutex<Vec<Option<Instant>>>>,
    /// The same without the gateway, if there is one.
    direct: Option<Box<Verifier>>,
}

fn means_no_proofs(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NotActivated { .. })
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

    /// The venue's assets. If this client proves its reads, so are their names, ledgers, prices,
    /// haircuts and fees.
    pub async fn listed_assets(&self) -> Result<Vec<ListedAsset>> {
        let venue = self.venue();
        let Some(verifier) = venue.verifier() else {
            return Ok(venue.listings().await?.value.assets);
        };
        let read =
            verifier.query(venue.checked_by(None), Query::Listings, Consistency::Linearizable);
        match read.await?.value {
            View::Listings(listings) => Ok(listings.assets),
            _ => Err(Error::Protocol { expected: "the view that was asked for" }),
        }
    }

    /// A ledger's links and totals, stamped `from` or later, to check a gateway's word against. `None`
    /// if this client does not prove its reads, or three replicas say that the ledger has no proofs.
    pub async fn proven_state(
        &self,
        ledger: LedgerId,
        from: Stamp,
    ) -> Result<Option<certified::State>> {
        let Some(verifier) = self.ledger(ledger)?.verifier() else { return Ok(None) };
        let state = |it: &Authentic, _: &[Vec<Record>]| Ok(it.state().clone());
        match verifier.read(ledger, NOBODY, from, state).await {
            Err(Error::Refused(why))
                if means_no_proofs(&why) && verifier.lacks_proofs(ledger).await? =>
            {
                Ok(None)
            }
            proven => Ok(Some(proven?.value)),
        }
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
        let direct = ledgers[0].uses_gateway().then(|| {
            let ledgers = Vec::from_iter(ledgers.iter().map(|it| it.without_gateway().clone()));
            Box::new(Self::new(deployment.clone(), &ledgers, options))
        });
        Self {
            provers: ledgers.iter().map(Ledger::follower).collect(),
            age_max: options.proof_age_max,
            memory: options.key_memory.clone(),
            skew_max: options.clock_skew_max.max(certified::CLOCK_SKEW_MAX),
            clocks: ledgers.iter().map(ProofClock::of).collect(),
            newest: Arc::new(vec![Default::default(); ledgers.len()].into()),
            needs_witnesses: true,
            confirmed: Arc::new(vec![None; ledgers.len()].into()),
            lacked_proofs: Arc::new(vec![None; ledgers.len()].into()),
            direct,
            deployment,
        }
    }

    pub fn without_witnesses(&self) -> Self {
        Self { needs_witnesses: false, ..self.clone() }
    }

    fn now(&self, ledger: LedgerId) -> Stamp {
        self.clocks[ledger.index()].now()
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
        if self.needs_witnesses && time > newest.1 {
            *newest = (stamp, time);
        }
    }

    /// Whether the venue's state bears out a gateway's word that `home` is retired, if it has proofs.
    pub async fn confirms_retired(&self, home: LedgerId) -> bool {
        let is_retired = |state: &Authentic, _: &[Vec<Record>]| {
            Ok(state.state().link(home).is_some_and(|it| it.upper == Some(Height::NEVER)))
        };
        match self.read(LedgerId::VENUE, NOBODY, Stamp(0), is_retired).await {
            Err(Error::Refused(why)) if means_no_proofs(&why) => {
                self.lacks_proofs(LedgerId::VENUE).await == Ok(true)
            }
            proven => proven.is_ok_and(|it| it.value),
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

    /// Compares the clock with the `stamp` of a gateway's answer. If they are far apart, the replicas
    /// are asked which is right.
    async fn check_clock(&self, ledger: LedgerId, stamp: Stamp) -> Result<()> {
        let is_within = |time: Stamp, behind: Span, ahead: Span| {
            let now = self.now(ledger);
            now.since(time) <= behind && time.since(now) <= ahead
        };
        if is_within(stamp, CLOCK_DOUBT, CLOCK_DOUBT) {
            return Ok(());
        }
        let prover = &self.provers[ledger.index()];
        let proof = prover.state_proof(Stamp(0), Selection::None).await?;
        let signed = proof.certified.verify(&self.deployment, ledger);
        let offset = signed.map_err(|fault| prover.unproven(fault))?.state().clock_offset;
        let time = Stamp(stamp.0.saturating_sub(offset.0));
        if !is_within(time, CLOCK_DOUBT, CLOCK_DOUBT) {
            self.clocks[ledger.index()].adjust(stamp, time).await;
        }
        if is_within(time, self.age_max.max(CLOCK_DOUBT), self.skew_max) {
            return Ok(());
        }
        Err(prover.unproven(format_args!(
            "it is dated {time:.0}, this machine's clock says {:.0}, and no three replicas confirm \
             that date; check the clock",
            self.now(ledger)
        )))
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
        if !self.needs_witnesses {
            return Ok(());
        }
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
            Ok(Ok(Some(keys))) if state.descends_from(&keys) => Ok(Some(earliest)),
            Ok(Ok(Some(_))) => Err(Fault::OutdatedKeys(ledger)),
            _ => Ok(None),
        }
    }

    /// The keys that three replicas have a recent state of, or none if three say that there are no proofs.
    async fn keys_of_replicas(&self, ledger: LedgerId) -> Result<Option<KeySet>> {
        let asked = Evidence::State { from: self.earliest(ledger), records: Selection::None };
        let keys = |response| match response {
            Response::Evidence(bytes) => {
                Some(Some(self.check(&decode(&bytes).ok()?, ledger).ok()?.signers().keys))
            }
            Response::Refused(why) if means_no_proofs(&why) => Some(None),
            _ => None,
        };
        let replicas = self.provers[ledger.index()].without_gateway();
        replicas.agreed_on(&Request::Evidence(asked), keys).await
    }

    /// The replicas' word on that is taken for as long as a proof would be.
    async fn lacks_proofs(&self, ledger: LedgerId) -> Result<bool> {
        let said = self.lacked_proofs.lock()[ledger.index()];
        if said.is_some_and(|at| Span::from(at.elapsed()) < self.age_max) {
            return Ok(true);
        }
        let lacks = self.keys_of_replicas(ledger).await?.is_none();
        self.lacked_proofs.lock()[ledger.index()] = lacks.then(Instant::now);
        Ok(lacks)
    }

    /// Asks a gateway, and puts what is proven in place of its word. If the newest state agrees with its
    /// answer, that is all. Otherwise this waits for a state that is no older than the answer.
    pub fn query(
        &self,
        ledger: Ledger,
        query: Query,
        how: Consistency,
    ) -> BoxFuture<'_, Result<At<View>>> {
        Box::pin(async move {
            let answer = ledger.query(query.clone(), how).await?;
            match (self.correct(ledger.id(), &query, &answer).await, &self.direct) {
                (Err(Error::Refused(why)), Some(direct)) if means_no_proofs(&why) => {
                    let read = direct.query_replicas(ledger.without_gateway(), query, how);
                    read.await.map_err(|why| {
                        ledger.unproven(format_args!(
                            "the gateway has no proofs, as before version 4 is activated, and {why}"
                        ))
                    })
                }
                (corrected, _) => corrected,
            }
        })
    }

    /// A gateway could deny having proofs only to have its own word taken, or that of one replica. So
    /// the leader's word is taken only if three replicas deny it too.
    async fn query_replicas(
        &self,
        ledger: &Ledger,
        query: Query,
        how: Consistency,
    ) -> Result<At<View>> {
        let answer = ledger.query(query.clone(), how).await?;
        match self.lacks_proofs(ledger.id()).await? {
            true => Ok(answer),
            false => self.correct(ledger.id(), &query, &answer).await,
        }
    }

    async fn correct(
        &self,
        ledger: LedgerId,
        query: &Query,
        answer: &At<View>,
    ) -> Result<At<View>> {
        self.check_clock(ledger, answer.at.stamp).await?;
        match self.overlay(ledger, query, answer, Stamp(0)).await {
            Ok(newest) if newest.value != answer.value && newest.at.stamp < answer.at.stamp => {
                self.overlay(ledger, query, answer, answer.at.stamp).await
            }
            newest => newest,
        }
    }

    async fn overlay(
        &self,
        ledger: LedgerId,
        query: &Query,
        answer: &At<View>,
        from: Stamp,
    ) -> Result<At<View>> {
        Ok(match (query, answer.value.clone()) {
            (&Query::Holdings { owner }, View::Holdings(Holdings { keepers, .. })) => {
                let Proven { at, value, .. } = self.holdings(ledger, owner, from).await?;
                At { at, value: View::Holdings(Holdings { keepers, ..value }) }
            }
            (&Query::Margin { account }, View::Margin(told)) => {
                let Proven { at, value: (proven, in_doubt), .. } =
                    self.account(account, from).await?;
                At { at, value: View::Margin(margin_of(proven.margin, told, in_doubt)) }
            }
            (&Query::Account { account }, View::Account(told)) => {
                let Proven { at, value: (proven, in_doubt), .. } =
                    self.account(account, from).await?;
                let Account { mut positions, claims, seizures, .. } = proven;
                for position in &mut positions {
                    let same = told.positions.iter().find(|it| it.market == position.market);
                    let same = same.filter(|it| it.size == position.size);
                    position.liquidation_price = same.and_then(|it| it.liquidation_price);
                }
                let margin = margin_of(proven.margin, told.margin, in_doubt);
                let account = Account { margin, positions, claims, seizures, ..*told };
                At { at, value: View::Account(Box::new(account)) }
            }
            (Query::Listings, View::Listings(told)) => {
                let assets = |state: &Authentic, _: &[Vec<Record>]| {
                    let proven = Valuation::of(state.state(), self.deployment.protocol)?;
                    Ok(assets_of(&proven.totals.assets, &told.assets))
                };
                let Proven { at, value, .. } =
                    self.read(LedgerId::VENUE, NOBODY, from, assets).await?;
                At { at, value: View::Listings(Listings { assets: value, ..told }) }
            }
            _ => return Err(Error::Protocol { expected: "the view that was asked for" }),
        })
    }
}

/// Whether a proof covers the answer to `query`.
pub(crate) fn is_provable(query: &Query) -> bool {
    matches!(query, Query::Account { .. } | Query::Margin { .. } | Query::Holdings { .. })
}

/// The `proven` terms of each asset, with its issuer and the age of its price as they were `told`.
fn assets_of(proven: &[certified::AssetCount], told: &[ListedAsset]) -> Vec<ListedAsset> {
    let each = (0..).zip(proven).zip(told).map(|((id, proven), told)| ListedAsset {
        asset: Asset {
            id: AssetId(id),
            name: proven.name.clone(),
            ledger: proven.ledger,
            issuer: told.asset.issuer,
            haircut: proven.haircut,
            conversion_fee: proven.conversion_fee,
        },
        price: Some(proven.price).filter(|it| *it > Price::ZERO),
        fresh: told.fresh && !proven.in_doubt,
        doubt: told.doubt,
    });
    each.collect()
}

/// The `proven` figures, and those that depend on orders as they were `told`. The venue may withhold
/// any of the credit that is `in_doubt`, but no other.
fn margin_of(proven: Margin, told: Margin, in_doubt: Usd) -> Margin {
    let withheld = proven.credit - told.credit.clamp(proven.credit - in_doubt, proven.credit);
    let (credit, equity) = (proven.credit - withheld, proven.equity - withheld);
    Margin { credit, equity, initial: told.initial, free: told.free, ..proven }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_can_lower_only_the_credit_that_is_in_doubt() {
        let margin =
            |credit| Margin { credit: Usd(credit), equity: Usd(credit + 5), ..Margin::default() };
        for (told, in_doubt, taken) in [(0, 30, 70), (80, 30, 80), (200, 30, 100), (0, 0, 100)] {
            assert_eq!(margin_of(margin(100), margin(told), Usd(in_doubt)), margin(taken));
        }
    }
}
