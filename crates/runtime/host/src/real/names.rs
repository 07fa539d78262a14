//! Host names, which must stay usable while a name server is down.
//!
//! The system's resolver waits 5 s for a silent server, which is longer than a connection may take to
//! open. So each name's last addresses are kept, and used whenever a lookup is slow or fails. Servers
//! prove their keys, so an old address can only cost another attempt.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a name with known addresses waits for newer ones. A sound name server answers sooner.
const REFRESH_WAIT: Duration = Duration::from_millis(100);
/// Far more than a deployment has. Past it, a name is forgotten for each new one.
const NAMES_MAX: usize = 4_096;

/// It blocks.
type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub(super) static NAMES: Names = Names::new(|name| Ok((name, 0).to_socket_addrs()?.collect()));

pub(super) struct Names {
    look_up: LookUp,
    known: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// From the last lookup that found any.
    addresses: Vec<SocketAddr>,
    /// Why the last lookup found none.
    failure: Option<Arc<io::Error>>,
    is_being_looked_up: bool,
    lookups_ended: u64,
}

impl Name {
    fn end_lookup(&mut self, found: io::Result<Vec<SocketAddr>>) {
        (self.is_being_looked_up, self.lookups_ended) = (false, self.lookups_ended + 1);
        match found {
            Ok(addresses) if addresses.is_empty() => self.failure = None,
            Ok(addresses) => (self.addresses, self.failure) = (addresses, None),
            Err(error) => self.failure = Some(Arc::new(error)),
        }
    }
}

impl Names {
    const fn new(look_up: LookUp) -> Self {
        Self { look_up, known: Mutex::new(BTreeMap::new()) }
    }

    /// The addresses for `host:port`. A lookup goes on if its caller gives up, for the next one's sake.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let parts =
            address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let invalid = || io::Error::new(io::ErrorKind::InvalidInput, "an address is HOST:PORT");
        let (host, port): (_, u16) = parts.ok_or_else(invalid)?;
        let name = self.entry(host);
        let (ended, is_known) = {
            let name = name.borrow();
            (name.lookups_ended, !name.addresses.is_empty())
        };
        self.refresh(host, &name);
        let mut changes = name.subscribe();
        let answered = async { _ = changes.wait_for(|it| it.lookups_ended > ended).await };
        match is_known {
            true => _ = timeout(REFRESH_WAIT, answered).await,
            false => answered.await,
        }
        let name = name.borrow();
        match &name.failure {
            Some(error) if name.addresses.is_empty() => {
                Err(io::Error::new(error.kind(), error.clone()))
            }
            _ => {
                let mut addresses = name.addresses.clone();
                addresses.iter_mut().for_each(|it| it.set_port(port));
                Ok(addresses)
            }
        }
    }

    fn entry(&self, host: &str) -> watch::Sender<Name> {
        let mut known = self.known.lock();
        if known.len() >= NAMES_MAX && !known.contains_key(host) {
            known.pop_last();
        }
        known.entry(host.to_owned()).or_default().clone()
    }

    /// Starts a lookup unless one is under way. It has its own thread, so no runtime waits for it to end.
    fn refresh(&self, host: &str, name: &watch::Sender<Name>) {
        if !name.send_if_modified(|it| !std::mem::replace(&mut it.is_being_looked_up, true)) {
            return;
        }
        let (look_up, host, shared) = (self.look_up, host.to_owned(), name.clone());
        let lookup = move || {
            let found = look_up(&host);
            shared.send_modify(|it| it.end_lookup(found));
        };
        if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(lookup) {
            name.send_modify(|it| it.end_lookup(Err(error)));
        }
    }
}

#[tokio::test]
async fn a_name_keeps_its_addresses_while_its_one_lookup_hangs_or_fails() {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::sync::mpsc::{Receiver, channel};

    use futures::FutureExt;

    static LOOKUPS: AtomicU32 = AtomicU32::new(0);
    // Each lookup hangs until it is given an answer.
    static ANSWERS: Mutex<Option<Receiver<Option<u8>>>> = Mutex::new(None);
    let (answer, answers) = channel();
    *ANSWERS.lock() = Some(answers);
    let names = Names::new(|_| {
        LOOKUPS.fetch_add(1, Relaxed);
        let last = ANSWERS.lock().as_ref().unwrap().recv().ok().flatten();
        Ok(vec![([127, 0, 0, last.ok_or(io::ErrorKind::NotFound)?], 0).into()])
    });
    let resolve = async |address| names.resolve(address).await.unwrap()[0].to_string();
    let end_lookup = async |found, count| {
        answer.send(found).unwrap();
        names.entry("venue").subscribe().wait_for(|it| it.lookups_ended == count).await.unwrap();
    };

    answer.send(None).unwrap();
    assert_eq!(names.resolve("venue:1").await.unwrap_err().kind(), io::ErrorKind::NotFound);
    assert!(names.resolve("venue:1").now_or_never().is_none());
    end_lookup(Some(1), 2).await;
    for (address, expected) in [("venue:1", "127.0.0.1:1"), ("venue:2", "127.0.0.1:2")] {
        assert_eq!(resolve(address).await, expected);
    }
    end_lookup(None, 3).await;
    assert_eq!(resolve("venue:1").await, "127.0.0.1:1");
    end_lookup(Some(2), 4).await;
    assert_eq!(LOOKUPS.load(Relaxed), 4, "calls did not share a lookup");
    assert_eq!(resolve("venue:1").await, "127.0.0.2:1");
}
