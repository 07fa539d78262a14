# One short answer hid a request from a guardian for good

**Found by** two independent tests. One answer to `eth_getLogs` ended early with no error, as from a backend that is behind. The guardian never saw the request in those blocks, and the whole reserve was taken.

**Cause.** The reserve's logs were taken on the node's word, and never read again.

**Fix.** The [follower](../../following-the-chain.md) checks every block's logs against its header.

**What is left.** A command checks only the last 64 final blocks and those after, and takes older logs from the index.

**Test.** `a_guardian_cancels_a_request_that_the_nodes_index_leaves_out`, and `drawn_habits_of_nodes_and_tokens_lose_nothing_and_let_no_theft_through`.
