//! Orders with options, and groups of orders. They need version 4 of the rules.

use wire::*;

use crate::{Placed, Result, Trader};

impl Trader {
    /// Places an order with a bracket, a trail, an expiry time or a group.
    pub async fn place_with(&self, order: NewOrder, options: OrderOptions) -> Result<Placed> {
        self.open(Instruction::place(order, options)).await
    }

    /// Cancels every order of a group, and returns how many there were.
    pub async fn cancel_group(&self, group: GroupId) -> Result<u32> {
        self.cancel_many(Instruction::CancelGroup { group }).await
    }

    /// Cancels the group's orders unless this is called again within `after`. `None` disarms.
    pub async fn group_switch(&self, group: GroupId, after: Option<Span>) -> Result<()> {
        self.instruct(Instruction::GroupSwitch { group, after }).await.map(drop)
    }

    /// Replaces the group's protection, or with `None` removes it. Either ends a freeze.
    pub async fn protect_group(
        &self,
        group: GroupId,
        protection: Option<Protection>,
    ) -> Result<()> {
        self.instruct(Instruction::ProtectGroup { group, protection }).await.map(drop)
    }
}
