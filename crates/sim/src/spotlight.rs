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
    LIT.with_borrow(|(now, machine)| {
        let name = machine.as_ref().map_or("-", Machine::name);
        format!("{:2}.{:03} {name:13}", now.as_secs(), now.subsec_millis())
    })
}
