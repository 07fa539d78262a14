# Sub-accounts whose key shows their parent

An account was one key with one pool of margin. A firm with several strategies needed a key for each, and moving collateral between them
took a release, a wait, a transfer and a lock. Nobody could hold an isolated position. [docs/accounts.md](../docs/accounts.md#sub-accounts) has
the rules that were built.

## One owner, or a share of one

These two were rejected by reasoning, and not built.

| Option | Why it lost |
| --- | --- |
| Divide one claim among accounts | A repair compares totals by owner and asset, so it could not tell whose a lost seizure was |
| Let the parent lend credit to its children | One lapsed lien would put all of them in breach, which is no isolation |

A sub-account is therefore an ordinary owner. No seizure, repair, proof or feed changed. The price is that strategies do not
offset each other, and that collateral moves at the speed of a link.

## Naming it

The first plan hashed the parent's key and a number to a curve point. A hash hides the parent, so the venue would have had to store it, along
with the market of an isolated account. But only a proven lock opens an account, and an empty one closes. Each would have needed a
registering command between the lock and the first order, again after every close, and an isolated account would have been unrestricted until then.

The key now copies the parent's first 20 bytes, and spells out a tag, the number and the market. Authority, isolation and self-trade
prevention are byte comparisons on a key that is already at hand. Orders keep their signing bytes, so attestation, resends and history treat
them as an agent's. Relatives sort together, so listing them is a range in an index that holds only sub-accounts, and is rebuilt on loading.

Impersonating a parent needs the secret of a key with 160 given bits. Trying keys takes 2¹⁶⁰ steps, and a discrete logarithm costs what it
does for the parent's own key. An ordinary key has the tag once in 2⁴⁸. Anyone who grinds for one gains a sub-account with no known parent.
The last two bytes count up until the key is a point of prime order, so the existing guards against typos, and 0.2.0 clients, accept it.

## Moving collateral

A client could release, wait, and then lock. One that died halfway would leave the destination without its margin, and three clients would each
have needed the logic. The collateral ledger instead remembers the destination, and finishes the move in the block that proves the drop.
A drop does not name its request, and link messages were to stay as they are, so at first a move took the lien's next answer. That
[was wrong](bugs/tools/move-takes-another-answer.md) whenever another came first, and a move now has two messages of its own.

## Moving cash

Paying a sibling's debt with cash turns a balance that a write-down would cut into collateral that it cannot reach. Refusing in a deficit is not
enough, since a suspect price makes none until it is confirmed. A transfer needs the worst case to have no deficit. It also leaves out cash from
unconfirmed seizures, whose reversal would leave the debt with one account and the cash with another. Transfers are free and histories keep
them, hence the hourly limit. Both accounts must be open, or one dollar could be passed along to leave dust in any number of new ones.

## Measurements

The money search ran 2,000 histories in which relatives pay each other's debts and move collateral, amid crashes and faults. None passed a
bound or failed the audit.

These times are from one run each, with the development build and the Python client, on a machine whose load average was above 100. The parent
had 2,500 sub-accounts, and 32 commands were in flight. The audit afterwards was clean.

| Work | Time |
| --- | --- |
| Derive the keys in Python | 1.7 s |
| Fund each one | 2.6 s |
| Move collateral from each to the next, until the last move is credited | 3.0 s |
| List their keys | 0.14 s |
| `sub-account list`, which also reads each one's margin and holdings | 2.9 s, and 32 ms with two |

A plain account pays a tag comparison for each order, a key comparison for each fill, and three bytes in its row. That cost was not timed alone.

## Left out

Inherited agents and a shared fee tier would make one account's phase read another's row, which shards do not allow. Releasing an isolated
account's collateral when it goes flat would only leave the units free in that sub-account, since its key does not give the parent's whole key.
It would also take the margin from a trader who cancels an order to place another. `sub-account sweep` returns collateral and cash on request.
