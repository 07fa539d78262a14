//! Pins what replicas sign, and what receivers accept, to the vectors that are published with the docs.
//!
//! Set `TIDEWATER_WRITE_VECTORS` to write the file again. Its contents are part of the protocol.

use fixtures::{deployment, key, key_set};
use history::ProofFile;
use link::{CheckedProof, Excerpt, Lane, Link};
use serde_json::{Value, json};
use wire::stream::{Answer, Call, Request, Response};
use wire::*;

use crate::harness::{SALT, SALTMARSH, VENUE};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/proof-vectors.json");
const LIEN: LienId = LienId { ledger: SALTMARSH, serial: 42 };
const EPOCHS: [&str; 4] = ["link", "next", "repaired", "after the repair"];

fn hex(bytes: impl Into<Vec<u8>>) -> String {
    Payload(bytes.into().into()).to_string()
}

fn locked(units: u64) -> Message {
    let (owner, added) = (SecretKey::from_phrase("owner").public(), Amount::whole(units));
    Message::Locked { lien: LIEN, owner, asset: SALT, added, expiry: Height(864_000) }
}

fn messages() -> Vec<Message> {
    let (lien, asset, amount) = (LIEN, SALT, Amount(1_500_000));
    let (owner, seizure, height) =
        (SecretKey::from_phrase("owner").public(), SeizureId(7), Height(900));
    let seize_max = Some(Usd::whole(25));
    vec![
        locked(1_000),
        Message::ReleaseAsked { lien, owner, amount: None },
        Message::SeizureResult { seizure, executed: true },
        Message::PoolFunded { asset, amount },
        Message::Seize { seizure, lien, amount },
        Message::Drop { lien, amount },
        Message::Payout { payout: PayoutId(9), to: owner, asset, amount },
        Message::ReleaseRefused { lien, owner, refusal: Refusal::DeadlinePassed },
        Message::ReleaseRequested {
            lien,
            owner,
            amount: Some(amount),
            deadline: height,
            seize_max,
        },
        Message::StatedLien { lien, owner, asset, remaining: amount, expiry: height },
        Message::StatedTotals { totals: Totals { owner, asset, seized: amount, paid: Amount(1) } },
        Message::StatedPool { asset, amount },
        Message::StatementEnd { height },
        Message::CountSeizures,
        Message::CountPayouts,
        Message::LowerMinimum { asset, amount },
        Message::Runs { version: 4 },
        Message::StatedTopUps { lien, added: amount, epoch: 3 },
        Message::SeizuresExecuted { seizures: vec![seizure, SeizureId(9)] },
        Message::MoveRequested { lien, owner, amount: Some(amount), deadline: height, seize_max },
        Message::MoveAnswered { lien, deadline: height, granted: true },
        Message::Overtime { overtime: Overtime { from: height, heights: 864_000 } },
        Message::Reserve { asset, backed: Rate(995_000) },
    ]
}

/// Saltmarsh, as the source of one lane to the venue.
struct Source(Lane);

impl Source {
    /// Seven locks, and then enough short messages for a run that stops before the end.
    fn new() -> Self {
        let filler = std::iter::repeat_n(Message::CountSeizures, 1_030);
        let all = (1..=7).map(locked).chain(filler).map(|it| Payload::of(&it));
        Self(Lane::resume(Default::default(), all))
    }

    /// The checkpoint of the block that ended with `size` messages sent.
    fn checkpoint(&self, epoch: u32, size: u64) -> Checkpoint {
        Checkpoint {
            version: Version::V2,
            deployment: deployment(1).id,
            source: SALTMARSH,
            destination: VENUE,
            epoch,
            next_keys: None,
            block: 100 + size,
            height: Height(50 + size),
            term: 3,
            stamp: Stamp(1_800_000_000_000_000 + size),
            lanes: vec![self.0.tree_at(size).unwrap().head()],
            cursors: vec![Lane::default().head(); 2],
            echo: Some(Echo { term: 2, stamp: Stamp(1_799_999_999_990_000) }),
            lane_epoch: 0,
            frozen: false,
        }
    }

    fn proof(&self, checkpoint: Checkpoint, start: u64, count: usize) -> Proof {
        let run = self.0.run(URGENT_LANE, start, checkpoint.lanes[0].size, count);
        let attest = |seat: u8| {
            let key = key(EPOCHS[checkpoint.epoch as usize], SALTMARSH, seat.into());
            link::attest(&checkpoint, ReplicaId(seat), &key)
        };
        let attestations = [0, 2, 3].map(attest).into();
        Proof { certificate: Certificate { checkpoint, attestations }, run }
    }

    fn handover(&self, version: Version) -> Proof {
        let next_keys = Some(key_set(EPOCHS[1], SALTMARSH));
        self.proof(Checkpoint { version, next_keys, ..self.checkpoint(0, 5) }, 0, 0)
    }
}

fn changed<T: Clone>(value: &T, change: impl FnOnce(&mut T)) -> T {
    let mut value = value.clone();
    change(&mut value);
    value
}

/// Each proof, in the order of delivery, with the verdict that it must get.
fn proofs(source: &Source) -> Vec<(&'static str, Proof, &'static str)> {
    let run = |epoch, start, size| source.proof(source.checkpoint(epoch, size), start, 4_096);
    let signed =
        |change: fn(&mut Checkpoint)| source.proof(changed(&source.checkpoint(0, 3), change), 0, 3);
    let (first, long) = (run(0, 0, 3), source.proof(source.checkpoint(1, 1_037), 7, 1_024));
    let spoiled = |change: fn(&mut Vec<Attestation>)| {
        changed(&first, |it| change(&mut it.certificate.attestations))
    };
    let frozen = changed(&source.checkpoint(1, 1_037), |it| it.frozen = true);
    vec![
        ("another deployment", signed(|it| it.deployment.0[0] ^= 1), "misaddressed"),
        ("another destination", signed(|it| it.destination = LedgerId(2)), "misaddressed"),
        ("a checkpoint of version 1", signed(|it| it.version = Version::V1), "old_version"),
        ("keys not yet handed over", run(1, 0, 7), "wrong_epoch"),
        ("two signatures", spoiled(|it| it.truncate(2)), "no_quorum"),
        ("one signer twice", spoiled(|it| it[1] = it[0]), "no_quorum"),
        ("signers out of order", spoiled(|it| it.swap(0, 1)), "no_quorum"),
        ("a bad signature", spoiled(|it| it[2].signature.0[0] ^= 1), "no_quorum"),
        (
            "a changed checkpoint",
            changed(&first, |it| it.certificate.checkpoint.height.0 += 1),
            "no_quorum",
        ),
        (
            "a changed message",
            changed(&first, |it| it.run.messages[1] = Payload::of(&locked(9))),
            "wrong_root",
        ),
        (
            "a needless boundary",
            changed(&first, |it| it.run.boundary.push(Hash([0; 32]))),
            "misshapen",
        ),
        ("a short run that stops early", source.proof(source.checkpoint(0, 3), 0, 2), "short_run"),
        ("a run past the cursor", run(0, 3, 5), "gap"),
        ("the first three messages", first.clone(), "new"),
        ("the same again", first, "duplicate"),
        ("a run that overlaps them", run(0, 2, 5), "new"),
        ("a handover", source.handover(Version::V2), "new"),
        ("retired keys", run(0, 5, 7), "wrong_epoch"),
        ("the new keys", run(1, 5, 7), "new"),
        ("a changed boundary", changed(&long, |it| it.run.boundary[0].0[0] ^= 1), "wrong_root"),
        ("a long run with a boundary", long, "new"),
        ("the rest", run(1, 1_031, 1_037), "new"),
        ("a freeze", source.proof(frozen, 0, 0), "new"),
        ("any proof after it", run(1, 1_031, 1_037), "frozen"),
    ]
}

/// Gives the proofs to a real venue's end of the link.
fn delivered(proofs: Vec<(&str, Proof, &str)>) -> Vec<Value> {
    let mut link = Link::new(&deployment(1), VENUE, SALTMARSH);
    let deliver = |(name, proof, expected): (&str, Proof, &str)| {
        let admitted =
            link.admit(&mut link.inbox().clone(), CheckedProof::unchecked(proof.clone()));
        let verdict: &str = match admitted {
            Ok(Some(new)) => {
                link.receive(&new, &BlockInfo::default(), Version::V2).map(|_| "new").unwrap()
            }
            Ok(None) => "duplicate",
            Err(fault) => fault.into(),
        };
        assert_eq!(verdict, expected, "{name}");
        json!({
            "name": name, "verdict": verdict, "cursor": link.inbox().cursor(URGENT_LANE),
            "signing_bytes": hex(proof.certificate.checkpoint.signing_bytes()),
            "bytes": hex(encode(&proof)), "proof": proof,
        })
    };
    proofs.into_iter().map(deliver).collect()
}

/// A command of Saltmarsh's, signed by three of the keys called `operators`.
fn operated(operators: &str, action: Action) -> Signed {
    let [first, second, third] = [0, 2, 4].map(|seat| key(operators, SALTMARSH, seat));
    let command = Command {
        deployment: deployment(1).id,
        ledger: SALTMARSH,
        signer: first.public(),
        request: RequestId([7; 16]),
        deadline: Stamp(1_800_000_000_000_000),
        action,
    };
    command.sign(&first).cosign(&second).cosign(&third)
}

/// Saltmarsh changes its operators, they repair the link in epoch 2, and its keys are rotated.
fn after_a_repair(source: &Source, peer: LedgerId) -> ProofFile {
    let checkpoint = |epoch, size| Checkpoint { lane_epoch: 2, ..source.checkpoint(epoch, size) };
    let next_keys = Some(key_set(EPOCHS[3], SALTMARSH));
    let handover = source.proof(Checkpoint { next_keys, ..checkpoint(2, 5) }, 0, 0).certificate;
    let excerpt = Excerpt::cut(&source.proof(checkpoint(3, 7), 0, 7), &Frontier::default(), 6);
    let [own_keys, peer_keys] = [SALTMARSH, VENUE].map(|ledger| key_set(EPOCHS[2], ledger));
    let repair = Repair { peer, epoch: 2, own_keys, peer_keys, cash_max: Usd::whole(9) };
    let operation = Operation::RepairLink { repair: repair.into() }.into();
    let (basis, restored) = (Some(Hash([3; 32])), Some(Stamp(5)));
    let change = Operation::SetOperators { operators: key_set("successor", SALTMARSH) };
    let repair = vec![
        operated("operator", Action::Operate { operation: change.into() }),
        operated("successor", Action::Propose { operation, basis, restored }),
    ];
    ProofFile { repair, ..ProofFile::new(excerpt.unwrap(), vec![handover]).unwrap() }
}

fn receipts(source: &Source) -> Vec<Value> {
    let receipt = |checkpoint: Checkpoint, position, version| {
        let excerpt = Excerpt::cut(&source.proof(checkpoint, 0, 7), &Frontier::default(), position);
        ProofFile::new(excerpt.unwrap(), vec![source.handover(version).certificate]).unwrap()
    };
    let (early, late) = (source.checkpoint(0, 3), source.checkpoint(1, 7));
    let good = receipt(late.clone(), 3, Version::V2);
    let spoiled = |change: fn(&mut ProofFile)| changed(&good, change);
    let elsewhere = changed(&early, |it| it.destination = SALTMARSH);
    let forged = |it: &mut ProofFile| {
        (it.message, it.excerpt.message) = (locked(9), Payload::of(&locked(9)))
    };
    let first_version =
        receipt(Checkpoint { version: Version::V1, ..early.clone() }, 1, Version::V1);
    let frozen = changed(&early, |it| it.frozen = true);
    let repaired = after_a_repair(source, VENUE);
    let all = [
        ("the first message", receipt(early.clone(), 0, Version::V2), true),
        ("the last message", receipt(early.clone(), 2, Version::V2), true),
        ("version 1", first_version.clone(), true),
        ("after a handover", good.clone(), true),
        ("after a handover of version 1", receipt(late, 4, Version::V1), true),
        ("no handover", spoiled(|it| it.handovers.clear()), false),
        (
            "an unsigned handover",
            spoiled(|it| it.handovers[0].attestations[0].signature.0[0] ^= 1),
            false,
        ),
        ("another readable message", spoiled(|it| it.message = locked(9)), false),
        ("another message", spoiled(forged), false),
        ("another position", spoiled(|it| it.excerpt.before.size = 5), false),
        ("a hash too few", spoiled(|it| _ = it.excerpt.boundary.pop()), false),
        ("two signatures", spoiled(|it| it.excerpt.certificate.attestations.truncate(2)), false),
        ("a lock that is not for the venue", receipt(elsewhere, 0, Version::V2), false),
        ("after a repair", repaired.clone(), true),
        ("no repair", changed(&repaired, |it| it.repair.clear()), false),
        ("a repair by unknown operators", changed(&repaired, |it| _ = it.repair.remove(0)), false),
        (
            "a repair by two operators",
            changed(&repaired, |it| _ = it.repair[1].cosignatures.pop()),
            false,
        ),
        ("a changed repair", changed(&repaired, |it| it.repair[1].command.deadline.0 += 1), false),
        ("another link's repair", after_a_repair(source, LedgerId(2)), false),
        ("a frozen link", receipt(frozen, 0, Version::V2), false),
        ("a needless handover", spoiled(|it| it.handovers.push(it.handovers[0].clone())), false),
        (
            "a lane epoch that version 1 does not sign",
            changed(&first_version, |it| it.excerpt.certificate.checkpoint.lane_epoch = 1),
            false,
        ),
    ];
    let with_field_in = |path: &str| {
        let add = |it: &mut Value| it.pointer_mut(path).unwrap()["amount"] = json!("9999");
        (format!("an unsigned field in {path}"), changed(&json!(good), add), false)
    };
    let paths = ["/message", "/excerpt/certificate/checkpoint", "/handovers/0"];
    let check = |(name, receipt, valid): (String, Value, bool)| {
        let file = api::parse_exactly::<ProofFile>(receipt.to_string().as_bytes());
        assert_eq!(file.and_then(|it| it.verify(&deployment(1), None)).is_ok(), valid, "{name}");
        json!({ "name": name, "valid": valid, "receipt": receipt })
    };
    let all = all.map(|(name, receipt, valid)| (name.to_owned(), json!(receipt), valid));
    all.into_iter().chain(paths.map(with_field_in)).map(check).collect()
}

fn frames(source: &Source) -> Vec<Value> {
    let (proof, cursor) =
        (source.proof(source.checkpoint(0, 1), 0, 1), Cursor { epoch: 0, applied: 1 });
    let call = |id, request| encode(&Call { id, request });
    let answer = |id, response| encode(&Answer { id, response });
    let hello = Request::Hello { version: 2, deployment: deployment(1).id, ledger: VENUE };
    let welcome =
        Response::Welcome { leader: Some(ReplicaId(4)), now: Stamp(1_800_000_000_000_000) };
    let all = [
        ("Hello", call(1, hello)),
        ("Welcome", answer(1, welcome)),
        ("Cursor, the call", call(2, Request::Cursor { source: SALTMARSH, lane: 0 })),
        ("Cursor, the answer", answer(2, Response::Cursor(cursor))),
        ("Proofs", call(3, Request::Proofs { destination: VENUE, lane: 0, from: cursor })),
        ("Proof", answer(3, Response::Proof(proof.clone()))),
        ("Unsubscribe", call(3, Request::Unsubscribe)),
        ("Deliver", call(4, Request::Deliver(proof))),
        ("Delivered", answer(4, Response::Delivered(Delivered { cursor, is_news: true }))),
        ("Refused, gap", answer(4, Response::Refused(ProofFault::Gap.into()))),
        ("Refused, overloaded", answer(4, Response::Refused(Refusal::Overloaded))),
        (
            "Refused, not_leader",
            answer(4, Response::Refused(Refusal::NotLeader { leader: Some(ReplicaId(4)) })),
        ),
    ];
    all.map(|(name, body)| json!({ "name": name, "bytes": hex(encode(&body)) })).into()
}

#[test]
fn every_published_vector_encodes_and_is_judged_as_written() {
    let (source, founded) = (Source::new(), deployment(1));
    let message = |(tag, message): (u8, Message)| {
        assert_eq!(encode(&message)[0], tag);
        json!({ "bytes": hex(encode(&message)), "message": message })
    };
    assert!(
        decode::<Message>(&[messages().len() as u8; 1])
            .is_err_and(|it| it.to_string().contains("variant"))
    );
    let ledgers = founded
        .ledgers
        .iter()
        .map(|it| json!({ "link_keys": it.link_keys, "operators": it.operators }));
    let assets = founded.assets.iter().map(|it| json!({ "id": it.id, "ledger": it.ledger }));
    let parts = [
        ("ledgers", ledgers.collect()),
        ("assets", assets.collect()),
        ("messages", (0..).zip(messages()).map(message).collect()),
        ("proofs", delivered(proofs(&source))),
        ("receipts", receipts(&source)),
        ("frames", frames(&source)),
    ];
    let part = |(name, items): (&str, Vec<Value>)| {
        format!(
            "\"{name}\": [\n{}\n]",
            Vec::from_iter(items.iter().map(Value::to_string)).join(",\n")
        )
    };
    let text = format!("{{\n\"id\": {},\n{}\n}}\n", json!(founded.id), parts.map(part).join(",\n"));
    if std::env::var_os("TIDEWATER_WRITE_VECTORS").is_some() {
        std::fs::write(FILE, &text).unwrap();
    }
    let published = std::fs::read_to_string(FILE).unwrap();
    text.lines().zip(published.lines()).for_each(|(made, published)| assert_eq!(made, published));
    assert_eq!(text.len(), published.len());
}
