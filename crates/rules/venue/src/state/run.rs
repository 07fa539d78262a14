//! A short queue, which keeps its first few items without following a pointer.

use std::ops::{Deref, DerefMut, Range};

use smallvec::SmallVec;

/// Most prices of most markets have no more orders than this.
const INLINE: usize = 3;

#[derive(Clone)]
pub(super) struct Run<T: Copy> {
    items: SmallVec<[T; INLINE]>,
    /// Those before this have been removed.
    start: usize,
}

impl<T: Copy> Run<T> {
    pub fn of(items: &[T]) -> Self {
        Self { items: SmallVec::from_slice(items), start: 0 }
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) {
        if self.items.len() == self.items.capacity() && 3 * self.start >= self.items.len() {
            self.items.copy_within(self.start.., 0);
            self.items.truncate(self.items.len() - std::mem::take(&mut self.start));
        }
        self.items.push(item);
    }

    /// Warms its last item, and the place of the next.
    #[inline]
    pub fn warm_end(&self) {
        let end = self.items.as_ptr().wrapping_add(self.items.len());
        [end.wrapping_sub(1), end].into_iter().for_each(table::prefetch_line);
    }

    /// Moves whichever side of `places` is shorter.
    #[inline]
    pub fn remove(&mut self, places: Range<usize>) {
        if places.start == 0 {
            self.start += places.len();
        } else if places.start < self.len() - places.end {
            self.copy_within(..places.start, places.len());
            self.start += places.len();
        } else {
            self.copy_within(places.end.., places.start);
            self.items.truncate(self.items.len() - places.len());
        }
    }
}

impl<T: Copy> Default for Run<T> {
    #[inline]
    fn default() -> Self {
        Self { items: SmallVec::new(), start: 0 }
    }
}

impl<T: Copy> Deref for Run<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items[self.start..]
    }
}

impl<T: Copy> DerefMut for Run<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[self.start..]
    }
}
