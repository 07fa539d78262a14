# A repair returned held units before a late hold

**Found by.** A reading of [the fix for late holds](../collateral/late-further-hold-sends-held-units-home.md).

**How it showed.** A link was repaired while a further hold was in flight on an expired lien. Held units went home, and the late hold then left its owner a debt with no collateral.

**Cause.** A repair settled every pooled seizure, by a rule of its own that did not wait for the owner's holds.

**Fix.** Both paths use `next_to_settle`. A restored venue may have forgotten the late result and the return that followed. So if the hold's lien has ended and the ledger has paid its owner more, the hold counts as late first.

**Cost.** Those units go home just after the repair, not in it. If the owner has other seizures of the asset in flight too, a forgotten return is charged in cash.

**Test.** `a_repair_keeps_held_units_until_a_further_hold_has_its_result`.
