//! Takes a TOML table apart key by key, so that every error names its key and its line.

use std::fmt::Display;
use std::ops::{Range, RangeInclusive};

use serde::de::{DeserializeOwned, IntoDeserializer};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// Why a scenario cannot be run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct ScenarioError {
    pub line: usize,
    /// Starts with the key at fault.
    pub cause: String,
}

pub(super) type Result<T, E = ScenarioError> = std::result::Result<T, E>;

pub(super) struct Table<'a> {
    text: &'a str,
    /// The keys above this table, each followed by a dot.
    path: String,
    header: Range<usize>,
    entries: DeTable<'a>,
    /// Every key that was asked for. Any other is unknown.
    known: Vec<&'static str>,
}

impl<'a> Table<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let entries = DeTable::parse(text).map_err(|error| {
            let line = line_at(text, error.span().unwrap_or_default().start);
            let written = text.lines().nth(line - 1).unwrap_or_default().trim();
            let written: String = written.chars().take(60).collect();
            ScenarioError { line, cause: format!("{written:?} is not TOML: {}", error.message()) }
        })?;
        let entries = entries.into_inner();
        Ok(Self { text, path: String::new(), header: 0..0, entries, known: vec![] })
    }

    /// An error at `key`, or at the table's header if the key is absent.
    pub fn error(&self, key: &str, cause: impl Display) -> ScenarioError {
        let span = self.entries.get_key_value(key).map_or(self.header.clone(), |(it, _)| it.span());
        let cause = format!("{}{} {cause}", self.path, key.escape_debug());
        ScenarioError { line: line_at(self.text, span.start), cause }
    }

    pub fn check(&self, key: &str, holds: bool, cause: impl Display) -> Result<()> {
        if holds { Ok(()) } else { Err(self.error(key, cause)) }
    }

    pub fn get<T: DeserializeOwned>(&mut self, key: &'static str) -> Result<Option<T>> {
        let value = self.entry(key).map(|value| T::deserialize(value.into_deserializer()));
        value.transpose().map_err(|error| self.error(key, format!("is wrong: {}", error.message())))
    }

    /// The value of `key` as `convert` makes it, whose error says what the value must be.
    pub fn get_as<T: DeserializeOwned, U>(
        &mut self,
        key: &'static str,
        convert: impl FnOnce(T) -> Result<U, String>,
    ) -> Result<Option<U>> {
        let value = self.get(key)?.map(convert);
        value.transpose().map_err(|rule| self.error(key, format!("must be {rule}")))
    }

    pub fn number<T>(&mut self, key: &'static str, range: RangeInclusive<T>) -> Result<Option<T>>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        self.get_as(key, |value| within(value, &range))
    }

    /// Insists on a value. A misspelling of its key is the likelier fault, so that is named first.
    pub fn required<T>(&self, key: &str, value: Option<T>) -> Result<T> {
        value.ok_or_else(|| self.finish().err().unwrap_or_else(|| self.error(key, "is missing")))
    }

    /// The table under `key`, if there is one.
    pub fn table(&mut self, key: &'static str) -> Result<Option<Table<'a>>> {
        self.entry(key).map(|value| self.child(key, value)).transpose()
    }

    /// The table under `key`, or an empty one.
    pub fn section(&mut self, key: &'static str) -> Result<Table<'a>> {
        let empty = || Spanned::new(self.header.clone(), DeValue::Table(DeTable::new()));
        let value = self.entries.get(key).cloned().unwrap_or_else(empty);
        self.known.push(key);
        self.child(key, value)
    }

    /// The tables written as `[[key]]`.
    pub fn tables(&mut self, key: &'static str) -> Result<Vec<Table<'a>>> {
        match self.entry(key).map(Spanned::into_inner) {
            None => Ok(vec![]),
            Some(DeValue::Array(all)) => all.into_iter().map(|it| self.child(key, it)).collect(),
            Some(_) => Err(self.error(key, format!("must be written as [[{key}]]"))),
        }
    }

    /// Refuses the first key that nobody asked for.
    pub fn finish(&self) -> Result<()> {
        let unknown = self.entries.keys().filter(|key| !self.known.contains(&&**key.get_ref()));
        unknown.min_by_key(|key| key.span().start).map_or(Ok(()), |key| {
            let cause = format!("is an unknown key; the keys here are {}", self.known.join(", "));
            Err(self.error(key.get_ref(), cause))
        })
    }

    fn entry(&mut self, key: &'static str) -> Option<Spanned<DeValue<'a>>> {
        self.known.push(key);
        self.entries.get(key).cloned()
    }

    fn child(&self, key: &str, value: Spanned<DeValue<'a>>) -> Result<Table<'a>> {
        let header = value.span();
        let DeValue::Table(entries) = value.into_inner() else {
            return Err(self.error(key, "must be a table"));
        };
        let path = format!("{}{key}.", self.path);
        Ok(Table { text: self.text, path, header, entries, known: vec![] })
    }
}

pub(super) fn within<T>(value: T, range: &RangeInclusive<T>) -> Result<T, String>
where
    T: PartialOrd + Display,
{
    if range.contains(&value) {
        return Ok(value);
    }
    Err(format!("from {} to {}, not {value}", range.start(), range.end()))
}

fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
}
