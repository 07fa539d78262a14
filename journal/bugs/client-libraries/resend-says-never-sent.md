# Python's `resend` said "never sent" of a payment that ran

**Found by** an independent test of the clients.

**How it showed.** A restarted program that had only the fingerprint called `resend`. With its gateway down it got `Unreachable`, and with one slow request a retryable `Refused`.

**Cause.** `resend` fetched the file and waited for its turn outside the code that makes a failure unknown.

**Fix.** Any failure of `resend` is `OutcomeUnknown`.

**Tests.** `test_a_resend_that_cannot_fetch_its_file_is_unknown`.
