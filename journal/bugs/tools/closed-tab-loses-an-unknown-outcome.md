# Closing the page's tab lost an unknown outcome

Found by the project's own list of known issues.

**How it showed.** The next visit gave no warning that an order might have run.

**Cause.** Such commands were kept in the tab's own storage.

**Fix.** They are in the browser's. Each tab holds a Web Lock, and another takes over its commands when that is free. Without the lock, a tab could resend a command that another was about to call refused.

**Cost.** Signed commands stay on disk until they are settled or dismissed. Once the venue has forgotten a result, the page can only warn.

**Test.** "an unknown outcome passes to another tab once its own is closed".
