# The page in a crash

Traders were liquidated with the page open and could not tell that it had happened, or why. Adding margin needed a terminal.

- **One place words every event** (`page/happenings.ts`). Notices use it for the feed, and the account of losses uses it for the history, so they cannot disagree.
- **The account of losses comes from the history**, not from what the page has heard. A phone is usually closed in a crash. The browser keeps only the stamp of the last loss that the trader has seen.
  The history is unsigned, so nothing that is sent depends on it.
- **Adding margin uses a keeper's budget.** The browser's key is approved to lock up to an amount. Holding the owner's key in the browser was rejected, since that key can send funds away.
  A stolen browser key can now put that budget at risk too.
- **The warning stays in view** on a phone, and is in the tab's title.

Push notifications were not built. They need a service that knows traders' devices.
