# A saved command was called refused on a gateway's word about one copy

**How it showed:** The Rust client reported a gateway's 400-class refusal as final for a command that an earlier process had signed, and may have sent.

**Cause:** It took every refusal that is not retryable to hold for all copies. One gateway may refuse what another has passed on.

**Fix:** Through a gateway, such a command is `Unknown` until it has a receipt.

**Test:** "a refusal of one copy does not cover a saved command" in `docs/outcome-cases.json`.
