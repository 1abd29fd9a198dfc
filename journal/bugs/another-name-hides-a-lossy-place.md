# Another name hid that a destination had lost files

A folder had lost all the files of a freed run. The next run was freed to it through a link.

**Found by** the second tester of the readers, with `another_name_hides_a_lossy_place.py`.

**Cause.** Destinations were compared by the text of their URLs.

**Fix.** Folders are compared as files, and buckets by server, name and prefix (`destination.Same`).

**Tests.** `TestAPlaceThatHasLostARunIsKnownUnderAnotherName`, `TestABucketIsTheSameHoweverItIsReached`.

**Cost.** None.

**Not covered.** One S3 server under two host names, and one folder that two machines mount at different paths.
