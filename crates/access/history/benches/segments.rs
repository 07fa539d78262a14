//! Seals a gateway's history, and times the same reads before and after. It checks that they agree.
//!
//! `cargo bench --bench segments -- FOLDER DEPLOYMENT_FILE [ENTRIES IN A SEGMENT]`. This changes the
//! folder, so give it a copy, of a history that has no segments yet.

use std::path::Path;
use std::time::Instant;

use tidewater_history::{
    Error, Filter, History, Interval, Paging, Period, Sealing, Statement, Writer,
};
use wire::*;

/// As in the program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// How many traders are read, from across the ranks of activity.
const SAMPLES: usize = 200;

/// What to ask for.
struct Sample {
    busiest: Key,
    traders: Vec<Key>,
    orders: Vec<(Key, OrderRef)>,
    liens: Vec<LienId>,
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with("--")));
    let [folder, deployment, rest @ ..] = &arguments[..] else {
        return println!("give a history's folder and its deployment file");
    };
    let deployment = Deployment::from_toml(&std::fs::read_to_string(deployment).unwrap()).unwrap();
    let mut rule = Sealing { every: Span::seconds(1 << 20), ..Sealing::default() };
    rule.entries = rest.first().map_or(rule.entries, |it| it.parse().unwrap());
    let (folder, start) = (Path::new(folder), Instant::now());
    let mut writer = Writer::open(folder, &deployment).unwrap();
    let history = writer.history();
    println!("opened in {:.1?}: {:?}", start.elapsed(), history.usage());
    let sample = sample(folder, &history);
    let live = read_all(&history, &sample);

    let (start, entries) = (Instant::now(), history.usage().unsealed_entries);
    writer.seal(rule).unwrap();
    let left = history.usage().unsealed_entries.max(1);
    writer.seal(Sealing { entries: left, ..rule }).unwrap();
    println!("sealed at {:.2?} an entry", start.elapsed() / entries as u32);
    drop(writer);
    let history = Writer::open(folder, &deployment).unwrap().history();
    println!("{:?}", history.usage());
    assert!(read_all(&history, &sample) == live, "the answers differ");
}

fn sample(folder: &Path, history: &History) -> Sample {
    let database = rusqlite::Connection::open(folder.join("history.sqlite")).unwrap();
    let ranked = "SELECT substr(subject, 2) FROM entries WHERE subject < x'01' AND kind = 0
        AND id % 8 = 0 GROUP BY subject ORDER BY count(*) DESC, subject";
    let mut ranked = database.prepare(ranked).unwrap();
    let ranked = Vec::from_iter(ranked.query_map([], |row| row.get(0).map(Key)).unwrap().flatten());
    let traders =
        Vec::from_iter(ranked.iter().step_by(ranked.len().div_ceil(SAMPLES)).skip(1).copied());
    let (mut orders, mut liens) = (vec![], vec![]);
    for &trader in &traders {
        let entries = history.account(trader, Filter::default(), Paging::default()).unwrap().items;
        let oldest_first = || entries.iter().rev().map(|entry| &entry.event);
        orders.extend(oldest_first().find_map(|event| match event {
            Event::Fill { fill, .. } => Some((trader, OrderRef::Id(fill.order?))),
            _ => None,
        }));
        liens.extend(oldest_first().find_map(|event| match event {
            Event::Lien { lien, .. } => Some(lien.id),
            _ => None,
        }));
    }
    Sample { busiest: ranked[0], traders, orders, liens }
}

/// Returns a hash of each answer.
fn read_all(history: &History, sample: &Sample) -> Vec<Hash> {
    let (always, page) = (Period::default(), Paging::default());
    let text = |it: Result<Statement, Error>| it.unwrap().flat_map(Result::unwrap).collect();
    let statement = |account: &Key| text(history.statement(*account, always, None));
    let shown = |answer: &dyn std::fmt::Debug| format!("{answer:?}").into_bytes();
    let unknown = OrderRef::ClientId(ClientOrderId([9; 16]));
    let minutes = Interval::new(Span::seconds(60)).unwrap();
    [
        timed("a trader's statement", &sample.traders, statement),
        timed("the busiest trader's", &[sample.busiest], statement),
        timed("a page of entries", &sample.traders, |it| {
            shown(&history.account(*it, Filter::default(), page).unwrap())
        }),
        timed("a lien's receipts, and one proof", &sample.liens, |it| {
            let receipts = history.receipts(*it, page).unwrap().items;
            shown(&receipts.last().map(|it| history.proof_file(it.id).unwrap()))
        }),
        timed("an order", &sample.orders, |it| shown(&history.order(it.0, it.1).unwrap())),
        timed("an unknown client id", &sample.traders, |it| {
            shown(&history.order(*it, unknown).unwrap())
        }),
        timed("candles", &[0, 1, 2, 3].map(MarketId), |it| {
            shown(&history.candles(*it, minutes, always, page).unwrap())
        }),
    ]
    .concat()
}

fn timed<T>(what: &str, questions: &[T], ask: impl Fn(&T) -> Vec<u8>) -> Vec<Hash> {
    let start = Instant::now();
    let answers = Vec::from_iter(questions.iter().map(ask));
    let (time, count) = (start.elapsed(), answers.len().max(1));
    let bytes = answers.iter().map(Vec::len).sum::<usize>() / count;
    println!("  {what}: {:.2?}, {bytes} bytes", time / count as u32);
    answers.iter().map(|it| Hash::of(&[it])).collect()
}
