# An old vault was called unsound

**Found by** an independent test of the vault, on a node that drops old transactions from its index, as Geth does after about eleven months. Deposits were refused, and the guardian raised the alarm for stolen keys.

**Cause.** A null receipt was taken for a false deployment.

**Fix.** Deployments are read from their blocks. The reserve's is the file's `start`, and the float's is found by its factory's log if there is no receipt, in the index or else by the headers. If the node finds nothing, the node is blamed.

**Test.** `limits_on_searches_rates_and_old_transactions_stop_nothing` and `an_index_that_lacks_the_deployment_is_the_nodes_fault`.
