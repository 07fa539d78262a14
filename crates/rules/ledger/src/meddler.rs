//! For tests: does between blocks all that a replica does, in a random order, and checks each result
//! against a twin of the ledger that is left alone.

use std::collections::BTreeMap;

use wire::{Hash, Query, Refusal, View};

use crate::{CUTS_KEPT, Copying, Cutting, Ledger, Reading, Recorder, Rules, Step};

type Expected = Result<View, Refusal>;

pub struct Meddler<R> {
    /// How often each kind of thing has been checked.
    pub checked: BTreeMap<&'static str, usize>,
    recorder: Recorder,
    cuts: Vec<Vec<u8>>,
    unfinished: Vec<u8>,
    /// Each has what it must come to.
    cutting: Option<(Cutting, Vec<u8>, Hash)>,
    copying: Option<(Copying<R>, Vec<u8>)>,
    readings: Vec<(Step<Ledger<R>>, Expected)>,
}

impl<R> Default for Meddler<R> {
    fn default() -> Self {
        let (checked, recorder, cuts, unfinished, readings) = Default::default();
        Self { checked, recorder, cuts, unfinished, cutting: None, copying: None, readings }
    }
}

impl<R: Rules> Meddler<R> {
    /// Does one thing, which `roll` picks. It may ask `query`.
    pub fn meddle(&mut self, ledger: &mut Ledger<R>, twin: &Ledger<R>, query: &Query, roll: u32) {
        match roll % 200 {
            0..80 => self.go_on_cutting(ledger, twin),
            80..110 => self.go_on_copying(ledger, twin),
            110..160 => self.ask(ledger, twin.query(query), query),
            160..198 => self.go_on_reading(ledger),
            198 => self.restart(ledger, twin),
            _ if self.cuts.len() > 2 * CUTS_KEPT => self.restart_whole(ledger),
            _ => {}
        }
    }

    fn count(&mut self, what: &'static str) {
        *self.checked.entry(what).or_default() += 1;
    }

    fn go_on_cutting(&mut self, ledger: &mut Ledger<R>, twin: &Ledger<R>) {
        let Some((cutting, state, hash)) = &mut self.cutting else {
            let mut whole = Recorder::default();
            twin.clone().cut(&mut whole);
            let hash = whole.hash();
            self.cutting = Some((ledger.begin_cut(self.recorder.next_number()), saved(twin), hash));
            return;
        };
        let Some(cut) = self.recorder.add(cutting.step(ledger), &mut self.unfinished) else {
            return;
        };
        assert_eq!(cut.hash, *hash, "equal states have different hashes");
        self.cuts.push(std::mem::take(&mut self.unfinished));
        let state = std::mem::take(state);
        assert!(saved(&self.load().0) == state, "the cuts differ from the state at the last");
        self.cutting = None;
        self.count(if self.cuts.len() > CUTS_KEPT { "cuts without the first" } else { "cuts" });
    }

    fn load(&self) -> (Ledger<R>, Recorder) {
        let kept = &self.cuts[self.cuts.len().saturating_sub(CUTS_KEPT)..];
        Ledger::load_parts(kept.iter().map(Vec::as_slice).collect()).expect("sound cuts")
    }

    fn go_on_copying(&mut self, ledger: &mut Ledger<R>, twin: &Ledger<R>) {
        match &mut self.copying {
            Some((copying, _)) => copying.step(ledger),
            None => self.copying = Some((Copying::of(ledger), saved(twin))),
        }
        if let Some((copying, state)) = self.copying.take_if(|(it, _)| it.is_finished()) {
            assert!(saved(&copying.assemble()) == state, "a copy differs from its state");
            self.count("copies");
        }
    }

    fn ask(&mut self, ledger: &mut Ledger<R>, expected: Expected, query: &Query) {
        match ledger.read(query) {
            Reading::Slow(step) => self.readings.push((step, expected)),
            Reading::Done(answer) => {
                assert_eq!(answer(), expected);
                self.count(if let Ok(View::Preview(_)) = expected { "previews" } else { "reads" });
            }
        }
    }

    fn go_on_reading(&mut self, ledger: &mut Ledger<R>) {
        for (mut step, expected) in std::mem::take(&mut self.readings) {
            let Some(answer) = step(ledger) else {
                self.readings.push((step, expected));
                continue;
            };
            assert!(answer() == expected, "a slow read differs from the state at its start");
            self.count("slow reads");
        }
    }

    fn restart(&mut self, ledger: &mut Ledger<R>, twin: &Ledger<R>) {
        while self.cutting.is_some() {
            self.go_on_cutting(ledger, twin);
        }
        self.cuts.push(ledger.cut(&mut self.recorder));
        self.resume(ledger, self.load());
    }

    fn restart_whole(&mut self, ledger: &mut Ledger<R>) {
        self.cuts.clear();
        let loaded = Ledger::load_parts(vec![&saved(ledger)[..]]).expect("a sound state");
        self.resume(ledger, loaded);
    }

    fn resume(&mut self, ledger: &mut Ledger<R>, loaded: (Ledger<R>, Recorder)) {
        (*ledger, self.recorder) = loaded;
        (self.cutting, self.copying, self.unfinished) = (None, None, vec![]);
        for (mut step, _) in self.readings.drain(..) {
            assert_eq!(
                step(ledger).expect("it ends")().map_err(|it| it.code()),
                Err("unavailable")
            );
        }
        self.count("restarts");
    }
}

pub fn saved<R: Rules>(ledger: &Ledger<R>) -> Vec<u8> {
    let mut bytes = vec![];
    ledger.save(&mut bytes).expect("writing to memory cannot fail");
    bytes
}
