//! The audit's two threads. One decodes records, a little ahead of the one that checks them.
//!
//! What waits for the first is still encoded, so an audit that falls behind takes the least memory.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use audit::{Auditor, Decoded, Observation, SeizureCause};
use tokio::sync::oneshot;

/// No figure waits for the audit, so on a full machine it takes a tenth of a core that it shares.
const NICENESS: i32 = 10;
/// Work gathers for this long. Waking for each block would cost a system call and a cold cache.
const GATHER_FOR: Duration = Duration::from_millis(50);
/// Jobs are handed on in batches of about this many bytes of records, and so many batches may wait.
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_MAX: usize = 4;

#[derive(Clone)]
pub struct Auditing(mpsc::Sender<Job>);

enum Job {
    Observe(Vec<Observation>),
    Run(Work),
}

type Work = Box<dyn FnOnce(&mut Desk) + Send>;

pub struct Desk {
    auditor: Option<Auditor>,
    pub causes: Vec<SeizureCause>,
    /// While the last questions are asked: the records that wait for their answers.
    held: Option<Vec<Decoded>>,
}

impl Auditing {
    /// The threads end when the last clone is dropped.
    pub fn start(auditor: Auditor) -> io::Result<Self> {
        let mut desk = Desk { auditor: Some(auditor), causes: vec![], held: None };
        let (jobs, queue) = mpsc::channel();
        let (batches, decoded) = mpsc::sync_channel::<Vec<Work>>(BATCHES_MAX);
        spawn("decoding", move || _ = decode(&queue, &batches))?;
        spawn("audit", move || decoded.iter().flatten().for_each(|work| work(&mut desk)))?;
        Ok(Self(jobs))
    }

    pub fn observe(&self, observations: Vec<Observation>) {
        _ = self.0.send(Job::Observe(observations));
    }

    /// Does `work` once all that has been observed so far is checked.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk) -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        _ = self.0.send(Job::Run(Box::new(|desk| _ = done.send(work(desk)))));
        result.await.expect("the audit's threads outlive its handles")
    }
}

impl Desk {
    fn observe(&mut self, decoded: Decoded) {
        match (&mut self.held, &mut self.auditor) {
            (Some(held), _) if decoded.record_bytes().is_some() => held.push(decoded),
            (_, Some(auditor)) => self.causes.extend(auditor.observe_decoded(decoded)),
            _ => {}
        }
    }

    pub fn hold_records(&mut self) {
        self.held = Some(vec![]);
    }

    pub fn so_far(&mut self) -> audit::Report {
        self.auditor.take().map(|it| it.report().clone()).unwrap_or_default()
    }

    pub fn finish(&mut self) -> audit::Report {
        self.held.take().into_iter().flatten().for_each(|record| self.observe(record));
        self.auditor.take().map(Auditor::finish).unwrap_or_default()
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let politely = || {
        // On Linux this is the thread's own. Without it the thread is only less polite.
        _ = rustix::process::nice(NICENESS);
        work()
    };
    std::thread::Builder::new().name(name.into()).spawn(politely).map(drop)
}

/// Returns when either neighbour has gone.
fn decode(queue: &mpsc::Receiver<Job>, batches: &mpsc::SyncSender<Vec<Work>>) -> Option<()> {
    loop {
        let after_a_rest = || queue.recv().ok().inspect(|_| std::thread::sleep(GATHER_FOR));
        let first = queue.try_recv().ok().or_else(after_a_rest)?;
        let (mut batch, mut bytes) = (Vec::<Work>::new(), 0);
        for job in [first].into_iter().chain(queue.try_iter()) {
            batch.push(match job {
                Job::Run(work) => work,
                Job::Observe(observations) => {
                    let all: Vec<_> = observations.into_iter().map(Decoded::new).collect();
                    bytes += all.iter().filter_map(Decoded::record_bytes).sum::<usize>();
                    Box::new(|desk| all.into_iter().for_each(|it| desk.observe(it)))
                }
            });
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        batches.send(batch).ok()?;
    }
}
