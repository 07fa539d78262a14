//! Five new etcd members on loopback, with default settings. They end when this is dropped.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tempfile::TempDir;

use crate::grpc::{Connection, Status};

const MEMBERS: usize = 5;
const START_WITHIN: Duration = Duration::from_secs(60);

pub struct Members {
    processes: Vec<Child>,
    client_ports: Vec<u16>,
    leader: usize,
    pub version: String,
    data: TempDir,
}

impl Members {
    /// Starts `program` five times with its data under `folder`, and waits for a leader.
    pub async fn start(program: &Path, folder: &Path) -> Result<Self> {
        let mut client_ports = free_ports(2 * MEMBERS)?;
        let peer_ports = client_ports.split_off(MEMBERS);
        let data =
            tempfile::tempdir_in(folder).with_context(|| format!("using {}", folder.display()))?;
        let mut members =
            Self { processes: vec![], client_ports, leader: 0, version: String::new(), data };
        for seat in 0..MEMBERS {
            let process = members.command(program, seat, &peer_ports).spawn();
            members
                .processes
                .push(process.with_context(|| format!("starting {}", program.display()))?);
        }
        let elected = tokio::time::timeout(START_WITHIN, members.election()).await;
        (members.leader, members.version) = elected.context("etcd elected no leader")?;
        Ok(members)
    }

    pub async fn connect_to_leader(&self) -> Result<Connection> {
        Connection::open(self.client_ports[self.leader]).await
    }

    pub async fn connect_to_followers(&self) -> Result<Vec<Connection>> {
        let followers = (0..MEMBERS).filter(|seat| *seat != self.leader);
        try_join_all(followers.map(|seat| Connection::open(self.client_ports[seat]))).await
    }

    pub fn kill_leader(&mut self) -> Result<()> {
        Ok(self.processes[self.leader].kill()?)
    }

    fn command(&self, program: &Path, seat: usize, peer_ports: &[u16]) -> Command {
        let url = |port: u16| format!("http://127.0.0.1:{port}");
        let all: Vec<_> =
            (0..MEMBERS).map(|seat| format!("{seat}={}", url(peer_ports[seat]))).collect();
        let (client, peer) = (url(self.client_ports[seat]), url(peer_ports[seat]));
        let mut command = Command::new(program);
        command
            .args(["--name", &seat.to_string(), "--initial-cluster", &all.join(",")])
            .args(["--listen-client-urls", &client, "--advertise-client-urls", &client])
            .args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer])
            .args(["--logger", "zap", "--log-level", "error", "--data-dir"])
            .arg(self.data.path().join(seat.to_string()))
            .stderr(Stdio::null());
        command
    }

    async fn election(&self) -> (usize, String) {
        let status = async |port: &u16| Connection::open(*port).await?.status().await;
        loop {
            if let Ok(mut all) = try_join_all(self.client_ports.iter().map(status)).await
                && all.iter().all(Status::has_leader)
                && let Some(leader) = all.iter().position(Status::is_leader)
            {
                return (leader, all.remove(leader).version);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn free_ports(count: usize) -> std::io::Result<Vec<u16>> {
    let held: Vec<_> =
        (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<_, _>>()?;
    held.iter().map(|listener| Ok(listener.local_addr()?.port())).collect()
}
