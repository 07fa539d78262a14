//! The venue's blocks in a saved record.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::Path;

use anyhow::{Result, ensure};
use audit::{Observation, saved};
use borsh::BorshDeserialize;
use wire::{Block, Deployment, Effects, LedgerId};

/// A [`wire::Record`], whose effects may have been stripped off.
pub struct Entry {
    pub number: u64,
    pub term: u64,
    pub block: Block,
    pub effects: Option<Effects>,
}

pub struct Entries {
    reader: saved::Reader<BufReader<File>>,
    last: u64,
}

impl Entries {
    pub fn open(path: &Path) -> Result<(Deployment, Self)> {
        let (deployment, reader) = saved::Reader::open(BufReader::new(File::open(path)?))?;
        Ok((deployment, Self { reader, last: 0 }))
    }

    /// The next block. Several replicas may have given each.
    pub fn read(&mut self) -> Result<Option<Entry>> {
        while let Some(observation) = self.reader.read()? {
            let Observation::Record { ledger: LedgerId::VENUE, encoded, .. } = observation else {
                continue;
            };
            let mut rest = &encoded[..];
            let (number, term) = BorshDeserialize::deserialize(&mut rest)?;
            if number > self.last {
                let block = Block::deserialize(&mut rest)?;
                let effects =
                    (!rest.is_empty()).then(|| wire::decode::<Effects>(rest)).transpose()?;
                let previous = effects.as_ref().map_or(self.last, |it| it.previous);
                ensure!(previous == self.last, "the record lacks the blocks before {number}");
                self.last = number;
                return Ok(Some(Entry { number, term, block, effects }));
            }
        }
        Ok(None)
    }

    /// Saves the blocks alone, in a new file.
    pub fn strip(mut self, deployment: &Deployment, path: &Path) -> Result<()> {
        let mut writer = saved::Writer::start(BufWriter::new(File::create_new(path)?), deployment)?;
        while let Some(Entry { number, term, block, .. }) = self.read()? {
            let encoded = wire::encode(&(number, term, block)).into();
            let at = Default::default();
            writer.write(&Observation::Record { ledger: LedgerId::VENUE, at, encoded })?;
        }
        writer.finish()?;
        Ok(())
    }
}
