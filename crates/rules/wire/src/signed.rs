//! Signed commands, and the value that shows their signatures were checked.

use crate::derives::*;
use crate::*;

/// Enough for a single order.
const USUAL_SIGNING_BYTES: usize = 192;

/// A command with its signer's signature and, for an operator command, those of other operators.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    pub command: Command,
    pub signature: Signature,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cosignatures: Vec<Cosignature>,
}

/// Another operator's signature on the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cosignature {
    pub key: Key,
    pub signature: Signature,
}

impl Signed {
    /// Adds `key`'s signature.
    pub fn cosign(mut self, key: &SecretKey) -> Self {
        let signature = key.sign(&self.command.signing_bytes());
        self.cosignatures.push(Cosignature { key: key.public(), signature });
        self
    }

    /// Everyone who claims to have signed, with their signatures.
    pub fn signers(&self) -> impl Iterator<Item = (Key, Signature)> {
        let cosigners = self.cosignatures.iter().map(|other| (other.key, other.signature));
        [(self.command.signer, self.signature)].into_iter().chain(cosigners)
    }

    fn signatures<'a>(&self, bytes: &'a [u8]) -> impl Iterator<Item = (Key, &'a [u8], Signature)> {
        self.signers().map(move |(key, signature)| (key, bytes, signature))
    }

    /// How many of `keys` claim to have signed.
    pub fn signers_among(&self, keys: &KeySet) -> usize {
        keys.0.iter().filter(|key| self.signers().any(|(by, _)| by == **key)).count()
    }

    pub(crate) fn check_size(&self) -> Result<(), Refusal> {
        let by_operators = self.command.action.operation().is_some();
        // New operators sign beside the old.
        let cosigners_max = if by_operators { 2 * KEYS - 1 } else { 0 };
        Refusal::unless_within("cosignatures", self.cosignatures.len(), cosigners_max)?;
        self.command.action.check_size()
    }
}

/// A command within the size limits that its signers are known to have sent. Only this crate makes one.
///
/// That may rest on two replicas' word, so a ledger first calls [`require_genuine`](Self::require_genuine).
#[derive(Clone, Debug)]
pub struct Verified {
    signed: Signed,
    digest: Hash,
    request: Hash,
    pub(crate) membership: Option<Membership>,
}

impl Verified {
    /// Checks the commands together, and one by one only if some signature among them is bad.
    pub fn check_all(commands: Vec<Signed>) -> Vec<Result<Verified, Refusal>> {
        Self::check_all_with(commands, &mut Verifier::default())
    }

    pub fn check_all_with(
        commands: Vec<Signed>,
        verifier: &mut Verifier,
    ) -> Vec<Result<Verified, Refusal>> {
        let mut bytes = Vec::with_capacity(USUAL_SIGNING_BYTES * commands.len());
        let encode = |signed: &Signed| {
            let start = bytes.len();
            signed.check_size()?;
            signed.command.append_signing_bytes(&mut bytes);
            Ok(start..bytes.len())
        };
        let spans: Vec<Result<_, Refusal>> = commands.iter().map(encode).collect();
        let sized =
            commands.iter().zip(&spans).filter_map(|(it, at)| Some((it, at.as_ref().ok()?)));
        let all_good =
            verifier.all_verify(sized.flat_map(|(it, at)| it.signatures(&bytes[at.clone()])));
        let alone = commands.len() == 1;
        let mut verdicts = Vec::with_capacity(commands.len());
        for (signed, span) in commands.into_iter().zip(spans) {
            match span.map(|at| &bytes[at]) {
                Ok(bytes) if all_good || !alone && all_verify(signed.signatures(bytes)) => {
                    verdicts.push(Ok(Self::new(signed, bytes)));
                }
                Ok(_) => verdicts.push(Err(Refusal::BadSignature)),
                Err(refusal) => verdicts.push(Err(refusal)),
            }
        }
        verdicts
    }

    pub fn check(signed: Signed) -> Result<Verified, Refusal> {
        Self::check_all(vec![signed]).remove(0)
    }

    /// Checks nothing. It is only for a replica that has stored its own verdict on these very bytes.
    pub fn checked_before(signed: Signed) -> Self {
        let bytes = signed.command.signing_bytes();
        Self::new(signed, &bytes)
    }

    // Inlined, it spares two copies of the command.
    #[inline(always)]
    pub(crate) fn new(signed: Signed, signing_bytes: &[u8]) -> Self {
        let Command { signer, request, deadline, .. } = signed.command;
        let id = CommandId { signer, request, deadline, digest: Hash::of(&[signing_bytes]) };
        Self { digest: id.digest, request: id.request_hash(), signed, membership: None }
    }

    pub fn signed(&self) -> &Signed {
        &self.signed
    }

    pub fn into_signed(self) -> Signed {
        self.signed
    }

    pub fn command(&self) -> &Command {
        &self.signed.command
    }

    /// The hash of the signed bytes, which tells a resend from a reused request id.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// The hash of the signer and the request id, which names the request.
    pub fn request(&self) -> Hash {
        self.request
    }
}
