# Keeping a long backlog out of control

## The problem

The ledger had one record for each segment that waits for stage two, and production makes 120 of those a second. With three
real control members and 200 model stores on four shared cores, the version at `f2fe9f4` gave these figures, one run each.
The last row is an extrapolation.

| Backlog | Segments | Leader's peak memory | No status after its death | No command or stage two | `recover` |
|---|---|---|---|---|---|
| 24 minutes | 0.17 million | 1.0 GB | 3.9 s | 8 s | 16 s |
| 4 hours | 1.73 million | 7.9 GB | 33 s | 128 s | 247 s |
| 3 days | 31 million | 143 GB | 10 min | 38 min | 74 min |

The aim for three days was 2 GB, 5 s and one minute. Counting what a new leader does showed that four things grow, and not only
the records: the segments' records, the open blocks' records (259,000), the inventories that all stores send to a new leader
(62 million names, or 2.5 GB of JSON each way), and the snapshots for the mirrors ([their own entry](continuing-the-mirrors.md)).

## Options for the segments

Only the last was built. The others were dropped on arithmetic.

| Option | Verdict |
|---|---|
| Larger segments | Sixty times larger would be 60 GB each, and a task of stage two would take half an hour |
| Packed records, all in memory | A compressed record has about 27 bytes, so 0.8 GB must still be read from etcd and mirrored |
| Followers that keep the ledger in memory | They shorten the pause but keep the memory, and need a second way to apply each change |
| Pages from which single records can be taken out | A lost store would cost 1% of the writes to etcd. But a page would then have a changing part, and the stores' lists would need versions |
| **Pages that never change, and are loaded whole** | Built. Tasks, repair, trimming and salvage see only ordinary records, and did not change |

The price is that repairing one store loads and writes every page, because every page lists some of its segments. That is
62 million changes in etcd for three days of backlog. We did not time that at full size. The copies themselves take hours.

## Options for the inventories

A buffer segment has a random name, so a page is no range of names, as a volume of archives is.

| Option | Verdict |
|---|---|
| One checksum for each store | It says that something differs, but not what. After a restart under beam something always does |
| Names in the order of time | 32 bits of time leave too few random ones, and they would rest on the builders' clocks |
| Set reconciliation with a sketch | It fails on a large difference, such as an old disk, so the fallback must be built anyway |
| **The ledger sends each store its list, and the store saves it** | Built. A page never changes, so a list is true at any age, and losing it costs only time |

A store that lacks a list names the segments in its inventory and offers them, and that path is needed in any case for
surplus copies. An offer whose IDs are all claimed, in a block that has pages, is set aside until those pages have been searched.
Our first plan set every such offer aside. But a store counts an answered offer towards its round, so an offer that could still
win some IDs would have been invisible while dead time or an all-clear was decided. Such an offer is opened as usual, and has
its pages loaded.

## Open blocks

Paging the blocks too would have touched every rule that looks at a block. An open block that waits has only a range and a
setting, so 512 of them are packed into one record, and all stay in memory. That is the largest part of what still grows.

## A short restart

After 5 s of silence, every volume with an archive on the store was filed again, although the store was back: 124 volumes and
a million records after ten fills. Dropping a queued volume when the inventory agrees is not enough, since the queue is worked
through in seconds. A fixed wait of minutes would have slowed the repair of small sites, where filing again costs nothing. So
the wait is about as long as the work would be, 2 ms for each record and at most five minutes. Pages follow the same rule.
Manifests also went to every store, which is too many once each disk is a store. They now go to twelve, like pages.

## Results

`BenchmarkDeepBacklog` offers all 31.1 million segments of three days to the real ledger, which files them in 3,795 pages of 230 KB.
That takes 18 minutes. Three real control members then recover the ledger from 200 model stores, and the leader is killed while
stage two does 120 tasks a second. Everything shared three cores of a busy AMD EPYC. These are three runs:

| | Runs | Aim |
|---|---|---|
| Records in control | 26,779, of 8 MB | |
| Leader's peak memory | 704, 678 and 669 MB | 2 GB |
| Status is back | 2.5, 2.5 and 2.8 s | 5 s |
| A command is confirmed | 2.9, 2.7 and 3.0 s | 5 s |
| Stage two has 120 new leases | 2.9, 2.9 and 3.2 s | 5 s |
| `recover` | 6.1, 6.2 and 5.1 s | 60 s |

The election alone takes one to two seconds. With 15 minutes of backlog one run had 222 MB, and status was back in 2.3 s. The model
stores confirm a page without holding its list, so the stores' own cost is not in these figures.

One further run had 32 cores, all 2,680 nodes, a beam and 30 minutes of backlog. The leader took 901 MB, and status, commands and stage
two were back after 4.1, 4.4 and 4.5 s. Three days would add about half a second to that, so the aim of 5 s has no margin under
full load. We have not measured the two together.

The first run at three days took 6.0 s. A profile showed that the new leader searched its fill's 630 pages for each open block,
which took 1.6 s of the 2.3 s that opening needed. Each fill now keeps the set of blocks that wait for a page.

On real processes, with ext4 file systems that were shut down without a flush, a site with 10 to 21 pages went through two power cuts,
a wiped rack and the loss of control's disk under beam. All 51 blocks completed, and the audit and the replay found nothing.

## What went wrong

**A lost page loses intact segments.** In 2 of the first 600 schedules with a backlog, every store came back on an old disk
that had a segment but not its page. The segment was kept, but its block closed without it. We looked for a way to rebuild the
page, and found none that is exact. A segment's file does not say which of its IDs it won, or whether it won any: two attempts at
a slice can differ in their prescale level, and readers have already been shown the winner's verdicts. When all disks are older than
the claim's page, only control could know that, and keeping it there is what pages are meant to avoid. Letting the survivors claim
again would change shown decisions in rare cases. So this is a stated limit, like that of a destroyed manifest, and the
simulation's checker counts the events of a page that is on no disk as exposed. The stores' lists have since been given
[the records themselves](bugs/a-spoiled-page-lost-intact-segments.md), which leaves only the case in which those are lost too.

**Too careful about a destroyed page.** A segment that overlapped a destroyed page was at first kept for good, since it might be
listed there. Three of 1,500 schedules then ended with garbage. It is now offered again after it has been judged, like any other
contested segment.

**Refused work starved one segment.** Pages of segments that no node can run go to the end of the queue. But their segments are old,
and overtook the last runnable segment in memory each time that one was loaded. Such a page now waits until nothing is in hand.

**The queue looked short.** A slow lease is hedged only if that saves more time than the waiting tasks take, and paged segments
were not counted as waiting. We found that by reading, after a benchmark had shown many hedges for another reason.

**A loser was compared with a hole.** In 1 of 4,000 schedules a loser began to wait for its comparison just before a loaded page
showed that its winner was destroyed. It was then kept as a better result, although the winner returned. The same could happen
without pages. A comparison now waits while its block has a destroyed segment.

**Few schedules had pages.** Stage two keeps up in most, so only 7 of 600 read a page, even with one segment in each. One seed
in seven is now played again with stage two on hold, and 260 of 600 of those read one.

**A reader that never ends.** The store read its lists with `io.ReadAll` through a reader that returns zeros past the end of a file.
Each restart took 2 GB, and the simulation took 60 GB.

## When a page is loaded, and the all-clear

This detail comes from [the manual](../docs/backlog.md), which keeps what a user must know.

Control keeps ordinary records only for the oldest waiting segments, which stage two is about to judge, and for the newest.
It moves the records of the others into *pages*. A page is a file with the records of 8,192 segments, and is written to
twelve stores that are spread over the racks. A site with fewer stores has every page on every store. Control itself keeps
only a summary of each page: the blocks that must wait for it, and how many of its copies each store holds.

A page never changes. When one of its segments needs anything, control *loads* the page: in one commit, all its segments
get ordinary records again and the page is deleted. Segments that must go on waiting are later written to a new page.

| What happens | What control does with the pages |
|---|---|
| Stage two is about to run out of work | It loads the oldest page that has work for stage two. The pages of a run that was [put first](../docs/calibrating.md) come before all others |
| Segments wait for a payload, or their run is on hold | It writes them to pages of their own, and loads no page until one of its blocks may be judged |
| Control gets a new leader, or a store restarts | It reads none. Each store keeps a list of its segments in each page, with their records, and confirms whole pages |
| A store has lost those lists | It reads the pages, and sends the store its lists again |
| A page has lost all its copies | It gets the records back from the stores' lists, and the segments are judged as usual. Before `upgrade finish` it does so only if the lists have every record of the page |
| The stores have lost their lists for that page too | It works the records out from the segments, and checks them against checksums that it has kept. Pages have those only after `upgrade finish`, and several destroyed segments can spoil the checksums of a few others. Segments that cannot be checked are kept, and their events are dead time until a disk returns with the page or a list |
| A store has lost files, is retired, has a faulty disk, or stays silent | It loads a few pages at a time, newest first, as fast as repair makes the copies |
| A scrub finds a damaged segment | It loads that segment's page. A scrub that finds nothing has control read no page |
| A user reads an open block, as `decisions` and `export --parked` do | It reads the block's pages, and leaves them as they are |
| No farm node can run the menu of many waiting segments | It writes them to pages at the end of the queue, so that stage two reaches the rest |

The all-clear covers the pages that control has not read. As soon as a store stops counting, all its copies in pages count
as `under_replicated`. A page that a store has yet to confirm counts as `unchecked`. `kestrel scrub` and `kestrel node retire`
wait for both. While stores in two racks are silent, `data_unreachable` counts only the segments whose pages have been
loaded, and `kestrel node absent` refuses until control has seen the rest.

A store that is merely silent may be restarting. Nearly every page lists some of its segments, and so does nearly every
*manifest*, which is the like file for closed blocks. Replacing the store's copies means writing all those files again.
Control therefore waits before it begins, by 2 ms for each record in the pages or the manifests, and at most five minutes.
If the store returns with all its files in that time, nothing is written again. Segments that have ordinary records are
repaired without this wait, and so are all the segments of a store that is wiped, faulty, retired or written off.
A [drained](../docs/maintenance.md) store is waited for until its drain ends.

- **Some segments always have ordinary records:** those that are short of a copy, and the rare ones that await a comparison, a
  salvage or the end of a doubt. So does a duplicate that turns up after its winner has been paged, until stage two has judged the winner.
