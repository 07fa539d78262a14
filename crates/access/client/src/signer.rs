//! Who signs a command: a secret in this process, or something outside it, such as an HSM.

use std::sync::Arc;

use futures::future::BoxFuture;
use wire::{Command, Key, SecretKey, Signature, Signed};

use crate::{Error, Result};

/// A signature, or the reason that there is none.
pub type Signing<'a> = BoxFuture<'a, Result<Signature, Box<dyn std::error::Error + Send + Sync>>>;

/// An Ed25519 key, wherever its secret is.
///
/// Several signatures may be asked for at once, and may finish in any order. The commands still leave in
/// the order of their calls. A future is dropped once its command's deadline has passed.
pub trait Signer: Send + Sync {
    fn public(&self) -> Key;

    /// Signs the whole `message`, and not its hash.
    fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a>;

    /// A secret in this process signs at once, and its signatures need no check.
    fn secret(&self) -> Option<&SecretKey> {
        None
    }
}

impl Signer for SecretKey {
    fn public(&self) -> Key {
        SecretKey::public(self)
    }

    fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a> {
        Box::pin(async { Ok(self.sign(message)) })
    }

    fn secret(&self) -> Option<&SecretKey> {
        Some(self)
    }
}

macro_rules! through {
    ($($pointer:ty),*) => {$(
        impl<T: Signer + ?Sized> Signer for $pointer {
            fn public(&self) -> Key {
                T::public(self)
            }

            fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a> {
                T::sign_bytes(self, message)
            }

            fn secret(&self) -> Option<&SecretKey> {
                T::secret(self)
            }
        }
    )*};
}

through!(&T, Box<T>, Arc<T>);

/// Asks `signer` for its signature on `command`, for as long as that takes, and checks it.
pub async fn signature_on(command: &Command, signer: &dyn Signer) -> Result<Signature> {
    let (key, message) = (signer.public(), command.signing_bytes());
    let signature = signer.sign_bytes(&message).await.map_err(Error::signer)?;
    match key.verifies(&message, &signature) {
        true => Ok(signature),
        false => Err(Error::signer(format_args!("its answer is not a signature by {key}"))),
    }
}

/// The same, for the signer that `command` names.
pub async fn sign_command(command: Command, signer: &dyn Signer) -> Result<Signed> {
    let (key, needed) = (signer.public(), command.signer);
    if key != needed {
        return Err(Error::signer(format_args!("its key is {key}, and this needs {needed}")));
    }
    let signature = signature_on(&command, signer).await?;
    Ok(Signed { command, signature, cosignatures: vec![] })
}
