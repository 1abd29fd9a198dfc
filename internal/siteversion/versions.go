package siteversion

// This is the one file that lists every change to a stored format, or to a message between nodes. The tests of this
// package fail if such a change has no entry here. docs/changing-formats.md has the steps.

// Each site version has a name, by which code tests for it:
//
//	if env.SiteVersion() >= siteversion.First { ... }
const (
	// First is the first version from which a site can be upgraded without a stop.
	First Version = 1
	// Second adds the records and messages that some guards against lost data and wrong decisions need.
	Second Version = 2
	// Third lets work in flight outlive its dispatcher, and adds records that keep readers and recoveries truthful.
	Third Version = 3
	// Fourth adds the records and messages with which blocks, files and a fill's end are judged only on evidence.
	Fourth Version = 4
)

// Steps lists the site versions, oldest first.
var Steps = []Step{
	{
		Version: First,
		Summary: "Nodes can be upgraded one at a time.",
		Commit:  "257b3d278381c43838d24488fa9ab29a27ad2338",
		// Its formats are in testdata/version-1.txt. CHANGELOG.md says how they differ from those of earlier programs.
	},
	{
		Version: Second,
		Summary: "More guards against lost data and wrong decisions take effect. The changelog lists them.",
		Commit:  "f7a9a3cb44eabab0762964257aa9bb10a3378a9f",
		Changes: map[string]string{
			// Each package that has changed has one entry.
			"proto/rpc":                 "A client asks for the status to learn whether a member that has refused it leads. Replies give the addresses of the members.",
			"format/board":              "A welcome gives the present beam time.",
			"offline/archive":           "A block's summary says whether it had an outage.",
			"proto/wire":                "A readout's status may end with the blocks in which its feeders were away, and say that its drops or its end are only assumed. A call may end by saying that its feeders are awaited.",
			"readout/follower":          "A readout saves the blocks in which its feeders were away.",
			"control/quorum":            "Members sign their calls, and report their address, their disk's speed and the members that are absent.",
			"selection/release":         "A release may list the folders in which its libraries are looked for.",
			"offline/destination":       "A destination has a folder of marks and of notes of losses.",
			"offline/transfer/manifest": "A table's entry has a digest of its block's decisions.",
			"control/ledger":            "Each destination has a mark and a shape of tables on record. A remembered command names its call, and says whether it had nothing to do. A fill lists its dead blocks. A store's return after a recovery is on record, as are the lost results that count again.",
			"monitor":                   "The list of acknowledgements says which had nothing to do, in entries that older programs ignore.",
			"monitor/account":           "A run's losses include what lines that are off have missed.",
			"control/membership":        "A store's folder and mount point are on record.",
			"node/disks":                "A place's note names the mount point that it lay under, and says whether its disk is missing.",
			"proto/userapi":             "One request can give several payloads. A trust names the storage that was replaced.",
			"control/pagefile":          "A destroyed page's summary names the segments that have been taken out of it. Every summary has prints of its segments.",
			"proto/nodeapi": "A store's list for a page has the segments' records, and gives them back. " +
				"The list of revoked users says whether it is unproved. " +
				"A store says under which mount it lies. " +
				"Movers and control exchange the destinations' marks. " +
				"A new store names the disks that its machine has had in other places. " +
				"A judge task's commit says where it has decided events. " +
				"A mover reports the blocks whose files a destination has lost.",
			"proto/model": "A run says whether a rehearsal began it. The status gives the marks of the destinations. " +
				"A store's offer names its masks, which the ledger notes until their blocks close. " +
				"An ended fill has the beam time of its end, which the ledger stores too. " +
				"A block says whether it had an outage. " +
				"A store's place has a mount point. " +
				"A menu says whether it is in force only as the default. " +
				"A run's record at a destination lists the blocks whose files are lost.",
		},
	},
	{
		Version: Third,
		Summary: "A change of dispatcher keeps the work in flight, and more guards take effect. The changelog lists them.",
		Commit:  "522830765448495b0be72d6ded3e9fc1530db290",
		Changes: map[string]string{
			// Each package that has changed has one entry, in alphabetical order.
			"control/ledger": "A fill names the parts of its detector. A run has flags of bad boards, and a fill says how far its boards are checked. An ended fill lists the IDs that were built without its feeders, and those that still wait for them. " +
				"An entry of the history that the ledger goes by has its subject in fields. A page has a roll, which is not mirrored.",
			"control/pagefile":          "A page's summary says when its roll was stored.",
			"monitor":                   "A run's figures say whether the crew has acknowledged a line's silence.",
			"monitor/changes":           "The logbook has the usual counts of the histograms that have alarms, and what differs from them.",
			"monitor/linerates":         "A line that has no usual rate has a record of when it was hot.",
			"format/histogram":          "Live histograms have specs and encoded counts.",
			"monitor/histograms":        "Control keeps the histograms of menus and of runs beside the ledger.",
			"format/parcel":             "A verdict may name the streams that keep a summary of its events, in a sheet of version 5. Counts include summaries.",
			"format/segment":            "An event's record may have a summary, and a segment with summaries may have a longer tail.",
			"node":                      "A file of metrics may include those of earlier processes.",
			"node/disks":                "A note says whether its place is known to be no old copy.",
			"offline/archive":           "A block's summary lists its bad boards, and counts its events' summaries. A block's summary says whether it lacks results, or the IDs of its shares.",
			"offline/export/raw":        "A header names the parts of the detector.",
			"offline/transfer/manifest": "A block's entry counts its summaries.",
			"proto/model": "A run and the status name the parts of the detector. The status estimates the events that no feeder sent or that a mask covers, and says if a load is unexplained. A run has flags of bad boards, and its record at a destination names their edition. A block says whether a kept result is destroyed. A run lists the menus under which it may yet park events. " +
				"A late fill says whether it was cut short, and which IDs its feeders are asked for again. " +
				"A destination's status has the age of its last full check. " +
				"A block and the status say whether a recovery holds stage two. A block and a run say which outcomes a recovery may have lost. " +
				"The reply to a farm node's heartbeat may have a receipt for its samples. A line's rate says whether it fell silent. " +
				"A run's totals count summaries. Menus and runs have histograms. " +
				"A node keeps the time of a fill that it saw ordered, and saves it in its folder.",
			"proto/nodeapi": "A dispatcher's heartbeat says if it has no builders. A farm node's heartbeat has its samples of the boards. The report of a fill's end names the IDs that were built without its feeders. A mover reports the age of its last full check of each destination. " +
				"Farm nodes ask for histograms, and report their counts. A store's heartbeat says if it serves users. A heartbeat may give the beam time, and have its metrics in binary.",
			"proto/rpc": "A heartbeat that gets no orders has a reply without a body, if its sender speaks this version.",
			"proto/userapi": "A move may list the menus on which it has been tried. " +
				"A recovery says what it has done, and an operator can end its hold. An operator can flag boards as bad. Users can ask for histograms.",
			"proto/wire": "A readout's status may end with the IDs that it lacked when it gave up on its feeders. " +
				"A call may end with the changes that are held back, and a status with the places of late changes. " +
				"A setup may ask for a handover, which is a new frame. Builders open connections on which they stand by for the hosts.",
			"readout/buffer":   "The journal says which changes of mask and menu were known when events were released.",
			"readout/follower": "A readout saves the IDs that it lacked when it gave up on its feeders, and what it knows of where late changes of menu or mask began.",
			"selection/menu":   "A stream may have `keep` and `whole_one_in`, and a stored menu then lists the columns of the kept tables. A menu may have `histograms`.",
			"site/parts":       "The parts of a detector have names.",
			"site/profile":     "A board's fault may have a factor.",
			"site/scenario":    "A detector may name its parts. The menu may keep summaries, and have histograms. A step may scale a board.",
			"site/sitefile":    "A site may name the parts of its detector.",
		},
	},
	{
		Version: Fourth,
		Summary: "More guards against lost events and wrong answers take effect. The changelog lists them.",
		Changes: map[string]string{
			// Each package that has changed has one entry, in alphabetical order.
			"control/commitlog": "The record of the last commit counts the racks that are in use.",

			"control/ledger": "A record has the histograms of a family of menus. A store's record says whether its disk has a mark yet, and whether a sweep has settled it since it retired. " +
				"A fill's record lists the events that blocks have gained since their boards were checked, and says whether its stop has returned without its feeders.",

			"control/membership": "A readout's place lists the spares that have stood by, names a former holder that has a backlog, says after which fill its holder got it back, and whether that is on trial.",

			"monitor/changes": "The logbook has the first counts, those at other luminosities, and the boards that are meant to differ from their kind. A further record has the usual counts and the changes of backlogs.",

			"monitor/histograms": "A run's histograms are in compressed pages, which its record lists. That record names the reports that it has counted, and how far each family of menus reaches, " +
				"and a record lists the references. The previous program ignores those three, so they are not gated.",

			"node/disks": "A place's note says where its proof lies, and has a twin and a stub. It names its machine, and when its twin was made. The previous program ignores them, so they are not gated.",

			"offline/transfer/manifest": "A manifest names the edition of its flags, and the recipe of its tables.",

			"proto/model": "A store's place says where its proof lies. A menu has the histograms of its file. A family of menus keeps its histograms from before the latest edits. The starts of runs have IDs, and say how far they are final. The status says whether commits may be lost. A run says whether it awaits its feeders. The orders name the former holders that have backlogs, and may give those backlogs' blocks. " +
				"A postponed change of menu says whether it was due at the fill's start. A fill's figures count its flagged blocks. A list of runs for a program that speaks this version leaves out repeated detectors.",

			"proto/nodeapi": "A report of histograms names its blocks, and says whether its node is stopping. A heartbeat tallies the events that lack each board. The answer about them says which runs are final. " +
				"A store says whether its mount leaves no note on its machine. A readout says how long its backlog is, and a farm node how much room it has for releases. " +
				"Samples of the boards say which events they are from, and may have checksums and the results of searches. A report of blocks says whose feeders a stop waits for, and whether only spilled events are left, which may be waiting for room. The previous program can ignore all of that.",

			"proto/userapi": "A start, switch or move may bring histograms. An acknowledgement may call a change usual.",

			"proto/wire": "Builders stand by for readouts too. A readout passes grants on to a former holder of its place, and its status may end with the IDs that wait for that holder.",

			"readout/follower": "A readout saves where it ended the fill that it has let go last, and whether it has lost its place. The previous program ignores that.",

			"site/scenario": "A run's scenario has the checksums of its signal files.",

			"site/signalsums": "It names the keys of those files and checksums.",
		},
	},
	// The next site version goes here.
}

// Step describes one site version.
type Step struct {
	Version Version
	// Summary tells operators what the version brings. `kestrel upgrade check` prints it.
	Summary string
	// Changes says what is new in the formats of each package. The key is the package's path under internal/.
	Changes map[string]string
	// Commit is set when the version is first given to users, and names a commit that has its final formats. From then on
	// those formats cannot change, and CI upgrades a running site from that commit.
	Commit string
}
