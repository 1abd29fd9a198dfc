# A link that dropped large packets counted as up

A readout whose large packets were dropped stopped all building, and the farm was blamed; such a link now counts as down.

**Found by** the tester of the field, with a rule that dropped one readout's jumbo frames.

**How it showed.** Nothing was built, all events became dead time, and the alarms advised more farm nodes.

**Cause.** A builder closed the stalled link and dialled again. Small packets passed, so the readout counted as reached, and the dispatcher never named it or gave up on it.

**Fix.** After a stall, a link counts as up only once it has carried a piece of padding (`internal/farm/fetch/source.go`).

**Test.** `TestALinkThatHasStalledIsUnreachedUntilItCarriesAPieceAgain`.

**What went wrong.** At first the padding was of a piece's size, and waited in the window beside stage two's reads. The tester of clients' records showed that four such links of ten,
even once masked, then kept stage two from reading anything (`stalled_links_starve_stage_two.py`). It is now three packets, outside the window, and the same test checks that.

**Cost.** Three packets of padding for each link that has stalled for 3 s.
