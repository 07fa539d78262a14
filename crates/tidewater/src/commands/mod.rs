//! The subcommands. A struct's doc comment is its help, and its `after_help` is its example.

mod audit;
mod completions;
mod relay;

use crate::failure::Outcome;
use crate::output::Output;

/// Declares each subcommand once. Its type has `async fn run(self, Output) -> Outcome`.
macro_rules! commands {
    ($($name:ident($arguments:ty),)+) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($name($arguments),)+
        }

        impl Command {
            pub async fn run(self, output: Output) -> Outcome {
                match self {
                    $(Self::$name(arguments) => Box::pin(arguments.run(output)).await,)+
                }
            }
        }
    };
}

commands! {
    // Trying it

    // Trading

    // Serving
    Relay(relay::Relay),

    // Operating

    // Checking
    Audit(audit::Audit),

    // The shell
    Completions(completions::Completions),
}

impl Command {
    /// How many threads its async runtime gets.
    pub fn threads(&self) -> usize {
        match self {
            Self::Audit(_) | Self::Relay(_) => 2,
            _ => 1,
        }
    }
}
