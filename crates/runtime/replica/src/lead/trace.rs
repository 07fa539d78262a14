//! A temporary trace, with switches in the variable X.
use std::cell::RefCell;
use std::sync::LazyLock;
static X: LazyLock<String> = LazyLock::new(|| std::env::var("X").unwrap_or_default());
pub fn on(flag: char) -> bool { X.contains(flag) }
thread_local!(static SUMS: RefCell<(u64, std::collections::BTreeMap<&'static str, f64>)> = RefCell::default());
pub fn add(name: &'static str, value: f64) { SUMS.with_borrow_mut(|it| *it.1.entry(name).or_default() += value) }
pub fn flush(now: u64) {
    SUMS.with_borrow_mut(|it| if now - it.0 >= 250_000 {
        let wall = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        it.1.insert("t", (now - it.0) as f64);
        tracing::info!("TRACE {wall} {:?}", it.1);
        *it = (now, Default::default());
    })
}
