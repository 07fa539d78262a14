//! Turns the items of one row group into cells, and back.

use wire::{Key, LedgerId, MarketId, Stamp, decode, encode};

use super::columns::{Blob, Cells, Columns, Int, text};
use super::item::{Item, Place, Section, owner};
use super::lift::{Direction, shift};
use super::series::Series;
use crate::entry::Subject;
use crate::row::{Label, Links, Row};

/// In the order of [`Kind`](crate::Kind).
pub(super) const KINDS: [&str; 7] =
    ["fill", "funding", "seizure", "payout", "lien", "breach", "cash"];
const LINKS: [Int; 3] = [Int::Previous, Int::PreviousOfKind, Int::Milestone];

/// A row group that has been read. An item's body is put together only when it is asked for.
pub(crate) struct Group {
    /// In order.
    pub places: Vec<Place>,
    entries: Vec<(Label, Links)>,
    columns: Columns,
}

/// Guesses an entry's links from the rows before it, so that few need to be stored.
#[derive(Default)]
struct Guess {
    subject: Option<Subject>,
    previous: u64,
    of_kind: [Option<u64>; KINDS.len()],
    milestone: u64,
}

impl Guess {
    /// `settle` is given each link's number and its guess, and returns the true link.
    fn links(
        &mut self,
        id: u64,
        label: &Label,
        mut settle: impl FnMut(usize, u64) -> u64,
    ) -> Links {
        if self.subject != Some(label.subject) {
            *self = Self { subject: Some(label.subject), ..Self::default() };
        }
        let previous = settle(0, std::mem::replace(&mut self.previous, id));
        let of_kind = self.of_kind[usize::from(label.kind)].replace(id);
        let previous_of_kind = settle(1, of_kind.unwrap_or(previous));
        self.milestone = settle(2, self.milestone);
        Links { previous, previous_of_kind, milestone: self.milestone }
    }
}

pub(super) fn cells_of(items: &[Item]) -> Vec<Cells> {
    let mut guess = Guess::default();
    let cells_of_one = |item: &Item| {
        let mut cells = Cells::default();
        let mut set = |column: Int, value: u64| cells[column] = Some(value as i64);
        let (list, body) = match item {
            Item::Entry(row) => {
                (list_name(row.label.subject), Some(entry(row, &mut guess, &mut cells)))
            }
            Item::Proof { id, body } => {
                set(Int::Proof, *id);
                ("proofs", Some(body.clone()))
            }
            Item::Point { series, at: (block, stamp), body } => {
                set(Int::Block, *block);
                set(Int::Time, stamp.0);
                (series.table().table, Some(body.clone()))
            }
            Item::Name { digest, id } => {
                set(Int::Digest, *digest);
                set(Int::Id, *id);
                ("names", None)
            }
        };
        (cells[Blob::List], cells[Blob::Body]) = (Some(text(list)), body.map(Into::into));
        cells
    };
    items.iter().map(cells_of_one).collect()
}

/// Fills in `cells`, and returns what is left of the body.
fn entry(Row { id, label, links, body }: &Row, guess: &mut Guess, cells: &mut Cells) -> Vec<u8> {
    cells[Int::Id] = Some(*id as i64);
    cells[Int::Time] = Some(label.stamp.0 as i64);
    cells[Int::Ledger] = Some(label.ledger.0.into());
    cells[Int::Block] = Some(label.block as i64);
    cells[Int::Market] = label.market.map(|it| it.0.into());
    cells[Blob::Kind] = Some(text(KINDS[usize::from(label.kind)]));
    match owner(label.subject) {
        Some((Key(account), _)) => cells[Blob::Account] = Some(account.to_vec().into()),
        None => cells[Blob::Subject] = Some(encode(&label.subject).into()),
    }
    let links = [links.previous, links.previous_of_kind, links.milestone];
    guess.links(*id, label, |number, guessed| {
        // A link is stored as a distance, which is small. No entry links to itself, so 0 is none.
        let link = links[number];
        let distance = if link == 0 { 0 } else { id.wrapping_sub(link) };
        cells[LINKS[number]] = (link != guessed).then_some(distance as i64);
        link
    });
    shift(label, body, cells, Direction::ToColumns)
}

fn list_name(subject: Subject) -> &'static str {
    match subject {
        Subject::Account(_) => "account",
        Subject::Orders(_) => "orders",
        Subject::StrayFills(_) => "stray_fills",
        Subject::Lien(_) => "receipts",
        Subject::Liquidations => "liquidations",
        Subject::Funding(_) => "funding",
        _ => "other",
    }
}

impl Group {
    /// `None` if a row lacks a cell that its section must have.
    pub(super) fn new(section: Section, columns: Columns, rows: usize) -> Option<Self> {
        let (mut guess, mut entries) = (Guess::default(), vec![]);
        let place = |row| {
            let number = |column| columns.int(column, row).map(|it| it as u64);
            let at = || Some((number(Int::Block)?, Stamp(number(Int::Time)?)));
            Some(match section {
                Section::Accounts | Section::Shared => {
                    let (id, label) = (number(Int::Id)?, label_of(&columns, row, at()?)?);
                    let links =
                        guess.links(id, &label, |link, guessed| match number(LINKS[link]) {
                            None => guessed,
                            Some(0) => 0,
                            Some(distance) => id.wrapping_sub(distance),
                        });
                    entries.push((label, links));
                    Place::entry(label.subject, id)
                }
                Section::Proofs => Place::proof(number(Int::Proof)?),
                Section::Fees => Place::point(Series::Fees, at()?),
                Section::Marks => Place::point(Series::Marks, at()?),
                Section::Names => Place::name(number(Int::Digest)?, number(Int::Id)?),
            })
        };
        let places = (0..rows).map(place).collect::<Option<_>>()?;
        Some(Self { places, entries, columns })
    }

    pub fn item(&self, row: usize) -> Item {
        let Place { section, id, .. } = self.places[row];
        let number = |column| self.columns.int(column, row).unwrap_or_default() as u64;
        let body = self.columns.blob(Blob::Body, row).unwrap_or_default();
        let point = |series| Item::Point {
            series,
            at: (id, Stamp(number(Int::Time))),
            body: body.to_vec(),
        };
        match section {
            Section::Accounts | Section::Shared => {
                let (label, links) = self.entries[row];
                let body = shift(&label, body, &mut self.columns.cells(row), Direction::ToBody);
                Item::Entry(Row { id, label, links, body })
            }
            Section::Proofs => Item::Proof { id, body: body.to_vec() },
            Section::Fees => point(Series::Fees),
            Section::Marks => point(Series::Marks),
            Section::Names => Item::Name { digest: number(Int::Digest), id },
        }
    }
}

fn label_of(columns: &Columns, row: usize, (block, stamp): (u64, Stamp)) -> Option<Label> {
    let account = || columns.blob(Blob::Account, row)?.try_into().ok().map(Key);
    let subject = match columns.blob(Blob::List, row)? {
        b"account" => Subject::Account(account()?),
        b"orders" => Subject::Orders(account()?),
        b"stray_fills" => Subject::StrayFills(account()?),
        _ => decode(columns.blob(Blob::Subject, row)?).ok()?,
    };
    let kind = columns.blob(Blob::Kind, row)?;
    let kind = KINDS.iter().position(|it| it.as_bytes() == kind)? as u8;
    let ledger = LedgerId(columns.int(Int::Ledger, row)? as u16);
    let market = columns.int(Int::Market, row).map(|it| MarketId(it as u16));
    Some(Label { subject, kind, ledger, block, stamp, market })
}
