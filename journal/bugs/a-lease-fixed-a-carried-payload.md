# Blocks kept a payload that was replaced before any decision

A wrong payload for block 0 was replaced before stage two had decided anything. Blocks 1 to 4 were decided with it all the same, and 146 of 255 signal events were rejected.

**Found by** the tester of the releases.

**Cause.** The grant of a lease recorded its blocks as `carried_over`, and nothing took that back.

**Fix.** A grant records nothing about a block. A commit is accepted only if a grant would name the same payloads now, and it then records them. A recorded range that nobody gave binds a block only once the block has a decision.

**Test.** `TestALeaseDoesNotFixACarriedPayload`, and the model in `payloadmodel_test.go`.

**Cost.** A new payload also ends the leases on later blocks that were to carry the old one over, and that work is done again.
