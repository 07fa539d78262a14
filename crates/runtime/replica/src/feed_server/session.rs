//! One connection to a feed server.

use wire::stream::{Request, Response, Resume};
use wire::{Origin, Refusal, Role, Stamp};

use crate::connection::Reply;
use crate::serve::feeds::Entrance;
use crate::serve::{Accepted, Calls, Handler, seatless_status};

pub async fn run(accepted: Accepted, origin: Origin, number: usize, feeds: Entrance) {
    let connection = accepted.connection.clone();
    accepted
        .hand_calls_to(Session { origin, number, feeds: feeds.clone(), calls: Calls::default() })
        .await;
    feeds.close(&connection);
}

struct Session {
    origin: Origin,
    /// The server's place in the list.
    number: usize,
    feeds: Entrance,
    calls: Calls,
}

impl Handler for Session {
    fn origin(&self) -> Origin {
        self.origin
    }

    fn likely_stamp(&self) -> Stamp {
        self.feeds.newest().unwrap_or_default().stamp
    }

    async fn handle(&mut self, reply: Reply, request: Request, bytes: usize) {
        let (feeds, turn) = (&self.feeds, self.calls.question(bytes));
        match request {
            Request::Subscribe { topic, resume } => {
                feeds.open(reply, topic, resume.map(Resume::from), turn.await);
            }
            Request::Resume { topic, from } => feeds.open(reply, topic, Some(from), turn.await),
            Request::Status => {
                let role = if feeds.is_live() { Role::Follower } else { Role::CatchingUp };
                let newest = feeds.newest().unwrap_or_default();
                reply.send(Response::Status(seatless_status(
                    self.origin.1,
                    self.number,
                    role,
                    newest,
                )));
            }
            Request::Mark => feeds.mark(reply, turn.await),
            Request::Unsubscribe => feeds.leave(reply, turn.await),
            _ => reply.refuse(Refusal::invalid("a feed server serves only feeds; ask a replica")),
        }
    }
}
