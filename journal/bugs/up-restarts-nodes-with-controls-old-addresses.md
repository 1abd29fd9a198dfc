# `up` restarted nodes with control's old addresses

After all control nodes had moved by the manual's steps, a node that died came back knowing none of them, and stayed silent.

**Found by** the fourth tester of the operator's tools, with `every_control_node_moves.py`.

**Cause.** Nodes start from a copy of the site file that `up` made at its own start.

**Fix.** Before a restart, `up` puts the operator's present addresses of other machines' control nodes into that copy. No other edit is taken, since it would act whenever a process happened to die.

**Test.** `TestARestartedNodeGetsControlsNewAddressesAndNoOtherEdit`.

**Cost.** `up` reads the site file once for each restart.
