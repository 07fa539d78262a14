# The dashboard lost its reader's place, and left things unsaid

| How it showed | Cause | Fix |
| --- | --- | --- |
| An account opened scrolled down | A new fragment keeps the scroll position | Each page starts at its top |
| The focus was lost when ranks changed, and after "Older" | Redrawing made a moved row anew | Rows move around the focused one. If that goes, the nearest control gets the focus |
| A mark disagreed with its unrealised result | They came from two requests | The mark is worked out from the position |
| 98% was as green as 5% | The bar had no ranges | Amber past 50%, red past 80% |
| A debt did not say when it is seized | Only the command line said | The Margin panel says too |
| The insurance fund looked like a liquidated trader | Its key was shown like any other | It is named, and "took over" |
| A mistyped key came back percent-encoded | The fragment was not decoded | It is, and focus selects the box's text |
| Findings had backticks and six decimals | They are written for a terminal | Commands are code, and sums are in cents |

**Tests:** One for each, in `python/tests/test_dashboard.py`.
