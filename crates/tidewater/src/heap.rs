//! Keeping page faults off a replica's busy threads.
//!
//! The heap is in huge pages, and the first touch of one takes up to 9 ms in a virtual machine. The
//! allocator reuses freed memory before it takes more. So a thread keeps some freed memory ready by
//! allocating, touching and freeing it, and takes those faults itself. This relies on the allocator's
//! settings in `.cargo/config.toml`.

use std::hint::black_box;
use std::thread;
use std::time::Duration;

/// Memory is kept ready in pieces this large. One whole piece would be split by other allocations, and
/// a new one taken each time.
const PIECE_BYTES: usize = 1 << 20;
/// A crash grows the heap by about 20 MB a second, and this allows for eight times that.
const READY_BYTES: usize = 16 << 20;
const PERIOD: Duration = Duration::from_millis(100);

pub fn keep_memory_ready() {
    let keep = || {
        loop {
            drop(Vec::from_iter((0..READY_BYTES / PIECE_BYTES).map(|_| touched_piece())));
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("heap".into()).spawn(keep).expect("a thread starts");
}

/// A piece is smaller than a huge page, so its two ends touch all that it lies in.
fn touched_piece() -> Vec<u8> {
    let mut piece = Vec::with_capacity(PIECE_BYTES);
    for end in [0, PIECE_BYTES - 1] {
        black_box(piece.spare_capacity_mut()[end].write(1));
    }
    piece
}
