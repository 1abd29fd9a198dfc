# `up` ended healthy nodes

`kestrel up` stopped a whole cluster under beam because one store was full, and would not start once the user `operator` was revoked.

**Found by** the tester of the operator's tools.

**Cause.** It waited a minute for every node to be ready, which a full store never is, and any error of that wait ended its nodes. It called control with the operator's certificate.

**Fix.** A store that is alive counts as up, and `up` uses the nodes' certificate. If a node of a site or of a used cluster does not start or get ready, `up` says so and keeps the others running. It still fails if none runs, or if the cluster is new.

**Tests.** `TestAStoreWithAFullDiskIsUp`, `TestUpKeepsItsOtherNodesWhenOneDoesNotStart`, and the end of `TestOneUserIsRevokedWhileTheSiteRuns`.

**Cost.** The history has `node` for the menu that `up` offers a new cluster.
