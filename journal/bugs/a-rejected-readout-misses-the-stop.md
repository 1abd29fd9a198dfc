# A readout behind a firewall that rejects is fed past the stop

The stop took it for dead and did not wait. It went on taking beam alone, and 2,663 events past the stop were `incomplete`.

**Found by** the third tester of clients' records, with `rejected_readout_is_fed_past_stop.py`.

**Cause.** A stop waits for a readout that is silent, but not for one whose machine refuses connections, since a dead process takes no marks.

**Fix.** A firewall's reset is the same packet as that of a machine with no such process. But a firewall only answers, while the end of a process closes every connection unasked. So the dispatcher keeps one more connection to each readout, on which nothing is sent. A stop waits for a readout that refuses connections and has not closed that one, as it does for a silent one.

**Tests.** `internal/dispatch/host/lifeline_test.go`, and the script, which now loses nothing.

**Cost.** One idle connection for each readout. A machine that lost power, and has booted without its readout, holds up a stop as it did while it was off.

**What was weighed.** Waiting for every readout that refuses has the others take beam that nobody wants after each death. The connection for calls cannot serve, since a process that dies with a call unread resets it, as a firewall does.

**Not covered.** A dispatcher that takes over after the firewall went up has no such connection, and does not wait.

**Later.** [A simpler rule](../a-stop-is-a-label.md) has since dealt with what was left open here.
