//! Keeps a simulated chain over a restart, as one line for each block.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use alloy_consensus::TxEnvelope;
use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

use super::{Blocks, Simulated};

/// All that a block is made from. It replaces any earlier line with its number or a higher one.
#[derive(Serialize, Deserialize)]
pub struct Line {
    pub number: usize,
    pub timestamp: u64,
    pub base_fee: u64,
    pub reorgs: u64,
    /// Each with its sender.
    pub transactions: Vec<(Address, TxEnvelope)>,
}

impl Simulated {
    /// The chain in the file at `path`, which is made if need be. A block is synced before anyone sees it.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        let (chain, mut text) = (Self::new(), String::new());
        file.read_to_string(&mut text)?;
        // A crash may have cut the last line short.
        text.truncate(text.rfind('\n').map_or(0, |it| it + 1));
        file.set_len(text.len() as u64)?;
        let mut blocks = chain.0.lock();
        for line in text.lines() {
            let line: Line = serde_json::from_str(line)?;
            if line.number < blocks.all.len() {
                blocks.reorganise(line.number);
            }
            blocks.reorgs = line.reorgs;
            blocks.append(line);
        }
        blocks.file = Some(file);
        drop(blocks);
        Ok(chain)
    }
}

impl Blocks {
    pub(super) fn save(&mut self, line: &Line) -> io::Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        let (text, length) = (serde_json::to_string(line)? + "\n", file.metadata()?.len());
        let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_data());
        written.inspect_err(|_| _ = file.set_len(length))
    }
}
