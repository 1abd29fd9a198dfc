# The API ignored or invented parts of a call

**Found by** the second tester of decisions, with `api_ignores_parts_of_a_call.py`. `next` ignored a `menu`, and began two runs if repeated with no `token`. A move or switch that named no menu undid a move. A null among boards masked board 0.

**Cause.** The decoder gave each of these a zero value, which had a meaning of its own.

**Fix.** All are refused, and so is a key that is given twice.

**Tests.** `TestARequestIsUnderstoodWholeOrRefused` and `TestBadRequestsAreRefusedWithTheirCause`.

**Cost.** A program that sent `next` alone must add a `token`.

## An empty choice meant everything

**Found by** the tester of the clients. `conditions/put` with the blocks from 0 to 0 replaced the payload of the whole run, and 29 of 29 signal events were rejected.

**Cause.** Once decoded, that range looks like one that was left out. In the same way, `"roles": []` chose every node of a machine, and `conditions put --block ""` chose the whole run.

**Fix.** All three are refused. A key that is left out, or null, means what it did before.

**Test.** `TestARequestIsUnderstoodWholeOrRefused` has the API's cases, and their opposites.
