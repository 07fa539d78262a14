//! A keeper beside releases, full caps, dark ledgers and a log that cannot be written.

use std::cell::Cell;
use std::process::Stdio;
use std::time::Duration;

use client::Trader;
use cluster::Plan;
use futures::FutureExt;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wire::*;

use crate::harness::*;
use crate::shell::{Shell, signal};

const BUDGET: Amount = Amount::whole(500);

/// An owner with 10 BTC, which need $50 of maintenance margin, and a keeper that wants three times that.
pub struct Kept {
    pub rig: Rig,
    pub shell: Shell,
    pub owner: Trader,
    pub lien: LienId,
    run: String,
}

impl Kept {
    pub async fn start(locked: u64, adjust: impl FnOnce(&mut Plan)) -> Self {
        let rig = Rig::steady(adjust).await;
        let shell = Shell::for_site(rig.site());
        let ((owner, lien), (maker, _)) =
            (rig.margined("owner", locked).await, rig.margined("maker", 1_000).await);
        rig.funded("owner", 1_000).await;
        trade(&owner, &maker, limit(Side::Buy, 10, 100)).await;
        let key = serde_json::from_value(shell.json("keys new").await["key"].take()).unwrap();
        let terms = KeeperTerms { key, life: Span::hours(99), lien_life_max: DAY, budget: BUDGET };
        owner.approve_keeper(SALT, Some(terms)).await.unwrap();
        let run = format!("keeper run {} --below 3", owner.key());
        Self { rig, shell, owner, lien, run }
    }

    /// The same with a link that stays fresh while its relay is away.
    async fn without_relay(locked: u64) -> Self {
        let kept = Self::start(locked, lasting_links).await;
        kept.rig.cluster.kill(RELAY);
        kept
    }

    /// Gives the owner FERRO, and lets the same keeper lock it.
    pub async fn approve_ferro(&self) {
        self.shell.text(&format!("faucet FERRO 5000 --to {}", self.owner.key())).await;
        let key = self.owner.holdings(SALTMARSH).await.unwrap().keepers[0].key;
        let (life, budget) = (Span::hours(99), Amount::whole(5_000));
        let terms = KeeperTerms { key, life, lien_life_max: DAY, budget };
        self.owner.approve_keeper(AssetId(1), Some(terms)).await.unwrap();
    }

    /// Saltmarsh must be cut off first, so that its credit stays withheld.
    async fn cut_the_venues_power(&self) {
        let Self { rig, owner, .. } = self;
        let venue = rig.leader_first(VENUE).await;
        rig.cluster.kill_all(venue.iter().copied());
        for replica in venue {
            // With no record of the steady clock, the outage is unmeasured, as after a reboot.
            std::fs::remove_file(rig.site().data(replica).join("clock")).ok();
            rig.cluster.start(replica).unwrap();
        }
        becomes(Some(Usd::ZERO), async || owner.account().await.ok().map(|it| it.margin.credit))
            .await;
    }

    fn once(&self) -> String {
        format!("{} --once", self.run)
    }

    pub async fn spent(&self) -> Amount {
        BUDGET - self.owner.holdings(SALTMARSH).await.unwrap().keepers[0].budget
    }

    async fn release(&self, salt: u64) {
        persist(|| self.owner.release(self.lien, Some(Amount::whole(salt)))).await.unwrap();
    }

    async fn set_cap(&self, salt: u64) {
        let cap = Amount::whole(salt);
        self.rig.operate(VENUE, Operation::SetSupplyCap { asset: SALT, cap }).await.unwrap();
    }
}

#[tokio::test]
async fn a_keeper_spends_no_budget_on_what_a_full_cap_would_send_back() {
    let kept = Kept::start(110, |plan| plan.collateral_ledgers = 2).await;
    let dark = kept.rig.leader_first(LedgerId(2)).await;
    // This is what the two hold, and the maker's reserve.
    kept.set_cap(2_110).await;
    kept.shell.fails(&kept.once(), 1, "lock_returned").await;
    dark.iter().for_each(|it| kept.rig.cluster.pause(*it));
    let said = kept.shell.fails(&kept.once(), 1, "unreachable").await;
    assert_eq!(kept.spent().await, Amount::ZERO);
    assert!(said.contains("the supply cap is full"), "{said}");
    dark.iter().for_each(|it| kept.rig.cluster.resume(*it));

    // A newcomer would still find no room, but the owner's reserve has some.
    kept.set_cap(2_130).await;
    assert_eq!(kept.rig.client.venue().risk().await.unwrap().value.assets[0].room, Amount::ZERO);
    becomes(Amount::whole(130), async || {
        kept.shell.run(&kept.once()).await;
        claimed(&kept.owner).await
    })
    .await;
    assert_eq!(kept.spent().await, Amount::whole(20));
    kept.rig.finish().await;
}

#[tokio::test]
async fn a_keeper_does_not_count_a_release_as_arriving_nor_send_a_top_up_twice() {
    let kept = Kept::without_relay(610).await;
    kept.release(500).await;
    assert!(kept.shell.text(&kept.once()).await.starts_with("Added 43.5"));
    assert_eq!(kept.shell.text(&kept.once()).await, "");
    kept.rig.cluster.start(RELAY).unwrap();
    kept.rig.finish().await;
}

#[tokio::test]
async fn a_keeper_does_not_take_a_release_for_a_returned_top_up() {
    let kept = Kept::without_relay(111).await;
    kept.release(1).await;
    let deliver = async {
        becomes(true, async || kept.spent().await > Amount::ZERO).await;
        kept.rig.cluster.start(RELAY).unwrap();
    };
    let once = kept.once();
    assert!(tokio::join!(kept.shell.text(&once), deliver).0.starts_with("Added"));
    kept.rig.finish().await;
}

#[tokio::test]
async fn a_keeper_says_when_the_venue_has_not_heard_of_a_renewal() {
    let kept = Kept::start(1_000, |_| {}).await;
    kept.owner.lock(SALT, Amount::whole(1), Span::hours(2)).await.unwrap();
    becomes(Amount::whole(1_001), || claimed(&kept.owner)).await;
    kept.rig.cluster.kill(RELAY);
    kept.rig.link_becomes_fresh(false).await;
    // The first run renews, and the second finds that renewal still on its way.
    for status in [4, 1] {
        kept.shell.fails(&kept.once(), status, "renewal_unproven").await;
    }
}

#[tokio::test]
async fn a_keeper_tops_up_from_a_later_ledger_while_the_first_is_dead() {
    let kept = Kept::start(110, |plan| plan.collateral_ledgers = 2).await;
    kept.approve_ferro().await;
    kept.rig.leader_first(SALTMARSH).await.into_iter().for_each(|it| kept.rig.cluster.pause(it));
    let _keeper = kept.shell.command(&kept.run).stdout(Stdio::null()).spawn().unwrap();
    becomes(2, async || kept.owner.account().await.unwrap().claims.len()).await;
}

#[tokio::test]
async fn a_keeper_outlives_a_full_log_and_sighup() {
    let kept = Kept::start(110, |_| {}).await;
    let full_disk = || Stdio::from(std::fs::File::create("/dev/full").unwrap());
    let mut keeper = kept.shell.command(&kept.run);
    let mut keeper = keeper.stdout(full_disk()).stderr(full_disk()).spawn().unwrap();
    let is_covered = async || {
        let Margin { equity, maintenance, .. } = kept.owner.account().await.unwrap().margin;
        equity.0 >= 3 * maintenance.0
    };
    becomes(true, is_covered).await;
    signal(&keeper, Signal::HUP);
    kept.rig.move_price(Price::whole(97)).await;
    becomes(true, is_covered).await;
    signal(&keeper, Signal::TERM);
    assert_eq!(keeper.wait().await.unwrap().code(), Some(0));
    kept.rig.finish().await;
}

#[tokio::test]
async fn a_top_up_is_not_reported_as_an_earlier_one_that_was_still_in_flight() {
    let rig = Rig::with(lasting_links).await;
    let (shell, (owner, lien)) = (Shell::for_site(rig.site()), rig.margined("owner", 100).await);
    rig.funded("owner", 1_000).await;
    rig.operate(VENUE, Operation::SetSupplyCap { asset: SALT, cap: Amount(1) }).await.unwrap();
    let key = shell.path().join("trader.key");
    cluster::keys::write(&key, &SecretKey::from_phrase("owner")).unwrap();
    let locked = async || owner.holdings(SALTMARSH).await.unwrap().liens[0].locked;
    // On a starved machine the venue may not be heard in time, so this is repeated.
    let second_of_two = async || {
        rig.cluster.kill(RELAY);
        let first = owner.top_up(lien, Amount::whole(3), None).await.unwrap();
        let deliver = async {
            becomes(true, async || locked().await > first.locked).await;
            rig.cluster.start(RELAY).unwrap();
        };
        let line = format!("top-up {lien} 10");
        tokio::join!(shell.json(&line), deliver).0["returned"].take()
    };
    becomes(serde_json::json!("10"), second_of_two).await;
}

#[tokio::test]
async fn a_keeper_complains_while_a_lien_is_due_that_it_may_not_renew() {
    let kept = Kept::start(500, |plan| plan.collateral_ledgers = 2).await;
    kept.shell.text(&kept.once()).await;
    kept.shell.text(&format!("faucet FERRO 10 --to {}", kept.owner.key())).await;
    let lien = kept.owner.lock(AssetId(1), Amount::whole(10), Span::hours(3)).await.unwrap();
    let said = kept.shell.fails(&kept.once(), 1, "approval_missing").await;
    assert!(said.contains(&format!("FERRO, and lien {}", lien.id)), "{said}");

    kept.owner.extend(lien.id, Span::hours(72)).await.unwrap();
    kept.shell.text(&kept.once()).await;
    kept.rig.finish().await;
}

#[tokio::test]
async fn a_keeper_counts_credit_that_is_withheld_until_a_link_answers_after_a_power_cut() {
    let kept = Kept::start(1_000, |_| {}).await;
    let Kept { rig, shell, .. } = &kept;
    rig.cluster.kill(RELAY);
    kept.cut_the_venues_power().await;
    becomes((Some(0), String::new()), async || {
        let output = shell.run(&kept.once()).await;
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!said.contains("short of its target"), "{said}");
        (output.status.code(), said)
    })
    .await;
}

/// Writes `far.toml`, in which saltmarsh answers nothing for a second after it is first called.
async fn put_saltmarsh_far_away(kept: &Kept) -> JoinSet<()> {
    let mut deployment = Deployment::clone(kept.rig.site().deployment());
    let delay = async { sleep(Duration::from_secs(1)).await }.shared();
    let mut proxies = JoinSet::new();
    for replica in &mut deployment.ledgers[SALTMARSH.index()].replicas {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let far = listener.local_addr().unwrap().to_string();
        let (near, delay) = (std::mem::replace(&mut replica.client_address, far), delay.clone());
        proxies.spawn(async move {
            while let Ok((mut keeper, _)) = listener.accept().await {
                let (near, delay) = (near.clone(), delay.clone());
                tokio::spawn(async move {
                    delay.await;
                    copy_bidirectional(&mut keeper, &mut TcpStream::connect(near).await?).await
                });
            }
        });
    }
    std::fs::write(kept.shell.path().join("far.toml"), deployment.to_toml()).unwrap();
    proxies
}

async fn starts_with_the_cheaper_asset_of_a_distant_ledger(options: &str) {
    let kept = Kept::start(110, |plan| {
        plan.collateral_ledgers = 2;
        lasting_links(plan);
    })
    .await;
    kept.approve_ferro().await;
    let target = Cell::new(Rate::whole(3));
    // A starved machine can spoil any one try, but a keeper that does not wait always picks FERRO.
    becomes(true, async || {
        let _proxies = put_saltmarsh_far_away(&kept).await;
        let (owner, times) = (kept.owner.key(), target.replace(Rate(target.get().0 + 100_000)));
        let run = format!(
            "keeper run {owner} --below {times} --to {times} --deployment far.toml {options}"
        );
        let mut keeper = kept.shell.command(&run).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(keeper.stdout.take().unwrap()).lines();
        let first = timeout(PATIENCE / 4, lines.next_line()).await;
        matches!(first, Ok(Ok(Some(it))) if it.starts_with("Added") && it.contains("SALT"))
    })
    .await;
}

#[tokio::test]
async fn a_keeper_that_runs_once_waits_for_a_distant_ledger() {
    starts_with_the_cheaper_asset_of_a_distant_ledger("--once").await;
}

#[tokio::test]
async fn a_keeper_that_has_just_started_waits_for_a_distant_ledger() {
    starts_with_the_cheaper_asset_of_a_distant_ledger("").await;
}

#[tokio::test]
async fn a_running_keeper_waits_for_a_cheaper_ledger_while_the_margin_allows() {
    let kept = Kept::start(110, |plan| {
        plan.collateral_ledgers = 2;
        lasting_links(plan);
    })
    .await;
    kept.approve_ferro().await;
    let saltmarsh = kept.rig.leader_first(SALTMARSH).await;
    let _keeper = kept.shell.command(&kept.run).stdout(Stdio::null()).spawn().unwrap();
    let is_covered = async || kept.owner.account().await.unwrap().margin.equity >= Usd::whole(150);
    let ferro = async || kept.owner.holdings(LedgerId(2)).await.unwrap().keepers[0].budget;
    becomes(true, is_covered).await;
    // A starved machine can spoil any one try, and a pause in the middle of a look can save one.
    let in_a_row = Cell::new(0);
    becomes(3, async || {
        let before = ferro().await;
        saltmarsh.iter().for_each(|it| kept.rig.cluster.pause(*it));
        kept.release(2).await;
        sleep(Duration::from_secs(2)).await;
        saltmarsh.iter().for_each(|it| kept.rig.cluster.resume(*it));
        becomes(true, is_covered).await;
        in_a_row.set(if ferro().await == before { in_a_row.get() + 1 } else { 0 });
        in_a_row.get()
    })
    .await;
}

#[tokio::test]
async fn a_keeper_replaces_withheld_credit_that_does_not_come_back() {
    let kept = Kept::start(1_000, |plan| {
        plan.collateral_ledgers = 2;
        plan.protocol.seizure_window = Span::seconds(160);
    })
    .await;
    kept.approve_ferro().await;
    kept.rig.cluster.kill_all(kept.rig.leader_first(SALTMARSH).await.iter().copied());
    kept.cut_the_venues_power().await;
    becomes(true, async || {
        kept.shell.run(&kept.once()).await;
        !kept.owner.holdings(LedgerId(2)).await.unwrap().liens.is_empty()
    })
    .await;
}
