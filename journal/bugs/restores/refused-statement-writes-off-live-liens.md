# A refused statement wrote off claims on live liens

**Found by.** The independent check of the core, on 708256d.

**How it showed.** A restored venue refused a statement that passed its limit, and then wrote off every claim whose
renewal it had lost.

**Cause.** The statement's checkpoint raised the proven height, though the venue had not taken the liens at that height.

**Fix.** A refusal takes the proven height back, in its own block too.

**Cost.** Claims on liens that really have expired stay, lapsed, until a statement is applied.

**What failed on the way.** Nothing.

**Test.** `a_refused_statement_writes_off_no_claim_whose_lien_it_shows_renewed`.
