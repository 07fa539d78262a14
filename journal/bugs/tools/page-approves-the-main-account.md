# A sub-account's page approved the browser for the main account

**Found by:** an independent test of the trading page.

**How it showed:** The commands that the page showed for a sub-account made the browser the main account's agent, and replaced its keeper. The header showed the same shortened key for both accounts.

**Cause:** The commands left out `--sub`, and the two keys share their beginning.

**Fix:** One component shows every command for the open account, the revocation included, and adds `--sub`. The header names the sub-account.

**Cost:** None.

**Test:** "the commands for a sub-account approve the browser for it alone" in `typescript/test/page.test.ts`.
