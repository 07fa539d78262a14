# Python did not ask another gateway when one had a damaged history or an old file

**Found by:** a lead of the independent check of clients and tools.

**How it showed:** `history_damaged` and `unknown_ledger` were raised although the next gateway had the answer.

**Cause:** Only `history_off` and `risk_off` counted as refusals that are about one gateway.

**Fix:** These two do as well.

**Cost:** None.

**What failed on the way:** At first feeds did not, as the independent attempt to break this fix showed.

**Test:** `test_a_fault_in_one_gateways_own_files_sends_the_client_to_the_next` and `test_a_feed_leaves_a_gateway_whose_file_lacks_its_ledger`.
