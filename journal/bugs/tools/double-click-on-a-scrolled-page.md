# A double click still acted twice on a scrolled page

**Found by:** an independent test of the trading page.

**How it showed:** At the end of a page or a list, two clicks closed two positions or cancelled two orders. Two on a notice's × also dismissed the warning of an unknown outcome below it.

**Cause:** The [first fix](double-click-closes-a-second-position.md) guarded only some buttons, and only when their place on the page changed. When a row went, the browser scrolled the others down instead.

**Fix:** One filter for the whole page drops a click that repeats the last one: at the same spot of the screen, and within 0.7 s or counted with it by the browser. It looks at no layout. Separately, a Close or Cancel that such scrolling moves now waits, as for any other move.

**Cost:** Two deliberate clicks at one spot must be 0.7 s apart, unless they are on one field or something was typed between them.

**Test:** "a double click acts once, however slow it is and whatever has moved" and "a row that a shrinking list scrolls under the pointer takes no click" in `typescript/test/page.test.ts`.
