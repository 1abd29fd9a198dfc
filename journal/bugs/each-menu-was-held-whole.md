# Control held each stored menu whole, twice (H8)

**Found by** `many_menus.py`. Between two heap profiles 100 s apart, the menus' texts grew by 6.9 MB, and the records that are kept for the mirrors by 9.5 MB. Resident memory swings far more, between 87 and 202 MB, since parsing makes garbage.

**Fix.** Both are cut into chunks by their content, and equal chunks are held once (package `sharedtext`). No stored or sent byte changes. A menu of 146 KB with one changed field now takes 7.8 KB, where its text and its record take 2.3 times its length.

**Test.** `TestAMenuTakesMemoryOnlyForWhatIsNewInIt`.

**Cost.** A menu that is not in force is put together for each request.

**Not taken.** Reading old menus back from control's database would make memory flat. But a mirror's snapshot and a recovery would then depend on reads that can fail, inside a ledger that does no I/O.

**What remains.** A menu that shares nothing with the others costs as much as before. A payload still costs [its records](../conditions.md#memory-under-many-payloads). In a new profile of about 240 payloads, the largest part was etcd's log, which is bounded. `many_menus_cut_readouts_off.py` passed its one run on one core, so the incomplete events were not reproduced, and their cause is still unknown.
