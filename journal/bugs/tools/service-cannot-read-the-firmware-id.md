# The shipped service could not read the firmware's id

**Found by** a review of the design, by reading.

**How it showed.** It was not seen to. Clones of one image that share `/etc/machine-id` would have passed for the same machine after a reboot.

**Cause.** Only root may read that id, the service runs as `tidewater`, and the failure was ignored.

**Fix.** The unit passes the id in with `LoadCredential`, with an empty default for a machine that has none.

**Test.** `a_machine_is_known_only_by_the_firmware_id_that_the_shipped_service_gets`, in the host crate. It does not run systemd.
