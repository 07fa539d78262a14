//! Installs the newest program, and restarts each ledger's replicas in turn. The operators' part is
//! in `actors/activators.rs`.

use std::time::Duration;

use wire::Version;

use crate::cluster::Cluster;

const INSTALLED_AT: Duration = Duration::from_millis(1_500);
/// The last restart comes well within the shortest storm.
const RESTART_EVERY: Duration = Duration::from_millis(400);

impl Cluster {
    /// Called once a tick, until the storm ends.
    pub(crate) fn roll_out(&mut self) {
        let now = self.world.now();
        if !self.setup.has_upgrade() || now < INSTALLED_AT {
            return;
        }
        self.installed.set(Version::CURRENT);
        for node in &mut self.nodes {
            let Some(((_, replica), _)) = node.holds else { continue };
            if now == INSTALLED_AT + RESTART_EVERY * replica.0.into() {
                node.shutdown.notify_waiters();
                node.may_stop = true;
            }
        }
    }
}
