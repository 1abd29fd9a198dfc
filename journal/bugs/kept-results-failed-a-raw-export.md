# Kept results from two builders failed a raw export

`export --kept --format raw` wrote no file, and said that an event "is not the next one on the sheet".

**Found by** the tester of control.

**Cause.** Events were read segment by segment. Builders' slices interleave, and a raw file needs the order of the IDs.

**Fix.** Unless they come from a closed block's archive, the events are read and sorted 128 at a time.

**Test.** `TestTheSelectedEventsOfKeptResultsAreExportedOnce`, which now has a result that lies inside another.

**Cost.** The kept segments are opened once for every 128 events.
