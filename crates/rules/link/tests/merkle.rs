//! The Merkle code against published cases, an independent library and a naive tree.

use base64::Engine;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tidewater_link::{Lane, Tree, leaf_hash};
use wire::{Frontier, Hash, Payload, ProofFault, TreeHead};

fn message(position: u64) -> Payload {
    Payload(position.to_string().into())
}

fn lane_of(size: u64) -> Lane {
    Lane::resume(Tree::default(), (0..size).map(message))
}

fn head_at(lane: &Lane, size: u64) -> TreeHead {
    lane.tree_at(size).unwrap().head()
}

fn leaves(messages: &[Payload]) -> impl ExactSizeIterator<Item = Hash> {
    messages.iter().map(|message| leaf_hash(&message.0))
}

/// RFC 6962's recursive definition.
fn naive_root(messages: &[Payload]) -> Hash {
    match messages {
        [] => Hash::of(&[]),
        [only] => Hash::of(&[&[0], &only.0]),
        _ => {
            let (left, right) = messages.split_at(messages.len().next_power_of_two() / 2);
            Hash::of(&[&[1], &naive_root(left).0, &naive_root(right).0])
        }
    }
}

#[test]
fn roots_agree_with_ct_merkle_and_a_naive_tree() {
    let lane = lane_of(300);
    let mut theirs = ct_merkle::mem_backed_tree::MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
    for size in 0..=300 {
        let messages: Vec<_> = (0..size).map(message).collect();
        assert_eq!(head_at(&lane, size).root, naive_root(&messages));
        assert_eq!(head_at(&lane, size).root.0[..], theirs.root().as_bytes()[..]);
        theirs.push(message(size).0.to_vec());
    }
}

#[test]
fn every_run_of_a_pruned_lane_leads_to_every_later_root() {
    let whole = lane_of(24);
    for pruned in 0..24 {
        let mut lane = whole.clone();
        lane.prune(pruned);
        for (start, size) in
            (pruned..24).flat_map(|start| (start + 1..=24).map(move |size| (start, size)))
        {
            for count in 1..=size - start {
                let run = lane.run(0, start, size, count as usize);
                let before = lane.tree_at(start).unwrap();
                let after =
                    before.extended(leaves(&run.messages), &run.boundary, &head_at(&whole, size));
                assert_eq!(after.ok(), whole.tree_at(start + count));
            }
        }
    }
}

#[test]
fn a_lane_reads_back_whole_after_random_pushes_and_prunes() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (whole, mut lane) = (lane_of(20_000), Lane::default());
    while lane.size() < 19_000 {
        for _ in 0..random.random_range(0..700) {
            lane.push(message(lane.size()));
        }
        lane.prune(random.random_range(0..=lane.size()));
        lane = wire::decode(&wire::encode(&lane)).unwrap();
        let size = random.random_range(lane.pruned()..=lane.size());
        assert_eq!(lane.tree_at(size), whole.tree_at(size));
        assert_eq!(lane.run(0, 0, size, 100), whole.run(0, lane.pruned(), size, 100));
    }
}

#[test]
fn an_inner_node_cannot_pass_for_a_leaf() {
    let lane = lane_of(2);
    let children = [leaf_hash(&message(0).0).0, leaf_hash(&message(1).0).0].concat();
    let head = TreeHead { size: 1, root: lane.head().root };
    for forged in [children.clone(), [&[1], &children[..]].concat()] {
        let verdict = Tree::default().extended([leaf_hash(&forged)].into_iter(), &[], &head);
        assert_eq!(verdict, Err(ProofFault::WrongRoot));
    }
}

#[test]
fn a_leaf_past_the_size_is_refused_though_the_true_root_is_offered() {
    let lane = lane_of(1);
    let (tree, head) = (lane.tree_at(1).unwrap(), lane.head());
    let verdict = tree.extended(leaves(&[message(9)]), &[head.root], &head);
    assert_eq!(verdict, Err(ProofFault::Misshapen));
}

fn hash(text: &Value) -> Option<Hash> {
    let bytes = base64::engine::general_purpose::STANDARD.decode(text.as_str()?).ok()?;
    Some(Hash(bytes.try_into().ok()?))
}

fn path(case: &Value) -> Option<Vec<Hash>> {
    case["proof"].as_array().into_iter().flatten().map(hash).collect()
}

/// Splits an RFC 6962 audit path, which starts at the subtree `index` of `level`, into the hashes
/// on its left (largest first) and those on its right.
fn split(path: &[Hash], index: u64, level: u32, size: u64) -> Option<(Vec<Hash>, Vec<Hash>)> {
    let (mut left, mut right, mut path) = (vec![], vec![], path.iter());
    let (mut index, mut last) = (index >> level, size.checked_sub(1)? >> level);
    while last > 0 {
        match index & 1 {
            1 => left.insert(0, *path.next()?),
            _ if index < last => right.push(*path.next()?),
            _ => {}
        }
        (index, last) = (index >> 1, last >> 1);
    }
    right.extend(path);
    Some((left, right))
}

/// The published paths fold a ragged right edge into one hash. Ours name each perfect subtree in
/// it, which takes the same form whenever that edge is itself perfect, as in all the valid cases.
fn included(case: &Value) -> Option<()> {
    let (index, size) = (case["leafIdx"].as_u64()?, case["treeSize"].as_u64()?);
    let (roots, boundary) = split(&path(case)?, index, 0, size)?;
    let before = Tree::try_from(Frontier { size: index, roots }).ok()?;
    let head = TreeHead { size, root: hash(&case["root"])? };
    before.extended([hash(&case["leafHash"])?].into_iter(), &boundary, &head).ok().map(drop)
}

fn consistent(case: &Value) -> Option<()> {
    let old = TreeHead { size: case["size1"].as_u64()?, root: hash(&case["root1"])? };
    let new = TreeHead { size: case["size2"].as_u64()?, root: hash(&case["root2"])? };
    let mut path = path(case)?;
    if old.size == new.size {
        return (old.size > 0 && old == new && path.is_empty()).then_some(());
    }
    if old.size.is_power_of_two() {
        path.insert(0, old.root);
    }
    let (last, rest) = path.split_first()?;
    let (mut roots, boundary) =
        split(rest, old.size.checked_sub(1)?, old.size.trailing_zeros(), new.size)?;
    roots.push(*last);
    let before =
        Tree::try_from(Frontier { size: old.size, roots }).ok().filter(|it| it.head() == old)?;
    before.extended(std::iter::empty(), &boundary, &new).ok().map(drop)
}

#[test]
#[ignore = "needs ../shared/data/rfc6962-proofs.json"]
fn verdicts_agree_with_the_published_rfc_6962_cases() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../../shared/data/rfc6962-proofs.json");
    let text = std::fs::read_to_string(file).expect(file);
    let cases: Value = serde_json::from_str(&text).unwrap();
    let mut checked = 0;
    for (kind, verify) in [("inclusion", included as fn(&Value) -> _), ("consistency", consistent)]
    {
        for case in cases[kind].as_array().unwrap() {
            // This one expects success with 12-byte roots, which a 32-byte hash cannot hold.
            if !case["file"]
                .as_str()
                .unwrap()
                .ends_with("sizes-are-equal-one-and-proof-is-empty.json")
            {
                assert_eq!(verify(case).is_none(), case["wantErr"], "{}", case["file"]);
                checked += 1;
            }
        }
    }
    assert_eq!(checked, 195);
}
