//! The subcommands. A struct's doc comment is its help, and its `after_help` is its example.

mod audit;
mod backing;
mod completions;
mod demo;
mod doctor;
mod drill;
mod feed_server;
mod gateway;
mod history;
mod init;
mod load;
mod maker;
mod observer;
mod operator;
mod oracle;
mod relay;
mod replica;
mod risk;
mod sim;
mod standby;
mod status;
mod trader;
mod up;
mod vault;

use crate::failure::Outcome;
use crate::output::Output;

/// Declares each subcommand once. Its type has `async fn run(self, Output) -> Outcome`.
macro_rules! commands {
    ($($name:ident($arguments:ty),)+) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($name(Box<$arguments>),)+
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
    Demo(demo::Demo),
    Up(up::Up),
    Faucet(trader::funds::Faucet),
    SetPrice(oracle::set_price::SetPrice),

    // Trading
    Keys(trader::keys::Keys),
    Lock(trader::liens::Lock),
    TopUp(trader::liens::TopUp),
    Extend(trader::liens::Extend),
    Release(trader::liens::Release),
    PayDebt(trader::debts::PayDebt),
    Keeper(trader::keeper::Keeper),
    Order(trader::orders::Order),
    Amend(trader::orders::Amend),
    Cancel(trader::orders::Cancel),
    DeadMansSwitch(trader::orders::DeadMansSwitch),
    Protect(trader::order_options::Protect),
    Prefer(trader::preferences::Prefer),
    Account(trader::account::Account),
    Collateral(trader::account::Collateral),
    Markets(trader::markets::Markets),
    Book(trader::markets::Book),
    Trades(trader::markets::Trades),
    Orders(trader::past::Orders),
    Fills(trader::past::Fills),
    Candles(trader::past::Candles),
    Funding(trader::past::Funding),
    Payout(trader::funds::Payout),
    Transfer(trader::funds::Transfer),
    Deposit(trader::tokens::Deposit),
    Withdraw(trader::tokens::Withdraw),
    Redeem(trader::gate::Redeem),
    Saved(trader::saved::Saved),
    Agent(trader::keys::Agent),
    SubAccount(trader::sub_accounts::SubAccount),
    Statement(trader::history::Statement),
    Explain(trader::explain::Explain),
    Proof(trader::history::Proof),

    // Serving
    Replica(replica::Replica),
    Observer(observer::Observer),
    FeedServer(feed_server::FeedServer),
    Standby(standby::Standby),
    Relay(relay::Relay),
    Gateway(gateway::Gateway),
    Oracle(oracle::Oracle),
    Maker(maker::Maker),
    Signer(vault::roles::Signer),
    Carrier(vault::roles::Carrier),
    Guardian(vault::roles::Guardian),

    // Operating
    Init(init::Init),
    Status(status::Status),
    Doctor(doctor::Doctor),
    Operator(operator::Operator),
    History(history::History),
    Mint(trader::funds::Mint),
    Gate(trader::gate::Gate),
    Vault(vault::Vault),
    FundPool(trader::funds::FundPool),

    // Watching risk
    Risk(risk::Risk),
    WhatIf(risk::what_if::WhatIf),
    WhatIfWorker(risk::what_if::Worker),

    // Checking
    Backing(backing::Backing),
    Sim(sim::Sim),
    Drill(drill::Drill),
    Load(load::Load),
    Audit(audit::Audit),

    // The shell
    Completions(completions::Completions),
}

impl Command {
    /// Whether it serves until it is stopped, with nobody at its terminal.
    pub fn is_server(&self) -> bool {
        matches!(self, Self::Replica(_) | Self::Observer(_) | Self::Standby(_))
            || matches!(self, Self::FeedServer(_) | Self::Gateway(_) | Self::Oracle(_))
            || matches!(self, Self::Signer(_) | Self::Carrier(_) | Self::Guardian(_))
            || matches!(self, Self::Relay(relay) if !relay.once)
            || matches!(self, Self::Keeper(keeper) if keeper.is_server())
    }

    /// How many threads its async runtime gets.
    pub fn threads(&self) -> usize {
        match self {
            Self::Audit(_) => 2,
            Self::Drill(_) | Self::Load(_) => 3,
            Self::Gateway(_) => {
                std::thread::available_parallelism().map_or(2, |it| it.get().min(8))
            }
            _ => 1,
        }
    }
}
