//! What a command costs in a queue where senders take turns, with everything that a leader asks of it.
//!
//!     cargo bench -p tidewater-admission
//!
//! The checksum covers the order in which commands were served and shed, so two versions can be compared.

use std::time::Instant;

use foldhash::HashMap;
use host::Random;
use tidewater_admission::Trader;
use tidewater_admission::queue::{Identify, Queue};
use tidewater_admission::senders::{Kind, Sender, Ticket};
use wire::Usd;

const COMMANDS: usize = 1_000_000;
const CONNECTIONS: u64 = 8;
/// Commands that arrive in one read, and reads between two batches of checks.
const READ: usize = 32;
const READS: usize = 8;
/// Microseconds between two commands.
const GAP: u64 = 10;

/// As large as what a leader keeps of a command.
type Command = [u64; 7];

/// An account is known one batch after it is first asked for.
#[derive(Default)]
struct Accounts {
    known: HashMap<Sender, Option<Trader>>,
    asked: Vec<Sender>,
}

impl Identify<Command> for Accounts {
    fn identify(&mut self, ticket: &Ticket, _: &Command) -> Option<Trader> {
        *self.known.entry(ticket.sender).or_insert_with(|| {
            self.asked.push(ticket.sender);
            None
        })
    }
}

/// With a skew, the trader of rank `n` sends in proportion to `1 / n`.
fn tickets(traders: u64, is_skewed: bool) -> Vec<Ticket> {
    let random = Random::from_seed(1);
    let ticket = |number: usize| {
        let signer = match is_skewed {
            true => (traders as f64).powf(random.range(0..1 << 30) as f64 / 2f64.powi(30)) as u64,
            false => random.range(0..traders),
        };
        let kind = match random.range(0..100) {
            0..35 => Kind::Cancel,
            35..50 => Kind::Close,
            _ => Kind::Order,
        };
        Ticket {
            sender: (signer % CONNECTIONS, signer),
            request: 0,
            kind,
            served_as: if kind == Kind::Close { Kind::Order } else { kind },
            bytes: 220,
            steps: 1,
            waits_since: (kind != Kind::Cancel).then_some((number / READ * READ) as u64 * GAP),
            is_barrier: false,
        }
    };
    (0..COMMANDS).map(ticket).collect()
}

/// Serves four fifths of what arrives, and sheds the orders that `standing` others have come behind.
fn run(tickets: &[Ticket], standing: usize) -> (f64, u64) {
    let (mut queue, mut accounts) = (Queue::<Command>::default(), Accounts::default());
    let (mut checksum, began) = (0u64, Instant::now());
    let mut note = |number: u64| checksum = checksum.wrapping_mul(31).wrapping_add(number);
    for (first, batch) in (0usize..).step_by(READ * READS).zip(tickets.chunks(READ * READS)) {
        let now = first as u64 * GAP;
        for sender in std::mem::take(&mut accounts.asked) {
            let credit = Usd(1_000_000_000 / i128::from(1 + sender.1 % 1_000));
            let trader = Some(Trader { account: sender.1 as u32, credit, has_positions: true });
            accounts.known.insert(sender, trader);
            queue.senders.identify(&sender, trader);
        }
        for (number, ticket) in (first..).zip(batch) {
            queue.sort_beyond(0, now, &mut accounts);
            std::hint::black_box(queue.senders.held(&ticket.sender, ticket.kind));
            queue.push(*ticket, [number as u64; 7], now, &mut accounts);
        }
        let Some(late) = first.checked_sub(standing).map(|it| it as u64 * GAP) else { continue };
        let served = Vec::from_iter((0..batch.len() * 4 / 5).map_while(|_| queue.pop(|_| true)));
        for (ticket, turn, command) in served {
            turn.inspect(|turn| queue.senders.confirm(&ticket, *turn));
            note(command[0]);
        }
        queue.senders.shed(late, late).iter().for_each(|(_, command)| note(command[0]));
    }
    (began.elapsed().as_secs_f64() * 1e9 / tickets.len() as f64, checksum)
}

fn main() {
    for (traders, is_skewed) in [(100, false), (180_000, true), (180_000, false)] {
        let tickets = tickets(traders, is_skewed);
        for standing in [4_000, 150_000] {
            let runs = (0..5).map(|_| run(&tickets, standing));
            let (time, checksum) = runs.min_by(|a, b| a.0.total_cmp(&b.0)).expect("it has run");
            let spread = if is_skewed { "skewed" } else { "even" };
            println!(
                "{traders:>6} traders, {spread:>6}, {standing:>6} behind: {time:5.0} ns a command, \
                 checksum {checksum:016x}"
            );
        }
    }
}
