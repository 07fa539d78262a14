//! A gate beside the real venue: sound histories are clean, and a gate that strays is caught.

use fixtures::{Outside, gate_terms, key};
use tidewater_audit::Check;
use wire::*;

use crate::repairs::{NO_LIMIT, reports};
use crate::saved::resume_after;
use crate::tape::{Tape, change};
use crate::world::*;
use crate::wrong_venues::{catches, long_and_short};

pub struct Gated {
    pub world: World,
    pub outside: Outside,
    pub fee: Amount,
}

impl Gated {
    /// "short" has gained 500 from "long", and has no lien on the gate's ledger.
    pub fn new() -> Self {
        Self::on(Version::CURRENT)
    }

    fn on(version: Version) -> Self {
        let mut world = long_and_short(version, |_| ());
        world.marks[0] = Price::whole(95);
        world.lock(&trader("long"), COINS, 1_000, Span::hours(2));
        world.pass(3);
        world.trade(&trader("short"), &trader("long"), 100);
        let lien = LienId { ledger: FIRST, serial: 2 };
        world.run(VENUE, &trader("short"), Action::Release { lien, amount: None }).unwrap();
        world.pass(3);
        let mut gated = Self { world, outside: Outside::default(), fee: Amount::whole(1) };
        gated.outside.held.insert(DOLLARS, Amount::whole(51_100));
        gated.confirm();
        gated.redeem("short", 49_999);
        gated
    }

    /// Two of three signers must agree.
    pub fn confirm(&mut self) {
        let mut terms = gate_terms(&self.world.tape.deployment.assets[0], 3, Amount::whole(9_000));
        (terms.assets[0].fee, terms.fees_to) = (self.fee, Some(trader("carrier").public()));
        self.world
            .operate(FIRST, Operation::SetGate { terms: terms.into(), cursor: None })
            .unwrap();
    }

    pub fn gate(&self) -> GateView {
        let Ok(View::Gate(Some(gate))) = self.world.collateral[0].query(&Query::Gate) else {
            panic!()
        };
        *gate
    }

    pub fn run_bridge(&mut self, pays: bool) {
        loop {
            self.gate().slots.iter().for_each(|it| self.outside.approve(it));
            while self.outside.use_slot(0, pays) {}
            if !self.report_log() {
                return;
            }
        }
    }

    /// Returns whether there was anything to report.
    fn report_log(&mut self) -> bool {
        let Some(report) = self.outside.report(&self.gate(), 3) else { return false };
        for signer in [0, 2].map(|seat| key("signer", FIRST, seat)) {
            self.world
                .run(FIRST, &signer, Action::Attest { report: report.clone().into() })
                .unwrap();
        }
        true
    }

    fn deposit(&mut self, to: impl ToString, whole: u64) {
        self.outside.deposit(DOLLARS, to, Amount::whole(whole));
        self.run_bridge(true);
    }

    pub fn deposit_and_lock(&mut self, name: &str, whole: u64) -> LienId {
        self.deposit(trader(name).public(), whole);
        let (amount, life) = (Amount::whole(whole), Span::hours(2));
        match self.world.run(FIRST, &trader(name), Action::Lock { asset: DOLLARS, amount, life }) {
            Ok(Done::Lien { lien }) => lien.id,
            other => panic!("{other:?}"),
        }
    }

    fn ask_to_redeem(&mut self, name: &str, whole: u64) {
        let (amount, fee_max) = (Amount::whole(whole), Amount::whole(1));
        let redeem = Action::Redeem { asset: DOLLARS, amount, to: "a bank".into(), fee_max };
        self.world.run(FIRST, &trader(name), redeem).unwrap();
    }

    fn redeem(&mut self, name: &str, whole: u64) {
        self.ask_to_redeem(name, whole);
        self.run_bridge(true);
    }

    fn pay_in_lost_blocks(&mut self, owner: Key, whole: u64) {
        let (asset, amount, to) = (DOLLARS, Amount::whole(whole), "a bank".into());
        let purpose =
            SlotPurpose::Pay { redemption: Redemption { id: 99, owner, asset, amount, to } };
        self.outside.approve(&GateSlot {
            slot: self.outside.next_slot,
            purpose,
            endorsements: vec![],
        });
        self.outside.use_slot(0, true);
    }

    fn pay_out(&mut self, whole: i128) {
        let payout =
            Action::Payout { asset: DOLLARS, value: Usd::whole(whole), cut_max: Rate::ZERO };
        self.world.run(VENUE, &trader("short"), payout).unwrap();
        self.world.pass(3);
    }

    fn collect_from_long(&mut self) {
        let lien = LienId { ledger: FIRST, serial: 1 };
        self.world.run(VENUE, &trader("long"), Action::PayDebt { lien, value: None }).unwrap();
        self.world.pass(3);
    }

    fn recover_from(&mut self, backup: &Backup) {
        self.world.restore(backup);
        self.confirm();
        self.run_bridge(true);
        self.world.repair(FIRST, NO_LIMIT);
    }

    pub fn cash(&self, account: Key) -> Usd {
        let Ok(View::Margin(margin)) = self.world.venue.query(&Query::Margin { account }) else {
            panic!()
        };
        margin.cash
    }

    pub fn free(&self, owner: Key) -> Amount {
        let holdings = self.world.collateral[0].query(&Query::Holdings { owner });
        let Ok(View::Holdings(Holdings { balances, .. })) = holdings else {
            panic!("{holdings:?}")
        };
        balances.iter().map(|it| it.free).sum()
    }

    fn doubt(&self) -> Option<Doubt> {
        let Ok(View::Listings(listings)) = self.world.venue.query(&Query::Listings) else {
            panic!()
        };
        listings.assets[DOLLARS.index()].doubt
    }

    /// The signers say that the outside holds so many percent of what it does.
    fn report_share(&mut self, percent: u64) {
        let held = Amount(self.outside.held[&DOLLARS].0 * percent / 100);
        let reserves = vec![GateReserve { asset: DOLLARS, held, payable: None }];
        let report = Box::new(GateReport { reserves, ..self.gate().next_report() });
        for signer in [0, 2].map(|seat| key("signer", FIRST, seat)) {
            self.world.run(FIRST, &signer, Action::Attest { report: report.clone() }).unwrap();
        }
        self.world.pass(3);
    }

    /// Requires clean audits and a true reserve, and returns how short that is.
    fn short(&mut self) -> Amount {
        self.world.read_all(&[trader("short").public()]);
        reports(&self.world).into_iter().for_each(|report| assert_eq!(report.violations, []));
        let books = self.gate().books[0];
        assert_eq!(books.reserve, self.outside.held[&DOLLARS]);
        books.short()
    }
}

/// It has every kind of entry that needs no restore.
fn story() -> World {
    let mut gated = Gated::new();
    let short = trader("short").public();
    gated.deposit(short, 300);
    gated.deposit(short, 8_000);
    gated.deposit("nobody", 20);
    let assign = Operation::AssignDeposit {
        asset: DOLLARS,
        deposit: 3,
        to: short,
        amount: Amount::whole(15),
    };
    gated.world.operate(FIRST, assign).unwrap();
    [10, 20, 30].into_iter().for_each(|it| gated.ask_to_redeem("short", it));
    gated.run_bridge(false);
    gated.ask_to_redeem("short", 40);
    let redemption = Redemption {
        id: 99,
        owner: short,
        asset: DOLLARS,
        amount: Amount::whole(7),
        to: "a thief".into(),
    };
    gated.outside.approve(&GateSlot {
        purpose: SlotPurpose::Pay { redemption },
        ..gated.gate().slots[0].clone()
    });
    gated.run_bridge(true);
    gated
        .world
        .run(FIRST, &trader("short"), Action::Cover { asset: DOLLARS, amount: Amount::whole(7) })
        .unwrap();
    gated.run_bridge(true);
    assert_eq!(gated.short(), Amount::ZERO);
    gated.world
}

#[test]
fn an_audit_that_resumes_anywhere_follows_the_gate() {
    let tape = story().tape;
    for count in tape.records.len() - 30..tape.records.len() {
        assert_eq!(resume_after(&tape, count).violations, [], "after {count}");
    }
}

#[test]
fn a_gate_that_strays_is_caught() {
    use GateEntryKind::*;
    let world = story();
    fn attests(tape: &mut Tape) -> Vec<&mut Record> {
        let is_report = |it: &Signed| matches!(it.command.action, Action::Attest { .. });
        tape.of(FIRST).filter(|it| it.block.commands.iter().any(is_report)).collect()
    }
    catches(&world, Check::WrongGate, "and not Attested { votes: 1, applied: false }", |tape| {
        attests(tape)[0].effects.receipts[0].outcome =
            Ok(Done::Attested { votes: 2, applied: true })
    });
    catches(&world, Check::WrongGate, "counted, with the cursor at 1", |tape| {
        let mut records = attests(tape);
        records[2].block.commands[0].command.action =
            records[0].block.commands[0].command.action.clone();
    });
    catches(&world, Check::Unauthorised, "signed for the gate", |tape| {
        attests(tape)[0].block.commands[0].command.signer = trader("long").public()
    });
    catches(
        &world,
        Check::WrongGate,
        r#"reference: "in 2" })"#,
        |tape| change!(tape, FIRST, Event::Gate { entry } if entry.kind == DepositParked => entry.kind = Deposit),
    );
    catches(
        &world,
        Check::WrongGate,
        r#"slot: Some(2), reference: "a bank" }"#,
        |tape| change!(tape, FIRST, Event::Gate { entry } if entry.kind == RedemptionIssued => entry.slot = Some(2)),
    );
    catches(&world, Check::NotConserved, "and should have 1", |tape| {
        let record = tape.record_with(
            FIRST,
            |it| matches!(it, Event::Gate { entry } if entry.kind == FeeEarned),
        );
        let carrier = trader("carrier").public();
        record
            .effects
            .events
            .retain(|it| !matches!(it, Event::Balance { owner, .. } if *owner == carrier));
    });
}

#[test]
fn the_repair_does_not_credit_a_winner_again_for_a_payout_that_it_has_redeemed() {
    let mut gated = Gated::new();
    gated.collect_from_long();
    let backup = gated.world.back_up(FIRST);
    gated.pay_out(100);
    gated.redeem("short", 99);
    let fund = gated.cash(Key::FUND);
    gated.recover_from(&backup);
    let owner = trader("short").public();
    assert_eq!([gated.cash(owner), gated.cash(Key::FUND)], [Usd::whole(400), fund]);
    // The fee was a lost transfer, so only that much of the payout is sent again.
    let holdings = gated.world.collateral[0].query(&Query::Holdings { owner });
    let Ok(View::Holdings(Holdings { balances, .. })) = holdings else { panic!("{holdings:?}") };
    assert_eq!(balances, [Balance { asset: DOLLARS, free: Amount::whole(1) }]);
    assert_eq!(gated.short(), Amount::ZERO);
    catches(&gated.world, Check::WrongRepair, "while its gate was Reading", |tape| {
        let records = tape
            .of(FIRST)
            .skip_while(|it| !matches!(it.effects.events.first(), Some(Event::Restored { .. })));
        for command in records.flat_map(|it| &mut it.block.commands) {
            if let Action::Attest { report } = &mut command.command.action {
                report.at_end = false;
            }
        }
    });
}

#[test]
fn if_the_seizure_behind_that_payout_is_lost_too_the_fund_gets_what_covers_the_reserve() {
    let mut gated = Gated::new();
    let (backup, fund) = (gated.world.back_up(FIRST), gated.cash(Key::FUND));
    gated.collect_from_long();
    gated.pay_out(100);
    gated.redeem("short", 99);
    gated.recover_from(&backup);
    assert_eq!(gated.cash(trader("short").public()), Usd::whole(401));
    assert_eq!((gated.short(), gated.cash(Key::FUND) - fund), (Amount::whole(99), Usd::whole(99)));

    // Nothing is seized or drawn in a doubt, so the operator covers first and is repaid afterwards.
    assert!(matches!(gated.doubt(), Some(Doubt::ReserveShort { .. })));
    let (asset, to) = (DOLLARS, trader("operator"));
    gated.deposit(to.public(), 99);
    gated.world.run(FIRST, &to, Action::Cover { asset, amount: Amount::whole(99) }).unwrap();
    gated.world.pass(3);
    gated.collect_from_long();
    gated
        .world
        .operate(VENUE, Operation::DrawFund { asset, value: Usd::whole(99), to: to.public() })
        .unwrap();
    gated.world.pass(3);
    assert_eq!((gated.short(), gated.free(to.public())), (Amount::ZERO, Amount::whole(99)));
}

#[test]
fn the_venue_hears_of_a_short_reserve_and_is_caught_if_it_does_not() {
    let mut gated = Gated::new();
    gated.report_share(50);
    assert_eq!(gated.doubt(), Some(Doubt::ReserveShort { backed: Rate(500_000) }));
    gated.report_share(100);
    assert_eq!((gated.doubt(), gated.short()), (None, Amount::ZERO));
    catches(
        &gated.world,
        Check::BadPrice,
        "None, and not Some(ReserveShort { backed: 0.5 })",
        |tape| {
            let is_doubt = |it: &Event| {
                matches!(it, Event::Doubt { doubt: Some(Doubt::ReserveShort { .. }), .. })
            };
            tape.record_with(VENUE, is_doubt).effects.events.retain(|it| !is_doubt(it));
        },
    );
    catches(&gated.world, Check::WrongGate, "reserves {}, and not {AssetId(0): 0.5}", |tape| {
        for sent in tape.of(FIRST).flat_map(|it| &mut it.effects.sent) {
            if let Message::Reserve { backed, .. } = &mut sent.message {
                *backed = Rate::ONE;
            }
        }
    });
}

#[test]
fn a_fill_that_adds_risk_on_the_missing_share_is_caught() {
    let mut gated = Gated::new();
    gated.world.lock(&trader("short"), COINS, 1_000, Span::hours(2));
    // The audit takes a lock to be an earlier one once a report has followed it.
    gated.world.pass(120);
    gated.report_share(99);
    gated.world.trade(&trader("long"), &trader("short"), 1);
    catches(&gated.world, Check::UncoveredRisk, "$1100 of credit is backed by $1089", |tape| {
        tape.deployment.assets[DOLLARS.index()].haircut = Rate::ZERO;
    });
}

#[test]
fn a_release_that_leaves_a_position_on_the_missing_share_is_caught() {
    let mut gated = Gated::new();
    let short = trader("short");
    let lien = gated.deposit_and_lock("short", 7_000);
    gated.world.pass(120);
    gated.world.trade(&trader("long"), &short, 100);
    gated.report_share(99);
    let release = Action::Release { lien, amount: Some(Amount::whole(10)) };
    gated.world.run(VENUE, &short, release).unwrap();
    catches(&gated.world, Check::UncoveredRisk, "$6990 of credit is backed by $6920.1", |tape| {
        tape.deployment.assets[DOLLARS.index()].haircut = Rate::ZERO;
    });
}

#[test]
fn an_audit_that_resumes_anywhere_follows_locks_that_a_release_has_put_at_the_backed_share() {
    let mut gated = Gated::on(Version::V6);
    let short = trader("short");
    let lien = gated.deposit_and_lock("short", 7_000);
    gated.world.lock(&short, COINS, 1_000, Span::hours(2));
    gated.world.pass(120);
    gated.world.trade(&trader("long"), &short, 10);
    gated.report_share(10);
    let start = gated.world.tape.records.len();
    let release = Action::Release { lien, amount: Some(Amount::whole(10)) };
    gated.world.run(VENUE, &short, release).unwrap();
    gated.world.pass(3);
    gated.world.read_all(&[short.public()]);
    let tape = &gated.world.tape;
    for count in start - 1..tape.records.len() {
        assert_eq!(resume_after(tape, count).violations, [], "after {count}");
    }
}

#[test]
fn a_statement_replaces_what_the_venue_knew_of_a_reserve() {
    for restored in [FIRST, VENUE] {
        for [before, after] in [[100, 50], [50, 100]] {
            let mut gated = Gated::new();
            gated.report_share(before);
            let backup = gated.world.back_up(restored);
            gated.report_share(after);
            match restored {
                FIRST => gated.recover_from(&backup),
                _ => {
                    gated.world.restore(&backup);
                    [FIRST, SECOND].into_iter().for_each(|it| gated.world.repair(it, NO_LIMIT));
                }
            }
            gated.world.pass(3);
            let share = if restored == FIRST { before } else { after };
            assert_eq!(gated.doubt().is_some(), share < 100, "{restored}: {before}, {after}");
            gated.report_share(100);
            assert_eq!((gated.doubt(), gated.short()), (None, Amount::ZERO));
        }
    }
}

#[test]
fn a_parents_debt_takes_its_sub_accounts_free_units_and_then_what_the_pool_lacks_from_its_lien() {
    let mut gated = Gated::new();
    let parent = trader("parent");
    let account = SubAccount::numbered(1).key(&parent.public());
    gated.deposit(account, 301);
    let lock = Action::Lock { asset: DOLLARS, amount: Amount::whole(200), life: Span::hours(2) };
    let locked = gated.world.run(FIRST, &parent, lock.on_behalf_of(account));
    let Ok(Done::Lien { lien }) = locked else { panic!("{locked:?}") };
    gated.world.pass(3);
    let backup = gated.world.back_up(FIRST);
    let release = Action::Release { lien: lien.id, amount: None };
    gated.world.run(VENUE, &parent, release.on_behalf_of(account)).unwrap();
    gated.world.pass(3);
    let home = Action::Transfer { asset: DOLLARS, to: parent.public(), amount: Amount::whole(301) };
    gated.world.run(FIRST, &parent, home.on_behalf_of(account)).unwrap();
    gated.redeem("parent", 300);
    gated.recover_from(&backup);
    assert_eq!(
        (gated.short(), gated.free(account), gated.doubt()),
        (Amount::ZERO, Amount::ZERO, None)
    );
}

#[test]
fn a_debt_from_a_lost_transfer_is_a_shortfall_at_the_venue() {
    let mut gated = Gated::new();
    gated.collect_from_long();
    gated.deposit(trader("long").public(), 300);
    let (backup, account) = (gated.world.back_up(FIRST), trader("friend").public());
    let gift = Action::Transfer { asset: DOLLARS, to: account, amount: Amount::whole(201) };
    gated.world.run(FIRST, &trader("long"), gift).unwrap();
    gated.redeem("friend", 200);
    gated.recover_from(&backup);
    let page = gated.world.venue.query(&Query::Shortfalls { after: None });
    let Ok(View::Shortfalls(page)) = page else { panic!("{page:?}") };
    assert_eq!(page.shortfalls, [Shortfall { account, value: Usd::whole(200) }]);
    assert_eq!(gated.short(), Amount::ZERO);
}

#[test]
fn parking_more_than_a_report_can_count_leaves_no_reserve_short() {
    let mut gated = Gated::new();
    let (to, reference) = ("nobody".to_owned(), String::new());
    let items = vec![GateItem::Deposit { asset: DOLLARS, to, amount: Amount::MAX, reference }; 19];
    let reserves = vec![GateReserve { asset: DOLLARS, held: Amount(u64::MAX), payable: None }];
    let next = gated.gate().next_report();
    let report = Box::new(GateReport { upto: next.after + 19, items, reserves, ..next });
    for signer in [0, 2].map(|seat| key("signer", FIRST, seat)) {
        gated.world.run(FIRST, &signer, Action::Attest { report: report.clone() }).unwrap();
    }
    gated.world.pass(3);
    gated.outside.held.insert(DOLLARS, Amount(u64::MAX));
    assert_eq!((gated.short(), gated.doubt()), (Amount::ZERO, None));
}

#[test]
fn a_debt_takes_back_a_waiting_redemption_and_then_the_lien_that_expires_first() {
    let mut gated = Gated::new();
    let ann = trader("ann");
    gated.deposit(ann.public(), 1_000);
    for (whole, seconds) in [(300, 3_600), (200, 600)] {
        let (amount, life) = (Amount::whole(whole), Span::seconds(seconds));
        gated.world.run(FIRST, &ann, Action::Lock { asset: DOLLARS, amount, life }).unwrap();
    }
    gated.ask_to_redeem("ann", 499);
    let backup = gated.world.back_up(FIRST);
    gated.pay_in_lost_blocks(ann.public(), 599);
    // It fits the allowance only once her liens have paid.
    gated.outside.deposit(DOLLARS, trader("bob").public(), Amount::whole(7_300));
    gated.recover_from(&backup);
    assert_eq!([gated.short(), gated.gate().books[0].unpaid], [Amount::ZERO; 2]);
}

#[test]
fn a_gate_that_recovers_on_an_open_ledger_is_followed() {
    let mut gated = Gated::new();
    gated.deposit_and_lock("ann", 100);
    let backup = gated.world.back_up(FIRST);
    gated.world.restore(&backup);
    gated.confirm();
    while gated.report_log() {}
    assert!(matches!(gated.gate().progress.phase, GatePhase::Spending { .. }));
    gated.world.outlast_old_commands();
    let reopening = gated.world.collateral[0].plan_reopening(&[VENUE, FIRST]);
    gated.world.operate(FIRST, reopening).unwrap();
    gated.world.repair(FIRST, NO_LIMIT);
    // It was signed before the restore, and runs only now.
    gated.pay_in_lost_blocks(trader("ann").public(), 60);
    gated.run_bridge(true);
    gated.world.pass(3);
    assert_eq!((gated.gate().progress.phase, gated.short()), (GatePhase::Open, Amount::whole(60)));
    gated.world.operate(FIRST, Operation::SuspendLink { peer: VENUE }).unwrap();
    gated.world.pass(3);
    gated.world.repair(FIRST, NO_LIMIT);
    assert_eq!(gated.short(), Amount::ZERO);
}
