//! Runs the binary as a user would, in a folder of its own.

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cluster::Site;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::harness::PATIENCE;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// How often one test may repeat commands that were refused as stale. With their gaps, that is as
/// long as one command may take.
const STALE_RETRIES_MAX: u32 = 900;

pub fn signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

pub struct Shell {
    folder: TempDir,
    deployment: Option<PathBuf>,
    patience: Duration,
    stale_retries: AtomicU32,
}

impl Shell {
    pub fn new() -> Self {
        let (folder, stale_retries) = (TempDir::new().unwrap(), AtomicU32::new(0));
        Self { folder, deployment: None, patience: Duration::ZERO, stale_retries }
    }

    pub fn for_site(site: &Site) -> Self {
        Self { deployment: Some(site.deployment_path()), ..Self::new() }
    }

    /// Repeats a command while a link or the prices are stale, as they may be on a starved machine.
    pub fn patient(self) -> Self {
        Self { patience: PATIENCE, ..self }
    }

    /// The working folder.
    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// `program`, in this folder, with `tidewater` on its path and none of the user's settings.
    pub fn program(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        let binaries = Path::new(PROGRAM).parent().unwrap().display();
        command.env_clear().env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()));
        command.env("XDG_STATE_HOME", env!("CARGO_TARGET_TMPDIR"));
        command.envs(self.deployment.iter().map(|path| ("TIDEWATER_DEPLOYMENT", path)));
        command.current_dir(self.path()).stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    /// `tidewater` with the words of `line`, not yet started.
    pub fn command(&self, line: &str) -> Command {
        let mut command = self.program(PROGRAM);
        command.args(line.split_whitespace());
        command
    }

    pub async fn run(&self, line: &str) -> Output {
        let deadline = Instant::now() + self.patience;
        loop {
            let output = self.command(line).output().await.unwrap();
            let stderr = String::from_utf8_lossy(&output.stderr);
            let stale = stderr.contains("link_stale") || stderr.contains("prices_stale");
            if output.status.success() || !stale || Instant::now() >= deadline {
                return output;
            }
            let retries = self.stale_retries.fetch_add(1, Relaxed) + 1;
            eprintln!("retry {retries} of a stale refusal: `{line}`");
            assert!(retries <= STALE_RETRIES_MAX, "too much was refused as stale: {stderr}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// What a command that must succeed prints.
    pub async fn text(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.run(line).await;
        let (stdout, stderr) =
            (String::from_utf8(stdout).unwrap(), String::from_utf8_lossy(&stderr));
        assert!(status.success(), "`{line}` ended with {status}:\n{stdout}{stderr}");
        stdout.trim_end().to_owned()
    }

    /// The same with `--json`.
    pub async fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.text(&format!("{line} --json")).await).unwrap()
    }

    /// Checks a failing command's exit status and code, and returns its message.
    pub async fn fails(&self, line: &str, status: i32, code: &str) -> String {
        let output = self.run(&format!("{line} --json")).await;
        let stderr = String::from_utf8_lossy(&output.stderr);
        let error: Value =
            serde_json::from_str(stderr.lines().last().unwrap_or("null")).expect(&stderr);
        assert_eq!(
            (output.status.code(), error["code"].as_str()),
            (Some(status), Some(code)),
            "`{line}`: {stderr}"
        );
        error["message"].as_str().unwrap().to_owned()
    }
}
