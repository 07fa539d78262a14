//! What commands print: text for people, or one JSON value a line for programs.

use std::fmt::Display;
use std::io::Write;

use serde::Serialize;

use crate::failure::{Failure, Outcome};

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `data` as JSON, or else `text`.
    pub fn show(self, data: &impl Serialize, text: impl Display) -> Outcome {
        print(self.line(data, text)?)
    }

    pub fn line(self, data: &impl Serialize, text: impl Display) -> Outcome<String> {
        match self.json {
            true => Ok(serde_json::to_string(data).map_err(std::io::Error::from)?),
            false => Ok(text.to_string()),
        }
    }
}

/// Prints a line. A reader that has gone, as `head` does, is no error.
pub fn print(text: impl Display) -> Outcome {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => {
            Err(Failure::unknown("io", format_args!("the result could not be printed: {error}")))
        }
        _ => Ok(()),
    }
}

/// Prints a line to standard error. If that fails there is nowhere left to say so.
pub fn print_aside(text: impl Display) {
    _ = writeln!(std::io::stderr(), "{text}");
}

/// Aligned columns under `headings`.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(headings).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// A table's cell for a value that may be absent.
pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// The name that JSON gives a plain variant, such as `in_doubt`.
pub fn word(variant: &impl Serialize) -> String {
    serde_json::to_value(variant)
        .ok()
        .and_then(|it| it.as_str().map(Into::into))
        .unwrap_or_default()
}
