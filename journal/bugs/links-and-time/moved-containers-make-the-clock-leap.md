# Moved containers made the clock leap

**Found by:** reading what a container takes along, and changing the boot id in two `clock` files.

**How it showed:** After a stop of one second, the venue's clock was 3,140 s ahead for good, and an order with ten minutes left was gone.

**Cause:** `/etc/machine-id` moves with an image or a volume, and uptime is the host's. So a new host passed for the old one after a reboot, and its uptime was added.

**Fix:** A machine has an id only if the firmware's is known, or the operator supplies one for the host. Without one a reboot counts no uptime, and the outage is timed as a power cut is.

**Test:** `a_machine_is_known_only_by_the_firmware_id_that_the_shipped_service_gets`.
