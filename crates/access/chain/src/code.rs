//! The published contracts, by their hashes. Their bytecode is not ours to ship.

use alloy_primitives::{B256, Bytes, b256, keccak256};

use crate::Simulated;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Safe,
    SafeFactory,
    SafeProxy,
    AccessManager,
}

impl Code {
    /// The makers' npm packages that hold them.
    pub const PACKAGES: &str =
        "@safe-global/safe-smart-account@1.5.0 @openzeppelin/contracts@5.7.0";

    /// Its file in a `node_modules` that has [`Self::PACKAGES`].
    pub fn artifact(self) -> String {
        let safe = "@safe-global/safe-smart-account/build/artifacts/contracts";
        match self {
            Self::Safe => format!("{safe}/SafeL2.sol/SafeL2.json"),
            Self::SafeFactory => {
                format!("{safe}/proxies/SafeProxyFactory.sol/SafeProxyFactory.json")
            }
            Self::SafeProxy => format!("{safe}/proxies/SafeProxy.sol/SafeProxy.json"),
            Self::AccessManager => {
                "@openzeppelin/contracts/build/contracts/AccessManager.json".into()
            }
        }
    }

    /// The bytecode that deploys it, if the text of its artifact has the published one.
    pub fn published_in(self, artifact: &str) -> Option<Bytes> {
        let artifact: serde_json::Value = serde_json::from_str(artifact).ok()?;
        let bytecode: Bytes = artifact["bytecode"].as_str()?.parse().ok()?;
        (keccak256(&bytecode) == self.hashes().0).then_some(bytecode)
    }

    pub fn is_deployed_by(self, bytecode: &[u8], chain_id: u64) -> bool {
        match chain_id {
            Simulated::CHAIN_ID => *bytecode == self.simulated()[..],
            _ => keccak256(bytecode) == self.hashes().0,
        }
    }

    /// What stands for its bytecode on a simulated chain.
    pub fn simulated(self) -> Bytes {
        format!("simulated {self:?}").into_bytes().into()
    }

    /// The hash of the code at its address.
    pub fn deployed_hash(self, chain_id: u64) -> B256 {
        if chain_id == Simulated::CHAIN_ID { keccak256(self.simulated()) } else { self.hashes().1 }
    }

    fn hashes(self) -> (B256, B256) {
        match self {
            Self::Safe => (
                b256!("4784b1a3de5d71a416f0f5d987aef075f63287002bd2de704a9e68e57ffee658"),
                b256!("180193227186ccb85316c94db1f0d156ed932b14712cfaac78901899178572dc"),
            ),
            Self::SafeFactory => (
                b256!("d8803696e4c627ba4cab33cfab2625cf66c88f218c017306e392fcf88cc4e0c6"),
                b256!("967dae4cda22b0c9ef7f31b010bdc1ceb0af9904b0c3dc060b5302e4c18a4529"),
            ),
            Self::SafeProxy => (
                b256!("941b3e88811b2f33b8e26783c7407d2e978404581a21c9f07abf2cad9cb87e12"),
                b256!("4e381985ca68b3e5d27b4425fa581c19cf33146d3f887a3cfca96f55528ea46f"),
            ),
            Self::AccessManager => (
                b256!("afa0555d72d148ae98442c9e0f25887a0914440ca5b20499ca9dc51af452e4a3"),
                b256!("e6e381f88bb5adfe4105cacaeef5402431029ef9b3801b06307e033de6c2a58a"),
            ),
        }
    }
}
