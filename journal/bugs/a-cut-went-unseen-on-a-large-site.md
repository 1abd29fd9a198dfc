# A cut went unseen on a large site

With 36 stores, a fill started 10 s after the farm had been cut off from all of them.

**Cause.** Between fills a farm node asks only its group of about 12 stores. Control took the others, which were not flagged, for stores that answer.

**Fix.** A node asks the rest of any rack in which its group gets no answer, and every store if its group is left without two racks. We had feared that this would leave a gauge for each store in every heartbeat, but flags that are 0 are not sent.

**Rejected on paper.** Telling control which stores were asked needs a new message, and would have control refuse a start on a sample alone.

**Cost.** A sound site asks no more than before. A cut that drops packets takes two timeouts of 3 s to show on a large site, and one on a small site.

**Test.** `TestACutThatBeginsBetweenFillsIsReported`, whose two cases with 24 stores failed without the fix.
