# A review of the tests that version 6 changed

Someone who wrote none of the code compared every test in Rust, Python and TypeScript with release 0.4.0, but for the gateway's tests on real processes.
The comparison was by reading. Only the venue's own suite was run.

## Expected failures that now pass

| Tests | Verdict |
| --- | --- |
| The halted position, the absurd mark, the long sweep, the stopped ledger, and the outages of the venue and then of a link | Their assertions stand or are stronger, with the default overtime. The last now goes by the lien's end, as the rule does |
| `a_wrong_report_holds_no_units` | It has another scenario. The old one, a top-up during the wrong report, is back as a test of its own, and passes |
| `held_units_whose_whole_seizure_the_venue_forgot_are_not_bought` | With overtime no units are held, so it shows that. The old scenario is still an expected failure, under another name |
| The refused order, the forgotten ledger, the two daily statements, the lock between slow reports, and Freqtrade's lost entry | As strict or stricter |

## Replaced or deleted

| Tests | Verdict |
| --- | --- |
| Activation waits for reporters. Nothing is attested before version 4 | Rightly gone. No leader runs version 3 now, and a new test moves such a ledger to version 5 |
| Views of version 3, read from a converted copy | Weaker, unavoidably. The views before and after that conversion now come from the same code, so only the corpus and the killed folders can show it wrong. The conversion from version 5 is compared directly |
| No simulator seed starts on version 3 | Accepted. As many seeds upgrade, from versions 4 and 5. Version 3's move at a restart is tested, but not under faults |
| The rolling upgrade | Stricter before the activation, where both programs trade at each stage. A new client must trust the old gateway, which signs nothing. The old command line is not promised to work afterwards. The runs from 0.2.0 and 0.3.0 went with their support |
| Forcing a changed rule | Accepted. A frozen venue cannot be forced, and every change's case still replays |
| Three tests of version 4's commands, and the halves for version 4 of three others | They are corpus cases now. Random mixed commands no longer cross an activation, though the conversion's own traffic does |
| Locks that waited for a report | Gone with that rule. Two checks still applied and are back: a short pool calls in no units at an old price, and a lapsed lien goes home once its replacement has a price |
| Repairs that now reopen | As strict. Most also check that the ledger refuses until then |
| The store of shed orders, and the firmware's id | As strict. The store is filled to a small limit instead of the real one |
| Stream version 2, old leaders' calls, a second gateway's word, links to served files, and the gateway's figure within a proof's bounds | Gone with their code. Python's tests of lies now require a signature |
| P3 on real processes | It goes by the lien's end, with 2 s of overtime. The drills keep the default, and still judge seizures by the expiry |

## Most tests have no overtime

The fixtures of the venue, the collateral ledger, repairs and the audit have none unless a test asks, and neither do the money search's older mixes.
That keeps the last seizure covered, but it is not the default. The search and the audit have further histories with overtime. The venue's random histories had none.

As a trial, the venue's suite ran with 24 hours throughout: 621 tests passed and 88 failed. Going by their names and a sample of their messages, 86 expect a last seizure, a seal or a write-off at the expiry.
Two failed with "a breach was missed". The fault was in the tests' shadow, which knew no expiry for a claim that was seized whole.

That is fixed, and `in_overtime_money_is_conserved_and_a_restart_changes_nothing` now runs those histories with 8 s and with 24 hours.
The test of a collapse that is confirmed after the expiry also has a twin with overtime.

## The known issues

Every test that the page names exists, and is expected to fail unless its row says "None". Two expected failures were not named there, and now are.
Of the losses and wrong answers that version 6 set out to fix, these remain, and are listed: the newcomer's deficit, the second key's write-down, unsigned feeds and history, and a doubt that outlasts the overtime.
