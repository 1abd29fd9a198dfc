# Saved histograms filled control's memory (M7)

**Found by** the tester of the limits, with `saved_histograms_fill_controls_memory.py`. A menu had 1,000 histograms that shared 480 edges, and the edges were changed three times in a run. Control died under a cap of 2 GiB. With shorter edges it held 1.1 to 1.4 GiB, and wrote 24 MiB a second.

**Cause.** Each save wrote every form of every histogram with all its edges, at least every 4 s. etcd keeps its last 500 or more commits in memory, however large they are.

**Fix.** From site version 4 on, a run's histograms are in pages of about 32,000 cells and edges, or of one larger histogram. A save writes only the pages that have changed, and compresses them. Pages that were used longest ago leave the memory. A run is still charged for its uncompressed length, since that is what it takes to read it.

**Tests.** `TestASaveWritesNeitherEarlierFormsNorEachCopyOfSharedEdges` and `TestARunOfSiteVersionThreeGoesOnAfterTheUpgrade`.

**Cost.** A new format, with one key for each page. A site at version 3 has the bug until its upgrade is finished.
