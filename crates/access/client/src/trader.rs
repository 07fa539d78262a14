//! What one key can do, with each action sent to the ledger that it belongs on.

use std::sync::Arc;

use wire::*;

use crate::clock::Called;
use crate::{AccountFollower, Client, Error, Ledger, Result, Signer};

/// A key and a client. Each method returns once its command has committed.
#[derive(Clone)]
pub struct Trader {
    client: Client,
    key: Arc<dyn Signer>,
    /// The account that this key acts for, as an agent or a keeper.
    principal: Option<Key>,
    /// When its commands' deadlines began, if that was before each call.
    called: Option<Called>,
}

/// An order that was placed or amended. `filled` traded at once, and `open` is still waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    pub order: OrderId,
    pub filled: Size,
    pub notional: Usd,
    pub open: Size,
}

pub(crate) const UNEXPECTED: Error = Error::Protocol { expected: "the result of this action" };

/// What a release freed, and what it seized first for what the account owed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Released {
    pub amount: Amount,
    pub seizures: Vec<Seizure>,
}

impl Client {
    /// The ledger that an action belongs on. For a release that is the venue.
    pub async fn ledger_for(&self, action: &Action) -> Result<&Ledger> {
        Ok(match *action.inner() {
            Action::Mint { asset, .. }
            | Action::Transfer { asset, .. }
            | Action::Lock { asset, .. }
            | Action::FundPool { asset, .. }
            | Action::Redeem { asset, .. }
            | Action::Cover { asset, .. }
            | Action::ApproveKeeper { asset, .. }
            | Action::FundSubAccount { upkeep: Upkeep::Lock { asset, .. }, .. }
            | Action::Keep { upkeep: Upkeep::Lock { asset, .. }, .. } => {
                self.home_of(asset).await?
            }
            Action::TopUp { lien, .. }
            | Action::Extend { lien, .. }
            | Action::MoveCollateral { lien, .. }
            | Action::FundSubAccount {
                upkeep: Upkeep::TopUp { lien, .. } | Upkeep::Extend { lien, .. },
                ..
            }
            | Action::Keep {
                upkeep: Upkeep::TopUp { lien, .. } | Upkeep::Extend { lien, .. },
                ..
            } => self.ledger(lien.ledger)?,
            _ => self.venue(),
        })
    }
}

impl Trader {
    pub(crate) fn new(client: Client, key: Arc<dyn Signer>) -> Self {
        Self { client, key, principal: None, called: None }
    }

    /// Acts for `account`: trades as its agent, and locks, tops up and extends as its keeper.
    /// What only an owner can do is then refused, so that it never touches this key's own funds.
    /// If `account` is this key's sub-account, it acts as its owner.
    pub fn as_agent_of(self, account: Key) -> Self {
        Self { principal: Some(account), ..self }
    }

    /// Counts deadlines from now, for a caller that has something to read before its one command.
    pub fn starting_now(self) -> Self {
        Self { called: Some(Called::now(self.client.venue().host())), ..self }
    }

    /// The account that orders go to.
    pub fn key(&self) -> Key {
        self.principal.unwrap_or(self.key.public())
    }

    pub fn signer(&self) -> Key {
        self.key.public()
    }

    pub(crate) fn signs_outside(&self) -> bool {
        self.key.secret().is_none()
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Runs any action on its ledger. A release is asked for at the venue, which answers at once.
    pub async fn execute(&self, action: Action) -> Result<Done> {
        let called = self.called.unwrap_or_else(|| Called::now(self.client.venue().host()));
        let ledger = self.client.ledger_for(&action).await?;
        ledger.execute_as_of(called, &*self.key, self.addressed(action)).await
    }

    /// The sub-account that this key acts for as its parent.
    fn child(&self) -> Option<Key> {
        self.principal.filter(|it| self.key.public().is_parent_of(it))
    }

    fn addressed(&self, action: Action) -> Action {
        self.child().into_iter().fold(action, Action::on_behalf_of)
    }

    /// Refuses what would act on this key's own account, when it stands for another.
    fn require_owner(&self) -> Result<()> {
        let account = self.key();
        let cause =
            format_args!("this key acts for {account}, and only that account's own may do this");
        Ok(Refusal::unless(self.key.public().owns(&account), cause)?)
    }

    pub(crate) async fn execute_as_owner(&self, action: Action) -> Result<Done> {
        self.require_owner()?;
        self.execute(action).await
    }

    /// As the asset's issuer, creates `amount` for `to`.
    pub async fn mint(&self, asset: AssetId, to: Key, amount: Amount) -> Result<()> {
        to.check_genuine()?;
        self.execute(Action::Mint { asset, grants: vec![Grant { to, amount }] }).await.map(drop)
    }

    pub async fn transfer(&self, asset: AssetId, to: Key, amount: Amount) -> Result<()> {
        self.execute_as_owner(Action::Transfer { asset, to, amount }).await.map(drop)
    }

    /// Locks free funds. Their credit follows when a relay has carried the proof to the venue.
    pub async fn lock(&self, asset: AssetId, amount: Amount, life: Span) -> Result<Lien> {
        self.change_lien(Upkeep::Lock { asset, amount, life }).await
    }

    pub async fn top_up(&self, lien: LienId, amount: Amount, life: Option<Span>) -> Result<Lien> {
        self.change_lien(Upkeep::TopUp { lien, amount, life }).await
    }

    pub async fn extend(&self, lien: LienId, life: Span) -> Result<Lien> {
        self.change_lien(Upkeep::Extend { lien, life }).await
    }

    /// Has the venue drop `amount` of its claim, or all that it can spare, and returns how much.
    pub async fn release(&self, lien: LienId, amount: Option<Amount>) -> Result<Amount> {
        Ok(self.release_with_limit(lien, amount, None).await?.amount)
    }

    /// The same, but refused if the account owes more than `seize_max`, which would be seized first.
    pub async fn release_with_limit(
        &self,
        lien: LienId,
        amount: Option<Amount>,
        seize_max: Option<Usd>,
    ) -> Result<Released> {
        match self
            .execute_as_owner(Action::ReleaseWithLimits { lien, amount, seize_max, within: None })
            .await?
        {
            Done::Released { amount, seizures, .. } => Ok(Released { amount, seizures }),
            _ => Err(UNEXPECTED),
        }
    }

    /// Asks for a release on the lien's own ledger. The request must reach the venue `within` that
    /// long, or else by the command's deadline. The answer comes on that ledger's feed.
    pub async fn release_at_home(
        &self,
        lien: LienId,
        amount: Option<Amount>,
        seize_max: Option<Usd>,
        within: Option<Span>,
    ) -> Result<()> {
        self.require_owner()?;
        let action = Action::ReleaseWithLimits { lien, amount, seize_max, within };
        self.client.ledger(lien.ledger)?.execute(&*self.key, self.addressed(action)).await.map(drop)
    }

    /// Pays what the account owes, or at most `value` of it, from `lien`. Returns the seizure, and
    /// what is still owed.
    pub async fn pay_debt(&self, lien: LienId, value: Option<Usd>) -> Result<(Seizure, Usd)> {
        match self.execute_as_owner(Action::PayDebt { lien, value }).await? {
            Done::DebtPaid { seizure, owed } => Ok((seizure, owed)),
            _ => Err(UNEXPECTED),
        }
    }

    /// Replaces the keeper of this key's `asset`, or with `None` stops it at once.
    pub async fn approve_keeper(&self, asset: AssetId, terms: Option<KeeperTerms>) -> Result<()> {
        self.execute_as_owner(Action::ApproveKeeper { asset, terms }).await.map(drop)
    }

    /// Stops the keeper of an `asset` on its `home`, even if the deployment file does not list it.
    pub async fn revoke_keeper(&self, home: LedgerId, asset: AssetId) -> Result<()> {
        self.require_owner()?;
        let action = self.addressed(Action::ApproveKeeper { asset, terms: None });
        self.client.ledger(home)?.execute(&*self.key, action).await.map(drop)
    }

    /// Gives free funds to the venue's insurance fund.
    pub async fn fund_pool(&self, asset: AssetId, amount: Amount) -> Result<()> {
        self.execute_as_owner(Action::FundPool { asset, amount }).await.map(drop)
    }

    /// Takes `value` of cash out as `asset`, accepting a cut of at most `cut_max`.
    pub async fn payout(&self, asset: AssetId, value: Usd, cut_max: Rate) -> Result<Payout> {
        match self.execute_as_owner(Action::Payout { asset, value, cut_max }).await? {
            Done::Payout { payout } => Ok(payout),
            _ => Err(UNEXPECTED),
        }
    }

    /// Sends a batch under one signature. Each instruction succeeds or fails by itself.
    pub async fn trade(&self, instructions: Vec<Instruction>) -> Result<Vec<InstructionResult>> {
        match self.execute(Action::Trade { account: self.principal, instructions }).await? {
            Done::Traded { results } => Ok(results),
            _ => Err(UNEXPECTED),
        }
    }

    pub async fn place(&self, order: NewOrder) -> Result<Placed> {
        self.open(Instruction::Place { order }).await
    }

    /// Changes those of an order's price, total size and trigger that are given. The total counts
    /// what has filled.
    pub async fn modify(
        &self,
        order: OrderRef,
        price: Option<Price>,
        total: Option<Size>,
        trigger: Option<Price>,
    ) -> Result<Placed> {
        self.open(Instruction::Modify { order, price, total, trigger }).await
    }

    /// Sets the price and the size left, cut so that fills on the way never make the order larger.
    pub async fn amend(&self, order: OrderRef, price: Price, size: Size) -> Result<Placed> {
        self.open(Instruction::Amend { order, price, size }).await
    }

    pub async fn cancel(&self, order: OrderRef) -> Result<()> {
        self.instruct(Instruction::Cancel { order }).await.map(drop)
    }

    /// Cancels every order in one market or in all, and returns how many there were.
    pub async fn cancel_all(&self, market: Option<MarketId>) -> Result<u32> {
        self.cancel_many(Instruction::CancelAll { market }).await
    }

    pub(crate) async fn cancel_many(&self, instruction: Instruction) -> Result<u32> {
        match self.instruct(instruction).await? {
            InstructionResult::Cancelled { orders } => Ok(orders),
            _ => Err(UNEXPECTED),
        }
    }

    /// Cancels all orders unless this is called again within `after`. `None` disarms.
    pub async fn dead_mans_switch(&self, after: Option<Span>) -> Result<()> {
        self.execute(Action::DeadMansSwitch { account: self.principal, after }).await.map(drop)
    }

    /// Chooses the account's leverage in a market, its margin call, or the asset that is seized first.
    pub async fn prefer(&self, preference: wire::Preference) -> Result<()> {
        self.execute(Action::Prefer { account: self.principal, preference }).await.map(drop)
    }

    /// Lets `agent` trade for `life`, or with `None` stops it at once.
    pub async fn approve_agent(&self, agent: Key, life: Option<Span>) -> Result<()> {
        self.execute_as_owner(Action::ApproveAgent { agent, life }).await.map(drop)
    }

    pub async fn account(&self) -> Result<Account> {
        Ok(*self.client.venue().account(self.key()).await?.value)
    }

    /// The account with only some of its orders and claims.
    pub async fn account_part(&self, orders: OrderFilter, claims: LienFilter) -> Result<Account> {
        Ok(*self.client.venue().account_part(self.key(), orders, claims).await?.value)
    }

    /// Balances and live liens on one collateral ledger.
    pub async fn holdings(&self, ledger: LedgerId) -> Result<Holdings> {
        Ok(self.client.ledger(ledger)?.holdings(self.key()).await?.value)
    }

    /// The same with only some of the liens.
    pub async fn holdings_part(&self, ledger: LedgerId, liens: LienFilter) -> Result<Holdings> {
        Ok(self.client.ledger(ledger)?.holdings_part(self.key(), liens).await?.value)
    }

    /// One live lien, as its own ledger has it.
    pub async fn lien(&self, id: LienId) -> Result<Option<Lien>> {
        Ok(self.holdings_part(id.ledger, LienFilter::only(id)).await?.liens.pop())
    }

    /// How much of `asset` is free to lock or send.
    pub async fn free(&self, asset: AssetId) -> Result<Amount> {
        let home = self.client.home_of(asset).await?.id();
        let holdings = self.holdings_part(home, LienFilter::NONE).await?;
        Ok(holdings.balances.iter().filter(|it| it.asset == asset).map(|it| it.free).sum())
    }

    /// What `action` would do to the account, without doing it.
    pub async fn preview(&self, action: Action) -> Result<Preview> {
        Ok(*self.client.venue().preview(self.previewer(), self.addressed(action)).await?.value)
    }

    /// The same, without the account's orders and claims.
    pub async fn preview_part(&self, action: Action) -> Result<Preview> {
        Ok(*self.client.venue().preview_part(self.previewer(), self.addressed(action)).await?.value)
    }

    fn previewer(&self) -> Key {
        if self.child().is_some() { self.key.public() } else { self.key() }
    }

    pub fn follow(&self) -> AccountFollower {
        self.client.follow(self.key())
    }

    async fn change_lien(&self, upkeep: Upkeep) -> Result<Lien> {
        let action = match (self.child(), self.principal) {
            (Some(account), _) => Action::FundSubAccount { account, upkeep },
            (None, Some(owner)) => Action::Keep { owner, upkeep },
            (None, None) => upkeep.into(),
        };
        match self.execute(action).await? {
            Done::Lien { lien } => Ok(lien),
            _ => Err(UNEXPECTED),
        }
    }

    pub(crate) async fn open(&self, instruction: Instruction) -> Result<Placed> {
        match self.instruct(instruction).await? {
            InstructionResult::Placed { order, filled, notional, open } => {
                Ok(Placed { order, filled, notional, open })
            }
            _ => Err(UNEXPECTED),
        }
    }

    pub(crate) async fn instruct(&self, instruction: Instruction) -> Result<InstructionResult> {
        match self.trade(vec![instruction]).await?.pop().ok_or(UNEXPECTED)? {
            InstructionResult::Refused { refusal } => Err(refusal.into()),
            result => Ok(result),
        }
    }
}
