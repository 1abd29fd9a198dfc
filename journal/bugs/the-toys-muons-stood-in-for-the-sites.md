# The synthetic detector's `muons` stood in for the site's own

A site ran a release with an algorithm called `muons`. After a switch to a file without `release:`, the built-in decoder judged the real boards' data, and 11,298 of 15,000 events got a wrong decision.

**Found by** the tester of the releases.

**Cause.** The built-in algorithms were tried first, and the release in force only if they did not fit.

**Fix.** Such a file is refused, and the error says to write `release: NAME` or `release: built-in`. On a site with its own boards every stored release that has a name counts, so the first menu is guarded too. A Go release's copies of the built-in algorithms are no rivals.

**Test.** `TestAMenuGetsTheOnlyCodeThatItCanMean`.

**Cost.** `menu check`, `menu try` and the like now ask the site about every file that names no release. If the site is down, they wait 3 s for it.
