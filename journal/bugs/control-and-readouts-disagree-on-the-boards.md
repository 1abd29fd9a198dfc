# Control and the readouts disagreed on the boards, or on the release

A run was built from control's idea of the detector, whatever the readouts had, and nothing said so.

**Found by** the tester of the operator's tools, in three ways. With an old site file on control, 55 events were saved as whole with 48 of 50 boards, and no physics was.
The upgrade step `board_program: none` changed the default cabling, and 400 of 400 events were incomplete. With control left at an earlier release, a run took nothing and raised no alarm.

**Cause.** A heartbeat said nothing of the node's site file or protocol. The default cabling follows the fragments' sizes, which `board_program` changes.

**Fix.** Heartbeats carry a digest of the cabling, and heartbeats and orders a protocol number. A node that differs is not ready, `run start` gives the cause, and `node_mismatch` names it.
A node follows no orders of another release. A run of real boards is refused if the file states no cabling and its default differs from that of the last such run; the refusal gives both.

**Why the default was not put back.** Sites that began with the third release are wired to the even split, and earlier ones to the scenario's. Only the ledger can tell which a site is.

**Tests.** `TestNoRunStartsOnAReadoutWithOtherCabling`, `TestADefaultNeverRecablesRealBoards`, `TestANodeOfAnotherReleaseIsRefused`, `TestANodeIsNotReadyUnderControlOfAnotherRelease`.

**Cost.** A site that really is rewired to a changed default must state `boards` on its readouts.
