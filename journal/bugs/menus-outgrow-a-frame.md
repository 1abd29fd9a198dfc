# Changes of menu outgrew a frame

Orders and setups carried the text of every menu in a backlog, so after 12 MB of changes the readouts lost each other, or the farm stopped for good.

**Found by** three testers: of the API, of decisions and in the field.

**Cause.** Only the reader checked a frame's 16 MiB, and the sender repeated it for ever.

**Fix.** Both name every menu, and carry the texts of the newest two, or more up to 1 MiB. Each readout keeps the texts on its disk while its orders name them. A builder that lacks one asks three readouts for it, and then control.
A text that nobody gives ends the connection. It is no refusal, which could have moved the backlog to another menu.

**Tests.** `TestNoNumberOfMenusInABacklogMakesALongFrame`, `TestAReadoutKeepsEachMenuWhileItsOrdersNameIt`, `TestAMenuThatASetupOnlyNamesIsFetchedFromAReadout`.

**Cost.** A readout syncs one more file for each change.

## A builder held every menu of the backlog

**Found by** the developer of that fix. A wide menu takes about 10 MB once it is read, so a builder's memory grew with each switch until the backlog was built.

**Fix.** It keeps only each menu's costs, and the eight menus that it last used. A slice under any other has its menu read again.

**Test.** `TestABuilderHoldsOnlySomeMenusOfABacklogInMemory`. On real processes, a backlog under 15 menus of 1.5 MB was built whole, and replayed alike.

**Cost.** Past eight, each of a backlog's menus is fetched and read twice.
