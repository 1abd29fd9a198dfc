# A readout behind a firewall that rejects is fed past the stop

The stop took it for dead and did not wait. It went on taking beam alone, and 2,663 events past the stop were `incomplete`.

**Found by** the third tester of clients' records, with `rejected_readout_is_fed_past_stop.py`.

**Cause.** A stop waits for a readout that is silent, but not for one whose machine refuses connections, since a dead process takes no marks.

**It stays open.** A firewall's reset is the same packet as that of a machine with no such process. The readout sees the mirror image, which is what it would see if all others had died, when it must go on. So one of the two faults has to be misjudged:

| The stop | A rejecting firewall | A dead process |
|---|---|---|
| Does not wait (chosen) | Events after the command are `incomplete` | Nothing is lost |
| Waits | Nothing is lost | The others take beam that nobody wants until their spills fill, and it is `incomplete` |

A dead process is far more common, and no event from before the command is harmed either way. docs/promises.md names the limit.
