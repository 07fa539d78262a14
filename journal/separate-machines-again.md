# `cascade` and `worst-day` on separate machines, after the speed work

## The question

On [separate machines](losing-a-zone.md), `cascade` missed its 99% and `worst-day` passed only at a scale of 0.3, partly because a busy leader got no helper threads.
The blocks, the rule for helpers and the engine have changed since. One machine cannot leave each venue replica eight threads, so only more machines can answer these:

1. Does `cascade` now pass there, and how does it compare with `8ab3d3f` on the same hosts?
2. What does `worst-day` serve, and what is the largest scale that passes?
