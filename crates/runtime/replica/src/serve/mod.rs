//! Serves the binary stream of [`wire::stream`].

mod catch_up;
mod deliveries;
mod evidence;
mod exports;
mod feeds;
mod forwarding;
mod listener;
mod log;
mod reads;
mod recent;
mod session;
mod streams;
mod subscribers;

use std::sync::Arc;

use tokio::sync::mpsc::UnboundedSender;

pub use exports::Exports;
pub use feeds::{FeedNews, run as run_feeds};
pub use forwarding::Forwarding;
pub use listener::listen;
pub use reads::start_reads;

use crate::connection::Reply;
use crate::node::Node;
use crate::notices::Noticeboard;
use crate::records::Archive;
use crate::{lead, sign};

/// Everything that a connection can call on.
pub struct Services {
    pub node: Arc<Node>,
    pub lead: lead::Entrance,
    pub forwarding: Arc<Forwarding>,
    pub reads: reads::Reads,
    pub feeds: UnboundedSender<FeedNews>,
    pub finals: sign::Finals,
    pub evidence: Arc<sign::Evidence>,
    pub archive: Arc<Archive>,
    pub exports: Exports,
    /// A permit for each snapshot that may be on its way to a standby.
    pub seeds: admission::turns::Turns,
    pub notices: Noticeboard,
}

impl Services {
    async fn submit(&self, commands: Vec<lead::Submission>) {
        self.forwarding.note_call();
        _ = self.lead.commands.send(commands).await;
    }
}
