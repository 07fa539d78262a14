//! Whose sub-account a key is, read from its bytes as the docs lay them out.

use wire::{Action, Command, Key, MarketId};

use crate::report::{Findings, require};

fn is_sub_account(key: Key) -> bool {
    key.0[20..].starts_with(b"subacc")
}

/// Whether the two are different accounts of one parent.
pub fn are_relatives(one: Key, other: Key) -> bool {
    one != other && one.0[..20] == other.0[..20] && (is_sub_account(one) || is_sub_account(other))
}

/// The only market that `account` may trade, if it is isolated.
pub fn isolated_in(account: Key) -> Option<MarketId> {
    let market = u16::from_be_bytes([account.0[28], account.0[29]]);
    (is_sub_account(account) && market != u16::MAX).then_some(MarketId(market))
}

pub fn owns(signer: Key, account: Key) -> bool {
    signer == account || are_relatives(signer, account) && !is_sub_account(signer)
}

pub fn require_owner(signer: Key, account: Key, out: &mut Findings) {
    let is_owner = owns(signer, account);
    require!(out, is_owner, Unauthorised, "{signer} acted for {account}, and is not its parent");
}

/// The command that `account` would have sent for itself.
pub fn as_own(command: &Command, account: Key, action: Action, out: &mut Findings) -> Command {
    require_owner(command.signer, account, out);
    Command { signer: account, action, ..*command }
}
