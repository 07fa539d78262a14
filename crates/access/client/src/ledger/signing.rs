//! Waiting for an outside signer.

use tokio::time::timeout;
use wire::*;

use super::Ledger;
use crate::clock::Called;
use crate::{Error, Result, Signer, sign_command};

impl Ledger {
    /// An outside signer has until the command's deadline, which counts from when the user `called`.
    pub(super) async fn sign_in_time(
        &self,
        called: Called,
        command: Command,
        signer: &dyn Signer,
    ) -> Result<Signed> {
        if let Some(secret) = signer.secret() {
            return Ok(command.sign(secret));
        }
        let life = self.life_of(&command.action);
        let left = life.0.checked_sub(called.age(self.host()).0).ok_or(Refusal::DeadlinePassed)?;
        let signed = timeout(Span(left).into(), sign_command(command, signer)).await;
        let late =
            || Error::signer(format_args!("it did not answer within the deadline of {life}"));
        signed.map_err(|_| late())?
    }
}
