use std::collections::BTreeSet;

use wire::Span;

use super::*;

const LEDGERS: u16 = 150;
const ROUND: Duration = Duration::from_millis(200);

/// Relays that read a report in turn. A link is on time a round after one of them has taken it up.
struct Model {
    relays: Vec<Choice>,
    down: BTreeSet<LedgerId>,
    /// Connections on each link that are counted, and carry nothing new.
    pretenders: u16,
    on_time: BTreeSet<LedgerId>,
}

fn ledgers() -> impl Iterator<Item = LedgerId> {
    (1..=LEDGERS).map(LedgerId)
}

impl Model {
    fn new(relays: u64) -> Self {
        let (ledgers, protocol) = (Vec::from_iter(ledgers()), Protocol::default());
        let relay = |seed| Choice::new(&ledgers, &protocol, Random::from_seed(seed));
        let (down, on_time) = Default::default();
        Self { relays: (0..relays).map(relay).collect(), down, pretenders: 0, on_time }
    }

    fn carriers(&self, ledger: LedgerId) -> usize {
        self.relays.iter().filter(|relay| relay.carries(ledger)).count()
    }

    /// Returns the most pairs of a relay and a link that there were.
    async fn run(&mut self, rounds: u32) -> usize {
        let mut most = 0;
        for _ in 0..rounds {
            tokio::time::advance(ROUND).await;
            self.on_time.clear();
            for ledger in ledgers().filter(|it| !self.down.contains(it)) {
                if let Some(first) = self.relays.iter_mut().find(|it| it.carries(ledger)) {
                    first.note_news(ledger);
                    self.on_time.insert(ledger);
                }
            }
            let report = Vec::from_iter(ledgers().map(|peer| {
                let is_on_time = self.on_time.contains(&peer);
                let relays = self.pretenders + u16::from(is_on_time) * self.carriers(peer) as u16;
                LinkRelays { peer, relays, lag: is_on_time.then_some(Span(0)) }
            }));
            self.relays.iter_mut().for_each(|relay| relay.revise(&report));
            most = most.max(ledgers().map(|it| self.carriers(it)).sum());
        }
        most
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_for_each_ledger_leaves_each_link_a_few() {
    let mut model = Model::new(LEDGERS.into());
    assert!(model.run(50).await <= 1_200);
    assert!(model.run(10).await <= 750);
    assert!(ledgers().all(|it| model.carriers(it) >= 3));
}

#[tokio::test(start_paused = true)]
async fn three_relays_each_carry_every_link() {
    let mut model = Model::new(3);
    model.run(75).await;
    assert!(ledgers().all(|it| model.carriers(it) == 3));
}

#[tokio::test(start_paused = true)]
async fn one_honest_relay_takes_up_every_link_although_many_are_counted() {
    let mut model = Model { pretenders: 1_000, ..Model::new(1) };
    model.run(7).await;
    assert_eq!(model.on_time.len(), usize::from(LEDGERS));
    model.run(100).await;
    assert!(ledgers().all(|it| model.carriers(it) == 1));
}

#[tokio::test(start_paused = true)]
async fn ledgers_that_are_down_draw_no_crowd_and_are_served_when_they_return() {
    for (relays, down) in [(150, 50), (150, 150), (3, 150)] {
        let mut model = Model::new(relays);
        model.run(25).await;
        model.down = ledgers().take(down).collect();
        let most = model.run(60).await;
        assert!(most <= 1_800, "{most} with {relays} relays and {down} down");
        model.down.clear();
        model.run(7).await;
        assert_eq!(model.on_time.len(), usize::from(LEDGERS), "{relays} relays and {down} down");
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_becomes_late_does_not_wait_behind_those_that_are_down() {
    let mut model = Model::new(1);
    let last = LedgerId(LEDGERS);
    let report = |lag| [LinkRelays { peer: last, relays: 1_000, lag: Some(lag) }];
    let relay = &mut model.relays[0];
    for _ in 0..1_500 {
        tokio::time::advance(ROUND).await;
        relay.revise(&report(Span(0)));
    }
    assert!(!relay.carries(last));
    relay.revise(&report(Span::seconds(1)));
    assert!(relay.carries(last));
}

#[tokio::test(start_paused = true)]
async fn a_link_whose_relays_stop_just_after_other_ledgers_went_down_waits_one_trial() {
    let relay = &mut Model::new(1).relays[0];
    let last = LedgerId(LEDGERS);
    let report = |lag| [LinkRelays { peer: last, relays: 1_000, lag: Some(lag) }];
    for round in 0..=20 {
        relay.revise(&report(Span::seconds((round >= 2).into())));
        tokio::time::advance(ROUND).await;
        assert!(relay.carries(last) || ledgers().filter(|it| relay.carries(*it)).count() <= 3);
    }
    assert!(relay.carries(last));
}

/// For each round of ten minutes, how many links lag by over 2 s. Other relays carry a link only while
/// the honest one does, unless it is a decoy. They keep that on time, and make it seem short of relays.
async fn late_beside_pretenders(is_decoy: fn(LedgerId) -> bool) -> Vec<usize> {
    let relay = &mut Model::new(1).relays[0];
    let (mut lags, mut late) = (vec![Span(0); LEDGERS.into()], vec![]);
    for round in 1..=3_000 {
        tokio::time::advance(ROUND).await;
        for (ledger, lag) in ledgers().zip(&mut lags) {
            let is_carried = relay.carries(ledger) || is_decoy(ledger);
            *lag = if is_carried { Span(0) } else { Span(lag.0 + Span::from(ROUND).0) };
        }
        late.push(lags.iter().filter(|lag| **lag > Span::seconds(2)).count());
        let relays = |peer| if is_decoy(peer) && round % 25 != 0 { 2 } else { 1_000 };
        let link =
            |(peer, lag): (_, &Span)| LinkRelays { peer, relays: relays(peer), lag: Some(*lag) };
        relay.revise(&Vec::from_iter(ledgers().zip(&lags).map(link)));
    }
    late
}

#[tokio::test(start_paused = true)]
async fn relays_that_work_only_while_it_is_there_soon_delay_nothing() {
    assert_eq!(late_beside_pretenders(|_| false).await[20..].iter().sum::<usize>(), 0);
}

/// A known issue: a relay tries only a few links at once, and those that are on time count too.
#[tokio::test(start_paused = true)]
#[should_panic = "over 1% were late"]
async fn pretenders_make_under_one_link_in_a_hundred_late_in_any_minute() {
    for minute in late_beside_pretenders(|it| it.0 % 2 == 0).await.chunks(300) {
        let (late, all) = (minute.iter().sum::<usize>(), minute.len() * usize::from(LEDGERS));
        assert!(100 * late <= all, "over 1% were late");
    }
}
