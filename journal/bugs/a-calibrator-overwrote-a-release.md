# A calibrator could overwrite a release

A client with a calibrator's credentials wrote a segment under the name of a release's anchor. Every store replaced its copy, `scrub` passed, and the release could neither be fetched nor stored again.

**Found by** the tester of the operator's tools.

**Cause.** Payloads and releases have segments of one kind, and a store took any name.

**Fix.** A store checks a calibrator's segment before it seals it. A piece or an index must be named after its bytes. An anchor must point to the index of a payload whose anchor has that name, and must equal every copy that the stores show within 3 s. Users also cannot append, which had been a second way to write.

**Test.** `TestACalibratorCanWriteNothingUnderTheNameOfAnotherSegment`.

**Cost.** For each payload of a calibrator, two stores ask all the others for two small files. A hung store adds 3 s to `conditions put`. No format changes.

**What was dropped.** Refusing only to replace a file leaves a store that has no copy, where a false one would count for the real one. Having the store hash the whole payload would not fit in a write's 10 s at 1 GiB.

**What remained.** A calibrator could still [forge a payload](calibrator-could-forge-a-payload.md) that no answering store had.
