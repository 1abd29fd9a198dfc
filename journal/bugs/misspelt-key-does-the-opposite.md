# A misspelt key does the opposite

The API ignored unknown keys, so `{"lines": ["z"], "enabled": true}` switched a protected line off and answered 200.

**Found by** the tester of the guards (N63).

**Cause.** Requests were decoded leniently, and the zero value of each flag is the opposite command.

**Fix.** A user's request is refused if it has an unknown key at any depth, or anything after it. `masked`, `on`, `held` and `revoked` must be given,
and so must the run and block of `blocks/close`, which would otherwise close block 0.

**Test.** `TestARequestIsUnderstoodWholeOrRefused`.

**Cost.** A script that resumed stage two with an empty body must say `{"held": false}`.
