//! `tidewater completions`.

use clap::CommandFactory;

use crate::failure::Outcome;
use crate::output::{Output, print};

/// Print a script that completes these commands in a shell
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(tidewater completions bash)")]
pub struct Completions {
    /// The shell that will read the script
    shell: clap_complete::Shell,
}

impl Completions {
    pub async fn run(self, _: Output) -> Outcome {
        let mut script = vec![];
        clap_complete::generate(self.shell, &mut crate::Cli::command(), "tidewater", &mut script);
        print(String::from_utf8_lossy(&script))
    }
}
