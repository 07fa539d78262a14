//! Records to store, made without a ledger.

use fixtures::{Puppet, Solo};
use tidewater_history::{Error, Page, Paging, Period};
use wire::*;

pub const ADA: Key = Key([1; 32]);
pub const BOB: Key = Key([7; 32]);
pub const FERROW: LedgerId = LedgerId(1);
pub const FERRO: AssetId = AssetId(0);
pub const LIEN: LienId = LienId { ledger: FERROW, serial: 7 };

/// Ada's lien, with nothing seized or dropped.
pub fn lien(remaining: u64) -> Lien {
    let ([locked, remaining], none) = ([remaining; 2].map(Amount::whole), Amount::ZERO);
    let expiry = Height(99);
    Lien {
        id: LIEN,
        owner: ADA,
        asset: FERRO,
        end: None,
        expiry,
        locked,
        remaining,
        seized: none,
        dropped: none,
    }
}

/// A venue with one market, and one collateral ledger with one asset.
pub fn deployment(id: u8) -> Deployment {
    let mut deployment = fixtures::deployment(1);
    deployment.markets[0].name = "BTC".into();
    deployment.assets[0].name = "FERRO".into();
    Deployment { id: DeploymentId([id; 16]), ..deployment }
}

/// The venue's block `number`, stamped that many seconds after 1970.
pub fn block(number: u64, events: Vec<Event>) -> (LedgerId, Record) {
    let block = Block { stamp: Stamp(number * 1_000_000), ..Block::default() };
    let effects = Effects { previous: number - 1, events, ..Effects::default() };
    (LedgerId::VENUE, Record { number, term: 1, block, effects })
}

/// A purchase of 2 at $100 that left `cash`.
pub fn fill(account: Key, realised: &str, fee: &str, cash: &str) -> Event {
    let fill = Fill {
        trade: None,
        client_id: None,
        market: MarketId(0),
        kind: FillKind::Order,
        order: Some(OrderId(9)),
        maker: false,
        size: Size::whole(2),
        price: Price::whole(100),
        notional: Usd::whole(200),
        fee: usd(fee),
        realised: usd(realised),
        position: Size::whole(2),
        cash: usd(cash),
    };
    Event::Fill { account, fill }
}

pub fn cash(account: Key, reason: CashReason, change: &str, cash: &str) -> Event {
    Event::Cash { account, reason, change: usd(change), cash: usd(cash) }
}

pub fn usd(text: &str) -> Usd {
    text.parse().unwrap()
}

/// The history checks no signature, so this proof will do for any messages.
pub fn any_proof() -> Proof {
    let [mut home, venue] =
        [FERROW, LedgerId::VENUE].map(|id| Solo::<Puppet>::found(&deployment(1), id));
    let message = Message::PoolFunded { asset: AssetId(0), amount: Amount::whole(1) };
    home.say(venue.id(), vec![message.clone()]);
    home.proofs_for(&venue, message.lane()).remove(0)
}

/// Every page of a list.
pub fn pages_of<T>(limit: u32, read: impl Fn(Paging) -> Result<Page<T>, Error>) -> Vec<Vec<T>> {
    let (mut pages, mut before) = (vec![], None);
    loop {
        let page = read(Paging { before, limit: Some(limit) }).unwrap();
        pages.push(page.items);
        before = page.next;
        if before.is_none() {
            return pages;
        }
    }
}

/// A limit order to buy at `price`, whose client id is `name`.
#[derive(Clone, Copy)]
pub struct TestOrder {
    pub account: Key,
    pub id: u64,
    pub name: u128,
    pub market: MarketId,
    pub size: i64,
    pub price: u64,
}

/// Part of a block: orders that were placed, each with the size that was left open, and events.
#[derive(Default)]
pub struct Activity(Vec<(TestOrder, i64)>, Vec<Event>);

impl TestOrder {
    pub fn new(account: Key, id: u64, size: i64) -> Self {
        Self { account, id, name: id.into(), market: MarketId(0), size, price: 100 }
    }

    pub fn client_id(self) -> OrderRef {
        OrderRef::ClientId(ClientOrderId(self.name.to_be_bytes()))
    }

    fn terms(self, size: i64) -> NewOrder {
        let kind = OrderKind::Limit { price: Price::whole(self.price) };
        let order = NewOrder::new(self.market, Side::Buy, Size::whole(size), kind);
        NewOrder { client_id: Some(ClientOrderId(self.name.to_be_bytes())), ..order }
    }

    pub fn rests(self) -> Activity {
        Activity(vec![(self, self.size)], vec![]).and(self.left(self.size, OrderChange::Opened))
    }

    /// It is placed, and cancelled unfilled.
    pub fn is_cancelled(self) -> Activity {
        self.rests().and(self.left(0, OrderChange::Cancelled))
    }

    /// It is placed, fills `size` at once, and leaves nothing open.
    pub fn takes(self, size: i64) -> Activity {
        Activity(vec![(self, 0)], vec![self.fill(size, false)])
    }

    /// It fills `size` as the maker.
    pub fn fills(self, size: i64) -> Activity {
        Activity(vec![], vec![self.fill(size, true)])
    }

    pub fn left(self, size: i64, change: OrderChange) -> Activity {
        let order = OpenOrder { id: OrderId(self.id), order: self.terms(size) };
        Activity(vec![], vec![Event::Order { account: self.account, order, change }])
    }

    pub fn fill(self, size: i64, maker: bool) -> Event {
        let Self { account, id, market, price, .. } = self;
        let Event::Fill { fill, .. } = fill(account, "1", "1", "0") else { unreachable!() };
        let (order, notional) =
            (Some(OrderId(id)), Usd::whole(i128::from(size) * i128::from(price)));
        let (size, price) = (Size::whole(size), Price::whole(price));
        Event::Fill { account, fill: Fill { market, order, maker, size, price, notional, ..fill } }
    }
}

impl Activity {
    pub fn and(mut self, next: Self) -> Self {
        self.0.extend(next.0);
        self.1.extend(next.1);
        self
    }

    pub fn in_block(self, number: u64) -> (LedgerId, Record) {
        let (ledger, mut record) = block(number, self.1);
        for (order, open) in self.0 {
            let instructions = vec![Instruction::Place { order: order.terms(order.size) }];
            let command = Command {
                deployment: DeploymentId([1; 16]),
                ledger,
                signer: order.account,
                request: RequestId([0; 16]),
                deadline: Stamp(0),
                action: Action::Trade { account: None, instructions },
            };
            let (signature, cosignatures) = (Signature([0; 64]), vec![]);
            record.block.commands.push(Signed { command, signature, cosignatures });
            let (order, open) = (OrderId(order.id), Size::whole(open));
            let results = vec![InstructionResult::Placed {
                order,
                filled: Size::ZERO,
                notional: Usd::ZERO,
                open,
            }];
            let (stamp, outcome) = (record.block.stamp, Ok(Done::Traded { results }));
            record.effects.receipts.push(Receipt { block: number, stamp, outcome });
        }
        (ledger, record)
    }
}

pub fn seconds(from: u64, to: u64) -> Period {
    let [from, to] = [from, to].map(|it| Some(Stamp(it * 1_000_000)));
    Period { from, to }
}

/// The same block as a replica keeps it once its record has gone.
pub fn summary((ledger, mut record): (LedgerId, Record)) -> (LedgerId, Record) {
    (record.term, record.block.commands, record.effects.receipts) = Default::default();
    record.effects.events.retain(Event::is_history);
    (ledger, record)
}

/// Block `number`, which accepts a proof that drops each of these liens.
pub fn drops(number: u64, serials: &[u64]) -> (LedgerId, Record) {
    let drop =
        |&serial| Message::Drop { lien: LienId { serial, ..LIEN }, amount: Amount::whole(1) };
    let [mut venue, home] =
        [LedgerId::VENUE, FERROW].map(|id| Solo::<Puppet>::found(&deployment(1), id));
    venue.say(FERROW, serials.iter().map(drop));
    let (_, mut record) = block(number, vec![]);
    record.block.proofs = venue.proofs_for(&home, drop(&0).lane());
    record.effects.deliveries.push(Delivery { proof: 0, before: Frontier::default() });
    (FERROW, record)
}
