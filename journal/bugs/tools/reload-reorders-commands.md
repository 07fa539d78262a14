# After a reload, the page resent commands in a random order

Found by an independent test of the clients.

**How it showed.** On a stalled socket a trader clicked Cancel all, placed a stop and reloaded. In 3 of 8 rounds the stop ran first, and the cancel removed it.

**Cause.** An earlier fix stored each unsettled command under its signature, and a browser lists its storage in any order.

**Fix.** Each is stored with its place in the order, which it keeps when it is resent.

**Cost.** None.

**Test.** "after each reload, unsettled commands are resent in the order sent", in a real browser.
