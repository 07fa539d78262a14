# A gateway's key was ignored on loopback

**Found by:** the independent check of guards, script `guards/small-guards`.

**How it showed:** `--gateway KEY@127.0.0.1:PORT` used a gateway that did not hold the key.

**Cause:** Loopback has no TLS, and the key was dropped in silence.

**Fix:** Such an endpoint is refused when it is parsed.

**Cost:** A script that gives a key on loopback must leave it out.

**What failed on the way:** Nothing.

**Test:** `off_loopback_a_gateway_needs_tls_and_with_it_is_trusted_only_by_its_certificate` in crates/tidewater/tests.
