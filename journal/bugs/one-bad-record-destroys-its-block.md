# One bad record in a last copy cost the whole block

With one store wiped and one bit rotten in the other copy of an archive, every decision and saved event of the block counted as destroyed.

**Found by** the tester of the stores: `one_bad_record_destroys_its_block.py`. Results and parked events had the same fault (`one_bad_record_among_parked_events.py`).

**Cause.** A segment that could not be mended whole was written off whole.

**Fix.** The store that fails to mend it names the events whose records are bad in every copy. The segment then goes through stage two, or into its block's archive once more, without them (`salvage.go`).
The rest is thus on two racks again, and readers need no special case. The damaged file is kept, and the lost events return if an intact copy does.

**Tests.** `salvage_test.go` and `TestAnUnmendableSegmentNamesItsSpoiledEvents`.

**Cost.** Such a block is `open` for a moment before it is `damaged`. A segment's record and a store's report have one more field each.

**Not covered.** A segment is still written off whole if over 1,024 events are bad, or its index or list of verdicts and also a record, or if it is a result that still has suspects. Nor is one salvaged that was written off before.
