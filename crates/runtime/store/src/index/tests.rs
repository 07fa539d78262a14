use std::sync::Arc;

use rand::{RngExt, SeedableRng};

use super::*;
use crate::Options;
use crate::segment::Segment;

fn segments<const N: usize>() -> [Arc<Segment>; N] {
    let path = tempfile::tempdir().unwrap();
    let folder = host::Host::real().disk.folder(path.path()).unwrap();
    std::array::from_fn(|number| {
        folder.create("blank").unwrap();
        Arc::new(Segment::create(&*folder, "blank", number as u64, Default::default()).unwrap())
    })
}

#[test]
fn an_hour_of_small_blocks_takes_under_five_megabytes() {
    let ([segment], mut index) = (segments(), Index::default());
    for number in 0..60 * 3_600 {
        let payload = Bytes::from(vec![0; 150]);
        let place = Place::of(&payload, &segment, 200 * number);
        let ticket = index.push(LogId { term: 1, index: number }, payload);
        index.written(number, ticket, place);
        index.evict(Options::default().cache_bytes);
    }
    let payloads: usize = index.cached.iter().map(|it| it.payload.len()).sum();
    let bytes =
        payloads + index.cached.capacity() * size_of::<Cached>() + index.places.heap_bytes();
    assert!(bytes < 5_000_000, "{bytes} bytes");
    assert_eq!(index.bytes_from(0), 150 * 60 * 3_600);
}

#[test]
fn readers_find_the_same_entries_in_and_out_of_the_cache() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (segments, mut index) = (segments::<4>(), Index::default());
    let (mut model, mut next) = (VecDeque::<(LogId, Place)>::new(), LogId { term: 1, index: 7 });
    let describe = |it: &Place| (it.segment.number, it.offset, it.length, it.checksum);
    for step in 0..20_000_u64 {
        match random.random_range(0..2_000) {
            0 => next.term += 1,
            1 => next.index -= random.random_range(0..=model.len().min(1_500) as u64),
            2 => {
                let through = next.index.saturating_sub(random.random_range(0..5_000));
                index.purge(through);
                model.retain(|(id, _)| id.index > through);
            }
            _ => {}
        }
        let payload = Bytes::from(vec![step as u8; random.random_range(0..40)]);
        // Some offsets are over 32 bits apart.
        let offset = 100 * step + ((step / 3_000) << 32);
        let place = Place::of(&payload, &segments[step as usize / 5_000], offset);
        let ticket = index.push(next, payload);
        index.written(next.index, ticket, place.clone());
        index.evict(500);
        while model.pop_back_if(|(id, _)| id.index >= next.index).is_some() {}
        model.push_back((next, place));
        assert_eq!(index.last(), Some(next));
        next.index += 1;

        if step % 50 == 0 {
            let from = next.index.saturating_sub(random.random_range(0..3_000));
            let expected = Vec::from_iter(model.iter().filter(|(id, _)| id.index >= from));
            let bytes: u64 = expected.iter().map(|(_, place)| u64::from(place.length)).sum();
            let found = index.sources(from..u64::MAX, u64::MAX);
            assert_eq!((index.bytes_from(from), found.len()), (bytes, expected.len()));
            for ((id, source), (expected_id, place)) in found.iter().zip(expected) {
                assert_eq!((id, index.id_at(id.index)), (expected_id, Some(*expected_id)));
                let found = match source {
                    Source::Disk(found) => found,
                    Source::Memory(payload) => &Place::of(payload, &place.segment, place.offset),
                };
                assert_eq!(describe(found), describe(place));
            }
        }
    }
}
