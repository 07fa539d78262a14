//! Turns each finalized block into the items of a gate's log. They depend on that block alone, and
//! are in the gate's digest, so the reading of a past block must never change.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::BloomInput;
use alloy_sol_types::SolEvent;
use chain::abi::Safe::{ExecutionFailure, ExecutionSuccess, SafeMultiSigTransaction};
use chain::abi::Token::{Transfer, transferCall};
use chain::{Address, Call, Executed, Follower, Head, Node, U256};
use wire::{Amount, GateItem, Key, Redemption};

use crate::cursor::ITEMS_PER_BLOCK;
use crate::file::STRIDE_MAX;
use crate::{Error, Result, Token, Vault, parse_address};

/// How many items a block may have for what its transfers have past the greatest [`Amount`]. Each hundred
/// take a report, and a block's items must stay under [`ITEMS_PER_BLOCK`].
const EXCESS_ITEMS_MAX: u64 = 20_000;

pub(crate) struct Block {
    pub head: Head,
    /// Their slots have no numbers yet.
    pub items: Vec<GateItem>,
    /// The node's refusal of a state that the items depend on. They are then only the likely ones.
    pub refusal: Option<String>,
}

/// The blocks that were read last.
#[derive(Default)]
pub(crate) struct Log(BTreeMap<u64, Arc<Block>>);

impl Log {
    /// `None` while the follower is on its way back to that block.
    pub fn block(
        &mut self,
        (vault, node): (&Vault, &Node),
        follower: &mut Follower,
        number: u64,
    ) -> Result<Option<Arc<Block>>> {
        let Some(head) = follower.head(number)? else { return Ok(None) };
        if let Some(block) = self.0.get(&number).filter(|it| it.head == head) {
            return Ok(Some(block.clone()));
        }
        let block = Arc::new(read(vault, node, head)?);
        if self.0.len() as u64 >= 2 * STRIDE_MAX {
            self.0.clear();
        }
        if block.refusal.is_none() {
            self.0.insert(number, block.clone());
        }
        Ok(Some(block))
    }
}

/// Numbers slots by counting them, so that nothing that a thief does to the float can stop the reports.
pub(crate) fn numbered(items: &[GateItem], next_slot: &mut u64) -> Vec<GateItem> {
    let mut items = items.to_vec();
    for item in &mut items {
        if let GateItem::Used { slot, .. } = item {
            (*slot, *next_slot) = (*next_slot, *next_slot + 1);
        }
    }
    items
}

enum Entry<'a> {
    Deposit {
        token: &'a Token,
        raw: U256,
        from: Address,
        owner: Option<Key>,
        reference: String,
    },
    Used {
        float: Address,
        redemption: Option<Redemption>,
        moved: Moved,
        succeeded: bool,
        reference: String,
    },
}

/// What a payment's token logged as leaving the float.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Moved {
    Nothing,
    /// The token took a fee, or thieves took the payment.
    Something,
    WholeToPayee,
}

/// What a token's logs say entered and left the vault.
#[derive(Default)]
struct Flow {
    inward: U256,
    outward: U256,
}

struct Reader<'a> {
    vault: &'a Vault,
    number: u64,
    float: Address,
    /// The float before, while it still uses slots.
    outgoing: Option<Address>,
    tokens: Vec<&'a Token>,
    entries: Vec<Entry<'a>>,
    flows: BTreeMap<Address, Flow>,
}

/// Gives `None` for a state that the node refuses, as it does once it has pruned that.
fn unless_refused<T>(answer: Result<T>, refusal: &mut Option<String>) -> Result<Option<T>> {
    match answer {
        Err(Error::Chain(chain::Error::Refused { message, .. })) => {
            *refusal = Some(message);
            Ok(None)
        }
        answer => answer.map(Some),
    }
}

fn read(vault: &Vault, node: &Node, head: Head) -> Result<Block> {
    let (number, float, mut refusal) = (head.number, vault.float_at(head.number), None);
    let may_have = |bytes: &[u8]| head.logs_bloom.contains_input(BloomInput::Raw(bytes));
    let topics = [vault.reserve, float].map(|it| it.into_word());
    if !vault.floats().any(|it| may_have(&it[..])) && !topics.iter().any(|it| may_have(&it[..])) {
        return Ok(Block { head, items: vec![], refusal });
    }
    let (executed, mut reader) = (node.executed(&head)?, Reader::new(vault, number));
    let mut logs = executed.iter().flat_map(|it| &it.logs);
    if logs.any(|it| it.address != float && vault.is_float(it.address)) {
        let outgoing = vault.outgoing(node, number, &node.head_with(head.parent_hash)?);
        reader.outgoing = unless_refused(outgoing, &mut refusal)?.flatten();
    }
    executed.iter().for_each(|it| reader.read(it));
    let mut verdicts = BTreeMap::new();
    for (float, succeeded) in reader.partial_payments() {
        *succeeded = match verdicts.get(&float) {
            Some(verdict) => *verdict,
            None => {
                let verdict = vault.logged_truly(node, float, (&head, &executed));
                unless_refused(verdict, &mut refusal)?.unwrap_or(true)
            }
        };
        verdicts.insert(float, *succeeded);
    }
    let items = reader.items(node, &head, &mut refusal)?;
    if items.len() as u64 >= ITEMS_PER_BLOCK {
        Err(chain::Error::BadAnswer(format!("block {number} has {} items", items.len())))?;
    }
    Ok(Block { head, items, refusal })
}

impl<'a> Reader<'a> {
    fn new(vault: &'a Vault, number: u64) -> Self {
        let (float, tokens) = (vault.float_at(number), vault.tokens_at(number));
        Self {
            vault,
            number,
            float,
            outgoing: None,
            tokens,
            entries: vec![],
            flows: BTreeMap::new(),
        }
    }

    fn read(&mut self, transaction: &Executed) {
        // A payee's code may run the float's next transaction inside its own payment.
        let mut running = vec![];
        for (place, log) in transaction.logs.iter().enumerate() {
            let reference = || format!("{}:{place}", transaction.hash);
            let token = self.tokens.iter().copied().find(|it| it.address == log.address);
            if let Some((token, it)) = token.zip(Transfer::decode_log_data(log).ok()) {
                self.transfer(transaction, token, &it, running.last().copied(), reference);
            } else if (log.address == self.float || Some(log.address) == self.outgoing)
                && let Ok(it) = SafeMultiSigTransaction::decode_log_data(log)
            {
                self.outgoing.take_if(|_| log.address == self.float);
                running.push((log.address, self.entries.len()));
                let (redemption, reference) =
                    (self.vault.redemption_in(&it, self.number), reference());
                self.entries.push(Entry::Used {
                    float: log.address,
                    redemption,
                    moved: Moved::Nothing,
                    succeeded: false,
                    reference,
                });
            } else if running.last().is_none_or(|it| it.0 != log.address) {
                continue;
            } else if ExecutionFailure::decode_log_data(log).is_ok() {
                running.pop();
            } else if ExecutionSuccess::decode_log_data(log).is_ok()
                && let Some(Entry::Used { moved, succeeded, .. }) =
                    running.pop().map(|it| &mut self.entries[it.1])
            {
                // Some tokens fail by returning false, so only a log counts.
                *succeeded = *moved != Moved::Nothing;
            }
        }
    }

    /// The successes that rest on a float's word, since the token logged less than the amount to the payee.
    fn partial_payments(&mut self) -> impl Iterator<Item = (Address, &mut bool)> {
        self.entries.iter_mut().filter_map(|it| match it {
            Entry::Used { float, moved: Moved::Something, succeeded: succeeded @ true, .. } => {
                Some((*float, succeeded))
            }
            _ => None,
        })
    }

    fn transfer(
        &mut self,
        transaction: &Executed,
        token: &'a Token,
        &Transfer { from, to, value }: &Transfer,
        running: Option<(Address, usize)>,
        reference: impl Fn() -> String,
    ) {
        if let Some(Entry::Used { float, redemption: Some(paid), moved, .. }) =
            running.map(|it| &mut self.entries[it.1])
            && (from, token.asset) == (*float, paid.asset)
            && !value.is_zero()
        {
            let is_whole =
                parse_address(&paid.to).is_ok_and(|it| it == to) && value >= token.raw(paid.amount);
            *moved = (*moved).max(if is_whole { Moved::WholeToPayee } else { Moved::Something });
        }
        let flow = self.flows.entry(token.address).or_default();
        match [from, to].map(|it| it == self.float || it == self.vault.reserve) {
            [true, false] => flow.outward = flow.outward.saturating_add(value),
            [false, true] => {
                flow.inward = flow.inward.saturating_add(value);
                // Only the sender's own call can name an owner. Whoever relays a call could add a name.
                let call = Call::new(token.address, &transferCall { to, value });
                let memo = transaction.input.strip_prefix(&call.data[..]);
                let memo = memo.filter(|_| transaction.to == Some(call.to));
                // Anyone could otherwise overfill the float for free, and so have its refill cancelled.
                let memo = memo.filter(|_| to == self.vault.reserve);
                let owner = memo.and_then(|it| it.try_into().ok()).map(Key);
                self.entries.push(Entry::Deposit {
                    token,
                    raw: value,
                    from,
                    owner,
                    reference: reference(),
                });
            }
            _ => {}
        }
    }

    /// How much of what was logged as deposited the balances bear out, unless the token fails to give them.
    /// A token may take a fee.
    fn arrived(
        &self,
        node: &Node,
        token: &Token,
        flow: &Flow,
        head: &Head,
    ) -> Result<Option<U256>> {
        let held = |at: &Head| -> Result<Option<U256>> {
            let reserve = token.balance_if_any(node, self.vault.reserve, at)?;
            let float = token.balance_if_any(node, self.float, at)?;
            Ok(reserve.zip(float).map(|(reserve, float)| reserve.saturating_add(float)))
        };
        let both = held(&node.head_with(head.parent_hash)?)?.zip(held(head)?);
        Ok(both.map(|(before, after)| {
            after.saturating_add(flow.outward).saturating_sub(before).min(flow.inward)
        }))
    }

    fn items(
        self,
        node: &Node,
        head: &Head,
        refusal: &mut Option<String>,
    ) -> Result<Vec<GateItem>> {
        let mut shares = BTreeMap::new();
        for token in &self.tokens {
            if let Some(flow) = self.flows.get(&token.address).filter(|it| !it.inward.is_zero()) {
                let arrived = unless_refused(self.arrived(node, token, flow, head), refusal)?;
                shares.insert(token.asset, (arrived.unwrap_or(Some(flow.inward)), flow.inward));
            }
        }
        let is_split = self.vault.whole_since.is_some_and(|it| it <= self.number);
        let mut room = if is_split { i128::from(EXCESS_ITEMS_MAX) * Amount::MAX.wide() } else { 0 };
        let mut items = vec![];
        for entry in self.entries {
            match entry {
                Entry::Used { redemption, succeeded, reference, .. } => {
                    items.push(GateItem::Used { slot: 0, redemption, succeeded, reference });
                }
                Entry::Deposit { token, raw, from, owner, reference } => {
                    let Some(&(arrived, logged)) = shares.get(&token.asset) else { continue };
                    let is_whole = arrived == Some(logged);
                    // The gate parks a deposit whose `to` is not just a key.
                    let to = match owner {
                        Some(owner) if is_whole => owner.to_string(),
                        Some(owner) if arrived.is_none() => {
                            format!("{owner}, from {from}, unconfirmed")
                        }
                        Some(owner) => format!("{owner}, from {from}, arrived short"),
                        None => format!("from {from}"),
                    };
                    let short = arrived.filter(|_| !is_whole);
                    let raw = short.map_or(raw, |it| raw.saturating_mul(it) / logged);
                    let counted = token.amount_floor(raw).wide();
                    let excess = room.min((raw / token.scale()).saturating_to::<i128>() - counted);
                    room -= excess;
                    let mut left = counted + excess;
                    while left > 0 {
                        let (asset, amount) =
                            (token.asset, Amount(left.min(Amount::MAX.wide()) as u64));
                        let (to, reference) = (to.clone(), reference.clone());
                        items.push(GateItem::Deposit { asset, to, amount, reference });
                        left -= amount.wide();
                    }
                }
            }
        }
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use chain::abi::Safe::execTransactionCall;
    use chain::{B256, Log};
    use wire::{AssetId, SlotPurpose};

    use super::*;

    #[test]
    fn a_payment_takes_no_success_from_one_inside_it_or_from_a_tampered_floats_word() {
        let [reserve, float, token, payee] = [1, 2, 3, 4].map(Address::repeat_byte);
        let file = format!(
            "deployment = '{}'\nledger = 1\nchain_id = 1\nstart = 0\nstride = 1\nreserve = '{reserve}'
            float = '{float}'\ndeployed_by = []\nsigners = []\nthreshold = 0\ndelay = '1s'\nguardians = []
            operators = '{payee}'\ntoken = [{{ asset = 0, address = '{token}', decimals = 6, float = '1' }}]",
            "0".repeat(32)
        );
        let vault: Vault = toml::from_str(&file).unwrap();
        let start = |id| {
            let (owner, asset, amount, to) =
                (Key([9; 32]), AssetId(0), Amount(5), payee.to_string());
            let purpose =
                SlotPurpose::Pay { redemption: Redemption { id, owner, asset, amount, to } };
            let execTransactionCall { to, data, value, .. } =
                vault.transaction(float, &purpose).unwrap();
            let started = SafeMultiSigTransaction {
                to,
                value,
                data,
                operation: 0,
                safeTxGas: U256::ZERO,
                baseGas: U256::ZERO,
                gasPrice: U256::ZERO,
                gasToken: Address::ZERO,
                refundReceiver: Address::ZERO,
                signatures: Default::default(),
                additionalInfo: Default::default(),
            };
            Log { address: float, data: started.encode_log_data() }
        };
        let pay = |to, value: u64| {
            let data = Transfer { from: float, to, value: U256::from(value) }.encode_log_data();
            Log { address: token, data }
        };
        let end = ExecutionSuccess { txHash: B256::ZERO, payment: U256::ZERO }.encode_log_data();
        let (moved, end) = (pay(payee, 5), Log { address: float, data: end });
        let outcomes = |is_tampered: bool, logs: &[Log]| {
            let mut reader = Reader::new(&vault, 0);
            let (input, logs) = (Default::default(), logs.into());
            reader.read(&Executed { hash: B256::ZERO, to: None, input, logs });
            reader.partial_payments().for_each(|it| *it.1 = !is_tampered);
            let outcome = |entry: &Entry| match entry {
                Entry::Used { redemption, succeeded, .. } => {
                    (redemption.as_ref().unwrap().id, *succeeded)
                }
                Entry::Deposit { .. } => panic!("nothing was deposited"),
            };
            Vec::from_iter(reader.entries.iter().map(outcome))
        };
        let inner_pays = [start(1), start(2), moved.clone(), end.clone(), end.clone()];
        assert_eq!(outcomes(false, &inner_pays), [(1, false), (2, true)]);
        let outer_pays = [start(1), start(2), end.clone(), moved, end.clone()];
        assert_eq!(outcomes(false, &outer_pays), [(1, true), (2, false)]);
        for (to, value, is_paid) in [(payee, 5, true), (payee, 4, false), (token, 5, false)] {
            assert_eq!(outcomes(true, &[start(1), pay(to, value), end.clone()]), [(1, is_paid)]);
        }
    }
}
