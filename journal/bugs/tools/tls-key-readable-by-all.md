# A gateway served with a certificate's key that everybody could read

**Found by:** the independent check of guards, script `guards/small-guards`.

**How it showed:** It said nothing of a `--tls-key` with mode 0644.

**Cause:** Only Tidewater's own key files were checked.

**Fix:** It is refused if users outside its owner and group can reach it. The group is allowed for systemd's credentials.

**Cost:** Such a gateway needs `chmod o-rwx` before it starts.

**What failed on the way:** Nothing.

**Test:** `off_loopback_a_gateway_needs_tls_and_with_it_is_trusted_only_by_its_certificate` in crates/tidewater/tests.
