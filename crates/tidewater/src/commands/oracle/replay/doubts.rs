//! Files whose every row can be read, but which may mean something else.

use csv::StringRecord;
use wire::Price;

use super::cells::may_be_compact_hour;
use super::layout::{Layout, NO_COLUMN};

#[derive(Default)]
pub struct Doubts {
    /// Whether some time cannot be a date and an hour, such as `2025013123`.
    has_plain_time: bool,
    /// Whether some bar can only have its close last, and whether some may as well have its low last.
    has_plain_bar: bool,
    has_ambiguous_bar: bool,
    /// The length of the last row's last cell if that is a price, and of the longest above it.
    last_price_len: usize,
    longest_price_len: usize,
}

impl Doubts {
    pub fn note(&mut self, layout: &Layout, record: &StringRecord) {
        self.has_plain_time =
            self.has_plain_time || !may_be_compact_hour(&layout.time_text(record));
        if let Some([first, second, third, fourth]) = layout.bar(record) {
            self.has_plain_bar |= first != fourth || second != third;
            self.has_ambiguous_bar |= second != fourth;
        }
        let last = layout.prices.iter().find(|it| it.0 + 1 == record.len());
        self.longest_price_len = self.longest_price_len.max(self.last_price_len);
        self.last_price_len = last.map_or(0, |it| record[it.0].len());
    }

    /// Takes the whole `text`, and the `prices` that were read from it, `width` to a row.
    pub fn require_none(&self, text: &str, prices: &[Price], width: usize) -> Result<(), String> {
        if !self.has_plain_time {
            return Err("its times may be Unix seconds or dates with an hour; write them like \
                        2025-10-10 20:00"
                .to_owned());
        }
        if self.has_ambiguous_bar && !self.has_plain_bar {
            return Err(format!("{NO_COLUMN}, since the close may be the second or the fourth"));
        }
        // Many programs end no last line, so that alone is no fault.
        let mut column = prices.iter().rev().step_by(width);
        let is_like_the_rest = self.last_price_len >= self.longest_price_len
            && (column.next().zip(column.find(|it| **it > Price::ZERO)))
                .is_some_and(|(last, above)| last.0 > above.0 / 2);
        if self.last_price_len > 0 && text.ends_with(char::is_numeric) && !is_like_the_rest {
            return Err("it may be cut off in its last price; if not, end its last line".to_owned());
        }
        Ok(())
    }
}
