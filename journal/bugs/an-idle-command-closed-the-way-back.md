# A command with nothing to do closed the way back

In the middle of an upgrade from `b2c413b`, a new leader obeyed a repeated `stage2 resume`. Every old control node that was then elected exited with `unknown field "idle"`, although `upgrade check` said that any node could go back.

**Found by** the tester of the operator's tools, in every run.

**Cause.** [An earlier fix](a-repeat-could-not-say-nothing-to-do.md) added a key to the ledger's list of commands, with no gate. The test of formats cannot see a missing gate, and the test of upgrades gives no such command.

**Fix.** The key is stored from site version 2 on. Before that, only the leader that obeyed the command remembers it. For the whole kind, the ledger's test rig now fails on any key of version 2 in a commit at version 1.

**Test.** `TestACommandWithNothingToDoLeavesTheWayBackOpen`, which failed without the fix. The tester's script then passed 3 times of 3. All the ledger's tests were also run once at version 1, and stored no other new key.

**Cost.** Before `upgrade finish`, a command that is repeated across an election says that it has acted, even if it had nothing to do. A site that has already stored the key loses it after 256 further commands.
