# An audit from an export raised a false `limit_passed`

**Found by.** An independent check of the fixes, by reading. No release had it.

**How it showed.** A quarter of a pool was paid out, and an audit started from a state exported 50 minutes later. It called a sound payout, made once the hour was over, a violation.

**Cause.** A regression of [the hourly limit](../collateral/pool-loses-over-a-quarter-in-an-hour.md). The audit took `outflow_available` for the tokens in the bucket, but that figure is now also held down by what left in the last hour.

**Fix.** Under version 3 it imports that figure plus twice the size of the bucket.

**Cost.** An audit from an export can miss one overdraft of the outflow limit.

**What failed on the way.** Nothing.

**Test.** `an_export_while_the_hours_outflow_is_used_up_leaves_the_bucket_its_tokens` in the audit crate.
