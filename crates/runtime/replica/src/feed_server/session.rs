//! One connection to a feed server.

use wire::stream::{Request, Resume};
use wire::{Origin, Refusal, Stamp};

use crate::connection::Reply;
use crate::serve::feeds::Entrance;
use crate::serve::{Accepted, Calls, Handler};

pub async fn run(accepted: Accepted, origin: Origin, feeds: Entrance) {
    let connection = accepted.connection.clone();
    accepted.hand_calls_to(Session { origin, feeds: feeds.clone(), calls: Calls::default() }).await;
    feeds.close(&connection);
}

struct Session {
    origin: Origin,
    feeds: Entrance,
    calls: Calls,
}

impl Handler for Session {
    fn origin(&self) -> Origin {
        self.origin
    }

    fn likely_stamp(&self) -> Stamp {
        self.feeds.newest_stamp()
    }

    async fn handle(&mut self, reply: Reply, request: Request, bytes: usize) {
        let (feeds, turn) = (&self.feeds, self.calls.question(bytes));
        match request {
            Request::Subscribe { topic, resume } => {
                feeds.open(reply, topic, resume.map(Resume::from), turn.await);
            }
            Request::Resume { topic, from } => feeds.open(reply, topic, Some(from), turn.await),
            Request::Mark => feeds.mark(reply, turn.await),
            Request::Unsubscribe => feeds.leave(reply, turn.await),
            _ => reply.refuse(Refusal::invalid("a feed server serves only feeds; ask a replica")),
        }
    }
}
