//! What market makers send, and the batches and accounts that suit rounds least.

use std::time::Duration;

use wire::*;

use crate::crowd::{Traffic, key, on_tick, size_for};
use crate::scenarios::{BRIEF, CALM, STEADY};
use crate::world::World;

const BLOCKS: usize = 500;
const MAKERS: usize = 20;

fn name(number: usize) -> ClientOrderId {
    ClientOrderId((u128::MAX - number as u128).to_le_bytes())
}

/// A small bid, which is `ticks` below the mark.
fn bid(number: usize, market: usize, ticks: usize) -> Instruction {
    let kind = OrderKind::PostOnly { price: price(ticks) };
    let order = NewOrder::new(MarketId(market as u16), Side::Buy, size_for(20.0), kind);
    Instruction::Place { order: NewOrder { client_id: Some(name(number)), ..order } }
}

fn price(ticks: usize) -> Price {
    on_tick(99.0 - 0.01 * ticks as f64)
}

fn cancel(number: usize) -> Instruction {
    Instruction::Cancel { order: OrderRef::ClientId(name(number)) }
}

/// Times blocks in which each of `makers` sends the batch for that block's number.
fn time(
    world: &mut World,
    what: &str,
    makers: usize,
    blocks: usize,
    batch: impl Fn(usize) -> Vec<Instruction>,
) {
    let (mut took, mut count) = (Duration::ZERO, 0);
    world.report();
    world.block();
    for block in 0..blocks {
        for maker in 1..=makers {
            let instructions = batch(block);
            count += instructions.len();
            world.send(key(maker), Action::Trade { account: None, instructions });
        }
        took += world.block();
    }
    println!("{what}: {:.2} µs an instruction", 1e6 * took.as_secs_f64() / count as f64);
}

pub fn run(scale: f64, version: Version) {
    let world = &mut World::load(BRIEF, scale, version);
    let quotes = |block: usize| (0..40).map(move |it| bid(it, it / 2, (block + it) % 9));
    time(world, "cancel all and quote", MAKERS, BLOCKS, |block| {
        let cancels = (0..20).map(|it| Instruction::CancelAll { market: Some(MarketId(it)) });
        cancels.chain(quotes(block)).collect()
    });
    time(world, "cancel and quote", MAKERS, BLOCKS, |block| {
        quotes(block).enumerate().flat_map(|(it, bid)| [cancel(it), bid]).collect()
    });
    time(world, "move quotes", MAKERS, BLOCKS, |block| {
        let modify = |it| {
            let (order, price) = (OrderRef::ClientId(name(it)), Some(price((block + it) % 9)));
            Instruction::Modify { order, price, total: None, trigger: None }
        };
        (0..40).map(modify).collect()
    });
    let (group, window, gross_max) = (GroupId(1), Span::seconds(1), Usd::whole(1_000_000));
    let grouped = OrderOptions { group: Some(group), ..OrderOptions::default() };
    let expiring = OrderOptions { expires_at: Some(Stamp(u64::MAX)), ..grouped };
    time(world, "cancel all and protect", MAKERS, 1, |_| {
        let protection = Some(Protection { window, gross_max, net_max: None, freeze: None });
        vec![
            Instruction::CancelAll { market: None },
            Instruction::ProtectGroup { group, protection },
        ]
    });
    for (what, options) in [("cancel a group and quote", grouped), ("with expiry", expiring)] {
        time(world, what, MAKERS, BLOCKS, |block| {
            let bids =
                quotes(block).filter_map(|it| Some(Instruction::place(*it.new_order()?, options)));
            [Instruction::CancelGroup { group }].into_iter().chain(bids).collect()
        });
    }
    for makers in [MAKERS, 1] {
        time(world, &format!("{makers} placing and cancelling at once"), makers, BLOCKS, |_| {
            (0..50).flat_map(|it| [bid(99, it, 0), cancel(99)]).collect()
        });
    }
    time(world, "one account up to 99,000 orders", 1, 990, |block| {
        (100 * block..100 * (block + 1)).map(|it| bid(100 + it, it % 64, it % 500)).collect()
    });
    let few = Traffic { orders_per_s: 10e3, lien_ops_per_s: 0.0, ..STEADY };
    world.phase("small blocks beside it", 5, few, CALM);
}

/// Thirty accounts cancel 99,000 orders each at once, which rest behind the crowd's at 5,000 prices.
pub fn mass_cancel(scale: f64, version: Version) {
    let (world, makers) = (&mut World::load(BRIEF, scale, version), 30);
    (1..=makers).for_each(|maker| world.lock(maker, 0, 1e6));
    time(world, "placing", makers, 990, |block| {
        (100 * block..100 * (block + 1)).map(|it| bid(it, 0, it % 5_000)).collect()
    });
    let few = Traffic { orders_per_s: 1e3, lien_ops_per_s: 0.0, ..STEADY };
    world.phase("beside them", 2, few, CALM);
    time(world, "cancelling", makers, 1, |_| vec![Instruction::CancelAll { market: None }]);
    world.allowance *= 5;
    world.phase("removing them", 4, few, CALM);
}
