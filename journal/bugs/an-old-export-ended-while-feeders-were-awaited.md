# The last release's export ended early while a stop awaited feeders

**Found by** the tester of the operator's tools. `export --follow` of `52283076` ended with status 0 and 263 of 984 saved events, and its `lumi --exported` passed.

**Cause.** Control lists a run that awaits its feeders as `ended`, so that users' run control goes on to the next fill. Only the new program knows to undo that.

**Fix.** An earlier Kestrel, which says so in each request, gets the exact list. One case is excepted: an operator's credentials before `upgrade finish`. That program may still be the site's run control, and its `run stop` must return. So until the finish, an old export needs a reader's credentials, which it prefers anyway.

**Test.** `TestAnEarlierReaderIsNotToldThatARunHasEndedWhileItAwaitsFeeders` holds the rule. Only the tester's script was seen to fail without it.

**Cost.** None.
