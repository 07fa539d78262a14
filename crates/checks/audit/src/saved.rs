//! A saved record: a deployment and everything that was observed of it, to be audited again.
//!
//! After the magic bytes and a version come frames, each a length, a CRC-32 and that many bytes.
//! The first holds the deployment, each later one an observation, and an empty one marks the end.
//! All integers are little-endian `u32`s. A damaged file is an error, and never a verdict.
//!
//! A saved state is framed in the same way. In place of observations it holds the auditor's model.

use std::io::{self, Read, Write};

use borsh::BorshDeserialize;
use wire::{Deployment, Span, encode};

use crate::auditor::Model;
use crate::{Auditor, Observation, Reading};

const MAGIC: &[u8; 16] = b"tidewater audit\n";
const STATE_MAGIC: &[u8; 16] = b"tidewater state\n";
/// The version of the format, which covers the encoding of records too.
pub const VERSION: u32 = 2;

/// Why a saved record cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it is not a record saved by `tidewater audit --save`")]
    NotARecord,
    #[error("it is not a state saved by `tidewater audit --state` for this deployment")]
    NotAState,
    #[error("its format is version {0}, and this program reads versions 1 to {VERSION}")]
    Version(u32),
    #[error("it is damaged at byte {offset}: {cause}")]
    Damaged { offset: u64, cause: String },
    #[error(
        "it stops after byte {offset}, without its end; the audit that wrote it did not finish"
    )]
    CutShort { offset: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// The stable name, such as `record_damaged`.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotARecord => "not_a_record",
            Self::NotAState => "not_a_state",
            Self::Version(_) => "record_version",
            Self::Damaged { .. } => "record_damaged",
            Self::CutShort { .. } => "record_cut_short",
            Self::Io(_) => "io",
        }
    }
}

/// Writes a saved record. Give it a buffered writer.
pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    pub fn start(file: W, deployment: &Deployment) -> io::Result<Self> {
        Self::start_as(MAGIC, file, deployment)
    }

    fn start_as(magic: &[u8; 16], mut file: W, deployment: &Deployment) -> io::Result<Self> {
        file.write_all(magic)?;
        file.write_all(&VERSION.to_le_bytes())?;
        let mut writer = Self(file);
        let mut first = encode(&(deployment, &deployment.added_links));
        first.extend(deployment.overtime.iter().flat_map(encode));
        writer.frame(&first)?;
        Ok(writer)
    }

    pub fn write(&mut self, observation: &Observation) -> io::Result<()> {
        self.frame(&encode(observation))
    }

    /// Marks the record as whole, in the sense that [`Auditor::finish`](crate::Auditor::finish) needs.
    pub fn finish(mut self) -> io::Result<W> {
        self.frame(&[])?;
        self.0.flush()?;
        Ok(self.0)
    }

    fn frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes();
        [&length, &checksum(length, bytes), bytes]
            .iter()
            .try_for_each(|part| self.0.write_all(part))
    }
}

/// An observation in version 1 of the format, whose views had fewer fields.
struct ObservationV1(Observation);

impl BorshDeserialize for ObservationV1 {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        const READ: u8 = 2;
        Ok(Self(match u8::deserialize_reader(reader)? {
            READ => {
                let (ledger, query, asked, at) = BorshDeserialize::deserialize_reader(reader)?;
                let view = wire::v1::read_view(reader)?;
                Observation::Read(Box::new(Reading { ledger, query, asked, at, view }))
            }
            other => borsh::de::EnumExt::deserialize_variant(reader, other)?,
        }))
    }
}

/// Reads a saved record. Give it a buffered reader.
pub struct Reader<R> {
    file: R,
    version: u32,
    /// The end of the last sound frame.
    offset: u64,
}

impl<R: Read> Reader<R> {
    pub fn open(file: R) -> Result<(Deployment, Self), Error> {
        Self::open_as(MAGIC, Error::NotARecord, file)
    }

    fn open_as(magic: &[u8; 16], otherwise: Error, file: R) -> Result<(Deployment, Self), Error> {
        let mut reader = Self { file, version: VERSION, offset: 0 };
        match reader.array() {
            Ok(found) if found == *magic => {}
            Err(Error::Io(error)) => return Err(error.into()),
            _ => return Err(otherwise),
        }
        reader.version = u32::from_le_bytes(reader.array()?);
        if !(1..=VERSION).contains(&reader.version) {
            return Err(Error::Version(reader.version));
        }
        reader.offset = (MAGIC.len() + size_of_val(&VERSION)) as u64;
        let deployment = match reader.version {
            1 => reader.frame()?,
            _ => reader.frame_as(|bytes| {
                let (rest, added_links) = BorshDeserialize::deserialize(bytes)?;
                let overtime = (!bytes.is_empty()).then(|| Span::deserialize(bytes)).transpose()?;
                Ok(Deployment { added_links, overtime, ..rest })
            })?,
        };
        let deployment = deployment.ok_or_else(|| reader.damaged("it has no deployment"))?;
        deployment.check().map_err(|refusal| reader.damaged(refusal))?;
        Ok((deployment, reader))
    }

    /// The next observation, or `None` at the marked end.
    pub fn read(&mut self) -> Result<Option<Observation>, Error> {
        let observation = match self.version {
            1 => self.frame()?.map(|ObservationV1(observation)| observation),
            _ => self.frame()?,
        };
        if observation.is_none() && self.file.read(&mut [0])? > 0 {
            return Err(self.damaged("there is more after its end"));
        }
        Ok(observation)
    }

    fn frame<T: BorshDeserialize>(&mut self) -> Result<Option<T>, Error> {
        self.frame_as(T::deserialize)
    }

    fn frame_as<T>(
        &mut self,
        read: impl Fn(&mut &[u8]) -> io::Result<T>,
    ) -> Result<Option<T>, Error> {
        let (length, stated) = (self.array()?, self.array()?);
        let bytes = self.bytes(u32::from_le_bytes(length) as usize)?;
        if checksum(length, &bytes) != stated {
            return Err(self.damaged("a checksum does not match"));
        }
        let mut rest = &bytes[..];
        let value = (!rest.is_empty()).then(|| read(&mut rest)).transpose();
        let value = value.map_err(|error| self.damaged(error))?;
        if !rest.is_empty() {
            return Err(self.damaged("a frame has bytes left over"));
        }
        self.offset += (length.len() + stated.len() + bytes.len()) as u64;
        Ok(value)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let bytes = self.bytes(N)?;
        Ok(std::array::from_fn(|index| bytes[index]))
    }

    /// The buffer grows with what is read, so a damaged length cannot exhaust memory by itself.
    fn bytes(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::with_capacity(length.min(1 << 20));
        self.file.by_ref().take(length as u64).read_to_end(&mut bytes)?;
        if bytes.len() < length { Err(Error::CutShort { offset: self.offset }) } else { Ok(bytes) }
    }

    fn damaged(&self, cause: impl ToString) -> Error {
        Error::Damaged { offset: self.offset, cause: cause.to_string() }
    }
}

/// The bytes from which [`resume`] goes on, unless the audit is partial or has found a violation.
pub fn state(auditor: &Auditor, deployment: &Deployment) -> io::Result<Option<Vec<u8>>> {
    let Some(model) = auditor.model() else { return Ok(None) };
    let mut writer = Writer::start_as(STATE_MAGIC, vec![], deployment)?;
    writer.frame(&encode(&model))?;
    Ok(Some(writer.0))
}

/// An auditor of `deployment` that goes on from a saved [`state`], with an empty report.
pub fn resume(file: impl Read, deployment: &Deployment) -> Result<Auditor, Error> {
    let (founded, mut reader) = Reader::open_as(STATE_MAGIC, Error::NotAState, file)?;
    if founded.id != deployment.id || founded.ledgers.len() > deployment.ledgers.len() {
        return Err(Error::NotAState);
    }
    let model = match reader.version {
        1 => reader.frame_as(|bytes| Model::read_v1(&founded, bytes))?,
        _ => reader.frame_as(Model::read)?,
    };
    let model = model.ok_or_else(|| reader.damaged("it has no model"))?;
    Ok(Auditor::resume(deployment, model))
}

fn checksum(length: [u8; 4], bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&length);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}
