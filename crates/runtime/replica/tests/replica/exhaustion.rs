//! Work that a client has caused stays within its limits after the client has gone.

use wire::stream::{Request, Response};

use crate::group::{Group, next};
use crate::held::Held;
use crate::pass;

#[tokio::test(start_paused = true)]
async fn an_abandoned_export_keeps_its_turn_until_its_copy_is_freed() {
    let mut group = Group::home().await;
    let exports = Held::restart(&mut group.seats[2], "export");
    group.serving(2).await;
    exports.hold();
    for _ in 0..2 {
        let abandoned = group.subscribe(2, Request::State).await;
        pass(300).await;
        drop(abandoned);
    }
    pass(300).await;
    let mut third = group.subscribe(2, Request::State).await;
    pass(1_000).await;
    exports.release();
    assert!(matches!(next(&mut third).await, Response::Refused(_)));
    let mut fourth = group.subscribe(2, Request::State).await;
    assert!(matches!(next(&mut fourth).await, Response::Export { .. }));
}
