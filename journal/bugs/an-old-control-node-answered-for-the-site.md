# One old control node answered for the whole site

**Found by** the tester of the operator's tools. A control machine missed the upgrade from `f2fe9f4`, and booted. It only followed, but `upgrade check` said that the site ran the old program, other commands failed, and a store process with two disks never reached the leader.

**Cause.** The old program answers a call that it lacks with a plain 404, whether or not it leads. The client took that for the leader's refusal. A role that the old program lacks had the same fault.

**Fix.** After such a refusal the client asks for the status, which every version has and only a leader gives. If that shows the member to be a follower, the call goes on to the others.

**It came back.** `711c96d2` deleted the client's question and its test, and kept only the rule that a follower passes on a call that it does not know. Old programs lack that rule, so the tester's script failed again when it was next run. The question is back.

**Tests.** `TestAnOldFollowersRefusalDoesNotEndACall` for the client, and `TestOnlyALeaderCanSayThatControlDoesNotKnowACall` for control.

**Cost.** A call that is refused as unknown or forbidden makes up to one more request to each member.
