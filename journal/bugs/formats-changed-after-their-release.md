# Formats were changed after their release

## How it showed

The lead developer compared the recorded formats of `52283076` with those of the next commit, `711c96d2`. That commit had changed site version 3 as if no user had it, and had recorded the new formats under the same number. No release had these faults.

| Change | What an upgraded site would have seen |
|---|---|
| Menus' histograms moved into the ledger | Every earlier edit was forgotten. After a new edit, `52283076` refused to lead |
| Storing a menu no longer gave it the file's histograms | An edit by a script, or by the old command, did nothing |
| A finding's key `acknowledged` became `meant` | A change that the crew had accepted stayed an alarm |
| Builders stood by for readouts | The readouts of `52283076` refused those connections, about once a second each |

## The cause

The test of formats compares the source with the newest version's file. That file was edited together with the version's `Commit`, so both agreed.

## The fix

All these changes now belong to site version 4.

- At version 3, control stores a menu's histograms beside the ledger, as the release does. At any version it reads the ledger's record first, then that one, and then the menu's own text. So nothing has to be migrated.
- A caller that states no site versions is a script. The histograms that it stores count at once, as the release's manual says. Kestrel's own commands pass them on to the start, switch or move, from version 4 on.
- A finding keeps its old key. The first counts, the other luminosities and the boards that are set apart stay out of the logbook until version 4.
- Builders stand by for readouts only from version 4 on.

That commit also deleted a client's second look at a member that had refused a call. We first left it out, because a follower of `52283076` sends an unknown call on to the leader. One of `f2fe9f4` does not, so [it is back](an-old-control-node-answered-for-the-site.md).

## The tests

`TestARunningSiteIsUpgraded` edits histograms with both programs, on the way there and back. `TestWhatEachReleaseStoredOpensWhole` checks those of `52283076`. The others are `TestTheHistogramsThatAScriptStoresCountAtOnce`, `TestAtSiteVersionThreeChangesOfContentsAreStoredAsItsProgramHasThem` and `TestBeforeSiteVersionFourABuilderStandsByForNoReadout`.

## The cost

Until `upgrade finish`, a refused switch still changes the histograms, and a change of control's leader forgets the counts at other luminosities. Nothing changes on the events' path.
