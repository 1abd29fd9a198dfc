# `site init` by root locked the nodes out of their credentials

`authority.pem` and `web.pem` became root's alone, and each node exited at its next start.

**Found by** the testers of the operator's tools, with `operator4/renewal_locks_the_nodes_out.py`.

**Cause.** The files were replaced without their owner.

**Fix.** They keep owner, group and mode. A new `web.pem` takes those of `node.pem`.

**Test.** `TestARenewalKeepsTheFilesOwnersAndModes`.
