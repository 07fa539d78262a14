# Trying to break time and reserves

An independent check of the freeze on conflicting checkpoints, [followers' checks of stamps](lying-leader.md), short reserves, the gate's debts, [waiting debts](seizing-less.md) and the short paths of valuation.

## What broke

**One liar could still move the ledger's clock without bound. This is fixed.** A follower that had executed a stamp more than a tolerance past its clock set its clock to that stamp, which may itself be a tolerance past every clock.
A liar first draws two followers a second ahead, which takes ten minutes. It then has two ways to repeat the gain:

| Each round | Gain before the fix |
| --- | --- |
| The two store a block at the edge of their tolerance. The liar names an early time, and they fall back to their peers' clocks, and so behind that block | 9 min 45 s in 16 s on real replicas, in simulated time |
| One pair stores such a block, and the other pair gets it in a snapshot | 58 min in 2 min, on the clocks alone |

A follower that has kept time now goes only to a tolerance before that stamp. It still objects to no committed block, and passes no peer's clock. One that has just started takes the stamp itself, as before.
The earlier test of pushing followers never set one back, and kept the executed stamp within a tolerance of the slowest.

**Two replicas that joined with empty disks took a liar's clock. This is fixed.** A replica with no state took any stamp, as one does before version 6, and kept that clock afterwards.
Two such joins at any time in one term let the liar add 48 hours in one block, on real replicas. A replica now takes no clock until it has a state.

These remain, and are [known issues](../docs/known-issues.md):

| Find | Shown by | Why it is not fixed |
| --- | --- | --- |
| Each follower slews by itself, so two can be drawn ahead while the ledger keeps true time with the others. The gain is 0.2% of the liar's term, and not of the echo's age | A test | Followers would have to compare clocks while they agree with their leader. It takes ten days to use up a seizure window |
| A replica whose state is from before version 6 takes any stamp as its clock | Reading | The liar chooses the snapshot too, so it must learn from its peers that stamps are checked |
| A late block's handover of keys is signed | The first journal entry, though the guarantee did not say so | A handover that is never signed would stop the link |
| A position that is opened while a reserve is short is liquidated by the whole price. With a tenth backed, $1,030, it lost $1,600 and stayed open | A test | Liquidating by the backed share would let a false report close positions |

## What held

Only the second row has new tests. The rest was read.

| Attempt | Why it fails |
| --- | --- |
| Freeze an honest link with old or reordered certificates | Only the current keys' are compared, and only within one repair. Leaders of 0.4.0 pace raises on the clock that stamps them, and wait a `pace` after an election. Stamps never fall. A handover gets its block's final lanes. A restored end signs nothing until its repair |
| Free a debtor by a release, a lapse or its lien's end while its reserve is short | What stays must cover the debt at the backed share, and the last seizure pays it |
| Stall an honest ledger | Reading found no case that the model of faults lacks, which passed 24 seeds after the fix. It has no restore |
| Show `stamp_of` one stamp and execution another | Both read the same 18 plain bytes with one function, compressed or not. A compressed length is bounded before it is allocated. An entry that cannot be read still stops every replica |
| Make a stranger pay a gate's debt | A relative must share 160 bits of the key. An isolated sub-account does pay, as the gate's manual says, and the page on accounts now says so too |
| Escape with a debt that waits | A release and a lapse seize before the wait is asked about. A dark link leaves the debt on a lien that is still locked |
| Overflow an estimate of headroom | 32 positions of at most 2⁴³ give 2⁴⁸, and the largest shifted sum is just over 2⁶². A product that does not fit takes the long path |
| Overflow the short path of a fill | Each term is under 2⁵⁷, at most about 15 are added, and release builds check those sums |

Releases before 0.4.0 were not read for their pacing, and nor were changes of Raft's membership by a liar.

## Tests that had been changed

| Test | As strict? |
| --- | --- |
| `a_forged_lock_freezes_both_ends…` | Yes. The venue now freezes sooner, and the causes are still exact. The next test still covers a freeze that the peer announces |
| `operating::gate`, a debt of 875 | Yes. The lien now pays at the repair, and the final cash, balances and reserve are unchanged |
| `if_the_seizure_behind…` | Yes, but it shows a weaker product: the fund cannot cover a short reserve until someone else has |
| The simulator's examiner | No. It covers any short reserve before it trades, so no seed requires that trading and releases work during one. It already did so before comparing the books |
| The count in `seeds.rs` | Yes. It leaves out only the new message, which another test requires |
| Step counts in `work.rs` and `losses.rs` | Yes. They are still exact. The first follow from four reviews to a step; 572 was not derived |
| The memo's edge | Yes, and it has one more case |
| The audit's `deferral.rs` | No, by design. From version 6 it allows a quarter, and a debt that would have cured the breach, as the rule does. Earlier versions are checked as before |
| `planted-bugs.patch` | Yes by reading, and it applies. Three plants now also switch off the second guard that would hide them. None plants a bug in the short path of a fill |
