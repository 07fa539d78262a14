//! Turns the blocks that a test runs into a case.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, fs, thread};

use wire::{Deployment, Hash, Version};

use crate::{Case, Start, Step};

/// A case past these limits would be too slow to replay in every test run.
const STEPS_MAX: usize = 3_000;
const BYTES_MAX: usize = 16 << 20;

/// Does nothing unless `TIDEWATER_RECORD` names a folder. Then the test runs under version 6, and
/// its blocks are written there when it ends, even if it fails.
#[derive(Clone)]
pub struct Recording(Option<Active>);

#[derive(Clone)]
struct Active {
    folder: PathBuf,
    beginning: Arc<(Deployment, Start)>,
    steps: imbl::Vector<Arc<Step>>,
    /// Whether a clone has gone on from here. Then these steps are the start of a longer case.
    is_continued: Arc<AtomicBool>,
}

impl Recording {
    pub fn new(deployment: &Deployment, start: Start) -> Self {
        Self(env::var_os("TIDEWATER_RECORD").map(|folder| Active {
            folder: folder.into(),
            beginning: Arc::new((deployment.clone(), start)),
            steps: imbl::Vector::new(),
            is_continued: Arc::default(),
        }))
    }

    /// The version that a test's next block gets, when it asks for `wanted`.
    pub fn version(&self, wanted: Version) -> Version {
        if self.0.is_some() { wanted.min(Version::V6) } else { wanted }
    }

    pub fn add(&mut self, step: impl FnOnce() -> Step) {
        if let Some(active) = self.0.as_mut().filter(|it| it.steps.len() < STEPS_MAX) {
            active.steps.push_back(Arc::new(step()));
            std::mem::take(&mut active.is_continued).store(true, Ordering::Relaxed);
        }
    }
}

impl Drop for Active {
    fn drop(&mut self) {
        let is_last_copy = Arc::strong_count(&self.is_continued) == 1;
        if !is_last_copy || self.is_continued.load(Ordering::Relaxed) || self.steps.is_empty() {
            return;
        }
        let (deployment, start) = (*self.beginning).clone();
        let steps = self.steps.iter().map(|step| (**step).clone()).collect();
        let case = Case { deployment, start, steps, digests: vec![] };
        let bytes = wire::encode(&case);
        if bytes.len() > BYTES_MAX {
            return;
        }
        let test = thread::current().name().unwrap_or("thread").replace("::", ".");
        let content = Hash::of(&[&bytes]).to_string();
        let path = self.folder.join(format!("{test}.{}", &content[..8]));
        fs::write(path, bytes).expect("a folder for recordings");
    }
}
