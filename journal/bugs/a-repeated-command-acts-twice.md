# One `run stop` ended two fills

If the answer to a stop was lost, or could not be confirmed, its next try stopped the run that a colleague had started meanwhile. A mask, hold, switch or standing could likewise undo a colleague's.

**Found by** the tester of the record: `repeated_stop_ends_next_run.py`.

**Cause.** Control refused a try that [a later one had overtaken](a-late-try-stops-the-next-run.md), but could not tell a later try from a new command.

**Fix.** All tries of a command carry one token, in the header `Kestrel-Command`. The ledger stores the last 256 with their replies, in the commit that has their effect (`commands.go`). A repeat gets that reply, once it is safe.

**Tests.** `commands_test.go`, `TestARepeatedCommandDoesNotUndoAColleagues`.

**Wrong at first.** A refused command could be remembered as obeyed, and the repeat of a switch did not wait to be safe.
A stop's whole reply was remembered, beam profile and all. The tester of this fix showed with `stops_swell_the_ledger.py` that 128 stops of runs with 4,096 phases took 5.3 GiB of control's disk. Only the run's number is kept now (`TestOfAStopOnlyTheRunsNumberIsRemembered`).

A start was known only by the token in its body. The tester of the record showed with `repeated_start_begins_a_fill.py` that a repeat with just the header began a second fill. The header now stands in for the token (`TestARepeatedStartWithNoTokenIsKnownByItsHeader`).
`alarms/acknowledge` still ignores the header. Its repeat undoes no command, but can acknowledge an alarm that has worsened since.

**Cost.** One more record. A client that sends no token is served as before.
