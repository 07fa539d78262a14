//! What a trader does with its sub-accounts, whether or not each ledger runs version 4 yet.

use parking_lot::Mutex;
use wire::*;

use super::user::User;

pub(super) struct Family {
    parent: SecretKey,
    subs: [Key; 2],
    liens: Mutex<Vec<Lien>>,
}

impl Family {
    pub fn of(parent: SecretKey) -> Self {
        let subs = [SubAccount::numbered(1), SubAccount::isolated(MarketId(0))];
        Self { subs: subs.map(|it| it.key(&parent.public())), parent, liens: Mutex::default() }
    }

    /// Funds a sub-account or takes something out of it, and then trades for it.
    pub async fn do_something(&self, user: &User, life: Span, instructions: Vec<Instruction>) {
        let random = &user.random;
        let recent = self.liens.lock().iter().rev().nth(random.range(0..2) as usize).copied();
        let account = recent.map_or(*random.pick(&self.subs), |it| it.owner);
        let others = [self.parent.public(), self.subs[usize::from(account == self.subs[0])]];
        let (to, asset) = (*random.pick(&others), random.pick(&user.stage.deployment.assets));
        let amount = Amount::whole(random.range(20..200));
        let value = Usd::whole(random.range(1..4).into());
        let (ledger, action) = match (random.range(0..10), recent.map(|it| it.id)) {
            (0, Some(lien)) => {
                let upkeep = Upkeep::TopUp { lien, amount, life: Some(life) };
                (lien.ledger, Action::FundSubAccount { account, upkeep })
            }
            (1..4, Some(lien)) => {
                let amount = random.one_in(2).then(|| Amount::whole(random.range(1..20)));
                let life = (!random.one_in(4)).then_some(life);
                (lien.ledger, Action::MoveCollateral { lien, to, amount, life, seize_max: None })
            }
            (4, Some(lien)) => {
                let ledger = *random.pick(&[lien.ledger, LedgerId::VENUE]);
                (ledger, Action::Release { lien, amount: None })
            }
            (5 | 6, Some(_)) => {
                let [from, to] = *random.pick(&[[account, to], [to, account]]);
                (LedgerId::VENUE, Action::TransferCash { from, to, value })
            }
            (7, Some(_)) => {
                (LedgerId::VENUE, Action::Payout { asset: asset.id, value, cut_max: Rate::ONE })
            }
            _ => {
                let upkeep = Upkeep::Lock { asset: asset.id, amount, life };
                (asset.ledger, Action::FundSubAccount { account: *random.pick(&self.subs), upkeep })
            }
        };
        let is_move = matches!(action, Action::MoveCollateral { .. });
        match user.act(ledger, &self.parent, action.on_behalf_of(account)).await {
            Some(Done::Lien { lien }) => self.liens.lock().push(lien),
            Some(_) if is_move => user.stage.logbook.count("moves of collateral"),
            _ => {}
        }
        let trade = Action::Trade { account: Some(account), instructions };
        user.act(LedgerId::VENUE, &self.parent, trade).await;
    }
}
