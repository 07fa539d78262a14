//! `tidewater demo`: the whole story on a cluster of its own, told through the public client.
//!
//! Every amount that it prints was read from a ledger and compared with one worked out by hand.

mod forgery;
mod stage;
mod story;
mod tokens;

use tokio::time::Instant;

use self::stage::Stage;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::stop_requested;

/// Start a throwaway cluster and watch it keep its promises, in under a minute
#[derive(clap::Args)]
#[command(after_help = "It exits with 1 if any amount is wrong.\n\nExample:\n  tidewater demo")]
pub struct Demo {}

impl Demo {
    pub async fn run(self, output: Output) -> Outcome {
        let (began, stop) = (Instant::now(), stop_requested()?);
        let mut folder = tempfile::Builder::new().prefix("tidewater-demo-").tempdir()?;
        let stage = Stage::found(folder.path(), output)?;
        let told = tokio::select! {
            told = stage.perform(story::tell(&stage)) => told,
            () = stop => return Err(Failure::new("interrupted", "the demo was stopped")),
        };
        let checked = stage.checked();
        if let Err(mut failure) = told {
            failure.message +=
                &format!("\nThe logs are in {}", folder.path().join("logs").display());
            folder.disable_cleanup(true);
            return Err(failure);
        }
        let seconds = began.elapsed().as_secs();
        let text = format!(
            "\nAll {checked} checks passed, in {seconds} s. `tidewater up` starts a cluster for you."
        );
        output.show(&serde_json::json!({ "passed": true, "checks": checked }), text)
    }
}
