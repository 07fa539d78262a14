//! `openraft`'s own checks of the log and state machine, and the stored formats.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use host::simulated::World;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use tokio::sync::Mutex;

use super::*;
use crate::disk::folder;
use crate::format::*;
use crate::{Cuts, Member, Position, Saved, StateMachine};

struct Stateless;

impl StateMachine for Stateless {
    fn apply(&mut self, _: Vec<crate::Entry>) -> BoxFuture<'_, ()> {
        future::ready(()).boxed()
    }

    fn restore(&mut self, _: Saved, _: Cuts) -> BoxFuture<'_, io::Result<()>> {
        future::ok(()).boxed()
    }
}

impl StoreBuilder<Types, Log, State> for World {
    async fn build(&self) -> Result<((), Log, State), StorageError<Types>> {
        let host = self.machine("suite").start();
        let store = folder::open(&host, "data".as_ref()).await.unwrap().store;
        let role = Arc::new(Role::new(0));
        let log = Log {
            store: store.clone(),
            role: role.clone(),
            fanout: crate::fanout::Fanout::new(0).into(),
            preview: Stateless.preview().into(),
            sync_time: Default::default(),
        };
        let machine: SharedMachine = Arc::new(Mutex::new(Stateless));
        let hold = crate::hold::Hold::new(
            &host,
            "data".as_ref(),
            crate::Tuning::default().held,
            crate::Observers::default(),
        );
        let (mut state, _) = State::new(
            machine.lock_owned().await,
            (store, hold.into()),
            role,
            host,
            Arc::default(),
        );
        state.restore().await.unwrap();
        Ok(((), log, state))
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(World::new(1)).await.unwrap();
}

#[test]
fn entries_votes_and_labels_keep_their_bytes() {
    let position = Position { term: 2, index: 3 };
    let stored =
        |payload| hex::encode(Record::from(Entry { log_id: position.raft(), payload }).payload);
    let member = Member { generation: 1, address: "a:1".into(), key: [0xee; 32] };
    let layout = Layout::of(&[member]);
    let layout_hex = [
        "01000000 01000000 0000000000000000",
        "01000000 0000000000000000 0100000000000000 03000000 613a31",
        &"ee".repeat(32),
    ];
    let layout_hex = layout_hex.concat().replace(' ', "");

    assert_eq!(stored(EntryPayload::Blank), "00");
    assert_eq!(stored(EntryPayload::Normal(Block::new(b"hi"))), "016869");
    let membership = EntryPayload::Membership(layout.clone().try_into().unwrap());
    assert_eq!(stored(membership), format!("02{layout_hex}"));
    let ballot = Ballot { term: 2, seat: 4, elected: true };
    assert_eq!(hex::encode(encode(&ballot)), "0200000000000000040000000000000001");
    let label = SnapshotLabel { last: Some(position), layout_since: None, layout };
    assert_eq!(
        hex::encode(encode(&label)),
        format!("010200000000000000030000000000000000{layout_hex}")
    );
}

#[test]
fn an_entry_of_no_known_kind_is_an_error() {
    for payload in [&b""[..], b"\x00\x00", b"\x02\xff", b"\x03"] {
        let record = Record { position: Position::default(), payload: payload.into() };
        assert_eq!(Entry::try_from(record).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
