# A listing locked out clients that had pinned a fingerprint

**How it showed.** A gateway that restarted with a refreshed file had another fingerprint, so those clients could not even cancel. Before the restart, the new fingerprint failed instead.

**Fix.** A refresh only appends ledgers, markets and assets. So a client hashes each way of cutting those lists short, and takes the file that has its fingerprint. If the gateway's file is too old, the client tries the venue's listings in place of the file's. Either way the hash vouches for all that it keeps.

**What was rejected.** A fingerprint of the founding alone. Every fingerprint with a later listing would have changed, and parties could again [hold different names unawares](fingerprint-omits-later-listings.md).

**Cost.** One hash for each combination of lengths, once for each client, and at most 262,144. A refresh that records a replaced replica still changes the file in place, and so needs a new fingerprint.

**Test.** `test_no_listing_and_no_added_ledger_outdates_a_fingerprint`, and its two counterparts in TypeScript's `gateways.test.ts`.
