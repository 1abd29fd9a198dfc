# An emptied list of lifecycle rules passed for none (M1)

**Found by** the tester of the buckets and disks. An operator removed a bucket's only rule with a PUT of a configuration that had no rule. SeaweedFS 4.18 then showed no rule, and went on stamping new files with a time to live. Kestrel freed a run there, and 238 of 238 saved events were gone once their dates were put back.

**Cause.** [The first fix](a-removed-rule-still-deleted-freed-events.md) doubted SeaweedFS only if its list had a rule. But a PUT only adds to the table by which that server stamps, and the answer to a GET is then the client's own text.

**Looking for direct evidence.** We wrote a file in each state, and read its true time to live from the server's own interface. The answers to PUT, HEAD, GetObjectAttributes, GetObjectTagging and a listing were the same for stamped files and others. Only the answer about the rules differs:

| The configuration | Time to live | The answer about the rules |
|---|---|---|
| Never set | Not measured here | An error |
| Emptied | 30 days | The client's text, and the header `X-Amz-Transition-Default-Minimum-Object-Size` |
| Emptied with the very text that the server uses | 30 days | That text, and the header |
| Deleted | None | The server's text, and no header |
| Put empty after it was deleted | None | The client's text, and the header |

**Fix.** On SeaweedFS only the server's own word that there is no configuration is evidence: a 404, or its own text without that header. An empty list with that header is doubted on any server that is not known to go by its present rules, which covers a proxy that hides the server's name. The refusal names the call that makes the bucket fit.

**Rejected.** Kestrel could delete an empty configuration itself, but it must not change a bucket's settings. The text alone is not enough, as the third row shows. Doubting every empty list would refuse a bucket for ever, even after the operator had deleted its configuration.

**Test.** `TestAnEmptiedListOfRulesIsNoEvidence` failed without the fix. On the real server, freeing is now refused until the configuration is deleted.

**Cost.** A bucket in the state of the last row is sound, and is refused too until its configuration is deleted.
