# In Node, a stalled read could wait for ever

Found by one failure of the case "a read moves on from an answer that stalls".

**How it showed.** The read did not end in two minutes. With forced garbage collection it never did.

**Cause.** The client relied on an abort signal to end the read of a body. Node 20 can lose that signal in a collection after the headers have come.

**Fix.** The timer itself ends the wait, and cancels the body's reader.

**Cost.** None.

**Test.** "a stalled answer ends although garbage is collected".
