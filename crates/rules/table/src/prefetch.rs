//! Fetching from memory what is about to be used.

const LINE_BYTES: usize = 64;
/// Enough for a full list of claims, which is searched. Anything longer is mostly read through.
const PREFETCH_BYTES_MAX: usize = 3_072;

/// Starts fetching `value`, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE_BYTES;
    let bytes = size_of_val(value).min(PREFETCH_BYTES_MAX);
    for offset in (0..if bytes > 0 { skew + bytes } else { 0 }).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset).wrapping_sub(skew));
    }
}

#[inline]
fn prefetch_line<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}
