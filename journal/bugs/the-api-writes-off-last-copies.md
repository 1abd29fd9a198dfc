# The API wrote off last copies unasked

**Found by** the second tester of decisions, with `api_writes_off_a_last_copy.py`: `nodes/standing` made three complete blocks `damaged`, where `node absent` refuses.

**Cause.** Only the command made the check.

**Fix.** Control makes it, unless the call has `lose_data`.

**Tests.** `TestALastCopyIsNotWrittenOffUnasked` and `TestAnAwaitedStoreIsNotWrittenOffUnasked` show the rule, and the script shows that the API applies it.

**Cost.** A program that writes off such a store must add the key.
