//! From version 6, a lien ends the deployment's overtime after its expiry, unless an earlier lien
//! expired as late. The venue is told exactly that.

use wire::*;

use super::Collateral;
use crate::report::{Findings, require};

impl Collateral {
    /// Must be called before the model takes anything of a block but its height.
    pub(super) fn begin_overtime(&mut self, version: Version) {
        if self.overtime.is_none() && version.has(Change::Overtime) {
            let last = self.liens.values().map(|it| it.expiry).fold(self.height, Height::max);
            let heights = self.overtime_term.0.div_ceil(self.protocol.pace.0);
            self.overtime = Some(Overtime { from: last.plus(1), heights });
        }
    }

    /// The end of a lien with this expiry, if that is later.
    pub(super) fn end_after(&self, expiry: Height) -> Option<Height> {
        let overtime = self.overtime.filter(|it| it.heights > 0 && expiry >= it.from);
        overtime.map(|it| expiry.plus(it.heights))
    }

    pub(super) fn check_announced_overtime(&self, sent: &[Sent], out: &mut Findings) {
        for sent in sent {
            if let Message::Overtime { overtime } = sent.message {
                let given = self.overtime;
                require!(
                    out,
                    given == Some(overtime),
                    WrongLien,
                    "it announced {overtime:?}, and gives {given:?}"
                );
            }
        }
    }
}
