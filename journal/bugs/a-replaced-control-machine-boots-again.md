# A replaced control machine joined beside its successor

**Found by** the tester of the operator's tools. A dead control machine was replaced as the manual says, and later booted with its old folder and site file. Its successor then panicked over and over with `tocommit is out of range`, and no alarm named the second machine.

**Cause.** The peer port served any node from any address. Two processes acknowledged entries under one raft ID, and both could vote.

**Fix.** Each member gives another member's seat to one address at a time (`quorum/seats.go`). The address in its own site file comes first. A machine that any member refuses takes no part, and one that has lost its seat must rejoin before it votes again. `node_mismatch` names the machine that is left out.

**Tests.** `TestAReplacedMachineThatBootsAgainTakesNoPart`, `TestOneMachineAtATimeHasAMembersSeat` and `TestASecondMachineUnderAControlNodesNameIsNamed`.

**A rule that would not do.** The report proposed to serve only the listed address. But a member moves before the others get the new site file, so every move under beam would have been refused. The source address of a connection would not do either, since a move may change only the port.

**Cost.** Each member asks one other for its report four times a second. A successor that is started while the old machine still runs joins up to 30 s after that one stops. Members of `b2c413b` refuse nobody, so the rule is whole only once all have the new program.

**What is left.** While the successor is down for over 30 s, the old machine can join in its place, as if the member had moved back. It copies the quorum's state first, and gives way when the successor returns.
