//! A replica under what a machine does to any service: broken logs, SIGHUP and few open files.

use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use cluster::Process;
use rustix::process::Signal;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use wire::{ReplicaId, Role};

use crate::harness::*;
use crate::shell::{PROGRAM, signal};

/// Stops a replica of saltmarsh, and gives the command that runs it again with this many files.
async fn by_hand(rig: &Rig, seat: u8, files: u32) -> Command {
    let (site, process) = (rig.site(), Process::Replica(SALTMARSH, ReplicaId(seat)));
    rig.cluster.stop([process]).await;
    let mut command = rig.shell.program("sh");
    command.args(["-c", &format!("ulimit -n {files} && exec \"$@\""), "sh", PROGRAM, "replica"]);
    command.args(["--ledger", "saltmarsh", "--replica", &seat.to_string()]);
    command.arg("--deployment").arg(site.deployment_path()).arg("--data").arg(site.data(process));
    command.arg("--keys").arg(site.replica_keys(SALTMARSH, ReplicaId(seat)).0).kill_on_drop(true);
    command
}

async fn serves(rig: &Rig, seat: usize, replica: &mut Child) {
    let role = async || {
        let statuses = rig.ledger(SALTMARSH).statuses(Duration::from_secs(5)).await;
        statuses[seat].as_ref().is_ok_and(|it| matches!(it.role, Role::Leader | Role::Follower))
    };
    tokio::select! {
        () = becomes(true, role) => {}
        ended = replica.wait() => panic!("the replica ended: {ended:?}"),
    }
}

/// A socket that takes no more, and its reader.
fn clogged() -> (UnixStream, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b".").map_err(|error| error.kind()) != Err(ErrorKind::WouldBlock) {}
    writer.set_nonblocking(false).unwrap();
    (writer, reader)
}

#[tokio::test]
async fn a_replica_outlives_sighup_and_a_log_that_is_full_gone_or_stuck() {
    let rig = Rig::start().await;
    let (stuck, _reader) = clogged();
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let gone = std::io::pipe().unwrap().1;
    for log in [Stdio::from(full), gone.into(), OwnedFd::from(stuck).into()] {
        let mut command = by_hand(&rig, 0, 1_024).await;
        let mut replica = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        serves(&rig, 0, &mut replica).await;
        signal(&replica, Signal::HUP);
        rig.funded("alice", 1).await;
        serves(&rig, 0, &mut replica).await;
        signal(&replica, Signal::TERM);
        assert_eq!(replica.wait().await.unwrap().code(), Some(0));
    }
}

#[tokio::test]
async fn connections_leave_the_disk_its_files() {
    let rig = Rig::start().await;
    let refused = by_hand(&rig, 0, 512).await.output().await.unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(said.contains("needs 896 open files and may have only 512"), "{said}");

    let mut replica = by_hand(&rig, 0, 900).await.stderr(Stdio::null()).spawn().unwrap();
    serves(&rig, 0, &mut replica).await;
    let address = &rig.ledger(SALTMARSH).endpoints()[0].address;
    let mut idle = Vec::new();
    for _ in 0..800 {
        idle.push(TcpStream::connect(address).await.unwrap());
    }
    // Connections are taken in order, so all of those have been by now.
    serves(&rig, 0, &mut replica).await;
    let open = std::fs::read_dir(format!("/proc/{}/fd", replica.id().unwrap())).unwrap().count();
    assert!(open < 300, "{open} files are open");
}
