//! Ledgers without replicas, for tests and benchmarks: real keys, proofs and blocks on a fake clock.

use std::sync::{Arc, Mutex};

use link::{Link, Unsigned};
use wire::*;

pub use crate::meddler::{Meddler, saved};
use crate::{CheckedBlock, Context, Ledger, Rules, TERMS_SKIPPED_BY_RESTORE};

/// The secret of `name`'s key number `index`, as in `key("operator", ledger, 2)`.
pub fn key(name: &str, ledger: LedgerId, index: usize) -> SecretKey {
    SecretKey::from_phrase(&format!("{name} {ledger} {index}"))
}

/// The five public keys that [`key`] gives for `name`.
pub fn key_set(name: &str, ledger: LedgerId) -> KeySet {
    KeySet(std::array::from_fn(|index| key(name, ledger, index).public()))
}

/// A deployment with one market and one asset for each collateral ledger: a stablecoin on the
/// first, and volatile ones on the rest. Its keys are named "link", "operator", "identity",
/// "reporter" and "issuer".
pub fn deployment(collateral_ledgers: u16) -> Deployment {
    let ledger = |id: LedgerId| {
        let replica = |(seat, identity)| {
            let address = |port: u16| format!("ledger{id}-{seat}:{port}");
            ReplicaInfo {
                identity,
                peer_address: address(1),
                client_address: address(2),
                metrics_address: address(3),
                generation: 0,
            }
        };
        LedgerInfo {
            name: format!("ledger{id}"),
            operators: key_set("operator", id),
            link_keys: key_set("link", id),
            replicas: key_set("identity", id).0.into_iter().enumerate().map(replica).collect(),
        }
    };
    let asset = |id: LedgerId| {
        let terms = if id.0 == 1 { Asset::stable } else { Asset::volatile };
        terms(AssetId(id.0 - 1), &format!("ASSET{id}"), id, key("issuer", id, 0).public())
    };
    Deployment {
        id: DeploymentId([7; 16]),
        drill: false,
        protocol: Protocol::default(),
        venue: VenueTerms {
            reporters: key_set("reporter", LedgerId::VENUE).0.to_vec(),
            ..VenueTerms::default()
        },
        ledgers: (0..=collateral_ledgers).map(LedgerId).map(ledger).collect(),
        assets: (1..=collateral_ledgers).map(LedgerId).map(asset).collect(),
        markets: vec![Market::standard(MarketId(0), "BTC")],
        later: Default::default(),
        added_links: vec![],
    }
}

/// One ledger, whose every block commits at once and whose checkpoints are all signed.
#[derive(Clone)]
pub struct Solo<R> {
    pub ledger: Ledger<R>,
    /// The term, stamp and height of the next block. Tests move them by hand.
    pub now: BlockInfo,
    /// The version of the next block.
    pub version: Version,
    /// The keys that its replicas hold.
    pub key_ring: Vec<SecretKey>,
    /// Every checkpoint so far, oldest first.
    pub certificates: Vec<Certificate>,
    requests: u128,
}

impl<R: Rules> Solo<R> {
    pub fn found(deployment: &Deployment, id: LedgerId) -> Self {
        Self::of(Ledger::found(deployment, id).expect("a sound deployment"))
    }

    /// As version 1 founded it, with `rules` in that version's encoding.
    pub fn found_v1(deployment: &Deployment, id: LedgerId, rules: &[u8]) -> Self {
        Self::of(Ledger::found_v1(deployment, id, rules))
    }

    fn of(ledger: Ledger<R>) -> Self {
        let id = ledger.gate().ledger;
        Self {
            version: ledger.version(),
            ledger,
            now: BlockInfo { term: 1, stamp: Stamp(1_800_000_000_000_000), ..BlockInfo::default() },
            key_ring: (0..KEYS).map(|index| key("link", id, index)).collect(),
            certificates: vec![],
            requests: 0,
        }
    }

    pub fn id(&self) -> LedgerId {
        self.ledger.gate().ledger
    }

    pub fn link(&self, peer: LedgerId) -> &Link {
        self.ledger.links().iter().find(|link| link.peer() == peer).expect("a peer")
    }

    /// Lets `span` pass, with heights rising at their full pace.
    pub fn wait(&mut self, span: Span) {
        self.now.stamp = self.now.stamp.after(span);
        self.now.height = self.now.height.plus(span.0 / self.ledger.protocol().pace.0);
    }

    /// Goes back to `backup`, as a restore would. The clock and the replicas' keys stay.
    pub fn restore(&mut self, backup: &Self) {
        self.ledger = backup.ledger.clone();
        let term = backup.now.term + TERMS_SKIPPED_BY_RESTORE;
        self.now = BlockInfo { term, stamp: self.now.stamp, ..backup.now };
        self.certificates.clear();
    }

    /// This ledger's half of repair number `epoch` of its link with `peer`. Its replicas get the keys.
    pub fn plan_repair(&mut self, peer: LedgerId, epoch: u32, cash_max: Usd) -> Operation {
        let (name, id) = (&format!("repair {epoch}"), self.id());
        self.key_ring.extend((0..KEYS).map(|seat| key(name, id, seat)));
        let (own_keys, peer_keys) = (key_set(name, id), key_set(name, peer));
        let repair = Box::new(Repair { peer, epoch, own_keys, peer_keys, cash_max });
        Operation::RepairLink { repair }
    }

    /// A new request, due in ten seconds.
    pub fn sign(&mut self, signer: &SecretKey, action: Action) -> Signed {
        self.requests += 1;
        let command = Command {
            deployment: self.ledger.gate().deployment,
            ledger: self.id(),
            signer: signer.public(),
            request: RequestId(self.requests.to_be_bytes()),
            deadline: self.now.stamp.after(Span::seconds(10)),
            action,
        };
        command.sign(signer)
    }

    /// An operator command with three signatures, drawn up from the present state.
    pub fn sign_operation(&mut self, operation: Operation) -> Signed {
        let answer = operation.basis_query(self.id()).and_then(|it| self.ledger.query(&it).ok());
        self.sign_as_operators(operation.into_action(answer.as_ref(), self.ledger.restores()))
    }

    pub fn sign_as_operators(&mut self, action: Action) -> Signed {
        let [first, second, third] = [0, 2, 4].map(|index| key("operator", self.id(), index));
        self.sign(&first, action).cosign(&second).cosign(&third)
    }

    /// The next block, as a leader would cut it.
    pub fn block(&self, proofs: Vec<Proof>, commands: Vec<Signed>) -> Block {
        let waiting =
            self.ledger.links().iter().flat_map(|link| link.outbox().unsigned_handovers());
        let handovers = waiting.filter_map(|unsigned| self.certify(unsigned)).collect();
        let BlockInfo { stamp, height, .. } = self.now;
        let (version, allowance) = (self.version, Block::ALLOWANCE_USUAL);
        Block { version, stamp, height, allowance, handovers, proofs, commands, ..Block::default() }
    }

    /// Commits one block, along with any handovers that the key ring can sign.
    pub fn commit(&mut self, proofs: Vec<Proof>, commands: Vec<Signed>) -> Effects {
        self.commit_block(self.block(proofs, commands))
    }

    pub fn commit_block(&mut self, block: Block) -> Effects {
        self.now.number += 1;
        let block = CheckedBlock::check(block, self.ledger.links());
        let executed = self.ledger.apply(self.now.number, self.now.term, &block);
        let signed: Vec<_> =
            executed.checkpoints.iter().filter_map(|it| self.certify(it)).collect();
        self.certificates.extend(signed);
        executed.effects
    }

    /// Commits one command in a block of its own.
    pub fn submit(&mut self, signed: Signed) -> Outcome {
        self.commit(vec![], vec![signed]).receipts.remove(0).outcome
    }

    pub fn run(&mut self, signer: &SecretKey, action: Action) -> Outcome {
        let signed = self.sign(signer, action);
        self.submit(signed)
    }

    pub fn operate(&mut self, operation: Operation) -> Outcome {
        let signed = self.sign_operation(operation);
        self.submit(signed)
    }

    /// What an honest relay would carry to `receiver` on `lane` now.
    pub fn proofs_for<Other: Rules>(&self, receiver: &Solo<Other>, lane: u8) -> Vec<Proof> {
        let mut cursor = receiver.link(self.id()).inbox().cursor(lane).expect("a lane");
        let newest =
            self.certificates.iter().rfind(|it| it.checkpoint.destination == receiver.id());
        let Some(newest) = newest else { return vec![] };
        let outbox = self.link(receiver.id()).outbox();
        let mut proofs = vec![];
        while let Some(proof) = outbox.prove(newest, lane, &mut cursor, RUN_MESSAGES_MIN) {
            let last = proof.certificate == *newest && proof.run.boundary.is_empty();
            proofs.push(proof);
            if last {
                break;
            }
        }
        proofs
    }

    /// Carries every lane to `receiver`, in one block there.
    pub fn relay_to<Other: Rules>(&self, receiver: &mut Solo<Other>) -> Effects {
        let lanes = 0..lanes_from(self.id()) as u8;
        let proofs = lanes.flat_map(|lane| self.proofs_for(receiver, lane)).collect();
        receiver.commit(proofs, vec![])
    }

    /// The certificate for `unsigned`, if the key ring has three of its keys.
    pub fn certify(&self, unsigned: &Unsigned) -> Option<Certificate> {
        let attest = |(seat, public): (u8, &Key)| {
            let secret = self.key_ring.iter().find(|secret| secret.public() == *public)?;
            Some(link::attest(&unsigned.checkpoint, ReplicaId(seat), secret))
        };
        let attestations: Vec<_> =
            (0..).zip(&unsigned.keys.0).filter_map(attest).take(QUORUM).collect();
        link::certify(&unsigned.checkpoint, &attestations)
    }
}

/// Rules that send whatever a test tells them to, keep what they receive, and accept any command.
#[derive(Clone, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Puppet {
    pub received: Vec<Message>,
    pub commands_run: u64,
    #[borsh(skip)]
    lines: Arc<Mutex<Vec<(LedgerId, Message)>>>,
}

impl Rules for Puppet {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        Self::default()
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        self.received.extend(inbox.iter().map(|(_, message)| message.clone()));
        for (source, message) in inbox {
            if matches!(message, Message::StatementEnd { .. }) {
                context.accept_statement(*source);
            }
        }
        self.commands_run += commands.len() as u64;
        context.sent.append(&mut self.lines.lock().expect("no test panics holding it"));
        vec![Ok(Done::Accepted); commands.len()]
    }

    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        Err(Refusal::WrongLedger)
    }
}

impl Solo<Puppet> {
    /// Commits a block that sends `messages` to `peer`.
    pub fn say(&mut self, peer: LedgerId, messages: impl IntoIterator<Item = Message>) {
        let lines = messages.into_iter().map(|message| (peer, message));
        self.ledger.rules().lines.lock().expect("no test panics holding it").extend(lines);
        self.commit(vec![], vec![]);
    }

    pub fn received(&self) -> &[Message] {
        &self.ledger.rules().received
    }
}
