//! The jump in terms that marks a restore or an override.
//!
//! Either may give up entries that absent replicas or old backups still hold. If their terms were used
//! again, Raft would take those entries for the new ones. The jump is also how a state machine learns
//! that it may have lost entries.

use host::Host;

/// The least that a restore or an override skips. A state machine may take half of this for the sign,
/// since an absent replica's log can end in a term that nobody present has seen.
pub const TERMS_SKIPPED: u64 = 2_000_000;

/// The term that a restore or an override goes on from, given the `highest` of every vote, log,
/// snapshot and floor that it can see.
///
/// Two restores of one backup see the same. So the term is no lower than the time in microseconds,
/// which puts the later one ahead. If the clock is too far behind for that, a random part tells them apart.
pub(crate) fn next_term(host: &Host, highest: u64) -> u64 {
    let skip = TERMS_SKIPPED + host.random.range(0..TERMS_SKIPPED / 2);
    highest.saturating_add(skip).max(host.clock.wall_micros())
}

/// Whether a restore or an override lies between the terms `from` and `to`. Earlier releases skipped
/// about a million, and the history that was given up may have gone on for some terms of its own.
pub fn has_skipped(from: u64, to: u64) -> bool {
    to.saturating_sub(from) > TERMS_SKIPPED / 4
}

/// Whether `term` follows a restore by an earlier release. Those skipped a fixed million, so two
/// restores of one backup gave different histories the same terms.
pub(crate) fn may_be_shared(term: u64) -> bool {
    /// Far above any sum of such skips, and far below the time in microseconds.
    const FIXED_SKIPS_MAX: u64 = 1 << 40;
    has_skipped(0, term) && term < FIXED_SKIPS_MAX
}

#[test]
fn the_later_of_two_restores_of_one_backup_is_seen_to_have_skipped_the_earlier() {
    let world = host::simulated::World::stepped(1);
    let host = world.machine("operator").start();
    let terms = Vec::from_iter((0..20).map(|restore| {
        world.advance_to(std::time::Duration::from_millis(600) * restore);
        next_term(&host, 7)
    }));
    assert!(terms.is_sorted_by(|earlier, later| has_skipped(*earlier, *later)), "{terms:?}");
}
