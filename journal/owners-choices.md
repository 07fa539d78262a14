# Leverage, margin calls and what is seized first

## The problem

A bot that asked for a leverage of 3 had no way to tell the venue. An account's feed was silent until its breach. A fund paid $192 in conversion fees because its volatile lien expired first,
although it had ample stablecoins locked. Each needs a setting on the account, and none may slow the accounts that have no setting, since execution binds in a crash.

The options below were weighed on paper. Only the chosen ones were built.

## Leverage

A chosen margin must bind new risk, releases and payouts, but not lapses, which close positions against initial margin. A cautious owner would otherwise lose more of its position.

| Option | Verdict |
| --- | --- |
| A rate in each position, used for initial margin | Every lapse rule would need a second sum, and 2.4 million positions would grow |
| Count the difference as reserved margin, like that of resting orders | **Chosen.** Exactly the right rules read reserved margin already, including each market's share in a round. The rate takes four bytes of an account's totals for one market's orders |

## Margin calls

Replicas must make the same calls, whatever their private alarms hold. Those alarms are safe only in one direction: they never let an account fall past a line unseen.

| Option | Verdict |
| --- | --- |
| Call once, and arm again when the account has recovered | Nothing looks at an account when a price rises. An alarm for rises would have to hear of every change that helps an account, and one that was missed would split the replicas |
| Keep called accounts on the list of those in breach | Each would cost a step at every price, so a crowd with high levels could delay real breaches |
| Call, rest for a minute, and review the account again | **Chosen.** It costs one review a minute, cannot flap, and reminds an owner who stays low |

A test compares a venue that forgets its alarms before every block with one that keeps them.

## What is seized first

The choice ranks behind the three things that make a seizure sure to arrive, and behind any claim that no longer backs new risk. So it only reorders claims that the owner could already have picked with `pay_debt`.

## Not built

Histories do not keep margin calls, because setting a level is free and each setting can cause one. The audit checks that each call was due, but does not look for missing ones.
