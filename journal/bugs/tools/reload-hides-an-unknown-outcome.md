# After a reload, only another tab warned of an unknown outcome

Found by an independent test of the clients.

**How it showed.** An order filled, its answer was lost, and the trader reloaded. The notice went to a tab in the background.

**Cause.** That tab already waited for the lock, and kept it for good.

**Fix.** Tabs share the lock of one that is gone. Each also keeps its commands in its own storage, since another tab may settle and delete them during the reload.

**Cost.** Several tabs may resend one command, which still runs once. A duplicated tab may tell again of a command that was under way when it was made.

**Test.** "a reloaded tab tells of its unknown outcome, even if another tab has settled it".
