//! The rules that version 3 changed. A block of version 2 must replay as it first ran, so each
//! changed rule keeps both forms, and asks [`Version::has`] which one applies.

use crate::Version;

macro_rules! changes {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A rule that version 3 changed.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Change {
            $($(#[$doc])* $name,)*
        }

        impl Change {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

changes! {
    // Margin and collateral.
    /// A link that has yet to echo a new term is waited for.
    AwaitedLinks,

    // Markets, prices and orders.

    // Repairs and restores.

    // Operators and keys.
}

impl Version {
    /// Whether a block of this version runs under the changed rule.
    #[inline]
    pub fn has(self, change: Change) -> bool {
        self >= Self::V3 || self == Self::V2 && is_forced(change)
    }
}

thread_local! {
    static FORCED: std::cell::Cell<Option<Change>> = const { std::cell::Cell::new(None) };
}

fn is_forced(change: Change) -> bool {
    cfg!(debug_assertions) && FORCED.get() == Some(change)
}

/// Runs `work` with `change` applied to blocks of version 2 as well, to show that the corpus of
/// released blocks would notice that mistake. It has no effect in a release build.
#[doc(hidden)]
pub fn with_forced<T>(change: Change, work: impl FnOnce() -> T) -> T {
    FORCED.set(Some(change));
    let result = work();
    FORCED.set(None);
    result
}
