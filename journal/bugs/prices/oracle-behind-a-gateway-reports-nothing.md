# An oracle that reached only a gateway reported nothing

**Found by:** an independent test of a trading firm's work.

**How it showed:** It kept running, and logged that the replicas were unreachable.

**Cause:** It read the listings from the replicas before each report.

**Fix:** It reads them through the gateway, and keeps only those whose id and name are in the deployment file or confirmed by three replicas.

**Cost:** A new listing is reported up to 5 s later. Through a gateway, the prices that `--walk` and `--still` make up start from that gateway's word.

**Test:** `an_oracle_reports_on_the_names_in_its_file_and_no_others`.
