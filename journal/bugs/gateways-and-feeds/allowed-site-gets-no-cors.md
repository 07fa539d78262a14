# Browsers blocked a site that `--allow-host` admits

**How it showed:** Chromium blocked that site's reads and commands.

**Cause:** The gateway admitted the request, but sent no CORS headers and answered no preflight.

**Fix:** The check that admits a site also sends them, so the two cannot disagree.

**Test:** `other_sites_are_refused_and_no_answer_may_be_cached`.
