//! An anvil of one test's own, on loopback, from what `scripts/anvil/install` has left.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use chain::Bytes;
use tempfile::TempDir;

pub struct Anvil {
    pub url: String,
    process: Child,
    _cache: TempDir,
}

pub fn installed(name: &str) -> PathBuf {
    let folders = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    let mut found = folders.map(|it| it.join("target/anvil").join(name)).filter(|it| it.exists());
    found.next().expect("run scripts/anvil/install first")
}

pub fn token_bytecode() -> Bytes {
    std::fs::read_to_string(installed("TestToken.bin")).unwrap().parse().unwrap()
}

impl Anvil {
    /// A block is final once four follow it, as on the simulated chain.
    pub fn start() -> Self {
        let _cache = TempDir::new().unwrap();
        let mut command = Command::new(installed("anvil"));
        command.args("--host 127.0.0.1 --port 0 --slots-in-an-epoch 2 --threads 2".split(' '));
        command.arg("--cache-path").arg(_cache.path()).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let mut lines =
            BufReader::new(process.stdout.take().unwrap()).lines().map_while(Result::ok);
        let url =
            lines.find_map(|it| Some(format!("http://{}", it.strip_prefix("Listening on ")?)));
        std::thread::spawn(move || lines.for_each(drop));
        Self { url: url.unwrap(), process, _cache }
    }
}

impl Drop for Anvil {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
