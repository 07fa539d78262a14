//! Known answers: stored bytes never change by accident.
//!
//! They were worked out apart from this crate, with Python's `zlib.crc32` and `hashlib.sha256`.

use std::path::Path;

use host::Random;
use tidewater_store::{Entry, Floor, Header, Store};

use crate::rig::*;

const SEGMENT: &str = "\
    544944452d4c4f47010000001000000001000000000000009a45c67d3e96a7e5a3f2fea5\
    9a45c67d3e96a7e50000000000000000000000000000000000000000000000000c000000000000006e58445bd3b696d1\
    020000000100000000000000\
    9a45c67d3e96a7e5010000000000000050893fe5ea899c8bd4d941166d4276183700000000000000f2dd540bcbdcd5c4\
    020104000000766f746500000100000000000000000200000000000000050000000000000005000000626c6f636b0106\
    00000000000000\
    9a45c67d3e96a7e50200000000000000d30dce21a8482c74a92af9f500f15eb52400000000000000b50409096c571a13\
    020104000000766f74650001020000000000000004000000000000000100000000000000";
const SNAPSHOT_1: &str = "\
    544944452d534e500100000020000000020000000000000004000000000000000500000000000000040000006d657461\
    11d4ba65\
    73746174656463c56a";
const SNAPSHOT_2: &str = "\
    544944452d534e500200000020000000020000000000000004000000000000000500000000000000040000006d657461\
    9964064f\
    060000005073746174651b923a03";
const SNAPSHOT_3: &str = "\
    544944452d534e50030000005100000002000000000000000400000000000000010707070707070707070707\
    070707070707070707070707070707070707070707040000006d657461010000000100000000000000050000\
    0000000000dfec6be4da8c1e35";
const PART: &str = "060000005073746174651b923a03";
const WITNESS: &str = "\
    544944452d574954010000003200000003000000000000009bd0d75a0e1c31d3e3f822547d6fa3c70103000000000000\
    000102000000000000000500000000000000571339ad";

#[tokio::test(start_paused = true)]
async fn files_are_written_byte_for_byte() {
    let machine = machine(1);
    let host = host::Host { random: Random::from_seed(1), ..machine.start() };
    let (store, _) = Store::open(&host, "data".as_ref(), TINY).await.unwrap();
    store.vouch(Some(Floor { term: 3, log_id: Some(id(2, 5)) })).await.unwrap();
    drop(store.save_vote(b"vote".to_vec()));
    store.append(vec![Entry { id: id(2, 5), payload: "block".into() }], drop);
    store.truncate(6).await.unwrap();
    save_snapshot(&store, id(2, 4), b"state").await.unwrap();

    let image = machine.disk_image();
    let witness = host.disk.witness_folder("data".as_ref()).unwrap().read("witness").unwrap();
    let segment = hex::encode(&image[Path::new("data/log-000000000001")]);
    assert_eq!(segment, format!("{SEGMENT:0<1024}"));
    assert_eq!(hex::encode(&image[Path::new("data/snapshot")]), SNAPSHOT_3);
    assert_eq!(hex::encode(&image[Path::new("data/snapshot-part-000000000001")]), PART);
    assert_eq!(hex::encode(witness.unwrap()), WITNESS);
}

fn version_1_disk() -> host::simulated::DiskImage {
    let files = [("data/log-000000000001", SEGMENT), ("data/snapshot", SNAPSHOT_1)];
    files.map(|(path, bytes)| (path.into(), hex::decode(bytes).unwrap())).into()
}

#[tokio::test(start_paused = true)]
async fn version_1_is_read() {
    let machine = machine(1);
    machine.restore_disk(&version_1_disk());
    let witness_folder = machine.start().disk.witness_folder("data".as_ref()).unwrap();
    witness_folder.replace("witness", &hex::decode(WITNESS).unwrap()).unwrap();
    let (store, recovery) = open(&machine).await;
    let floor = Some(Floor { term: 3, log_id: Some(id(2, 5)) });
    assert_eq!(recovery.condition, tidewater_store::Condition::Sound { floor });
    assert_eq!(read_all(&store).await, [Entry { id: id(2, 5), payload: "block".into() }]);
    assert_eq!((store.vote().unwrap(), snapshot_bytes(&store)), (b"vote".into(), b"state".into()));
}

#[tokio::test(start_paused = true)]
async fn a_version_1_snapshot_of_several_chunks_is_read_and_shrinks() {
    let state = Vec::from_iter((0..(2 << 20) + 5).map(|byte: u32| (byte % 251) as u8));
    let mut image = version_1_disk();
    let file = image.get_mut(Path::new("data/snapshot")).unwrap();
    file.truncate(48);
    file[32..40].copy_from_slice(&(state.len() as u64).to_le_bytes());
    file.extend(crc32fast::hash(file).to_le_bytes());
    for (number, chunk) in (0u64..).zip(state.chunks(1 << 20)) {
        file.extend(chunk);
        file.extend(crc32fast::hash(&[&number.to_le_bytes(), chunk].concat()).to_le_bytes());
    }
    let machine = machine(1);
    machine.restore_disk(&image);
    let (store, recovery) = open(&machine).await;
    assert!(recovery.damage.is_none() && snapshot_bytes(&store) == state);

    assert!(
        machine.disk_image()[Path::new("data/snapshot-part-000000000001")].len() < state.len() / 10
    );
    assert!(snapshot_bytes(&open(&machine).await.0) == state);
}

#[tokio::test(start_paused = true)]
async fn earlier_snapshots_are_converted_whenever_the_power_fails() {
    for (snapshot, operations) in
        [SNAPSHOT_1, SNAPSHOT_2].into_iter().flat_map(|it| (0..200).map(move |n| (it, n)))
    {
        let (machine, mut image) = (machine(operations), version_1_disk());
        image.insert("data/snapshot".into(), hex::decode(snapshot).unwrap());
        machine.restore_disk(&image);
        machine.fail_disk_after(operations % 50, host::simulated::DiskFault::PowerOff);
        if let Ok((store, _)) = try_open(&machine).await {
            while store.touch().await.is_ok() {}
        }
        let (store, recovery) = open(&machine).await;
        let header = Header { last: id(2, 4), hash: None, meta: b"meta".to_vec() };
        assert_eq!((recovery.damage, store.snapshot().unwrap().header()), (None, &header));
        assert_eq!((snapshot_bytes(&store), read_all(&store).await.len()), (b"state".into(), 1));
        assert_eq!(
            (machine.disk_image()[Path::new("data/snapshot")][8], part_names(&machine).len()),
            (3, 1)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_newer_version_is_refused_and_left_untouched() {
    let mut image = version_1_disk();
    let segment = image.get_mut(Path::new("data/log-000000000001")).unwrap();
    segment[8] = 2;
    let checksum = crc32fast::hash(&segment[..32]);
    segment[32..36].copy_from_slice(&checksum.to_le_bytes());
    let machine = machine(1);
    machine.restore_disk(&image);
    let refusal = try_open(&machine).await.err().unwrap().to_string();
    assert_eq!(refusal, "log-000000000001 has format version 2, which this build cannot read");
    assert_eq!(machine.disk_image(), image);
}
