//! The fields that views have gained since their layouts were fixed.
//!
//! Such a field is marked `#[borsh(skip)]`, which keeps it out of the view's own layout, and is
//! listed here. The listed fields are sent after the rest of the response, unless they all have
//! their default values. Each has its default wherever a view is stored or exported.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Response;
use crate::*;

impl Extended for Response {
    fn added_fields(&mut self, visit: &mut dyn FnMut(&mut dyn Field)) {
        let (Response::View { view, .. } | Response::Snapshot { view, .. }) = self else { return };
        match view {
            View::Account(account) => added_to_account(account, visit),
            View::Preview(preview) => {
                added_to_account(&mut preview.before, visit);
                added_to_account(&mut preview.after, visit);
            }
            _ => {}
        }
    }
}

fn added_to_account(account: &mut Account, visit: &mut dyn FnMut(&mut dyn Field)) {
    visit(&mut account.held);
    visit(&mut account.order_options);
    visit(&mut account.groups);
    visit(&mut account.preferences);
}

pub(super) trait Extended: BorshSerialize + BorshDeserialize {
    /// Calls `visit` with each added field, at any depth, and always in the same order.
    fn added_fields(&mut self, visit: &mut dyn FnMut(&mut dyn Field));
}

pub(super) trait Field {
    fn is_default(&self) -> bool;
    fn write(&self, out: &mut Vec<u8>);
    fn read(&mut self, bytes: &mut &[u8]) -> io::Result<()>;
}

impl<T: BorshSerialize + BorshDeserialize + Default + PartialEq> Field for T {
    fn is_default(&self) -> bool {
        *self == T::default()
    }

    fn write(&self, out: &mut Vec<u8>) {
        append(self, out);
    }

    fn read(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        T::deserialize(bytes).map(|value| *self = value)
    }
}

pub(super) fn write(value: &mut impl Extended, out: &mut Vec<u8>) {
    append(value, out);
    if is_any_set(value) {
        value.added_fields(&mut |field| field.write(out));
    }
}

/// Reads a value that takes up the rest of `reader`.
pub(super) fn read<T: Extended>(reader: &mut impl io::Read) -> io::Result<T> {
    let (mut value, mut added) = (T::deserialize_reader(reader)?, vec![]);
    if reader.read_to_end(&mut added)? == 0 {
        return Ok(value);
    }
    let (mut rest, mut is_sound) = (&added[..], true);
    value.added_fields(&mut |field| is_sound = is_sound && field.read(&mut rest).is_ok());
    match is_sound && rest.is_empty() && is_any_set(&mut value) {
        true => Ok(value),
        false => Err(io::Error::other("the bytes after the response are not its added fields")),
    }
}

fn is_any_set(value: &mut impl Extended) -> bool {
    let mut is_set = false;
    value.added_fields(&mut |field| is_set |= !field.is_default());
    is_set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
    struct Row {
        #[borsh(skip)]
        new: u8,
        old: u8,
    }

    impl Extended for [Row; 2] {
        fn added_fields(&mut self, visit: &mut dyn FnMut(&mut dyn Field)) {
            self.iter_mut().for_each(|row| visit(&mut row.new));
        }
    }

    #[test]
    fn added_fields_follow_the_released_layout_unless_all_have_their_defaults() {
        for (new, bytes) in [(0, &[1, 2][..]), (9, &[1, 2, 0, 9])] {
            let (mut rows, mut out) = ([Row { new: 0, old: 1 }, Row { new, old: 2 }], vec![]);
            write(&mut rows, &mut out);
            assert_eq!(out, bytes);
            assert_eq!(read::<[Row; 2]>(&mut &*out).unwrap(), rows);
        }
    }

    #[test]
    fn no_other_bytes_may_follow() {
        for mut bytes in [&[1, 2, 9][..], &[1, 2, 0, 9, 9], &[1, 2, 0, 0]] {
            assert!(read::<[Row; 2]>(&mut bytes).is_err());
        }
    }
}
