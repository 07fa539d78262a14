//! Typed questions to a ledger. All are linearizable; [`Ledger::query`] offers the choice.

use wire::stream::{Consistency, Response};
use wire::*;

use crate::{Error, Ledger, Result};

/// A value, and the block that it was read at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct At<T> {
    pub at: BlockInfo,
    pub value: T,
}

macro_rules! typed {
    ($($(#[$doc:meta])+ $name:ident($($field:ident: $type:ty),*): $query:ident -> $view:ident($out:ty);)+) => {$(
        $(#[$doc])+
        pub async fn $name(&self, $($field: $type),*) -> Result<At<$out>> {
            match self.query(Query::$query { $($field),* }, Consistency::Linearizable).await? {
                At { at, value: View::$view(value) } => Ok(At { at, value }),
                _ => Err(Error::Protocol { expected: "the view that was asked for" }),
            }
        }
    )+};
}

impl Ledger {
    /// Through a gateway that is not trusted, a replica has signed the answer or the refusal.
    pub async fn query(&self, query: Query, consistency: Consistency) -> Result<At<View>> {
        match self.read(query, consistency).await? {
            Response::View { at, view } => {
                self.meanings().note(&view);
                Ok(At { at, value: view })
            }
            _ => Err(Error::Protocol { expected: "a view" }),
        }
    }

    /// The operators' action for `operation`, drawn up from the ledger's present state.
    pub async fn propose(&self, operation: Operation) -> Result<Action> {
        let overview = self.overview().await?;
        let answer = match operation.basis_query(self.id()) {
            Some(query) => Some(self.query(query, Consistency::Linearizable).await?.value),
            None => None,
        };
        let (restores, block) = (&overview.value.restores, Some(overview.at.number));
        let action = operation.into_action(answer.as_ref(), restores, block);
        // From version 6, reopening counts the ledgers instead.
        let counts = action.ledger_count().is_some()
            && self.versions().await?.value.active < Change::ClosedUntilReopened.since().number();
        Ok(if counts { action.with_ledger_count(self.ledger_count()) } else { action })
    }

    /// Draws up an operation and signs it, for a caller that holds a quorum of `operators`.
    pub async fn sign_operation(
        &self,
        operators: &[SecretKey],
        operation: Operation,
    ) -> Result<Signed> {
        let signed = self.sign(&operators[0], self.propose(operation).await?).await?;
        Ok(operators[1..QUORUM].iter().fold(signed, Signed::cosign))
    }

    typed! {
        /// Either ledger: its replicas, operators and links.
        overview(): Ledger -> Ledger(Box<LedgerView>);
        /// Either ledger, from version 3: which link keys are the latest, and which are retired.
        link_keys(): LinkKeys -> LinkKeys(Box<LinkKeys>);
        /// Either ledger, from version 3: the block in which what `operation` is about last changed.
        last_change(operation: Box<Operation>): LastChange -> LastChange(u64);
        /// Either ledger, from version 3: the operators' signed replacements and repairs, oldest first.
        mandates(): Mandates -> Mandates(Vec<Signed>);
        /// Either ledger: its active and supported versions.
        versions(): Versions -> Versions(Versions);
        /// Either ledger: what it waits for, if a restore has closed it.
        reopening(): Reopening -> Reopening(Option<Reopening>);
        /// Either ledger: the signed checkpoints that handed its keys over, oldest first.
        handovers(peer: LedgerId): Handovers -> Handovers(Vec<Certificate>);
        /// Either ledger: a page of its totals on the link with `peer`, from the one after `after` on.
        totals(peer: LedgerId, after: Option<Totals>): Totals -> Totals(Vec<Totals>);
        /// Venue: `ledger`'s last statement, and a page of its differences after the first `skip`.
        statement(ledger: LedgerId, skip: u64): Statement -> Statement(StatementPage);
        /// Venue, from version 5: a page of the shortfalls that await the operators.
        shortfalls(after: Option<Key>): Shortfalls -> Shortfalls(ShortfallPage);
        /// Venue, from version 5: the price at which a repair would now value each asset that it can.
        repair_prices(): RepairPrices -> RepairPrices(Vec<AssetPrice>);
        /// Venue, from version 6: when each price reporter last reported.
        reporters(): Reporters -> Reporters(Vec<ListedReporter>);
        /// Venue, from version 6: the units that frozen links keep from their owners.
        unreturned(): Unreturned -> Unreturned(Vec<Unreturned>);
        /// Either ledger: the locks and payouts of `owner` that `peer` is not known to have applied.
        unacknowledged(peer: LedgerId, owner: Key): Unacknowledged -> Unacknowledged(Vec<Queued>);
        /// Either ledger: a page of `parent`'s sub-accounts that hold or owe anything here.
        sub_accounts(parent: Key, after: Option<Key>): SubAccounts -> SubAccounts(Vec<Key>);
        /// From version 6: the overtime that a collateral `ledger` gives, or that the venue counts on there.
        overtime(ledger: LedgerId): Overtime -> Overtime(Overtime);
        /// Collateral ledger: one owner's balances and live liens.
        holdings(owner: Key): Holdings -> Holdings(Holdings);
        /// Collateral ledger: the same with only some of the liens.
        holdings_part(owner: Key, liens: LienFilter): HoldingsPart -> Holdings(Holdings);
        /// Collateral ledger: where each asset's supply is.
        supply(): Supply -> Supply(Vec<Supply>);
        /// Collateral ledger, from version 6: its gate, if it has one.
        gate(): Gate -> Gate(Option<Box<GateView>>);
        /// Collateral ledger, from version 6: what waits at its gate, or only what names `owner`.
        gate_backlog(owner: Option<Key>): GateBacklog -> GateBacklog(GateBacklog);
        /// Collateral ledger: a page of every live lien. The first is `from` 0.
        liens(from: u64): Liens -> Liens(LienScan);
        /// Venue: a page of every account's claims. The first is `from` 0.
        claims(from: u64): Claims -> Claims(ClaimScan);
        /// Venue: one account, whole.
        account(account: Key): Account -> Account(Box<Account>);
        /// Venue: an account with only some of its orders and claims.
        account_part(account: Key, orders: OrderFilter, claims: LienFilter): AccountPart -> Account(Box<Account>);
        /// Venue: only the account's margin.
        margin(account: Key): Margin -> Margin(Margin);
        /// Venue, from version 3: how much more of `asset` its supply cap would admit from `account`.
        room(account: Key, asset: AssetId): Room -> Room(Amount);
        /// Venue: the best `depth` prices on each side.
        book(market: MarketId, depth: u32): Book -> Book(Book);
        /// Venue: these markets, or else all, with their best prices.
        tickers(markets: Option<Vec<MarketId>>): Tickers -> Tickers(Vec<Ticker>);
        /// Venue: the latest trades, newest last.
        trades(market: MarketId): Trades -> Trades(Vec<Trade>);
        /// Venue: markets and assets, with their prices.
        listings(): Listings -> Listings(Listings);
        /// Venue: the insurance fund, the pool, and credit against claims.
        risk(): Risk -> Risk(Box<Risk>);
        /// Venue: what `action` would do to the account, without doing it.
        preview(account: Key, action: Action): Preview -> Preview(Box<Preview>);
        /// Venue: the same, without the account's orders and claims.
        preview_part(account: Key, action: Action): PreviewPart -> Preview(Box<Preview>);
    }
}
