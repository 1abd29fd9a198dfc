# An outdated site file masked another readout's boards

**Found by** the tester of the operator's tools. After a recabling, `board mask readout-1` masked the boards that the readout had before.

**Cause.** The command, and `kestrel room`, looked the name up in the user's copy of the site file, and sent control only numbers.

**Fix.** Both take the readout's boards from control's status. The released program's status has them too, so no format changes.

**Tests.** `TestControlsSiteSaysWhichBoardsAReadoutHas`.

**Cost.** One more call when a readout is named.
