//! Which blocks are executed on the runtime's thread, where they hold up every connection.

use std::task::Poll;

use consensus::Position;
use ledger::CheckedBlock;

use super::Head;

/// These take 150 to 500 µs, which is less than one commit. Larger blocks gain little, because
/// handing one to the execution thread costs about 60 µs whatever its size.
const SHORT_STEPS_MAX: usize = 64;
/// When more than this commit at once, the replica is catching up and has other work to overlap. A
/// leader's batch for a follower has fewer.
pub const SHORT_BLOCKS_MAX: usize = 12;

/// Whether `block`, which follows `head`, is expected to take very little time.
///
/// A block that meets unexpected work is still bounded by the rules' budgets. A term's first block
/// and an operation are not: they may convert or repair the whole state.
pub fn is_short(block: &CheckedBlock, position: Position, head: &Head) -> bool {
    let mut actions = block.commands.iter().flatten().map(|it| &it.command().action);
    let commands: usize = actions.clone().map(|action| action.steps()).sum();
    let messages = block.proofs.iter().flat_map(|it| &it.proof().run.messages);
    let messages: usize = messages.take(SHORT_STEPS_MAX + 1).map(|it| it.steps()).sum();
    let background = if head.has_work { block.allowance as usize } else { 0 };
    commands + messages + background <= SHORT_STEPS_MAX
        && position.term == head.block.term
        && actions.all(|action| action.operation().is_none())
}

/// Goes to the back of the runtime's queue. Tokio's `yield_now` would also wait for the tasks that
/// become ready meanwhile, and for a poll of the sockets.
pub async fn let_ready_tasks_run() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await;
}
