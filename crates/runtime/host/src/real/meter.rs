//! Measures stalls as jHiccup does: a thread that only sleeps adds up how late it wakes.

use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;

use crate::{Meter, Usage};

/// A quarter of the period of a Linux quota, so that few stalls fall between two wake-ups.
const NAP: Duration = Duration::from_millis(25);

static STALLED_MICROS: AtomicU64 = AtomicU64::new(0);
static SLEEPER: Once = Once::new();

pub(crate) struct SystemMeter;

impl Meter for SystemMeter {
    fn usage(&self) -> Usage {
        SLEEPER.call_once(|| {
            let sleeper = thread::Builder::new().name("stall-meter".into()).spawn(count_stalls);
            sleeper.expect("the system lets this process start a thread");
        });
        let runtime = Handle::current().metrics();
        let busy = (0..runtime.num_workers()).map(|it| runtime.worker_total_busy_duration(it));
        Usage {
            busy_micros: busy.min().unwrap_or_default().as_micros() as u64,
            stalled_micros: STALLED_MICROS.load(Relaxed),
        }
    }
}

fn count_stalls() {
    let mut woke = Instant::now();
    loop {
        thread::sleep(NAP);
        let due = std::mem::replace(&mut woke, Instant::now()) + NAP;
        STALLED_MICROS.fetch_add((woke - due).as_micros() as u64, Relaxed);
    }
}

#[tokio::test]
async fn a_task_that_holds_its_thread_counts_as_busy() {
    let before = SystemMeter.usage();
    thread::sleep(NAP);
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!(SystemMeter.usage().busy_micros - before.busy_micros >= NAP.as_micros() as u64);
}
