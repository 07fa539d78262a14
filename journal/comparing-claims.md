# Comparing claims with liens on running ledgers

After a restore, `doctor` said that nothing was wrong while $98,000 of credit had nothing locked behind it.

| Option | Why not |
| --- | --- |
| Compare each asset's totals | An unclaimed lien hides an unbacked claim, and totals are never equal under load |
| Export both states, as the audit does | It reads every position from three replicas |
| Read every claim and lien once | A lien that changes between the two reads looks wrong |

The doctor pages through both, and stops if they agree. Otherwise it lets the link drain, reads the claims again, lets it
drain the other way, and reads the liens again. A lien's counters only rise, so one that is equal in both reads stood still,
and its claim must equal it. On a link that does not drain, only a claim above its lien proves anything.

A message counts as stuck after five times `stale_after`, or 10 s by default. A sound link acknowledges within one, and
an election on each side adds less than one more.
