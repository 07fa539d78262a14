# The trading page and the dashboard showed false or stale figures

Found by using both in a browser, as a new user would. The tests are in `typescript/test/page.test.ts` and `python/tests/test_dashboard.py`.

| What showed | Cause | Fix |
| --- | --- | --- |
| "Another keeper renews it", of a key that signing out had deleted | The page knew only its present key | It remembers its former public keys. Of any other keeper it says only that there is one, and offers to replace it once a lien is expiring |
| A bright mark, title and order form while the gateway was paused | They ignored the trouble that their reads reported | They turn grey, and the title drops the mark. So do a tab's old figures when it is shown again |
| A liquidation price of 2,238 where it would be 92,900 | The venue's preview counts only what fills at once | The page adds the part that would rest, at its price |
| "History is incomplete", always, and only 50 fills | It tested that a header was present, and not its value. So did the client, which then asked every gateway | Both test the value. The page lists 200, and says if there are more |
| "Nothing filled" after an amendment to less than had filled | A result counts only its own fills | The dialog and the result take the earlier ones from the history |
| "Do not repeat it yet", for good | The page stopped asking after 35 s, and kept commands under the key that signing out deletes | It keeps asking, and keeps them for the deployment. Each order has a client id, by which the history finds it once the ledger has forgotten |
| BTC for `#eth`, or for an unknown name | Any miss fell back to the first market | Case is ignored, and a miss says so |
| The dashboard refused an address | It took only 64 hex digits | It takes both |
| A statement of 76 s in green, and then called 15 s old | Its age was counted up to the gateway's last answer | It is counted up to now |
| "All will be cancelled", there and in `account` | The switch spares reduce-only stops and take-profits | Both say so |
