# Two legal commands stopped every replica of the venue

**Found by** an independent test of commands that halt the venue.

**How it showed.** An agent's close cost a $5 account its agents while the agent's command was half done. The owner's next command aborted all five replicas, again at each restart.

**Cause.** The half-done command was refused, and its count of finished instructions was applied to the next. That indexed past the end of its instructions, or of its results.

**Fix.** From version 5 a command is authorised once, as it starts, and only `Backlog` moves the count. A halted venue must first replay its block as version 4, so that version is now defined at the two places where it aborted, and nowhere else: a command shorter than the count runs whole, and a reply past the end is dropped. Folders that 0.3.0 had halted at each place came back with their acknowledged orders. Versions 2 and 3 run each command in one piece.

**Cost.** Until version 5 is active, such a block still has wrong receipts, and the audit reports them. Resetting the count always would change blocks that 0.3.0 completed.

**Test.** `version_4_runs_a_short_command_behind_one_that_lost_its_agent`, `version_4_survives_a_reply_to_a_command_that_lost_instructions`, `mixed_commands_stop_no_venue_on_version_4_or_after_its_upgrade`. Since the live venue runs only version 6, these three are cases in the corpus of version 5.
