//! Serves the binary stream of [`wire::stream`].

mod calls;
mod deliveries;
mod evidence;
mod exports;
pub mod feeds;
mod forwarding;
mod handler;
mod link_relays;
mod listener;
mod log;
mod past;
mod reads;
pub mod records;
mod server;
mod servers;
mod session;
mod streams;

use std::sync::Arc;

pub use calls::Calls;
pub use exports::{Exports, Reserved, export};
pub use forwarding::Forwarding;
pub use handler::{Handler, seatless_status};
pub use listener::{Accepted, Listening, listen};
pub use past::delete_copied;
pub use reads::{Reads, start_desk, start_reads};
pub use server::Server;
pub use session::run as run_session;

use crate::connection::Reply;
use crate::node::Node;
use crate::notices::Noticeboard;
use crate::records::Inherited;
use crate::{lead, sign};

/// Everything that a connection can call on.
pub struct Services {
    pub node: Arc<Node>,
    pub lead: lead::Entrance,
    pub forwarding: Arc<Forwarding>,
    pub reads: reads::Reads,
    pub feeds: feeds::Entrance,
    /// Where the feeds' task runs.
    pub feeding: tokio::runtime::Handle,
    pub finals: sign::Finals,
    pub evidence: Arc<sign::Evidence>,
    pub inherited: Arc<Inherited>,
    pub exports: Arc<Exports>,
    /// A permit for each snapshot that may be on its way to a standby.
    pub seeds: admission::turns::Turns,
    pub notices: Noticeboard,
    pub relay_reports: link_relays::RelayReports,
}

impl Services {
    async fn submit(&self, commands: lead::Submissions) {
        self.forwarding.note_call();
        _ = self.lead.commands.send(commands).await;
    }
}
