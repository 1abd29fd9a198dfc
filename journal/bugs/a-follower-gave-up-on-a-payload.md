# A follower gave up on a payload in an outage

**Found by** the tester of the clients.

**How it showed.** The stores were away just as `export --follow` met a new payload. A follower of raw files warned once and exited with 0, but its folder could not be replayed without the site. A follower of Parquet files exited with 1.

**Cause.** The fetch of a release or payload did not say that its failure was an outage, so followers did not wait. And the export tried each release's file only once, even if that try had merely been cancelled by another block's failure.

**Fix.** The fetch reports stores that do not answer as every other read does. A try that was cancelled, or that met an outage while following, settles nothing.

**Tests.** `TestAFetchFromSilentStoresSaysThatTheyDidNotAnswer` and `TestAFollowerTriesAReleaseAgainAfterAnOutage`. It was the tester's script that showed the failure on the old code.

**Cost.** None.
