//! Fetching from memory what is about to be used.

const LINE_BYTES: usize = 64;
/// Enough for a full list of claims, which is searched. Anything longer is mostly read through.
const PREFETCH_BYTES_MAX: usize = 3_072;

/// Starts fetching `value`, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let bytes = size_of_val(value).min(PREFETCH_BYTES_MAX);
    // The count depends only on the size, so most types need no loop and no branch.
    (0..bytes.div_ceil(LINE_BYTES))
        .for_each(|line| prefetch_line(start.wrapping_add(line * LINE_BYTES)));
    if bytes > align_of_val(value) && align_of_val(value) < LINE_BYTES {
        prefetch_line(start.wrapping_add(bytes - 1));
    }
}

/// The same for only its first line.
#[inline]
pub fn prefetch_start<T>(value: &T) {
    prefetch_line(value);
}

/// The same for the line at any `address`, which need not be valid.
#[inline]
pub fn prefetch_line<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}
