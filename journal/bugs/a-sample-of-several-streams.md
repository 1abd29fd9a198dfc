# `menu try` weighed a sample of several streams wrongly

**Found by** reading the code. It was a known issue without a test.

**How it showed.** An event of two streams counted twice if they were in different folders. In one folder it got the weight of whichever file came first, which is wrong if one of the streams saves only a share of its events whole. The order of the files also decided whether the sample was called unbiased, and which stream a sample with a limit was taken from.

**Cause.** Each file was read by itself, and the folder stood for the site, which a raw file does not name.

**Fix.** The files of one block are read together. An event counts once, and its weight comes from its chance of being whole in any of those files' streams. A sample that ends within a block takes the first IDs of all its files.

Two folders are of one site if their exports noted the same start of the run. If files were copied without that note, they are of one site if they have different streams and the same record of the block. Two such copies of one stream still count as two sites' files.

**Tests.** `TestAnEventOfSeveralStreamsCountsOnceWithTheWeightOfAll` and `TestTwoSitesStreamsAreNotJoined`.

**Cost.** The front of every file is read before the first event, however small the limit.
