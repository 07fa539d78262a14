# A block's effects had two encodings

**Found by:** the fuzz target `stream`, and reading the decoder after it.

**How it showed:** The target failed within seconds, on a record of version 1. That was its own mistake, since such effects are converted as
they are read. It hid a true fault: effects that named version 3 were read as version 2.

**Cause:** The decoder took any later version to have the layout of version 2, which is the only one that was ever written.

**Fix:** It refuses any other number. The target requires a converted record to read back the same, and every other to keep its bytes.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `no_mutated_input_breaks_any_decoder`, with its misnumbered example and the input `found/stream/record-of-version-1`.
