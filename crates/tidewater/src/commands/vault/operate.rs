//! The operators' calls to the reserve. They are printed for a multisig, or sent with a key.

use std::path::PathBuf;

use chain::{Call, Node, Sender};
use serde_json::json;
use vault::{Change, Reserve, Step, Vault};
use wire::Stamp;

use super::{Gas, Place, read_wallet};
use crate::failure::Outcome;
use crate::output::Output;

/// As the operators: bring the reserve's roles and tokens into line with the vault's file
#[derive(clap::Args)]
#[command(after_help = "\
Most changes need seven days' notice, so run it again after that, and within another seven.

Example:
  tidewater vault apply")]
pub struct Apply {
    #[command(flatten)]
    operators: Operators,
}

/// As the operators: cut the float off from the reserve at once. Undoing that takes seven days
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater vault stop")]
pub struct Stop {
    #[command(flatten)]
    operators: Operators,
}

#[derive(clap::Args)]
struct Operators {
    /// Send the calls with the operators' key file [default: print them, for their multisig]
    #[arg(long, value_name = "FILE")]
    wallet: Option<PathBuf>,
    #[command(flatten)]
    gas: Gas,
    #[command(flatten)]
    place: Place,
}

impl Operators {
    fn open(&self) -> Outcome<(Vault, Node, Option<Sender>)> {
        let (vault, node) = self.place.open(None)?;
        let wallet = self.wallet.as_deref().map(read_wallet).transpose()?;
        let sender = wallet.map(|it| self.gas.sender(it, &node, vault.chain_id));
        Ok((vault, node, sender))
    }
}

fn send_or_print(sender: Option<&Sender>, purpose: &str, call: &Call, output: Output) -> Outcome {
    let Call { to, data } = call;
    match sender.map(|it| it.run(call)).transpose()?.map(|it| it.transaction_hash) {
        Some(hash) => output.show(
            &json!({ "purpose": purpose, "transaction": hash }),
            format!("Sent {hash} to {purpose}."),
        ),
        None => output.show(
            &json!({ "purpose": purpose, "to": to, "data": data }),
            format!("To {purpose}, call {to} with the data\n{data}"),
        ),
    }
}

impl Apply {
    pub fn run(self, output: Output) -> Outcome {
        let (vault, node, sender) = self.operators.open()?;
        let (reserve, sender) = (Reserve::read(&vault, &node)?, sender.as_ref());
        let mut added = vault.tokens.iter().filter(|it| !reserve.lets_payers_transfer(it.address));
        added.try_for_each(|it| it.check_fit(&node, &reserve.at))?;
        let changes = vault.changes(&reserve);
        if changes.is_empty() && !output.json {
            return output.show(&(), "The reserve is as the file says.");
        }
        for Change { purpose, step } in &changes {
            let done = match step {
                Step::Make(call) => send_or_print(sender, purpose, call, output),
                Step::Announce(call) => {
                    send_or_print(sender, &format!("give notice to {purpose}"), call, output)
                }
                &Step::Wait(ready) => output.show(
                    &json!({ "purpose": purpose, "ready": ready }),
                    format!("Run this again from {} to {purpose}.", Stamp(ready * 1_000_000)),
                ),
            };
            done.map_err(|failure| failure.after(sender.is_some_and(Sender::has_run)))?;
        }
        Ok(())
    }
}

impl Stop {
    pub fn run(self, output: Output) -> Outcome {
        let (vault, node, sender) = self.operators.open()?;
        send_or_print(
            sender.as_ref(),
            "stop the float",
            &vault.stop_float(node.latest()?.number),
            output,
        )
    }
}
