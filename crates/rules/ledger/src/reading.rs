//! Answering a query without holding up a block.
//!
//! The thread that executes copies only a few rows at a time. Whatever else is slow is left to an
//! [`Answer`], which another thread works out.

use table::{Pin, Row, Table};
use wire::{Refusal, View};

use crate::cut::STEP_ROWS;

pub type Answer = Box<dyn FnOnce() -> Result<View, Refusal> + Send>;

/// Returns the answer once it has all the rows that it needs.
pub type Step<S> = Box<dyn FnMut(&mut S) -> Option<Answer> + Send>;

/// A query about the state `S` as it was when the reading began.
pub enum Reading<S: ?Sized> {
    Done(Answer),
    /// It must be called between blocks until it gives the answer.
    Slow(Step<S>),
}

impl<S: ?Sized + 'static> Reading<S> {
    pub fn now(answer: Result<View, Refusal>) -> Self {
        Self::later(|| answer)
    }

    pub fn later(answer: impl FnOnce() -> Result<View, Refusal> + Send + 'static) -> Self {
        Self::Done(Box::new(answer))
    }

    /// Copies the rows that `next` names, given the one before, and then makes a `view` of them.
    pub fn rows<T: Row>(
        state: &mut S,
        table: impl Fn(&mut S) -> &mut Table<T> + Send + 'static,
        next: impl FnMut(Option<&T>) -> Option<u32> + Send + 'static,
        view: impl FnOnce(Vec<T>) -> View + Send + 'static,
    ) -> Self {
        let (mut walk, live) = (Walk { next, view: Some(view), batches: vec![] }, table(state));
        if let Some(answer) = walk.step(|row| &live[row]) {
            return Self::Done(answer);
        }
        let mut pin = Pin::new(live);
        Self::Slow(Box::new(move |state| match pin.rows(table(state)) {
            Some(rows) => walk.step(rows),
            None => Some(replaced()),
        }))
    }

    /// The same reading, whose view the other thread then passes through `change`.
    pub fn then(self, change: impl FnOnce(View) -> Result<View, Refusal> + Send + 'static) -> Self {
        match self {
            Self::Done(answer) => Self::later(|| change(answer()?)),
            Self::Slow(mut step) => {
                let mut change = Some(change);
                Self::Slow(Box::new(move |state| {
                    let (answer, change) = (step(state)?, change.take()?);
                    Some(Box::new(|| change(answer()?)))
                }))
            }
        }
    }

    /// The same reading, of a state that has this one as a `part`.
    pub fn within<W: 'static>(self, part: fn(&mut W) -> &mut S) -> Reading<W> {
        self.within_some(move |whole| Some(part(whole)))
    }

    /// Like [`within`](Self::within), for a state that may be replaced by one with no such part.
    pub fn within_some<W: ?Sized>(
        self,
        part: impl Fn(&mut W) -> Option<&mut S> + Send + 'static,
    ) -> Reading<W> {
        match self {
            Self::Done(answer) => Reading::Done(answer),
            Self::Slow(mut step) => Reading::Slow(Box::new(move |whole| {
                part(whole).map_or_else(|| Some(replaced()), &mut step)
            })),
        }
    }

    /// Takes all its steps at once.
    pub fn finish(self, state: &mut S) -> Result<View, Refusal> {
        match self {
            Self::Done(answer) => answer(),
            Self::Slow(mut step) => loop {
                if let Some(answer) = step(state) {
                    return answer();
                }
            },
        }
    }
}

fn replaced() -> Answer {
    Box::new(|| Err(Refusal::unavailable("the state was loaded afresh")))
}

struct Walk<T, N, V> {
    next: N,
    view: Option<V>,
    /// One list would move all its rows as it grew.
    batches: Vec<Vec<T>>,
}

impl<T: Row, N, V> Walk<T, N, V>
where
    N: FnMut(Option<&T>) -> Option<u32>,
    V: FnOnce(Vec<T>) -> View + Send + 'static,
{
    fn step<'a>(&mut self, rows: impl Fn(u32) -> &'a T) -> Option<Answer> {
        let mut batch = vec![];
        while batch.len() < STEP_ROWS
            && let Some(row) =
                (self.next)(batch.last().or(self.batches.last().and_then(|it| it.last())))
        {
            batch.push(rows(row).clone());
        }
        let is_last = batch.len() < STEP_ROWS;
        self.batches.push(batch);
        let view = self.view.take_if(|_| is_last)?;
        let batches = std::mem::take(&mut self.batches);
        Some(Box::new(move || Ok(view(batches.into_iter().flatten().collect()))))
    }
}
