//! Temporary: switches that change every second, and traces. See bench/experiment.py.
use std::io::Write;
use std::sync::LazyLock;

use rustix::time::{ClockId, clock_gettime};

fn micros(clock: ClockId) -> u64 {
    let now = clock_gettime(clock);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}
pub fn now() -> u64 {
    micros(ClockId::Boottime)
}
pub fn cpu() -> u64 {
    micros(ClockId::ThreadCPUTime)
}
pub fn on(bit: u32) -> bool {
    static MASKS: LazyLock<[u64; 3]> = LazyLock::new(|| {
        ["TW_ON", "TW_ALT", "TW_SHIFT"].map(|it| std::env::var(it).map_or(0, |it| it.parse().unwrap()))
    });
    let mut x = ((now() + MASKS[2]) / 1_000_000).wrapping_mul(0x9e3779b97f4a7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
    (MASKS[0] | MASKS[1] & (x ^ x >> 31)) >> bit & 1 == 1
}
pub fn trace(kind: char, values: &[i64]) {
    static FILE: LazyLock<Option<parking_lot::Mutex<std::io::BufWriter<std::fs::File>>>> =
        LazyLock::new(|| {
            let path = format!("{}/{}", std::env::var("TW_TRACE").ok()?, std::process::id());
            Some(std::io::BufWriter::new(std::fs::File::create(path).ok()?).into())
        });
    if let Some(file) = &*FILE {
        let mut line = format!("{kind} {}", now()).into_bytes();
        values.iter().for_each(|it| _ = write!(line, " {it}"));
        line.push(b'\n');
        _ = file.lock().write_all(&line);
    }
}
