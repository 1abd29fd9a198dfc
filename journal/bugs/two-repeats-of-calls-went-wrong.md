# Two repeats of calls went wrong

**Found by** the tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hold was repeated under its `Kestrel-Command` header with its JSON keys in another order, and undid a later resume | A command was known by the bytes of its request | It is known by the decoded request. For Kestrel's own clients that gives the same token as before | `TestARepeatIsKnownHoweverItsJSONIsSpelt` |
| A move that had acted was repeated after the backlog had drained, and got a plain refusal | A call's checks come before the step that knows repeats | Any error for a command that the ledger has obeyed says `outcome_unknown`, whichever call it is | `TestARepeatThatFailsItsChecksIsNoRefusalOfTheCommand` |

**Cost.** Each command's request is encoded once more.
