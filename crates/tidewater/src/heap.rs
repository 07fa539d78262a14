//! Keeping page faults off a replica's busy threads.
//!
//! The heap is in huge pages, and the first touch of one takes up to 9 ms in a virtual machine. The
//! allocator reuses freed memory before it takes more. So a thread keeps some freed memory ready by
//! allocating, touching and freeing it, and takes those faults itself. This relies on the allocator's
//! settings in `.cargo/config.toml`.

use std::hint::black_box;
use std::thread;
use std::time::Duration;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A crash grows the heap by about 20 MB a second, and this allows for eight times that.
const READY_BYTES: usize = 16 << 20;
const PERIOD: Duration = Duration::from_millis(100);

pub fn keep_memory_ready() {
    let keep = || {
        loop {
            touch(Vec::with_capacity(READY_BYTES));
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("heap".into()).spawn(keep).expect("a thread starts");
}

fn touch(mut room: Vec<u8>) {
    for byte in room.spare_capacity_mut().iter_mut().step_by(HUGE_PAGE_BYTES) {
        black_box(byte.write(1));
    }
}
