# Storing and distributing releases

## The problem

A release of physics code can have hundreds of megabytes, and arrives every week or two. Every decision names one, so losing a release means that events can never be replayed. Up to 2,000 farm nodes must get it under beam, and a node that starts empty must get it even while control is down.

## Where the bytes go

Only the last of these options was built. The others were rejected by argument, and were not measured.

| Option | Why it was or was not chosen |
|---|---|
| In the ledger, like a menu | Control would hold gigabytes, every mirror would too, and nothing could be fetched while control is down. |
| One segment for each release | A model would be stored again every week, and two stores would serve the whole farm. |
| One segment for each file | A release may have 100,000 small files, and each segment costs a sync and a record. One large model would still come from two stores. |
| Pieces of 4 MiB, named after their bytes | Chosen. Unchanged files share their pieces, and a release of 500 MB is spread over up to 250 copies. |

A piece is an ordinary segment of a new kind. So repair, scrubs, third copies, all-clears and `node retire` needed no code for releases. The ledger adopts such a segment as soon as any store offers it, and records a release only once the stores themselves have reported all its segments on two racks. The operator's word is not needed, an interrupted `release put` resumes by itself, and there is no rule for deletion that could be wrong. The price is that the pieces of an abandoned `release put` stay forever.

The operator writes straight to the stores. Sending the bytes through control would have given a simpler API, but would have put 500 MB of JSON through the leader.

## Finding a release without control

The first idea was to put each release's locations into the nodes' orders. They would have had to travel through readouts and dispatchers, and would go stale with every repair. Instead, one small segment of a fixed size is named after the release's hash, and points to an index of the pieces. A node can compute its ID, and ask the stores one after another. Control's list of locations is only a shortcut, for which a node waits one second.

The test of this case found a real bug. A builder that was fetching a release when another dispatcher took over never offered credit again, because the set-up ended with the connection that had begun it. An empty farm node does exactly that when it is itself the preferred host of the dispatcher.

## Not holding up the beam

A farm node reads pieces in random order, with one request of 64 KiB under way, inside the same window as its reads for stage two. I first believed that this was enough, since it protects the switch port and the stores' disks. It does not protect the node's processors.

These trials used `kestrel fill` with a C release, on two cores of a machine whose other cores were busy. Four farm nodes, loaded to 64% by the beam, each fetched 500 MB. The two builds ran alternately.

| Download | Trial | Events spilled | Worst residence |
|---|---|---|---|
| At full speed | 1 | 7,717 | 1,210 ms |
| | 2 | 24,375 | 1,190 ms |
| | 3 | 8,490 | 1,176 ms |
| With rests | 1, with 100 s of beam in place of 35 s | 0 | 246 ms |
| | 2 | 15,839 | 1,328 ms |
| | 3, in which the beam ended before the download | 0 | 296 ms |

The second trial with rests is not explained. A further one spilled 6,991 events, and its timeline shows that the site was already a second behind before the download began. So other work was taking the two cores then, and that may have happened in the second trial too. The comparison should be repeated on an idle machine. One burst remains in any case: the check of a finished copy does not rest, and takes about a second of one core for each gigabyte.

So a download now rests after each piece while the machine is over 80% busy. The cost is time: on such a machine the release took 99 s to take effect, against 25 to 33 s. A download also no longer hashes each piece, since every file is hashed at the end.

With 25 lightly loaded nodes and 160 MB, neither build spilled. Resting lowered the median residence from 42–44 ms to 32–34 ms, and the release had not arrived when the 35 s of beam ended. Without rests it took 27 to 29 s.

Three trials with 100 nodes on the two cores all failed, and show nothing: the same site failed with no large file at all, since the nodes' own upkeep filled the cores.

Before a site with 300 real farm nodes was tried, one process ran 300 copies of the farm's download code, without rests, against a site of three stores and four farm nodes that was taking 2,000 events a second. All 300 had a release of 17 MB after 12 s, which is 5.2 GB in all. The beam's worst residence was 115 ms, with nothing retried or spilled. That was one trial, and it shows only the stores' side.

Farm nodes could also have passed pieces to each other. That was not built. At production's size each of 200 stores sends 5 GB for a release of 500 MB, which is seconds of its link.

One trial covered the whole change. Six farm nodes took 2,000 events a second, with stage two held and a node killed every 40 s, while a release of 500 MB with a set-up of 90 s replaced another. The menu took effect after 138 s. Nothing was dead, spilled or shed, the worst residence was 138 ms, and the audit judged all 68,000 parked events again.

### Resting during the check as well

The trials were repeated on two cores that no other site used. A plain download of 500 MB spilled nothing in three of three. The spill came back when the new release shared its large file with the old one, as next week's release usually does. Each node then copied and hashed that file with no rest at all.

All work on a release now rests between turns of 5 ms, and the rests lengthen as the machine gets busier. In these trials the beam alone took over 85% of the farm.

| Build | Events spilled | Worst residence, ms | Time to get the release |
|---|---|---|---|
| Resting only in the download | 32,238; 13,014; 35,047 | 1,202; 1,210; 1,294 | Under 20 s |
| At least 3% of a core, side by side with that | 0; 0; 0 | 563; 486; 535 | Longer than the 60 s of beam |
| At least 5%, which was kept | 0; 0; 136 | 538; 461; 881 | 120, 122 and 157 s |

On 65 machines, 326 farm nodes then fetched 500 MB under `bench/release/release.yaml`. Their machines were 87% busy. The worst residence was 612 ms and nothing was shed, but 45 events were parked unjudged, and no node had the release after 150 s. Each wait for a store earns a rest as if it were work, so we made a build that does not count the waits. Its first fill never started, because a machine was lost. These fills then ran on 65 other machines, and only the small release arrived.

| Build | Beam | Dead time, events | Parked unjudged | Worst residence, ms |
|---|---|---|---|---|
| Waits earn no rest | 160 s | 165,139 | 348,541 | 3,479, and past 1,000 within 11 s of the switch |
| An earlier build, in which they do | 50 s | 0 | 48 | 571 |
| Waits earn no rest, with only 1 MB to fetch | 50 s | 0 | 3 | 549 |

That change was taken back. The two builds differ in other ways too, so this is not proof. We think that a busy machine makes the waits longer, so that counting them slows the download just when the beam needs the room. It is still not shown that a large release reaches 300 busy nodes and leaves the beam alone.

## How much of the farm is enough

Waiting for every node is what control does for the built-in algorithms. With a set-up of 90 s, one restart anywhere in every 90 s would hold a switch up forever. A fixed share such as 90% has the same fault on a small farm, and is too little for a farm that is 95% loaded. So the share follows the load that the dispatcher measures. Nodes count equally, which is wrong for a farm of very unequal machines.

Control used to ask the farm about its last 16 menus for good. With releases, a restarted node would have fetched and set up all of them. It now asks only about the menu in force and those that a command has wanted in the last ten seconds. Each reply lists all of those, since nodes that kept their own lists grew them during a burst of switches.

## Growth

A system test gave one farm node a new release of 7.5 MB and then ten menu switches, again and again under beam. It was meant to reach 50 releases, but the test rig ends every process after five minutes, which allowed 48 releases and 480 switches. The node's disk held 22 MB from the third release to the last, and it had 17 or 18 processes at both ends. Their private memory rose from 18 MB to 24 MB, which is about 12 kB for each switch. I did not look for the cause of that rise.

## Names

A name could have been fixed forever. It passes to the newest release instead, as people expect of a name such as `nightly`. This is safe because a stored menu has only hashes.

## Transfers

Each run's folder gets its own tar file of each release. Sharing one folder of releases among runs would save little beside a run's events, would need a second lock, and would let a run be moved away from its code.

## How a node fetches and guards its copy

This detail comes from [the manual](../docs/storing-releases.md), which keeps what a user must know.

A node gives the beam precedence over the download, both on its network link and on its processors. Fetching and checking a release take at most a quarter of the time that the node's cores have to spare, and at least a twentieth of one core. So a farm that is near its limit takes longer, and may need several minutes for 500 MB. If you interrupt the command while it waits, the old menu stays in force. If another command changes the menu meanwhile, the waiting one fails, so that it does not undo the change.

A farm node checks every byte of a copy before it uses it, and again in the background, with a hundredth of a core. It locks the copies that it uses in memory, so that a faulty disk cannot change them. That takes up to an eighth of the memory of the machine or container, and needs `ulimit -l` to be lifted, as the supplied systemd units do. Files that it may not lock are watched instead, up to [half of the memory](../docs/promises.md). If any of the machine's disks has been read during a batch, the node looks for pages that have left memory, and checks those before the results count. The look takes up to 10 ms for each GiB. It also checks after every batch that no file has been written, and otherwise throws that batch's results away. It replaces a damaged copy by itself, and raises [`release_copy_damaged`](../docs/alarms.md). It needs only the stores to fetch a release, so a node can start on an empty disk while control is down.
