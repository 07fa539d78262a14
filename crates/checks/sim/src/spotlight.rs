//! Which machine this thread is running, and when, so that log lines can say so.

use std::cell::RefCell;
use std::time::Duration;

use host::simulated::Machine;

thread_local! {
    static LIT: RefCell<(Duration, Option<Machine>)> = RefCell::default();
}

pub(crate) fn shine(now: Duration, machine: Option<&Machine>) {
    LIT.set((now, machine.cloned()));
}

/// Such as ` 3.141 ledger0-2`: the simulated time in seconds, and the machine that is running.
pub fn time_and_place() -> String {
    let now = LIT.with_borrow(|(now, _)| *now);
    with_machine_name(|name| format!("{:2}.{:03} {name:13}", now.as_secs(), now.subsec_millis()))
}

pub(crate) fn with_machine_name<T>(read: impl FnOnce(&str) -> T) -> T {
    LIT.with_borrow(|(_, machine)| read(machine.as_ref().map_or("-", Machine::name)))
}
