# A leader that nodes could not reach led for ever

A control leader that reached only its peers kept leading, and now hands over to a follower that the nodes reach.

**Found by** the tester of clients' records, who cut the leader from the stores, the readouts or the farm.

**How it showed.** No block closed, `run stop` never returned, and the alarms named healthy nodes.

**Cause.** Leadership followed etcd's alone, and etcd sees only the links between members.

**Fix.** A follower names in its heartbeat the nodes that it has turned away. The leader hands over to it if those have called it for 5 s with no word to the leader,
and include a readout, or half of the farm or the stores (`internal/control/strays.go`). A node that is down calls nobody, and a slow leader still hears its callers, so neither causes a handover.

**Tests.** `TestALeaderHandsOverOnlyToAFollowerThatNeededNodesReachInsteadOfIt` and `TestALeaderHandsOverToTheMemberThatItNames`.

**Cost.** A follower now decodes the heartbeats that it turns away. Fewer farm nodes or stores than half stay silent to a leader that they cannot reach.
