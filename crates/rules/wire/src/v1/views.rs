//! Reads the views that a saved audit of version 1 holds. What they lack takes its default.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use crate::*;

/// Reads the named fields of a struct, in order.
macro_rules! read {
    ($reader:ident => $name:ident: $($field:ident),+) => {{
        let mut value = $name::default();
        $(value.$field = BorshDeserialize::deserialize_reader($reader)?;)+
        value
    }};
}

pub fn read_view(reader: &mut impl Read) -> io::Result<View> {
    Ok(match u8::deserialize_reader(reader)? {
        3 => View::Holdings(read!(reader => Holdings: balances, liens)),
        4 => View::Supply(read_list(reader, Supply::deserialize_reader)?),
        5 => View::Account(Box::new(
            read!(reader => Account: margin, positions, claims, seizures, orders, agents, cancel_at),
        )),
        10 => {
            let risk = read!(reader => Risk: accounts, positions, open_orders, in_breach, breaches,
                seizures, late_seizures, fund_balance, fund_value, deficit);
            let assets = read_list(reader, |reader| {
                Ok(
                    read!(reader => AssetRisk: asset, claimed, credit, pool, seizures_in_flight, expiries),
                )
            })?;
            View::Risk(Box::new(Risk { assets, ..risk }))
        }
        other => return Err(io::Error::other(format!("no audit saved a view of kind {other}"))),
    })
}

fn read_list<R: Read, T>(reader: &mut R, read: fn(&mut R) -> io::Result<T>) -> io::Result<Vec<T>> {
    (0..u32::deserialize_reader(reader)?).map(|_| read(reader)).collect()
}
