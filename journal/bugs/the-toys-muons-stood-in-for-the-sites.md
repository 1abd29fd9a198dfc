# The synthetic detector's `muons` stood in for the site's own

A site ran a release with an algorithm called `muons`. After a switch to a file without `release:`, the built-in decoder judged the real boards' data, and 11,298 of 15,000 events got a wrong decision.

**Found by** the tester of the releases.

**Cause.** The built-in algorithms were tried first, and the release in force only if they did not fit.

**Fix.** Such a file is refused, and the error says to write `release: NAME` or `release: built-in`. On a site with its own boards every stored release that has a name counts, so the first menu is guarded too. A Go release's copies of the built-in algorithms are no rivals.

**Test.** `TestAMenuGetsTheOnlyCodeThatItCanMean`.

**Cost.** `menu check`, `menu try` and the like now ask the site about every file that names no release. If the site is down, they wait 3 s for it.

## Under an outdated site file

**Found by** reading. The command asked the user's own site file whether the site has its own boards. With a copy from the time of the site's trials, the first menu was not guarded.

**Fix.** Control marks the releases that count, with `rivals_built_in` in its list of releases. The command heeds that as well as its own file, which is all that it has under an earlier control.

**Test.** `TestAnOutdatedSiteFileHidesNoRivalOfTheBuiltInAlgorithms`.

**Cost.** One more field in a reply.
