//! A folder that turns up in the wrong place does no harm to the group.

use std::path::Path;

use borsh::BorshDeserialize;
use host::simulated::DiskImage;
use tidewater_consensus::{Consensus, Member, REHEARSAL, Seat, skip_terms};
use tokio::time::sleep;

use crate::group::{ALL, FOLDER, Group, holder, ms};
use crate::list::List;

/// Makes a folder as version 2 left it, with no owner in its roster and no mark of a rehearsal.
pub fn as_released(mut disk: DiskImage) -> DiskImage {
    type Incarnation = (u64, [u64; 2]);
    type Start = (u32, String, [Member; 5], [Incarnation; 5], Option<Incarnation>);
    disk.remove(&Path::new(FOLDER).join(REHEARSAL));
    let roster = disk.get_mut(Path::new("data/holders")).unwrap();
    let (_, group, members, latest, own) = Start::deserialize(&mut &roster[..]).unwrap();
    let (latest, own) = (latest.map(|it| it.1), own.map(|it| it.1));
    *roster = borsh::to_vec(&(2u32, group, members, latest, own)).unwrap();
    roster.extend(crc32fast::hash(roster).to_le_bytes());
    disk
}

/// A copy of `real` at other addresses, which has gone on from a backup.
async fn rehearse(real: &Group) -> Group {
    let mut copy = Group::unfounded(9, Default::default());
    for seat in ALL {
        let config = &mut copy.configs[usize::from(seat)];
        config.members.iter_mut().for_each(|it| it.address.insert_str(0, "spare-"));
        config.listen.insert_str(0, "spare-");
        config.is_rehearsal = true;
        copy.machine(seat).restore_disk(&as_released(real.machine(0).disk_image()));
        skip_terms(&copy.machine(seat).start(), FOLDER.as_ref()).await.unwrap();
        copy.start(seat).await;
    }
    copy.commit("rehearsed").await;
    copy.settle(&["first", "rehearsed"]).await;
    copy
}

async fn assert_refused(group: &mut Group, seat: Seat, disk: &DiskImage) {
    group.kill(seat);
    group.machine(seat).restore_disk(disk);
    let (host, config) = (group.machine(seat).start(), group.configs[usize::from(seat)].clone());
    let started = Consensus::start(host, config, List::default()).await;
    assert_eq!(started.err().map(|error| error.code()), Some("foreign_folder"));
    assert!(group.machine(seat).disk_image() == *disk);
}

#[tokio::test(start_paused = true)]
async fn a_rehearsals_folder_and_a_real_one_are_each_refused_by_the_other() {
    let mut real = Group::new(1).await;
    let mut copy = rehearse(&real).await;
    let (own, rehearsed) = (real.machine(2).disk_image(), copy.machine(2).disk_image());
    assert_refused(&mut real, 2, &rehearsed).await;
    assert_refused(&mut real, 2, &as_released(rehearsed.clone())).await;
    assert_refused(&mut copy, 2, &own).await;

    real.restart_with(2, &as_released(own)).await;
    real.settle(&["first"]).await;
    copy.restart_with(2, &as_released(rehearsed)).await;
    copy.settle(&["first", "rehearsed"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_real_replica_cannot_be_turned_into_a_drills() {
    let mut real = Group::new(1).await;
    let own = real.machine(2).disk_image();
    real.configs[2].is_drill = true;
    assert_refused(&mut real, 2, &own).await;
    assert_refused(&mut real, 2, &as_released(own)).await;
}

#[tokio::test(start_paused = true)]
async fn a_drills_replica_with_an_empty_folder_joins_no_real_group() {
    let mut real = Group::new(1).await;
    real.configs[2].is_drill = true;
    real.wipe(2).await;
    sleep(ms(10_000)).await;
    assert!(!real.holds(2, "first"));
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_a_drills_from_its_first_start_restarts_and_rejoins() {
    let mut drill = Group::unfounded(1, Default::default());
    for seat in ALL {
        drill.found(seat).await.unwrap();
        drill.configs[usize::from(seat)].is_drill = true;
        drill.start(seat).await;
    }
    drill.commit("first").await;
    drill.settle(&["first"]).await;
    drill.restart_with(1, &drill.machine(1).disk_image()).await;
    drill.wipe(2).await;
    drill.settle(&["first"]).await;
}

/// The folder of a newcomer that has waited for `seat` in vain.
async fn unseated_spare(group: &Group, seat: Seat) -> DiskImage {
    let (machine, (identity, member)) = (group.world.machine("spare"), holder(seat, 1));
    let mut config = group.configs[usize::from(seat)].clone();
    (config.identity, config.listen) = (identity, member.address.clone());
    config.members[usize::from(seat)] = member;
    let (spare, _) = Consensus::start(machine.start(), config, List::default()).await.unwrap();
    sleep(ms(1_000)).await;
    spare.stop().await;
    machine.disk_image()
}

#[tokio::test(start_paused = true)]
async fn the_folder_of_a_spare_that_was_never_seated_unseats_nobody() {
    for (is_released, given_to) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        let mut group = Group::new(2).await;
        let disk = unseated_spare(&group, 2).await;
        group.restart_with(given_to, &if is_released { as_released(disk) } else { disk }).await;
        sleep(ms(2_000)).await;
        for seat in ALL {
            assert_eq!(group.consensus(seat).members()[2], holder(2, 0).1);
        }
        group.settle(&["first"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_waited_for_one_seat_can_take_another() {
    let mut group = Group::new(3).await;
    let (disk, (identity, member)) = (unseated_spare(&group, 2).await, holder(2, 1));
    group.kill(3);
    group.running().into_iter().for_each(|it| group.consensus(it).replace(3, member.clone()));
    let config = &mut group.configs[3];
    (config.identity, config.listen) = (identity, member.address.clone());
    config.members[3] = member;
    group.restart_with(3, &disk).await;
    sleep(ms(2_000)).await;
    assert_eq!(group.consensus(0).members()[2], holder(2, 0).1);
    group.settle(&["first"]).await;
}
