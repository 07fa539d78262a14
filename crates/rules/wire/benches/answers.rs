//! Processor microseconds and bytes that signing adds to a receipt, a block and a read.

use std::hint::black_box;

use cpu_time::ThreadTime;
use tidewater_wire::stream::{Consistency, Response};
use tidewater_wire::*;

const ORIGIN: Origin = (DeploymentId([0; 16]), LedgerId::VENUE);
const ROUNDS: usize = 5;
const DIGEST: Hash = Hash([7; 32]);

/// The median and range of the time that `run` takes for each of the `items` in it.
fn time<T>(items: usize, mut run: impl FnMut() -> T) -> String {
    let repeats = (2_000 / items).max(5);
    let mut times = [(); ROUNDS].map(|()| {
        let began = ThreadTime::now();
        (0..repeats).for_each(|_| drop(black_box(run())));
        began.elapsed().as_secs_f64() * 1e6 / (repeats * items) as f64
    });
    times.sort_by(f64::total_cmp);
    format!("{:.2} ({:.2} to {:.2})", times[ROUNDS / 2], times[0], times[ROUNDS - 1])
}

fn receipt(orders: usize, number: usize) -> Receipt {
    let (order, open) = (OrderId(1_000_000 + number as u64), Size::whole(1));
    let placed = InstructionResult::Placed { order, filled: Size::ZERO, notional: Usd::ZERO, open };
    let outcome = Ok(Done::Traded { results: vec![placed; orders] });
    Receipt { block: 812, stamp: Stamp(1_800_000_000_000_000), outcome }
}

fn block(key: &SecretKey, commands: usize, orders: usize, encoding: Encoding) {
    let receipts = Vec::from_iter((0..commands).map(|number| receipt(orders, number)));
    let sign = || {
        let encode = |it| EncodedReceipt::new(DIGEST, it, encoding, |text| text);
        EncodedReceipt::sign_all(receipts.iter().map(encode).collect(), ORIGIN, key)
    };
    let send_plain = || {
        let mut out = vec![];
        receipts.iter().for_each(|it| Response::Receipt(it.clone()).write(&mut out));
        out.len() / commands
    };
    let send_signed = || {
        let (mut out, mut last) = (vec![], LastAnswer::default());
        sign().for_each(|it| Response::SignedReceipt(last.abridge(it)).write(&mut out));
        out.len() / commands
    };
    let signed = Vec::from_iter(sign());
    let check = || {
        let root = signed[0].results_root(DIGEST, encoding).unwrap();
        assert!(signed[0].signs_results(ORIGIN, root));
        assert!(signed[1..].iter().all(|it| it.results_root(DIGEST, encoding) == Some(root)));
    };
    println!(
        "{commands} x {orders} | {encoding:?} | {} | {} | {} | {} | {} | {}",
        time(commands, send_plain),
        time(commands, send_signed),
        time(commands, check),
        send_plain(),
        send_signed(),
        encode(&signed[0]).len(),
    );
}

fn read(key: &SecretKey, name: &str, view: View, encoding: Encoding) {
    let (query, at) = (Query::Account { account: key.public() }, BlockInfo::default());
    let question = Question::new(&query, encoding, Consistency::Linearizable, DIGEST);
    let plain = || Response::View { at, view: view.clone() }.into_bytes().len();
    let sign = || question.answer(ORIGIN, at, Ok(view.clone()), key);
    let answer = sign();
    let check = || assert!(question.is_answered_by(ORIGIN, &answer));
    let (bytes, times) = (encode(&answer).len(), [time(1, plain), time(1, sign), time(1, check)]);
    println!("{name} | {encoding:?} | {} | {} | {bytes}", times.join(" | "), plain());
}

fn main() {
    let key = SecretKey::from_phrase("replica");
    println!(
        "commands x orders | encoding | plain | signed | check | plain bytes | abridged | whole"
    );
    for encoding in [Encoding::Borsh, Encoding::Json] {
        for (commands, orders) in [(1, 1), (160, 1), (1_000, 1), (1, 2_000)] {
            block(&key, commands, orders, encoding);
        }
    }
    println!("read | encoding | plain | signed | check | plain bytes | signed bytes");
    let side = vec![Level { price: Price::whole(100_000), size: Size::whole(1) }; 1_000];
    for encoding in [Encoding::Borsh, Encoding::Json] {
        read(&key, "margin", View::Margin(Margin::default()), encoding);
        let book = Book { bids: side.clone(), asks: side.clone() };
        read(&key, "2,000 levels", View::Book(book), encoding);
    }
}
