# `run start --wait` gives up early

`run start --wait 2m` failed after 15 s if no control leader had answered by then.

**Found by** seven tests of `cmd/kestrel` under the race detector on a very busy machine (H5).

**Cause.** It waited only on the answer "not ready". One call tries the members for 15 s, and its "no control leader answers" ended the command.

**Fix.** Both are waited out until `--wait` has passed. The request's token makes a repeat harmless.

**Test.** `TestRunStartWaitsForControlAsLongAsItSays` starts control after 17 s.

**Cost.** With no site up, `run start` fails after its 30 s, and not after 15.
