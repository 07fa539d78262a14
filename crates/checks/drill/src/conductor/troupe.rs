//! The conductor's senders, as one: cues go to all of them, and their tallies add up.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use super::auditing::Auditing;
use super::observer::Observer;
use crate::cue::{Cue, Cues, Word, Words};
use crate::measure::Tally;
use crate::scenario::Scenario;
use crate::sender::{self, Post};
use crate::{Error, Result};

/// What one thread does with room to spare: commands in a second, and traders to load.
/// Each thread costs a fifth of a core in wake-ups, and one is full at about 25,000 on a slow host.
const COMMANDS_PER_S: f64 = 16_000.0;
const TRADERS: u64 = 30_000;

pub struct Troupe {
    cues: Vec<Cues>,
    answers: mpsc::UnboundedReceiver<Word>,
    pub tally: Arc<Mutex<Tally>>,
    /// The part of it that has been reported since this was last taken.
    pub news: Arc<Mutex<Tally>>,
    listening: (oneshot::Sender<()>, JoinHandle<()>),
}

/// Starts `threads` senders in this process, or as many as the scenario needs.
pub fn start_here(
    scenario: &Scenario,
    threads: Option<u16>,
    post: &Post,
    words: &Words,
) -> io::Result<Vec<Cues>> {
    let commands = scenario.stretches().into_iter().map(|it| {
        it.traffic.orders_per_s / it.traffic.orders_per_signature as f64
            * it.traffic.work_per_command()
            + it.traffic.lien_ops_per_s
    });
    let for_traffic = (commands.fold(0.0, f64::max) / COMMANDS_PER_S).ceil() as usize;
    let needed = for_traffic.max(scenario.population.traders.div_ceil(TRADERS) as usize);
    let cores = std::thread::available_parallelism()?.get();
    let threads =
        threads.map_or(needed.min(cores.div_ceil(2)).max(post.reach.gateways.len()), usize::from);
    (0..threads.min(most_senders(scenario)))
        .map(|_| sender::spawn(post.clone(), words.clone()))
        .collect()
}

/// Each sender needs enough traders to have both sides of the markets among them.
fn most_senders(scenario: &Scenario) -> usize {
    (scenario.population.traders as usize / 100).max(1)
}

impl Troupe {
    pub fn new(
        scenario: &Scenario,
        mut cues: Vec<Cues>,
        words: mpsc::UnboundedReceiver<Word>,
        observer: &Observer,
    ) -> Self {
        cues.truncate(most_senders(scenario));
        let ((answered, answers), (stop, stopped)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        let [tally, news]: [Arc<Mutex<Tally>>; 2] = Default::default();
        let listening = tokio::spawn(listen(
            words,
            stopped,
            observer.auditing.clone(),
            [tally.clone(), news.clone()],
            answered,
        ));
        Self { cues, answers, tally, news, listening: (stop, listening) }
    }

    pub fn len(&self) -> usize {
        self.cues.len()
    }

    /// Gives each sender the cue for its number.
    pub fn cue(&self, cue: impl Fn(u64) -> Cue) {
        (0..).zip(&self.cues).for_each(|(number, line)| drop(line.send(cue(number))));
    }

    /// Every sender's answer to the last cue.
    pub async fn answers(&mut self) -> Result<Vec<Word>> {
        let mut answers = vec![];
        while answers.len() < self.cues.len() {
            match self.answers.recv().await {
                Some(Word::Failed(why)) => return Err(Error::Stopped(why)),
                Some(answer) => answers.push(answer),
                None => return Err(Error::Stopped("the senders have gone".into())),
            }
        }
        Ok(answers)
    }

    /// Passes on what has been said so far, and returns the whole tally.
    pub async fn dismiss(self) -> Tally {
        let (stop, listening) = self.listening;
        drop(stop);
        let _ = listening.await;
        std::mem::take(&mut self.tally.lock())
    }
}

async fn listen(
    mut words: mpsc::UnboundedReceiver<Word>,
    mut stopped: oneshot::Receiver<()>,
    auditing: Auditing,
    tallies: [Arc<Mutex<Tally>>; 2],
    answered: Words,
) {
    let mut open = true;
    loop {
        tokio::select! {
            word = words.recv() => match word {
                Some(Word::Told(told)) => auditing.observe(told),
                Some(Word::Tally(more)) => tallies.iter().for_each(|it| it.lock().merge(&more)),
                Some(answer) => drop(answered.send(answer)),
                None => return,
            },
            _ = &mut stopped, if open => {
                open = false;
                words.close();
            }
        }
    }
}
