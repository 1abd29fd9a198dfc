# A calibrated block's first raw file was empty

**Found by** a tester, on real processes. Under a menu with a stage-two condition, every block's events were in its `+1.raw` file.

**Cause.** Stage one's rejections have a version without stage two's payloads, so they formed a share of their own. It was the largest, and came first.

**Fix.** A raw export joins the two stages as `kestrel blocks` does. If stage one itself has kept some of the exported events, as in quarantine, those stay in a further file under their own version.

**Tests.** `TestABlockWithAPayloadInStageTwoHasOneRawFile`.

**Cost.** None. Files that were exported earlier are whole, and are left as they are.
