//! Fuzz targets for segments. No entry may come back changed, and damage to a file or to its row of
//! the catalog must fail a checksum before anything parses it.

use std::path::Path;
use std::sync::LazyLock;

use borsh::BorshDeserialize;
use tempfile::NamedTempFile;
use wire::*;

use super::Segment;
use super::columns::{Columns, file_writer, write};
use super::file::{FileWriter, scan};
use super::group::{Group, KINDS, cells_of};
use super::item::Item;
use super::series::Series;
use crate::entry::Subject;
use crate::row::{Label, Links, Row};
use crate::{OrderReport, OrderStatus};

/// Any items, of one section, come back from a row group as they went in.
pub fn round_trip(mut bytes: &[u8]) {
    let mut items = Vec::from_iter(std::iter::from_fn(|| Item::deserialize(&mut bytes).ok()));
    items.retain(can_be_filed);
    let Some(section) = items.first().map(|it| it.place().section) else { return };
    items.retain(|item| item.place().section == section);
    let mut file = file_writer(vec![]).expect("memory can be written");
    let start = file.bytes_written();
    let chunks = write(&mut file, &cells_of(&items)).expect("memory can be written");
    let group = file.into_inner().expect("memory can be written").split_off(start);
    let columns = Columns::read(group.into(), &chunks, items.len()).expect("it was just written");
    let group = Group::new(section, columns, items.len()).expect("it has every cell");
    for (row, item) in items.iter().enumerate() {
        assert!(group.places[row] == item.place());
        assert_eq!(encode(&group.item(row)), encode(item));
    }
}

fn can_be_filed(item: &Item) -> bool {
    let Item::Entry(Row { id, label, links, .. }) = item else { return true };
    let links = [links.previous, links.previous_of_kind, links.milestone];
    usize::from(label.kind) < KINDS.len() && links.iter().all(|link| link < id)
}

pub fn examples() -> Vec<Vec<u8>> {
    let (account, market, asset, amount) = (Key([1; 32]), MarketId(3), AssetId(1), Amount(5));
    let (size, price, cash, expiry) = (Size(-2), Price(7), Usd(-9), Height(99));
    let (id, client_id) = (LienId { ledger: LedgerId(1), serial: 8 }, Some(ClientOrderId([2; 16])));
    let fill = Fill {
        market,
        kind: FillKind::Order,
        trade: Some(TradeId(4)),
        order: Some(OrderId(5)),
        client_id,
        maker: true,
        size,
        price,
        notional: cash,
        fee: cash,
        realised: cash,
        position: size,
        cash,
    };
    let [locked, remaining, seized, dropped] = [6, 3, 2, 1].map(Amount);
    let lien =
        Lien { id, owner: account, asset, expiry, end: None, locked, remaining, seized, dropped };
    let claim = Claim { lien: id, asset, amount, expiry, stage: Stage::Pending, credit: cash };
    let events = [
        Event::Fill { account, fill },
        Event::Cash { account, reason: CashReason::Funding { market }, change: cash, cash },
        Event::Lien { lien, change: LienChange::Locked, amount },
        Event::Claim { account, claim, change: ClaimChange::Locked, amount },
    ];
    let mut order = OrderReport::of_stray(&fill, 6, Stamp(60));
    order.status = OrderStatus::Filled;
    let entry = |subject, body| {
        let (ledger, stamp, market) = (LedgerId::VENUE, Stamp(70), Some(market));
        let label = Label { subject, kind: 0, ledger, block: 7, stamp, market };
        let links = Links { previous: 8, previous_of_kind: 6, milestone: 0 };
        encode(&Item::Entry(Row { id: 9, label, links, body }))
    };
    let lock = Message::Locked { lien: id, owner: account, asset, added: amount, expiry };
    vec![
        events.iter().flat_map(|it| entry(Subject::Account(account), encode(it))).collect(),
        entry(Subject::Orders(account), encode(&order)),
        entry(Subject::Lien(id), encode(&(1u64, 2u64, lock))),
        encode(&Item::Proof { id: 1, body: vec![1; 40] }),
        encode(&Item::Point { series: Series::Marks, at: (7, Stamp(70)), body: vec![] }),
        encode(&Item::Name { digest: u64::MAX, id: 9 }),
    ]
}

/// A sound segment: its row of the catalog, its file, and its items end to end.
static SOUND: LazyLock<(Segment, Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let all = examples().concat();
    let mut rest = &all[..];
    let mut items = Vec::from_iter(std::iter::from_fn(|| Item::deserialize(&mut rest).ok()));
    items.sort_by_key(Item::place);
    let seal = || {
        let (file, mut segment) = (NamedTempFile::new()?, Segment::default());
        let mut writer = FileWriter::create(file.path())?;
        items.iter().try_for_each(|item| writer.add(item.clone(), 0))?;
        writer.finish(&mut segment)?;
        std::fs::read(file).map(|bytes| (segment, bytes))
    };
    let (segment, bytes) = seal().expect("a temporary file can be written");
    (segment, bytes, items.iter().flat_map(encode).collect())
});

/// Reads `bytes` as the catalog's row for a sound file, or else as the file of a sound row.
pub fn read_file(bytes: &[u8]) {
    let (sound_row, sound_file, items) = &*SOUND;
    let (row, contents) = match decode::<Segment>(bytes) {
        Ok(row) => (row, &sound_file[..]),
        Err(_) => (sound_row.clone(), bytes),
    };
    assert_eq!(row.path("folder".as_ref()).parent(), Some(Path::new("folder")));
    let file = NamedTempFile::new().expect("a temporary file can be made");
    std::fs::write(&file, contents).expect("a temporary file can be written");
    let mut read = Vec::new();
    let keep = |group: &Group| {
        read.extend((0..group.places.len()).flat_map(|row| encode(&group.item(row))));
        Ok(())
    };
    match scan(&row, file.path(), |_| true, keep) {
        Ok(()) => assert!(read == *items, "damage went unnoticed"),
        Err(_) => {
            assert!(items.starts_with(&read) && (row != *sound_row || contents != sound_file))
        }
    }
}

pub fn file_examples() -> Vec<Vec<u8>> {
    vec![encode(&SOUND.0), SOUND.1.clone()]
}
