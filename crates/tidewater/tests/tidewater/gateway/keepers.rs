//! A keeper and its owner behind a gateway: lost commands, false answers, dark links and wrong clocks.

use std::mem::{Discriminant, discriminant};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use certified::StateProof;
use client::{Client, Options};
use host::Host;
use tokio::process::Child;
use wire::stream::*;

use super::liar::{Liar, without_addresses};
use super::*;
use crate::keepers::Kept;
use crate::overnight::Skewed;

const FERROW: LedgerId = LedgerId(2);
const FERRO: AssetId = AssetId(1);
/// What brings an owner with 110 SALT locked to three times its maintenance margin.
const NEEDED: Amount = Amount(43_520_409);

/// An owner who is short of margin, and its keeper. Both reach only a liar.
pub struct Remote {
    pub kept: Kept,
    pub liar: Liar,
}

impl Remote {
    pub async fn start(lie: fn(&mut Response), is_lost: fn(&Command) -> bool) -> Self {
        Self::with(lasting_links, lie, is_lost).await
    }

    async fn with(
        adjust: fn(&mut cluster::Plan),
        lie: fn(&mut Response),
        is_lost: fn(&Command) -> bool,
    ) -> Self {
        let kept = Kept::start(110, |plan| {
            plan.collateral_ledgers = 2;
            adjust(plan);
        })
        .await;
        let (rig, folder) = (&kept.rig, kept.shell.path());
        start_gateway(rig).await;
        let liar = Liar::losing(rig.cluster.gateway(0).unwrap().stream, lie, is_lost).await;
        std::fs::write(folder.join("far.toml"), without_addresses(rig).to_toml()).unwrap();
        cluster::keys::write(&folder.join("owner.key"), &SecretKey::from_phrase("owner")).unwrap();
        Self { kept, liar }
    }

    pub fn line(&self, words: &str) -> String {
        format!("{words} --deployment far.toml --gateway {}", self.liar.address)
    }

    pub fn as_owner(&self, words: &str) -> String {
        self.line(&format!("{words} --key owner.key"))
    }

    /// Stops the relay, and waits until no ledger has recent news of another.
    async fn darken_links(&self) {
        let rig = &self.kept.rig;
        rig.cluster.kill(RELAY);
        let stale = Span(Options::default().proof_age_max.0 * 3 / 2);
        becomes(true, async || rig.link().await.lag > Some(stale)).await;
    }

    /// Starts a keeper that wants equity of so many `times` the maintenance margin.
    fn keeper(&self, times: usize, options: &str) -> Child {
        let run =
            format!("keeper run {} --below {times} --to {times} {options}", self.kept.owner.key());
        self.kept.shell.command(&self.line(&run)).stdout(Stdio::null()).spawn().unwrap()
    }

    /// What a keeper that looks once says is wrong.
    async fn complaints(&self) -> String {
        let run = format!("keeper run {} --below 3 --to 3 --once", self.kept.owner.key());
        String::from_utf8(self.kept.shell.run(&self.line(&run)).await.stderr).unwrap()
    }

    /// Checks that a keeper adds what is needed, and no more in five further `looks` at the margin.
    async fn tops_up_once(&self, looks: &AtomicUsize) {
        let mut keeper = self.keeper(3, "");
        becomes(true, async || self.kept.spent().await > Amount::ZERO).await;
        let (first, keeper) = (looks.load(SeqCst), Mutex::new(&mut keeper));
        becomes(true, async || {
            assert_eq!(keeper.lock().unwrap().try_wait().unwrap(), None);
            looks.load(SeqCst) > first + 5
        })
        .await;
        assert_eq!(self.kept.spent().await, NEEDED);
    }
}

fn count_looks(response: &Response, looks: &AtomicUsize) {
    if let Response::View { view: View::Margin(_), .. } = response {
        looks.fetch_add(1, SeqCst);
    }
}

#[tokio::test]
async fn a_keeper_turns_to_another_asset_while_a_top_up_is_unanswered() {
    let remote = Remote::start(|_| {}, |command| command.ledger == SALTMARSH).await;
    remote.kept.approve_ferro().await;
    let (commands, times) = (&remote.liar.commands, AtomicUsize::new(3));
    let first =
        |to| commands.lock().unwrap().iter().find(|it| it.ledger == to).map(|it| it.deadline);
    // A starved machine can delay any one try, but a keeper that awaits its answer is always late.
    becomes(true, async || {
        commands.lock().unwrap().clear();
        let _keeper = remote.keeper(times.fetch_add(1, SeqCst), "");
        becomes(true, async || first(FERROW).is_some()).await;
        first(FERROW) < first(SALTMARSH).map(|it| it.after(Span::seconds(10)))
    })
    .await;
    let owner = &remote.kept.owner;
    let _keeper = remote.keeper(3, "");
    becomes(true, async || {
        owner.account().await.unwrap().claims.iter().any(|it| it.asset == FERRO)
    })
    .await;
}

#[tokio::test]
async fn a_top_up_with_an_unknown_outcome_is_not_made_again_from_another_asset() {
    static LOOKS: AtomicUsize = AtomicUsize::new(0);
    let lose_receipts = |response: &mut Response| match response {
        Response::Receipt(_) => *response = Response::Evidence(Default::default()),
        _ => count_looks(response, &LOOKS),
    };
    // A top-up is overdue three seconds after the stamp in this answer, which a starved machine can take.
    let never_overdue = |response: &mut Response| {
        if let Response::View { at, view: View::Ledger(overview) } = response
            && overview.links[0].peer != VENUE
        {
            at.stamp = at.stamp.after(DAY);
        }
    };
    let mut remote = Remote::start(lose_receipts, |_| false).await;
    remote.liar = Liar::in_front_of(remote.liar.address, never_overdue).await;
    remote.kept.approve_ferro().await;
    let _keeper = remote.keeper(3, "--trusts-gateway");
    let owner = &remote.kept.owner;
    becomes(true, async || claimed(owner).await > Amount::whole(110)).await;
    let first = LOOKS.load(SeqCst);
    becomes(true, async || LOOKS.load(SeqCst) > first + 5).await;
    let mut commands = remote.liar.commands.lock().unwrap().clone();
    commands.dedup();
    assert_eq!(commands.len(), 1, "{commands:?}");
}

fn venues_links(response: &mut Response) -> &mut [LinkView] {
    match response {
        Response::View { view: View::Ledger(it), .. } if it.links[0].peer != VENUE => &mut it.links,
        _ => &mut [],
    }
}

#[tokio::test]
async fn a_keeper_uses_a_link_that_has_only_yet_to_echo_a_new_leader() {
    let elect = |response: &mut Response| {
        if let [LinkView { bound: Some(salts), .. }, ..] = venues_links(response) {
            salts.fresh = false;
        }
    };
    let remote = Remote::start(elect, |_| false).await;
    let _keeper = remote.keeper(3, "--trusts-gateway");
    becomes(NEEDED, || remote.kept.spent()).await;
}

#[tokio::test]
async fn a_keeper_that_looks_once_waits_for_the_links_after_an_outage() {
    /// Half a second of the keeper's looks.
    const STALE_LOOKS: usize = 10;
    static LOOKS: AtomicUsize = AtomicUsize::new(0);
    let revive = |response: &mut Response| {
        let links = venues_links(response);
        if !links.is_empty() && LOOKS.fetch_add(1, SeqCst) < STALE_LOOKS {
            links.iter_mut().for_each(|it| (it.bound, it.lag) = (None, Some(DAY)));
        }
    };
    let remote = Remote::start(revive, |_| false).await;
    becomes(NEEDED, async || {
        LOOKS.store(0, SeqCst);
        remote.keeper(3, "--once --trusts-gateway").wait().await.unwrap();
        remote.kept.spent().await
    })
    .await;
}

#[tokio::test]
async fn a_keeper_sizes_no_top_up_by_a_false_price_or_haircut() {
    let cheapen = |response: &mut Response| {
        if let Response::View { view: View::Listings(it), .. } = response {
            it.assets[0].price = Some(Price(10_000));
            it.assets[0].asset.haircut = Rate(500_000);
        }
    };
    let remote = Remote::start(cheapen, |_| false).await;
    becomes(true, async || remote.complaints().await.contains("is not proven")).await;
    assert_eq!(remote.kept.spent().await, Amount::ZERO);
}

#[tokio::test]
async fn a_receipt_for_less_than_was_added_aborts_nothing() {
    static LOOKS: AtomicUsize = AtomicUsize::new(0);
    let empty = |response: &mut Response| match response {
        Response::Receipt(Receipt { outcome: Ok(Done::Lien { lien }), .. }) => {
            lien.locked = Amount::ZERO
        }
        _ => count_looks(response, &LOOKS),
    };
    let remote = Remote::start(empty, |_| false).await;
    remote.tops_up_once(&LOOKS).await;
    let top_up = remote.line(&format!("top-up {} 1 --key owner.key", remote.kept.lien));
    remote.kept.shell.text(&top_up).await;
}

/// Answers with the first proof that it saw of the owner's records on each ledger, while it `repeats`.
fn repeat_first_proofs(response: &mut Response, first: &Mutex<Vec<StateProof>>, repeats: bool) {
    let Response::Evidence(bytes) = response else { return };
    let (proof, mut first) = (decode::<StateProof>(bytes).unwrap(), first.lock().unwrap());
    let owner = SecretKey::from_phrase("owner").public();
    if !proof.trees.iter().any(|tree| tree.windows(owner.0.len()).any(|it| it == owner.0)) {
        return;
    }
    match first.iter().find(|it| it.certified.state.ledger == proof.certified.state.ledger) {
        Some(old) if repeats => *bytes = encode(old).into(),
        Some(_) => {}
        None => first.push(proof),
    }
}

/// A gateway that answers with what replicas truly signed before the first top-up.
struct Past {
    /// The latest answer with each kind of view.
    answers: Mutex<Vec<(Discriminant<View>, SignedAnswer)>>,
    is_over: AtomicBool,
    replays: AtomicUsize,
}

impl Past {
    const fn new() -> Self {
        Self {
            answers: Mutex::new(vec![]),
            is_over: AtomicBool::new(false),
            replays: AtomicUsize::new(0),
        }
    }

    fn replay(&self, response: &mut Response) {
        if let Response::Receipt(_) = response {
            self.is_over.store(true, SeqCst);
        }
        let Response::SignedAnswer(signed) = response else { return };
        let Ok(Response::View { view, .. }) = Response::read(&signed.body) else { return };
        let is_of_liens = match &view {
            View::Holdings(it) => !it.liens.is_empty(),
            other => matches!(other, View::Unacknowledged(_)),
        };
        let (kind, mut answers) = (discriminant(&view), self.answers.lock().unwrap());
        match answers.iter().rfind(|(it, _)| *it == kind) {
            Some((_, old)) if is_of_liens && self.is_over.load(SeqCst) => {
                *signed = old.clone();
                self.replays.fetch_add(1, SeqCst);
            }
            _ if is_of_liens => answers.push((kind, signed.clone())),
            _ => {}
        }
    }
}

/// With the relay away, no top-up reaches the venue, and the link still counts as fresh.
async fn with_a_silent_relay(lie: fn(&mut Response)) -> Remote {
    let fresh_for_long = |plan: &mut cluster::Plan| plan.protocol.stale_after = Span::seconds(600);
    let remote = Remote::with(fresh_for_long, lie, |_| false).await;
    remote.kept.rig.cluster.kill(RELAY);
    remote
}

#[tokio::test]
async fn states_from_before_a_top_up_do_not_make_a_keeper_repeat_it() {
    static LOOKS: AtomicUsize = AtomicUsize::new(0);
    static PAST: Past = Past::new();
    let replay = |response: &mut Response| {
        count_looks(response, &LOOKS);
        PAST.replay(response);
    };
    with_a_silent_relay(replay).await.tops_up_once(&LOOKS).await;
    assert!(PAST.replays.load(SeqCst) > 0);
}

#[tokio::test]
async fn states_from_before_a_top_up_do_not_make_the_next_run_repeat_it() {
    static PAST: Past = Past::new();
    let remote = with_a_silent_relay(|it| PAST.replay(it)).await;
    let spent_after_a_run = async || {
        remote.keeper(3, "--once").wait().await.unwrap();
        remote.kept.spent().await
    };
    becomes(true, async || spent_after_a_run().await > Amount::ZERO).await;
    let replays = PAST.replays.load(SeqCst);
    for _ in 0..5 {
        assert_eq!(spent_after_a_run().await, NEEDED, "it topped up twice");
    }
    assert!(PAST.replays.load(SeqCst) > replays);
}

#[tokio::test]
async fn a_move_that_ended_with_no_event_does_not_take_the_next_ones_arrival_for_its_own() {
    // The feed is made to look as it does when a repair has ended the first move.
    static HAS_ONE_ENDED: AtomicBool = AtomicBool::new(false);
    let hide_the_first = |response: &mut Response| {
        if let Response::Update { events, .. } = response
            && events.iter().any(|it| matches!(it, Event::Transfer { .. }))
            && !HAS_ONE_ENDED.swap(true, SeqCst)
        {
            events.clear();
        }
    };
    let remote = Remote::start(hide_the_first, |_| false).await;
    let Kept { shell, owner, .. } = &remote.kept;
    let lien = owner.lock(SALT, Amount::whole(500), DAY).await.unwrap().id;
    becomes(Amount::whole(610), || claimed(owner)).await;
    let line = remote.as_owner(&format!("sub-account move {lien} 30 --to 1"));
    let sub = owner.sub_account(SubAccount::numbered(1));
    let follow = async {
        becomes(true, async || HAS_ONE_ENDED.load(SeqCst)).await;
        let amount = Some(Amount::whole(20));
        persist(|| owner.move_collateral(lien, sub.key(), amount, Some(DAY), None)).await.unwrap();
    };
    let (said, ()) = tokio::join!(shell.fails(&line, 4, "outcome_unknown"), follow);
    assert!(said.contains("another move of that lien began"), "{said}");
    shell.text(&line).await;
}

#[tokio::test]
async fn a_move_does_not_take_an_earlier_ones_arrival_for_its_own() {
    static HOLDS: AtomicBool = AtomicBool::new(true);
    let remote = Remote::start(|_| {}, |_| HOLDS.load(SeqCst)).await;
    let Kept { rig, shell, owner, .. } = &remote.kept;
    let lien = owner.lock(SALT, Amount::whole(500), DAY).await.unwrap().id;
    becomes(Amount::whole(610), || claimed(owner)).await;
    let line = remote.as_owner(&format!("sub-account move {lien} 30 --to 1"));
    let sub = owner.sub_account(SubAccount::numbered(1));
    let overtake = async {
        becomes(false, async || remote.liar.commands.lock().unwrap().is_empty()).await;
        let amount = Some(Amount::whole(20));
        persist(|| owner.move_collateral(lien, sub.key(), amount, Some(DAY), None)).await.unwrap();
        becomes(Amount::whole(20), || claimed(&sub)).await;
        rig.cluster.kill(RELAY);
        HOLDS.store(false, SeqCst);
    };
    let (output, ()) = tokio::join!(shell.run(&line), overtake);
    assert_eq!(claimed(&sub).await, Amount::whole(20));
    assert!(!output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_proven_read_is_never_older_than_an_earlier_one() {
    static FIRST: Mutex<Vec<StateProof>> = Mutex::new(vec![]);
    static REPEATS: AtomicBool = AtomicBool::new(false);
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, |it| repeat_first_proofs(it, &FIRST, REPEATS.load(SeqCst))).await;
    let options =
        Options { gateway: liar.address.parse().ok(), proof_age_max: DAY, ..Options::default() };
    let client = Client::with_options(Host::real(), without_addresses(&rig), options);
    let owner = SecretKey::from_phrase("owner").public();
    let free = async |from| {
        let proven = client.proven_holdings(SALTMARSH, owner, from).await;
        proven.map(|it| it.value.balances[0].free).map_err(|it| it.code())
    };
    for total in [7, 14] {
        rig.funded("owner", 7).await;
        let now = rig.ledger(SALTMARSH).overview().await.unwrap().at.stamp;
        becomes(Ok(Amount::whole(total)), || free(now)).await;
    }
    REPEATS.store(true, SeqCst);
    assert_eq!(free(Stamp(0)).await, Err("unproven"));
}

#[tokio::test]
async fn a_state_that_grew_too_old_on_its_way_is_asked_for_again() {
    static FIRST: Mutex<Vec<StateProof>> = Mutex::new(vec![]);
    static ANSWERS: AtomicUsize = AtomicUsize::new(0);
    let repeat = |response: &mut Response| {
        ANSWERS.fetch_add(matches!(response, Response::Evidence(_)).into(), SeqCst);
        repeat_first_proofs(response, &FIRST, true);
    };
    let rig = Rig::start().await;
    let (liar, owner) = (Liar::start(&rig, repeat).await, rig.funded("owner", 7).await.key());
    let (gateway, proof_age_max) = (liar.address.parse().ok(), Span::seconds(1));
    let options = Options { gateway, proof_age_max, ..Options::default() };
    let client = Client::with_options(Host::real(), without_addresses(&rig), options);
    let home = client.ledger(SALTMARSH).unwrap();
    let now = rig.ledger(SALTMARSH).overview().await.unwrap().at.stamp;
    becomes(true, async || home.state_proof(now, Selection::Owner(owner)).await.is_ok()).await;
    tokio::time::sleep(Span(2 * proof_age_max.0).into()).await;

    becomes(Some("unproven"), async || {
        ANSWERS.store(0, SeqCst);
        client.proven_holdings(SALTMARSH, owner, Stamp(0)).await.err().map(|it| it.code())
    })
    .await;
    drop(rig);
    assert!(ANSWERS.load(SeqCst) > 1, "it asked for no later state");
}

#[tokio::test]
async fn on_a_dark_link_liens_are_renewed() {
    let remote = Remote::with(|_| {}, |_| {}, |_| false).await;
    let Kept { shell, owner, .. } = &remote.kept;
    owner.lock(SALT, Amount::whole(1), Span::hours(2)).await.unwrap();
    remote.darken_links().await;

    let expiry = async || owner.holdings(SALTMARSH).await.unwrap().liens[1].expiry;
    let keep = remote.line(&format!("keeper run {} --once", owner.key()));
    for line in [keep, remote.as_owner("extend --all --life 3days")] {
        let before = expiry().await;
        becomes((true, false), async || {
            let said = String::from_utf8(shell.run(&line).await.stderr).unwrap();
            (expiry().await > before, said.contains("not proven"))
        })
        .await;
    }
}

#[tokio::test]
async fn on_a_dark_link_collateral_is_shown() {
    let remote = Remote::with(|_| {}, |_| {}, |_| false).await;
    remote.darken_links().await;
    becomes((Some(0), Value::Null), async || {
        let output = remote.kept.shell.run(&remote.as_owner("collateral --json")).await;
        let mut shown: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(shown["free"][0]["free"], "1000", "{shown}");
        (output.status.code(), shown["ledgers"][1]["error"].take())
    })
    .await;
}

#[tokio::test]
async fn on_a_dark_link_an_oracle_holds_prices_still() {
    let remote = Remote::with(|_| {}, |_| {}, |_| false).await;
    let Kept { rig, shell, .. } = &remote.kept;
    remote.darken_links().await;
    rig.stop_prices();
    let key = rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    let line = remote.line(&format!("oracle --still --key {}", key.display()));
    let mut oracle = shell.command(&line).stdout(Stdio::null()).spawn().unwrap();
    let reports = becomes(false, async || remote.liar.commands.lock().unwrap().is_empty());
    let reported = tokio::time::timeout(PATIENCE / 3, reports).await;
    assert_eq!(oracle.try_wait().unwrap(), None);
    reported.expect("the oracle reported nothing");
}

#[tokio::test]
async fn on_a_dark_link_a_keeper_is_revoked_and_an_exit_is_placed() {
    let remote = Remote::with(|_| {}, |_| {}, |_| false).await;
    let Kept { shell, owner, .. } = &remote.kept;
    remote.kept.approve_ferro().await;
    remote.darken_links().await;
    for (words, home) in [("keeper revoke SALT", SALTMARSH), ("keeper revoke", FERROW)] {
        becomes(vec![], async || {
            shell.run(&remote.as_owner(words)).await;
            owner.holdings(home).await.unwrap().keepers
        })
        .await;
    }
    becomes(true, async || {
        shell
            .run(&remote.as_owner("order sell BTC 1 --price 101 --reduce-only --expires-in 1h"))
            .await;
        !owner.account().await.unwrap().orders.is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_gateway_that_hides_keepers_does_not_make_their_revocation_pass_for_done() {
    let hide_keepers = |response: &mut Response| {
        if let Response::View { view: View::Holdings(it), .. } = response {
            it.keepers.clear();
        }
    };
    let remote = Remote::start(hide_keepers, |_| false).await;
    let Kept { shell, owner, .. } = &remote.kept;
    becomes(true, async || {
        let output = shell.run(&remote.as_owner("keeper revoke")).await;
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("is not proven")
    })
    .await;
    shell.text(&remote.as_owner("keeper revoke SALT")).await;
    assert_eq!(owner.holdings(SALTMARSH).await.unwrap().keepers, []);
}

#[tokio::test]
async fn a_wrong_clock_stops_no_signed_read_or_command() {
    let (rig, _) = open().await;
    rig.funded("owner", 7).await;
    for (seconds, free) in [(-600, 7), (600, 6)] {
        let host = Host { clock: Arc::new(Skewed(Host::real().clock, seconds)), ..Host::real() };
        let gateway = rig.cluster.gateway(0).unwrap().stream.parse().ok();
        let options = Options { gateway, ..Options::default() };
        let client = Client::with_options(host, without_addresses(&rig), options);
        let owner = client.trader(SecretKey::from_phrase("owner"));
        becomes(Ok(Amount::whole(free)), || owner.free(SALT)).await;
        owner.lock(SALT, Amount::whole(1), DAY).await.unwrap();
    }
}

#[tokio::test]
async fn a_gateway_cannot_hide_a_ledger_by_calling_it_retired() {
    let retire = |response: &mut Response| match response {
        Response::View { view: View::Holdings(it), .. } if !it.liens.is_empty() => {
            *response = Response::Refused(Refusal::invalid("hidden"))
        }
        Response::View { view: View::Ledger(it), .. } => {
            (it.links[0].retired, it.links[0].bound) = (true, None)
        }
        _ => {}
    };
    let remote = Remote::start(retire, |_| false).await;
    becomes(true, async || remote.complaints().await.contains("is not proven")).await;
    let extend = remote.line("extend --all --life 3days --key owner.key");
    remote.kept.shell.fails(&extend, 1, "unreachable").await;
}

#[tokio::test]
async fn a_sweep_that_could_not_list_the_liens_at_first_does_not_pass_for_done() {
    static HAS_FAILED: AtomicBool = AtomicBool::new(false);
    let fail_once = |response: &mut Response| {
        if matches!(response, Response::View { view: View::Holdings(_), .. })
            && !HAS_FAILED.swap(true, SeqCst)
        {
            *response = Response::Refused(Refusal::invalid("not now"));
        }
    };
    let remote = Remote::start(fail_once, |_| false).await;
    let sweep = remote.line("sub-account sweep 1 --key owner.key --trusts-gateway");
    remote.kept.shell.fails(&sweep, 1, "unreachable").await;
}

#[tokio::test]
async fn a_gateway_that_hides_the_locks_in_flight_makes_no_run_top_up_again() {
    let hide = |response: &mut Response| {
        if let Response::View { view: View::Unacknowledged(queued), .. } = response {
            queued.clear();
        }
    };
    let remote = with_a_silent_relay(hide).await;
    let Kept { owner, lien, .. } = &remote.kept;
    owner.top_up(*lien, NEEDED, None).await.unwrap();
    remote.keeper(3, "--once").wait().await.unwrap();
    assert_eq!(remote.kept.spent().await, Amount::ZERO);
}

#[tokio::test]
async fn a_keeper_uses_no_link_that_only_its_gateway_calls_fresh() {
    let freshen = |response: &mut Response| {
        venues_links(response).iter_mut().for_each(|it| it.lag = Some(Span(0)));
    };
    let remote = Remote::with(|_| {}, freshen, |_| false).await;
    remote.darken_links().await;
    remote.keeper(3, "--once").wait().await.unwrap();
    assert_eq!(remote.kept.spent().await, Amount::ZERO);
}

#[tokio::test]
async fn an_approval_of_too_short_a_life_does_not_stop_renewals_unnoticed() {
    let shorten = |response: &mut Response| {
        if let Response::View { view: View::Holdings(it), .. } = response {
            it.keepers.iter_mut().for_each(|it| it.lien_life_max = Span::seconds(1));
        }
    };
    let remote = Remote::start(shorten, |_| false).await;
    let Kept { shell, owner, .. } = &remote.kept;
    owner.lock(SALT, Amount::whole(1), Span::seconds(55 * 60)).await.unwrap();
    let once = format!("keeper run {} --once", owner.key());
    let warns = async |line: &str| {
        String::from_utf8(shell.run(line).await.stderr).unwrap().contains("no renewal has put")
    };
    becomes(true, async || warns(&remote.line(&format!("{once} --trusts-gateway"))).await).await;
    becomes(false, || warns(&once)).await;
}

#[tokio::test]
async fn a_breach_from_while_the_gateway_was_down_reaches_the_webhook() {
    let Kept { rig, shell, owner, .. } = &Kept::start(110, lasting_links).await;
    start_gateway(rig).await;
    let (url, alerts) = crate::preferences::receiver().await;
    let (alerts, gateway) = (Mutex::new(alerts), rig.cluster.gateway(0).unwrap().stream);
    let next_code = || alerts.lock().unwrap().try_recv().unwrap_or_default()["code"].take();
    let run = format!("keeper run {} --below 1 --gateway {gateway} --webhook {url}", owner.key());
    let _keeper = shell.command(&run).stdout(Stdio::null()).spawn().unwrap();
    let key = shell.path().join("owner.key");
    cluster::keys::write(&key, &SecretKey::from_phrase("owner")).unwrap();
    becomes(json!("margin_call"), async || {
        shell.run("prefer margin-call 11 --key owner.key").await;
        next_code()
    })
    .await;

    rig.cluster.kill(GATEWAY);
    rig.move_price(Price::whole(92)).await;
    let is_whole = |it: &Position| it.size == Size::whole(10);
    becomes(false, async || owner.account().await.unwrap().positions.iter().any(is_whole)).await;
    // Replicas resume a feed for ten seconds.
    tokio::time::sleep(Span::seconds(15).into()).await;
    start_gateway(rig).await;
    becomes(json!("breach"), async || next_code()).await;
}
