//! Fetching from memory for later items while an earlier one runs.

/// Must be called before the item at each `place` of so many runs. Each item is then given to `warm` once for
/// each of its `stages`, which are at most seven, with `gap` items running between one and the next.
#[inline(always)]
pub fn ahead(
    place: usize,
    count: usize,
    stages: usize,
    gap: usize,
    mut warm: impl FnMut(usize, usize),
) {
    if place == 0 {
        for stage in 0..stages {
            (0..count.min((stages - stage) * gap)).for_each(|item| warm(stage, item));
        }
    }
    // Written out, each call has a stage that the compiler knows.
    macro_rules! each {
        ($($stage:literal)*) => {$(
            if $stage < stages && place + (stages - $stage) * gap < count {
                warm($stage, place + (stages - $stage) * gap);
            }
        )*};
    }
    each!(0 1 2 3 4 5 6);
}
