# The API ignored or invented parts of a call

**Found by** the second tester of decisions, with `api_ignores_parts_of_a_call.py`. `next` ignored a `menu`, and began two runs if repeated with no `token`. A move or switch that named no menu undid a move. A null among boards masked board 0.

**Cause.** The decoder gave each of these a zero value, which had a meaning of its own.

**Fix.** All are refused, and so is a key that is given twice.

**Tests.** `TestARequestIsUnderstoodWholeOrRefused` and `TestBadRequestsAreRefusedWithTheirCause`.

**Cost.** A program that sent `next` alone must add a `token`.
