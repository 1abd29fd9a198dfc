# Payloads stay in control's memory (Z7)

**Found by** [the benchmark of payloads](../conditions.md#memory-under-many-payloads). It is still open.

**What was tried.** We looked for one wasteful part that a small change could remove, in a heap profile of a new leader's ledger with 100 payloads of three segments each.

| Part | Bytes for each payload |
|---|---|
| The segments' records | 860 |
| Their copies | 470 |
| Their table | 400 |
| The range of blocks | 250 |
| The list of segments, and the history's entry | 210 |

There is none. Each payload also has six stored records, of under 1 KB together, which etcd indexes. The segments are most of the cost, and repair and scrubs need them, since a payload is kept for ever. Only filing them on the stores, as a block's records are, would make the memory flat. That changes the replicated state and its recovery, so it was not begun.

The list of switches in the nodes' orders was left too. It is the fill's schedule, which every node follows, and costs 60 bytes for each switch.

**Tests.** `TestOpenBugPayloadsThatAreOutOfUseStayInMemory` and `TestOpenBugTheOrdersListEverySwitchSinceTheOldestOpenBlock` remain expected failures.
