//! The audit's two threads. One gathers work, a little ahead of the one that checks it.
//!
//! While the audit is behind, records wait encoded to save memory, and the first thread decodes them.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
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
/// The audit is behind once this many bytes of records wait, which is a fifth of a second in a crash.
const WAITING_BYTES_MAX: usize = 32 << 20;

#[derive(Clone)]
pub struct Auditing {
    jobs: mpsc::Sender<Job>,
    waiting_bytes: Arc<AtomicUsize>,
}

enum Job {
    Observe(Vec<Observation>),
    Decoded(Decoded),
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
        let waiting_bytes = Arc::<AtomicUsize>::default();
        let waiting = waiting_bytes.clone();
        spawn("decoding", move || _ = decode(&queue, &batches, &waiting))?;
        spawn("audit", move || decoded.iter().flatten().for_each(|work| work(&mut desk)))?;
        Ok(Self { jobs, waiting_bytes })
    }

    pub fn observe(&self, observations: Vec<Observation>) {
        _ = self.jobs.send(Job::Observe(observations));
    }

    /// Every record must come this way.
    pub fn observe_record(&self, record: Decoded) {
        let bytes = record.record_bytes().unwrap_or_default();
        match self.waiting_bytes.fetch_add(bytes, Relaxed) < WAITING_BYTES_MAX {
            true => _ = self.jobs.send(Job::Decoded(record)),
            false => self.observe(vec![record.into_observation()]),
        }
    }

    /// Does `work` once all that has been observed so far is checked.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk) -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        _ = self.jobs.send(Job::Run(Box::new(|desk| _ = done.send(work(desk)))));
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
fn decode(
    queue: &mpsc::Receiver<Job>,
    batches: &mpsc::SyncSender<Vec<Work>>,
    waiting_bytes: &AtomicUsize,
) -> Option<()> {
    loop {
        let after_a_rest = || queue.recv().ok().inspect(|_| std::thread::sleep(GATHER_FOR));
        let first = queue.try_recv().ok().or_else(after_a_rest)?;
        let (mut batch, mut bytes) = (Vec::<Work>::new(), 0);
        for job in [first].into_iter().chain(queue.try_iter()) {
            batch.push(match job {
                Job::Run(work) => work,
                Job::Decoded(record) => {
                    bytes += record.record_bytes().unwrap_or_default();
                    Box::new(|desk| desk.observe(record))
                }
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
        waiting_bytes.fetch_sub(bytes, Relaxed);
    }
}
