//! `--signer PROGRAM`: a key whose secret stays with another program.
//!
//! `PROGRAM public` prints the public key. `PROGRAM sign` reads a message on standard input, and prints
//! its Ed25519 signature. Both are in hex. The program keeps the terminal, so it can ask for a PIN.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::str::FromStr;
use std::time::Duration;

use client::{Error, Signer, Signing};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::time::timeout;
use wire::{Key, Span};

use crate::failure::Outcome;

/// It should need no person to name its key, but may have to reach a service.
const PUBLIC_TIME_MAX: Span = Span::seconds(30);
/// The longest answer has 128 digits.
const ANSWER_BYTES_MAX: u64 = 4_096;
/// How long the output of a program that has ended is read.
const DRAIN_TIME: Duration = Duration::from_millis(200);

pub struct SignerProgram {
    path: PathBuf,
    key: Key,
}

impl SignerProgram {
    /// Asks the program for its key, and blocks meanwhile.
    pub fn open(path: &Path) -> Outcome<Self> {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        let asking =
            async { timeout(Duration::from(PUBLIC_TIME_MAX), ask(path, "public", &[])).await };
        let answer = std::thread::scope(|scope| {
            scope
                .spawn(|| runtime().map(|it| it.block_on(asking)))
                .join()
                .expect("it does not panic")
        });
        let silent = format!("`{} public` took over {PUBLIC_TIME_MAX}", path.display());
        let key: Key = answer?.unwrap_or(Err(silent)).map_err(Error::signer)?;
        if key.is_weak() {
            let cause = format!("`{} public` printed no usable Ed25519 key", path.display());
            return Err(Error::signer(cause).into());
        }
        Ok(Self { path: path.to_owned(), key })
    }
}

impl Signer for SignerProgram {
    fn public(&self) -> Key {
        self.key
    }

    fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a> {
        Box::pin(async { Ok(ask(&self.path, "sign", message).await?) })
    }
}

/// No error repeats what the program printed, which could be a secret.
async fn ask<T: FromStr>(path: &Path, verb: &str, input: &[u8]) -> Result<T, String> {
    let call = format!("`{} {verb}`", path.display());
    let broken = |error| format!("{call}: {error}");
    let mut command = Command::new(path);
    command.arg(verb).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().map_err(broken)?;
    let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    // A program that refuses may never read.
    let write = async move { _ = stdin.write_all(input).await };
    let (mut stdout, mut answer) = (stdout.take(ANSWER_BYTES_MAX), vec![]);
    let read = tokio::select! {
        ((), read) = async { tokio::join!(write, stdout.read_to_end(&mut answer)) } => Some(read),
        _ = child.wait() => None,
    };
    // An agent that it leaves running may hold the pipe open.
    let read = match read {
        Some(read) => read,
        None => timeout(DRAIN_TIME, stdout.read_to_end(&mut answer)).await.unwrap_or(Ok(0)),
    };
    drop(stdout);
    let status = read.and(child.wait().await).map_err(broken)?;
    if !status.success() {
        return Err(format!("{call} ended with {status}"));
    }
    let digits = String::from_iter(String::from_utf8_lossy(&answer).split_whitespace());
    digits.parse().map_err(|_| format!("{call} did not print {} hex digits", 2 * size_of::<T>()))
}
