//! What a ledger's replicas sign.

use std::io;

use crate::derives::*;
use crate::*;

/// Stands before the version, where version 1 had the source's id.
const VERSION_MARKER: u16 = u16::MAX;

/// What a ledger says about one of its links after executing a block.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Checkpoint {
    /// A ledger takes checkpoints of version 2 only, and handovers of version 1 as well.
    #[serde(default = "Version::first")]
    pub version: Version,
    pub deployment: DeploymentId,
    pub source: LedgerId,
    pub destination: LedgerId,
    /// Which of the source's key sets signs this.
    pub epoch: u32,
    /// The keys of the next epoch, if this checkpoint hands over to them.
    pub next_keys: Option<KeySet>,
    pub block: u64,
    pub height: Height,
    pub term: u64,
    pub stamp: Stamp,
    /// What the source has sent, lane by lane.
    pub lanes: Vec<TreeHead>,
    /// What the source has applied of the opposite direction, lane by lane.
    pub cursors: Vec<TreeHead>,
    pub echo: Option<Echo>,
    /// The epoch of the link's last repair, or 0. Positions in the lanes count from that repair.
    #[serde(default)]
    pub lane_epoch: u32,
    /// Whether the source has frozen the link. Such a checkpoint proves nothing else.
    #[serde(default)]
    pub frozen: bool,
}

impl Checkpoint {
    /// The bytes that replicas sign.
    pub fn signing_bytes(&self) -> Vec<u8> {
        match self.version {
            Version::V1 => encode_tagged(b"tidewater/checkpoint/1\0", self),
            _ => encode_tagged(b"tidewater/checkpoint/2\0", self),
        }
    }
}

impl BorshSerialize for Checkpoint {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version,
            deployment,
            source,
            destination,
            epoch,
            next_keys,
            block,
            height,
            term,
            stamp,
            lanes,
            cursors,
            echo,
            lane_epoch,
            frozen,
        } = self;
        BorshSerialize::serialize(deployment, writer)?;
        version.write(VERSION_MARKER, writer)?;
        let fields = (
            source,
            destination,
            epoch,
            next_keys,
            block,
            height,
            term,
            stamp,
            lanes,
            cursors,
            echo,
        );
        BorshSerialize::serialize(&fields, writer)?;
        match *version {
            Version::V1 => Ok(()),
            _ => BorshSerialize::serialize(&(lane_epoch, frozen), writer),
        }
    }
}

impl BorshDeserialize for Checkpoint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let deployment = DeploymentId::deserialize_reader(reader)?;
        let (version, source) = Version::read(VERSION_MARKER, reader)?;
        let (destination, epoch, next_keys, block, height, term, stamp, lanes, cursors, echo) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (lane_epoch, frozen) = match version {
            Version::V1 => (0, false),
            Version::V2 => BorshDeserialize::deserialize_reader(reader)?,
            _ => {
                return Err(io::Error::other(
                    "a checkpoint past version 2 needs a newer Tidewater",
                ));
            }
        };
        let source = LedgerId(source);
        Ok(Self {
            version,
            deployment,
            source,
            destination,
            epoch,
            next_keys,
            block,
            height,
            term,
            stamp,
            lanes,
            cursors,
            echo,
            lane_epoch,
            frozen,
        })
    }
}
