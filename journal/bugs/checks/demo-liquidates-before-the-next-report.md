# The demo could liquidate before the next report

**Found by** CI, when `the_demo_tells_the_whole_story` found nothing seized from Bob.

**Cause,** from reading. From version 7, new units pay no debt until their asset is reported again. If Bob is liquidated before that, his positions close and nothing is seized.
He is then no longer in breach, so his debt waits for his release, backed by his lien.

**Fix.** The demo waits until Bob's units can pay before it moves the price.
