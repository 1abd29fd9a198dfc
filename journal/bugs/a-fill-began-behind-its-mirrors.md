# A fill began before the nodes could hear of it

With 100 MB of menus in the ledger, a run that was started just after control's restart began 1.8 to 2.6 s before the command returned. Three of four such runs had dead time, of up to 535 events in 4,000.

**Found by** the tester of the guards, once, as a lead. I reproduced it.

**Cause.** A fill is dated 1.5 s ahead, and nodes hear of it once its commit is in the mirrors. A start was refused only after those had stood still for 3 s, and a new leader first writes them afresh.

**Fix.** Before it dates a fill, the leader makes a commit and waits until that is safe, or until the mirrors count as stalled, which refuses the start. That also covers a mirror that is rewritten for its size, and a store that has just died.

**Test.** `TestAFillDoesNotBeginBeforeSlowMirrorsLetTheNodesHearOfIt`, and `faults/found/guards/start_behind_large_mirrors.py` (in commit `f2fe9f4`), whose four runs now lose nothing, as in its control.

**Cost.** A start waits for one more commit to reach the stores.

**A limit.** Mirrors or a leader that stop between that commit and the start's own still make the start late. The tester of the manual showed it with `faults/found/manual/start_beside_hung_stores.py` (in commit `f2fe9f4`): over half of a run of 8 s was dead time.
The loss is recorded truly, and a later start would not have taken those collisions either.
Dating the fill again was considered and not built. A new leader cannot know whether a node has heard the first date, and nodes with two dates would put one event in two blocks.
More rounds of preparation only move the gap. Some commit must make the start final, and no node may act before that commit is safe, or a recovery could use the run's number again. Control can always fail between that commit and the first node's hearing of it.

## The other leads of that tester and of the readers'

Two stores that join at once under one `--index` get a number each: I tried it, and the run drained with no alarm. The toy's menu on a site of four boards needs the operator to name it, and `menu_saves_nothing` is the alarm for that.
By reading, the rest are fixed: masks on removed boards, late tries, `lose_data` in the API, pending menus, a follower's wait for a menu, moved runs, freed blocks without their decisions, and `.partial-*` files.
