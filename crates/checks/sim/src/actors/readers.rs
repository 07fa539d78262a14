//! Follows the venue's feeds twice: as a trader's program does, and as a gateway does.

use audit::{Observation, Reading};
use client::{Client, FeedItem};
use host::Host;
use wire::stream::Response;
use wire::{LedgerId, MarketId, Topic};

use super::Stage;
use crate::feeds::Reader;
use crate::logbook::Logbook;

/// The first few traders' accounts are followed.
const ACCOUNTS: usize = 3;

pub(crate) async fn readers(host: Host, Stage { deployment, logbook, .. }: Stage) {
    let (market, client) = (MarketId(0), Client::new(host, deployment));
    let account =
        |it| Topic::Account { account: fixtures::key("trader", LedgerId::VENUE, it).public() };
    let shared = [Topic::Book { market }, Topic::Trades { market }, Topic::Prices, Topic::Links];
    let topics = Vec::from_iter((0..ACCOUNTS).map(account).chain(shared));
    let (mut feeds, mut multiplexer) = (client.venue().feeds(), client.venue().multiplexer());
    for (tag, topic) in (0..).zip(&topics) {
        feeds.add(tag, *topic);
        multiplexer.add(tag, *topic, None, ());
    }
    loop {
        let (reader, tag, item) = tokio::select! {
            (tag, item) = feeds.next() => ("client", tag, item),
            (tag, (), item) = multiplexer.next() => ("gateway", tag, item.map(|it| decoded(&it.response))),
        };
        match item {
            Ok(item) => note(&logbook, (topics[tag as usize], reader), item),
            Err(error) => {
                return logbook.fail(format_args!("a {reader}'s feed has ended: {error}"));
            }
        }
    }
}

fn decoded(response: &[u8]) -> FeedItem {
    match Response::read(response) {
        Ok(Response::Snapshot { sequence, at, view }) => FeedItem::Snapshot { sequence, at, view },
        Ok(Response::Update { sequence, at, events }) => FeedItem::Update { sequence, at, events },
        other => panic!("{other:?} is no snapshot or update"),
    }
}

fn note(logbook: &Logbook, reader: Reader, item: FeedItem) {
    match item {
        FeedItem::Update { at, events, .. } => {
            logbook.count("feeds' updates");
            logbook.feeds().note_item(reader, at, Some(&events));
        }
        FeedItem::Snapshot { at, view, .. } => {
            logbook.count("feeds' snapshots");
            logbook.feeds().note_item(reader, at, None);
            if !logbook.feeds().may_be_undone {
                let (ledger, query) = (LedgerId::VENUE, reader.0.snapshot(LedgerId::VENUE));
                let reading = Reading { ledger, query, asked: None, at, view };
                logbook.observe(Observation::Read(Box::new(reading)));
            }
        }
    }
}
