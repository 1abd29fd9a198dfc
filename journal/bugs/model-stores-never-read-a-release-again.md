# A test's stores never read a release again

**Found by** a developer, when `TestAMenusVersionFollowsTheReleaseThatItsNameMeans` ran out of time once on crowded cores.

**Cause.** Since the fix of L12, a put counts only copies that a store has reported after the put began. A real store is told to read an older copy again, but the test's stores obey no orders. If their one report came first, the put never ended. A pause before the put shows that.

**Fix.** The test's stores report the segment for as long as the put lasts.

**Tests.** The same test.

**Cost.** None.
