//! The two clocks of a machine. Timers are not here: they are `tokio::time`.

/// Tells the time, in microseconds.
pub trait Clock: Send + Sync + 'static {
    /// Since the Unix epoch. May step in either direction.
    fn wall_micros(&self) -> u64;

    /// Since the machine booted. Never falls, and keeps counting while the machine sleeps.
    fn boot_micros(&self) -> u64;

    /// Names this boot of this machine. Boot times can be compared only within one.
    fn boot_id(&self) -> std::io::Result<String>;

    /// Names this machine across reboots, if it has such a name and its boot time starts again with
    /// each boot id.
    fn machine_id(&self) -> Option<String> {
        None
    }
}
