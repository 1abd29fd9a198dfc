# Journal

Each entry records a design decision or an investigation: the problem, the options and their measurements. Its figures are
those of its time; [the docs](../README.md#documentation) describe the product as it is.
The fault scripts that entries name are in the folder `faults/` of commit `f2fe9f4`.

[The state of each bug](state-of-the-later-bugs.md) gives every bug since `52283076` as fixed, open or a limit, with its test and what its fix cost. [The targets](the-targets.md) gives the aims of the work before that, with their measured figures.

## The data path

- [the-way-in.md](the-way-in.md): How fragments reach a readout, and outlive it.
- [late-lanes-and-overflow.md](late-lanes-and-overflow.md): How long a lane is waited for, and what becomes of events that find no room.
- [bad-input-from-boards.md](bad-input-from-boards.md): Damaged rings, repeated mistakes, torn spills and outdated board programs.
- [feeding-and-playing.md](feeding-and-playing.md): One feeder for all, large fragments, and rehearsal with a recording.
- [readout-memory.md](readout-memory.md): How a readout keeps events.
- [fragment-cost.md](fragment-cost.md): What a fragment costs to make and to verify.
- [cost-of-a-piece.md](cost-of-a-piece.md): What a piece costs a readout and a builder, against bare sockets.
- [packing-pieces.md](packing-pieces.md): Sending 70% of the bytes from a readout to a builder.
- [parking-and-waking.md](parking-and-waking.md): One machine's roofline, spliced reads, putting stage two off, and why files are not reused.
- [builder-assignment.md](builder-assignment.md): Who builds which events, and how a lost builder is noticed.
- [succession.md](succession.md): Who dispatches, without consensus.
- [dispatch-hosts.md](dispatch-hosts.md): Dispatch on farm nodes, the cost of the readouts' loads, and one way to stop a fill.
- [the-calendar.md](the-calendar.md): Why builders do not take turns by a calendar, with the figures of its prototype.
- [a-faltering-builder.md](a-faltering-builder.md): Hedging a hung or limping builder before its slice is late.
- [work-that-advances.md](work-that-advances.md): Which deadlines limited a whole piece of work, and what replaced them.
- [a-limit-that-confirms-itself.md](a-limit-that-confirms-itself.md): How the window followed a false limit on crowded hosts, the changes that ended it, and what a long stall still costs.
- [a-site-with-slow-slices.md](a-site-with-slow-slices.md): Why the planner throttled a site that had room, and what is left of its faults at the peak.
- [the-control-of-load.md](the-control-of-load.md): The planner as a package of its own, when it climbs and comes down, and the estimates that could not be deleted.
- [the-handover.md](the-handover.md): Attempts that outlive their dispatcher, steady office, and what each part gains.
- [a-handover-on-many-machines.md](a-handover-on-many-machines.md): Why a change of dispatcher cost over a second there.
- [one-model.md](one-model.md): Scheduling from measured capacity, what each part gains, and old against new on many machines.
- [hidden-waits.md](hidden-waits.md): Why the model blamed the farm for a slow readout, larger slices in two steps, and a takeover under overload.
- [the-ladder.md](the-ladder.md): Keeping the physics with part of the farm.
- [sick-boards.md](sick-boards.md): Keeping the physics when a board fails.
- [flags-of-bad-boards.md](flags-of-bad-boards.md): Keeping the blocks of a stuck board out of the good list.
- [good-only-on-evidence.md](good-only-on-evidence.md): What must show that every board was live before a block is good.
- [traffic-shaping.md](traffic-shaping.md): Grants, against a calendar and unscheduled push.
- [a-lost-packet.md](a-lost-packet.md): How soon a data link sends a lost packet again.
- [where-the-buffer-lives.md](where-the-buffer-lives.md): Where parked events wait for stage two.
- [packing-parked-events.md](packing-parked-events.md): Writing fewer bytes for each parked event.
- [sharing-a-store.md](sharing-a-store.md): What stage two, repair and readers get of a store under beam, and how full the buffer is.
- [hedging-leases.md](hedging-leases.md): Why a farm node that crawls is no worse than a dead one.
- [disk-writes.md](disk-writes.md): How a store writes and syncs.
- [the-feed-as-a-state-machine.md](the-feed-as-a-state-machine.md): Why the feed's rules are a package of their own, and what simulating them found.

## Decisions

- [decisions-that-depended-on-the-worker.md](decisions-that-depended-on-the-worker.md): Signals, storms of failures, clocks, faulty disks and changed code.
- [one-decision-wins.md](one-decision-wins.md): How one of several durable verdicts comes to count.
- [decision-records.md](decision-records.md): How a trillion decisions are stored and looked up.
- [fills-and-runs.md](fills-and-runs.md): Why a run is only a label, and what becomes of IDs that turn up late.
- [waiting-for-the-last-rack.md](waiting-for-the-last-rack.md): Why no timer may end the wait for a silent rack.
- [a-block-with-two-menus.md](a-block-with-two-menus.md): How a block completes after the plan is lost.
- [control-rejoin.md](control-rejoin.md): How a control member rejoins with a wiped or old disk.
- [a-recovery-holds.md](a-recovery-holds.md): What a recovery does when it may have lost commits, and typed facts in the history.
- [mirroring-the-ledger.md](mirroring-the-ledger.md): How the ledger outlives control's disks.
- [freeing-a-run.md](freeing-a-run.md): How a run leaves the stores.
- [evidence-that-a-file-will-last.md](evidence-that-a-file-will-last.md): Why some buckets' files are written again before they become only copies.
- [one-answer-before-freeing.md](one-answer-before-freeing.md): One check before freeing, whether a bucket is meant to keep a file, and real movers in the simulation.
- [trusting-a-destination.md](trusting-a-destination.md): One writer, lost files, expiry and Object Lock; reading a run with no site.
- [peers-and-layers.md](peers-and-layers.md): Which packages may import which.
- [size-and-words.md](size-and-words.md): Why the nodes' code grew, what tidying found, and what made comments hard to read.
- [splitting-the-ledger.md](splitting-the-ledger.md): The ledger as parts that call each other one way, and why provisional verdicts stay.
- [the-ledger-in-packages.md](the-ledger-in-packages.md): The ledger as layers of packages, and a segment that changes only through named transitions.
- [keep-by-default.md](keep-by-default.md): The places that deleted without proof, and what names a replacement now.
- [dead-time-yields.md](dead-time-yields.md): Why any result fills dead time.
- [kept-results.md](kept-results.md): Ranking incomplete verdicts, and comparing a loser with its winner.
- [readouts-bear-witness.md](readouts-bear-witness.md): Two ways to let readouts expose old disks in two racks, and what neither covers.
- [run-numbers-after-lost-commits.md](run-numbers-after-lost-commits.md): Why run numbers skip by the clock.
- [fills-runs-and-the-api-packages.md](fills-runs-and-the-api-packages.md): Why fills and runs have their own types, and how the calls to control are divided.
- [a-stop-is-a-label.md](a-stop-is-a-label.md): Why control fixes a stop's boundary, and what the fill's tail is.
- [decisions-are-the-record.md](decisions-are-the-record.md): Why closed blocks alone say where a mask or menu began.
- [commands-wait-for-evidence.md](commands-wait-for-evidence.md): Commands wait for evidence of where the beam is.
- [every-node-keeps-the-time.md](every-node-keeps-the-time.md): A new leader asks the other nodes for the beam time.
- [failures-of-full-runs.md](failures-of-full-runs.md): The cause of each failure in a full run of CI.
- [checks/ends-spares-and-evidence.md](checks/ends-spares-and-evidence.md): The testers' open finds and leads, and their verdicts on changed tests.
- [one-rule-for-a-fills-end.md](one-rule-for-a-fills-end.md): Why no clock ends a fill, and how an unattended site still takes the next one.
- [giving-up-together.md](giving-up-together.md): Why the readouts give up on their feeders in three steps, and why only an operator ends the wait for the rest.
- [unknown-is-not-unfed.md](unknown-is-not-unfed.md): When a fill may end without its feeders, and what they are asked for afterwards.
- [what-marks-cannot-tell.md](what-marks-cannot-tell.md): What marks cannot tell.

## Selection

- [formulas.md](formulas.md): Lines as formulas, and what large menus cost.
- [large-menus.md](large-menus.md): Ladders of thresholds in 1,000 lines, and what many calibrations cost control.
- [cheap-first-requirements.md](cheap-first-requirements.md): Two stubs before the tracker.
- [reading-menus-whole.md](reading-menus-whole.md): What the parsers dropped, what large files cost, and how stored menus keep their meaning.
- [what-an-algorithm-sees.md](what-an-algorithm-sees.md): One event only, the same conditions everywhere, set-up time, and conversions that differ by processor.
- [cost-by-algorithm.md](cost-by-algorithm.md): Finding the slow algorithm, for under 1% of stage one.
- [commands.md](commands.md): Where a menu, mask or stop begins, and how the simulation shows that it costs no event.
- [moving-a-backlog.md](moving-a-backlog.md): Deciding parked events under a later calibration.
- [fingerprints.md](fingerprints.md): Knowing which menus the farm can run.
- [failing-algorithms.md](failing-algorithms.md): Why a failing algorithm costs only its lines.
- [isolation-in-children.md](isolation-in-children.md): Why algorithms run in child processes.
- [prescales.md](prescales.md): Which events a prescale drops.
- [prescale-governor.md](prescale-governor.md): When the prescale level moves.
- [checking-every-instance.md](checking-every-instance.md): Why an empty fingerprint is refused.
- [two-answers-for-one-event.md](two-answers-for-one-event.md): Disputed events, the watchdog's mark, and spot checks for dead lines.
- [the-boundary-of-a-release.md](the-boundary-of-a-release.md): Two ways to join Kestrel to physics code in any language, measured.
- [sealing-a-release.md](sealing-a-release.md): How physics code gets an identity, and is kept from reading anything else.
- [running-a-release.md](running-a-release.md): How a release is run.
- [storing-and-distributing-releases.md](storing-and-distributing-releases.md): Storing and distributing releases.

## Operations

- [showing-losses.md](showing-losses.md): Showing a loss, and its cause, while it happens.
- [one-account-of-losses.md](one-account-of-losses.md): Counts that are prompt, never too high and in the end exact, and a loss that nobody can report.
- [faults-that-pass-every-check.md](faults-that-pass-every-check.md): Dead lines, stuck boards and low headroom, without false alarms.
- [known-by-its-disk.md](known-by-its-disk.md): Why a store's number does not follow its place in the site file.
- [agreeing-with-the-machine.md](agreeing-with-the-machine.md): Where nodes disagreed with systemd, Linux, etcd and OpenSSL.
- [machines-and-names.md](machines-and-names.md): Faults of disks, DNS and the machine under a node.
- [a-fills-recorded-share.md](a-fills-recorded-share.md): What counts as recorded, and how losses are estimated until blocks close.
- [a-disk-has-an-identity.md](a-disk-has-an-identity.md): A disk has an identity, and is a store.
- [a-readouts-place.md](a-readouts-place.md): A readout's place has a holder and a generation.
- [a-third-copy.md](a-third-copy.md): A third copy of saved events.
- [no-erasure-coding.md](no-erasure-coding.md): Why there is no erasure coding.
- [placing-by-room.md](placing-by-room.md): Placing segments by free room, on few pairs.
- [repair-beside-the-beam.md](repair-beside-the-beam.md): Repair and archiving beside the beam.
- [a-slow-disk.md](a-slow-disk.md): When the disk is slow for a moment.
- [automatic-masks.md](automatic-masks.md): Masking sick boards by a policy.
- [draining-nodes.md](draining-nodes.md): Draining nodes for maintenance.
- [one-view-of-the-nodes.md](one-view-of-the-nodes.md): One view of whether a node can work.
- [going-on-with-dead-hardware.md](going-on-with-dead-hardware.md): Going on with dead hardware.
- [naming-parts.md](naming-parts.md): Names for groups of boards, and what a name means once the site has changed it.

## The synthetic detector

- [cost-of-stage-one.md](cost-of-stage-one.md): What stage one reads, and what makes an event busy.
- [shares-without-drawing.md](shares-without-drawing.md): Saving 1 in 10,000 from a small library of collisions.

## Checks

- [simulation.md](simulation.md): The seeded simulation, and the bugs that it found.
- [a-model-of-the-site.md](a-model-of-the-site.md): Judging a dispatcher in simulated time, and how the model compares with real fills.
- [faults-from-outside.md](faults-from-outside.md): How a fill applies faults, on one machine or many.
- [audit-and-export.md](audit-and-export.md): Checking results with readers that share no fault with the writer.
- [readers-at-speed.md](readers-at-speed.md): The audit and joined exports against their roofline, and reading a block of 30 million IDs.
- [true-exports.md](true-exports.md): What "fired" means, failures, long lists in ROOT, resuming and yields.
- [review-of-dependencies.md](review-of-dependencies.md): The code read against etcd, Linux and the physics formats.
- [simulating-the-hard-faults.md](simulating-the-hard-faults.md): Losses in two racks, steps of the clocks and the ledger's invariants, with the bugs that they found.
- [ci-queue.md](ci-queue.md): How CI gives each site cores of its own.
- [ci-on-idle-time.md](ci-on-idle-time.md): Running the linters, the simulation and tests with fake time on what the sites leave idle.
- [ci-process-starts.md](ci-process-starts.md): What the system tests spent on starting processes, and why CI still takes over 15 minutes.
- [one-checker.md](one-checker.md): The rules that moved from the Python checkers into the Go checker.
- [retiring-the-fault-scripts.md](retiring-the-fault-scripts.md): Which Go test guards each bug whose script was deleted.
- [review-of-tests-after-the-redesign.md](review-of-tests-after-the-redesign.md): A second model's verdicts on the changed tests, and the scripts that no longer apply.
- Checks of single parts, by testers who did not write them: [the handover](checks/handover.md), [stops and clocks](checks/stops-and-clocks.md), [flags and alarms](checks/flags-and-alarms.md), [guards on nodes](checks/guards-on-nodes.md), [moves and releases](checks/moves-and-releases.md), [readers and recovery](checks/readers-and-recovery.md), [freeing](checks/freeing.md), [holds and revocations](checks/holds-and-revocations.md), [releases and old copies](checks/releases-and-old-copies.md), [samples and blame](checks/samples-and-blame.md), [summaries](checks/summaries.md), [changed tests](checks/changed-tests.md), [late changes and lost outcomes](checks/losses.md), [block flags and the wait for feeders](checks/block-flags-and-feeders.md), [returning feeders and steep shortages](checks/returning-feeders.md), [histograms](checks/histograms.md), [the alarm on contents](checks/contents-alarm.md), [second readings of changed tests](checks/second-readings.md), [the corrections of the judge](checks/the-judges-corrections.md), [the manual](checks/the-manual.md), [a review of the last changes](checks/review-of-the-last-changes.md), [the older fault scripts](checks/the-fault-scripts.md), [the list of promises](checks/promises.md), and the [first](checks/the-record.md), [second](checks/the-second-record.md), [third](checks/the-third-record.md) and [last](checks/the-last-record.md) records against the promises.
- [keeping-summaries.md](keeping-summaries.md): Streams that keep tables or boards, in the record that the event already had.
- [checking-summaries.md](checking-summaries.md): How the checker, the audit and the simulation know the right summary, and how its cost is measured.
- [contents-alarm.md](contents-alarm.md): Telling a board whose data has changed from the luminosity, busy bursts and chance.
- [live-histograms.md](live-histograms.md): Histograms that travel apart from the menu, tables that no line computes, and what they cost.
- [the-floor-and-the-faster-path.md](checks/the-floor-and-the-faster-path.md): Tests of the ladder's floor, the faster data path, spares and guards.
- [limits-and-excuses.md](checks/limits-and-excuses.md): Verdicts on the limits, the weakened promises and the loosened judges.
- [the-other-rows.md](checks/the-other-rows.md): Tests of the fixes of histograms, yields, copies, feeders and the planner.
- [the-rest-of-the-rows.md](checks/the-rest-of-the-rows.md): Tests of the last fixes, and the last check.

## Speed and scale

- [production-fill.md](production-fill.md): All features and faults in one fill, and the three bottlenecks that it showed.
- [an-hours-fill.md](an-hours-fill.md): What every role uses over an hour of faults, with a backlog.
- [upgrade-and-install.md](upgrade-and-install.md): A site of the last release upgraded under beam and taken back, and both ways to install.
- [baseline.md](baseline.md): The rates of the first commit that ran whole.
- [speed.md](speed.md): Where the processor's time went, and which designs won it back.
- [top-rate.md](top-rate.md): What bounds the whole job's rate on one machine.
- [cost-of-a-heartbeat.md](cost-of-a-heartbeat.md): Binary metrics, replies without a body, and one beat for a store's chores.
- [stores-processor-time.md](stores-processor-time.md): A store's roofline, direct writes of the copy that is not read, and timer slack.
- [vector-kernels.md](vector-kernels.md): Batches, vector kernels and prefetching in both stages.
- [many-machines.md](many-machines.md): Fills on many machines.
- [the-tail.md](the-tail.md): Why slices were late at 480 readouts, and what cured it.
- [the-order-of-grants.md](the-order-of-grants.md): Asking slow readouts first, and the readouts of one machine together.
- [the-slowest-readout.md](the-slowest-readout.md): The queue at the slowest readout.
- [wiped-readouts-at-scale.md](wiped-readouts-at-scale.md): Three costs of a wiped disk that grew with the site.
- [filing-closed-blocks.md](filing-closed-blocks.md): Keeping past fills out of the leader, and control's ceiling.
- [production-scale.md](production-scale.md): What breaks at 30 MHz, found without 2,000 machines.
- [production-size.md](production-size.md): A production block in bounded memory, and what an idle farm node costs.
- [two-thousand-nodes.md](two-thousand-nodes.md): What kept production's 2,683 processes from starting, and their fill.
- [production-loads.md](production-loads.md): 30 million IDs a second, each role's load, three fills, and a new leader under a backlog.
- [planning-unseen-sites.md](planning-unseen-sites.md): The planner's ceiling against five sites that it was not fitted to.
- [capacity-runs.md](capacity-runs.md): The planner against real fills, and production's load on the dispatcher and control.
- [incast-runs.md](incast-runs.md): Fills through a shallow switch port.
- [offline-runs.md](offline-runs.md): The speed of readers, transfers and algorithms, and the mass peaks.
- [sites-at-once.md](sites-at-once.md): Why the tests start few sites at a time.
- [checking-from-outside.md](checking-from-outside.md): What the checker found.
- [fetching-a-slow-readout-last.md](fetching-a-slow-readout-last.md): Fetching a slow readout last.
- [idle-links.md](idle-links.md): Idle links and slow start.
- [larger-slices.md](larger-slices.md): Larger slices.
- [one-grant-for-a-part.md](one-grant-for-a-part.md): One grant for a readout's whole part.
- [packing-when-short.md](packing-when-short.md): Packing only while a port is short.
- [reacting-in-time.md](reacting-in-time.md): Reacting to a shortage in time, with no spill.
- [when-prescales-begin.md](when-prescales-begin.md): When the buffer's prescales begin.
- [continuing-the-mirrors.md](continuing-the-mirrors.md): A new leader continues the mirrors.
- [a-readouts-wake-ups.md](a-readouts-wake-ups.md): What a readout's wake-ups cost, and answering the earliest deadline first.
- [idle-readouts.md](idle-readouts.md): What an idle readout costs.
- [a-readouts-garbage.md](a-readouts-garbage.md): Garbage, fresh memory under overload, a mean board's margin, and why there is no event loop.
- [cost-of-the-generator.md](cost-of-the-generator.md): What the generator and the feeder library cost.
- [paging-the-backlog.md](paging-the-backlog.md): Keeping a long backlog out of control.
- [measuring-a-readout-on-its-links.md](measuring-a-readout-on-its-links.md): Measuring a slow readout on the builders' links.
- [tipping-over.md](tipping-over.md): Why a site of 480 readouts tipped over.
- [riding-through-faults.md](riding-through-faults.md): What made a full machine fail under faults.
- [trying-the-lowest-step-again.md](trying-the-lowest-step-again.md): Trying the lowest step again.
- [the-briefs-test.md](the-briefs-test.md): The brief's test on many machines.
- [where-the-time-goes.md](where-the-time-goes.md): Where a slice's time goes on many machines, beside the limit.
- [where-the-time-goes-on-one-machine.md](where-the-time-goes-on-one-machine.md): The same on one machine, and what stands in the way of a higher rate.
- [twice-the-rate.md](twice-the-rate.md): Twice the rate, from 480 sources.
- [what-parking-costs.md](what-parking-costs.md): What parking costs a short farm.
- [a-backlog-on-a-former-holder.md](a-backlog-on-a-former-holder.md): A backlog on a former holder.
- [a-floor-under-the-ladder.md](a-floor-under-the-ladder.md): A floor under the ladder.
- [a-readouts-packets.md](a-readouts-packets.md): A readout's packets.
- [asking-all-readouts-at-once.md](asking-all-readouts-at-once.md): What a full machine waits for, and asking all readouts at once.
- [taking-grants-back.md](taking-grants-back.md): Taking slices and their grants back.
- [the-buffers-floor.md](the-buffers-floor.md): The buffer's floor.
- [the-cost-of-an-event.md](the-cost-of-an-event.md): What an event costs 480 readouts and their generators.
- [the-farms-share.md](the-farms-share.md): The farm's and the stores' share of the cost.
- [whose-tail.md](whose-tail.md): How much of the tail is Kestrel's own?
- [riding-out-a-stall.md](riding-out-a-stall.md): Riding out a stall.
- [keeping-counts-in-their-runs.md](keeping-counts-in-their-runs.md): Keeping counts in their runs.
- [setting-packets-aside.md](setting-packets-aside.md): Setting packets aside for a feeder that lags.

## Bugs

One file for each bug: who found it, how it showed, its cause, its fix and its test.

- [state-of-the-bugs.md](state-of-the-bugs.md): Each bug since `b2c413b`, with its entry, its state and its test. The list below has the earlier ones.
- [the-last-checks.md](the-last-checks.md): The older fault cases, the repeats of flaky tests, and the record of the final code.
- [review-of-changed-checks.md](review-of-changed-checks.md), [review-of-later-fixes.md](review-of-later-fixes.md) and [review-of-the-last-fixes.md](review-of-the-last-fixes.md): Whether the checks that have changed since `b2c413b` are as strict, and whether the proofs hold.
- [what-the-fixes-cost.md](what-the-fixes-cost.md): Two scenarios on `b2c413b` and after the fixes.
- [promises-since-the-third-release.md](promises-since-the-third-release.md): What the documents promise beyond the third release, and what they dropped.
- [review-of-changed-tests.md](review-of-changed-tests.md): Whether each test that a fix changed is as strict as before.
- [a-backlog-in-another-shape.md](bugs/a-backlog-in-another-shape.md): A TCP backlog in large packets, or with its marks behind it, was dead time.
- [a-backlog-that-could-have-waited.md](bugs/a-backlog-that-could-have-waited.md): A TCP feeder's events were dropped while there was room.
- [a-bad-sector-at-the-destination.md](bugs/a-bad-sector-at-the-destination.md): A file with an unreadable sector at the destination was never copied again.
- [a-bind-mount-passed-for-a-disk.md](bugs/a-bind-mount-passed-for-a-disk.md): A bind mount passed for a disk.
- [a-block-past-the-stop-opens-again.md](bugs/a-block-past-the-stop-opens-again.md): A block past the stop closed as dead time, and opened again.
- [a-block-too-large-to-commit.md](bugs/a-block-too-large-to-commit.md): A block whose counts exceeded 32 MiB never closed.
- [a-bound-on-the-highest-marked-only-that.md](bugs/a-bound-on-the-highest-marked-only-that.md): An upper bound on the highest marked only that candidate.
- [a-builder-paused-between-its-two-writes.md](bugs/a-builder-paused-between-its-two-writes.md): A builder that was paused between its two writes could release a result with one copy.
- [a-burst-of-huge-events.md](bugs/a-burst-of-huge-events.md): Part of a burst of huge events over TCP was dead time.
- [a-change-that-had-begun-was-lifted.md](bugs/a-change-that-had-begun-was-lifted.md): A mask or menu that had begun was lifted again.
- [a-clone-shuts-out-its-original.md](bugs/a-clone-shuts-out-its-original.md): A stale clone shut its original out.
- [a-connection-outlasts-its-certificate.md](bugs/a-connection-outlasts-its-certificate.md): An operator kept her rights after her certificate had ended.
- [a-copy-keeps-its-fingerprints.md](bugs/a-copy-keeps-its-fingerprints.md): `menu try` refused an edited copy of a stored menu.
- [a-copy-of-a-returned-result.md](bugs/a-copy-of-a-returned-result.md): Repair's copy of a returned result was deleted as a late attempt.
- [a-crash-under-one-stages-constants.md](bugs/a-crash-under-one-stages-constants.md): A crash under stage two's constants failed stage one's lines.
- [a-crashed-feeder-lost-its-unmarked-events.md](bugs/a-crashed-feeder-lost-its-unmarked-events.md): A feeder that crashed lost up to 100 ms of events.
- [a-cut-indented-too-far.md](bugs/a-cut-indented-too-far.md): A cut that was indented too far meant something else.
- [a-cut-went-unseen-on-a-large-site.md](bugs/a-cut-went-unseen-on-a-large-site.md): With 24 stores or more, a fill started although the farm reached none.
- [a-dead-disk-counted-as-a-copy.md](bugs/a-dead-disk-counted-as-a-copy.md): A disk that only returned errors counted as a copy.
- [a-dead-stores-offer-never-ended.md](bugs/a-dead-stores-offer-never-ended.md): A dead store's offer never ended.
- [a-deep-backlog-on-one-copy.md](bugs/a-deep-backlog-on-one-copy.md): A deep backlog stayed on one copy.
- [a-deep-menu-kills-each-leader.md](bugs/a-deep-menu-kills-each-leader.md): A deeply nested menu killed each leader in turn.
- [a-dispatcher-that-lacked-one-link-kept-the-duty.md](bugs/a-dispatcher-that-lacked-one-link-kept-the-duty.md): A dispatcher that lacked one link kept the duty.
- [a-doubt-ends-at-a-stores-silence.md](bugs/a-doubt-ends-at-a-stores-silence.md): A doubt ended where a store fell silent, although the farm went on writing to it.
- [a-drill-failed-on-a-starved-machine.md](bugs/a-drill-failed-on-a-starved-machine.md): A drill failed on a starved machine.
- [a-drivers-last-events-had-no-mark.md](bugs/a-drivers-last-events-had-no-mark.md): A driver's last events had no mark.
- [a-drivers-outage-looks-sound.md](bugs/a-drivers-outage-looks-sound.md): The blocks of a driver's outage were empty and good.
- [a-false-all-clear.md](bugs/a-false-all-clear.md): `under_replicated` ended while copies were still missing.
- [a-far-too-short-farm-never-parks.md](bugs/a-far-too-short-farm-never-parks.md): A farm that was far too short never parked.
- [a-feeder-stayed-at-a-former-holder.md](bugs/a-feeder-stayed-at-a-former-holder.md): A feeder stayed at a former holder.
- [a-feeder-waited-for-a-finished-run.md](bugs/a-feeder-waited-for-a-finished-run.md): A feeder waited for a run that the site had finished.
- [a-feeder-waits-at-a-standby.md](bugs/a-feeder-waits-at-a-standby.md): A feeder that reached a standby spare between runs stayed there.
- [a-fill-began-behind-its-mirrors.md](bugs/a-fill-began-behind-its-mirrors.md): A fill began before the nodes could hear of it.
- [a-fill-stops-a-live-run.md](bugs/a-fill-stops-a-live-run.md): A fill on one machine of a live site stopped its run.
- [a-flipped-bit-in-a-transfers-manifest.md](bugs/a-flipped-bit-in-a-transfers-manifest.md): One flipped bit in a transfer's manifest gave wrong answers.
- [a-folder-was-noted-as-a-mounted-disk.md](bugs/a-folder-was-noted-as-a-mounted-disk.md): A store noted its ordinary folder as a mounted disk.
- [a-follower-and-a-new-menu.md](bugs/a-follower-and-a-new-menu.md): A following export mishandled a new menu.
- [a-follower-gave-up-on-a-payload.md](bugs/a-follower-gave-up-on-a-payload.md): A follower gave up on a payload in an outage.
- [a-forced-stop-ended-readouts-apart.md](bugs/a-forced-stop-ended-readouts-apart.md): A forced stop ended the readouts at different IDs.
- [a-former-holder-revived-a-fill.md](bugs/a-former-holder-revived-a-fill.md): A former holder revived a fill that had ended.
- [a-large-event-brought-advice-to-add-nodes.md](bugs/a-large-event-brought-advice-to-add-nodes.md): An event that was too large brought advice to add nodes.
- [a-long-block-hid-lost-samples.md](bugs/a-long-block-hid-lost-samples.md): A long block hid lost samples.
- [a-masked-readout-was-ok-to-stop-too-soon.md](bugs/a-masked-readout-was-ok-to-stop-too-soon.md): A masked readout was ok to stop too soon.
- [a-mostly-dead-detector-was-good.md](bugs/a-mostly-dead-detector-was-good.md): A mostly dead detector was good.
- [a-move-emptied-summaries.md](bugs/a-move-emptied-summaries.md): A move emptied summaries without `--force`.
- [a-move-was-tried-with-the-wrong-payload.md](bugs/a-move-was-tried-with-the-wrong-payload.md): A move was tried with the wrong payload.
- [a-new-store-counted-as-a-lost-disk.md](bugs/a-new-store-counted-as-a-lost-disk.md): A new store counted as a lost disk.
- [a-place-left-its-backlog.md](bugs/a-place-left-its-backlog.md): A readout's place left a backlog in its spill.
- [a-race-in-etcd.md](bugs/a-race-in-etcd.md): A harmless data race inside etcd failed a test.
- [a-recovery-raised-a-running-site.md](bugs/a-recovery-raised-a-running-site.md): A recovery raised a running site of an outgrown version.
- [a-removed-rule-still-deleted-freed-events.md](bugs/a-removed-rule-still-deleted-freed-events.md): A lifecycle rule that had been removed still deleted freed events.
- [an-emptied-list-of-rules-passed-for-none.md](bugs/an-emptied-list-of-rules-passed-for-none.md): A bucket whose list of rules had been emptied still deleted freed events.
- [each-request-to-free-uploaded-everything-again.md](bugs/each-request-to-free-uploaded-everything-again.md): Each repeat of a request to free uploaded its files again.
- [freeing-by-script-needed-keys-that-write.md](bugs/freeing-by-script-needed-keys-that-write.md): `blocks/free` needed keys that write, with no step in the changelog.
- [a-repeated-put-took-a-name-back.md](bugs/a-repeated-put-took-a-name-back.md): A repeated `release put` took a name back.
- [a-replaced-dispatchers-level-stayed.md](bugs/a-replaced-dispatchers-level-stayed.md): A replaced dispatcher's prescale level stayed for ever.
- [a-restart-spoiled-the-old-spill.md](bugs/a-restart-spoiled-the-old-spill.md): A readout's short absence made events incomplete that all readouts had spilled.
- [a-retirement-took-the-beams-room.md](bugs/a-retirement-took-the-beams-room.md): A retirement took the room that the beam needed.
- [a-revised-block-was-good-unchecked.md](bugs/a-revised-block-was-good-unchecked.md): A revised block was good without a check.
- [a-rule-in-another-dialect.md](bugs/a-rule-in-another-dialect.md): A lifecycle rule that was not understood passed for none.
- [a-short-farm-masked-a-sick-board-late.md](bugs/a-short-farm-masked-a-sick-board-late.md): A short farm masked a sick board late, and its stop seemed to hang.
- [a-stage-one-payload-was-confirmed-too-late.md](bugs/a-stage-one-payload-was-confirmed-too-late.md): A payload of stage one was confirmed for blocks that had been taken.
- [a-standby-spare-booted-first.md](bugs/a-standby-spare-booted-first.md): An uncabled spare that booted first kept the place.
- [a-stopped-site-did-not-open.md](bugs/a-stopped-site-did-not-open.md): A stopped site that was more than one site version behind did not open.
- [a-stray-archive-unfiled-volumes-for-ever.md](bugs/a-stray-archive-unfiled-volumes-for-ever.md): A leftover archive was never deleted, and made the ledger write manifests without end.
- [a-stuck-board-passed-in-a-backlog.md](bugs/a-stuck-board-passed-in-a-backlog.md): A stuck board passed in a backlog.
- [a-stuck-board-passed-on-a-wide-farm.md](bugs/a-stuck-board-passed-on-a-wide-farm.md): A stuck board passed on a wide farm.
- [a-stuck-board-passed-in-trains.md](bugs/a-stuck-board-passed-in-trains.md): A stuck board passed in a beam of trains.
- [a-stuck-board-passed-when-fetched-last.md](bugs/a-stuck-board-passed-when-fetched-last.md): A stuck board passed when it was fetched last.
- [a-stuck-board-passed-with-older-farm-nodes.md](bugs/a-stuck-board-passed-with-older-farm-nodes.md): A stuck board passed with older farm nodes.
- [a-sparse-board-passed-in-a-backlog.md](bugs/a-sparse-board-passed-in-a-backlog.md): A sparse board passed in a backlog.
- [a-test-took-a-run-for-final-before-its-check.md](bugs/a-test-took-a-run-for-final-before-its-check.md): A test took a run for final before its boards were checked.
- [a-successor-never-tried-whole-events.md](bugs/a-successor-never-tried-whole-events.md): A successor could stay at the top prescale level on a sound site.
- [a-run-cut-short-showed-no-loss.md](bugs/a-run-cut-short-showed-no-loss.md): A run that ended without its feeders showed a live time of 100%.
- [a-test-counted-the-schedulers-luck.md](bugs/a-test-counted-the-schedulers-luck.md): A test of the readout's turns counted the scheduler's luck.
- [a-tests-copy-of-a-running-member.md](bugs/a-tests-copy-of-a-running-member.md): A test copied the folder of a member that was still running.
- [an-old-folder-took-data-while-control-was-down.md](bugs/an-old-folder-took-data-while-control-was-down.md): An old folder under a mount point took data while control was down.
- [a-missing-note-counted-as-proof.md](bugs/a-missing-note-counted-as-proof.md): A missing note counted as proof of a disk.
- [a-new-address-turned-off-the-guards-of-a-disk.md](bugs/a-new-address-turned-off-the-guards-of-a-disk.md): A new address turned off the guards against an old folder.
- [an-old-release-came-back.md](bugs/an-old-release-came-back.md): Returning feeders did not fill the dead time at a run's end.
- [an-unrelated-mount-stopped-the-stores.md](bugs/an-unrelated-mount-stopped-the-stores.md): An unrelated line in the table of mounts or in `/etc/fstab` made stores refuse their disks.
- [a-forgotten-vote.md](bugs/a-forgotten-vote.md): A member could vote twice in one term.
- [a-full-store-cannot-be-freed.md](bugs/a-full-store-cannot-be-freed.md): A full store was written to its last byte, and could then not be freed.
- [a-half-read-packet-pins-the-memory.md](bugs/a-half-read-packet-pins-the-memory.md): A packet that was half read cost other lanes their backlog.
- [a-held-up-leader-blames-the-mirrors.md](bugs/a-held-up-leader-blames-the-mirrors.md): A leader that had been held up blamed the stores.
- [a-host-takes-a-duty-it-cannot-keep.md](bugs/a-host-takes-a-duty-it-cannot-keep.md): With most of the farm dead, a host kept taking the dispatcher's duty and losing it.
- [a-hung-disk-is-not-named.md](bugs/a-hung-disk-is-not-named.md): A store whose disk hung was shown as up.
- [a-hung-disk-kept-its-place.md](bugs/a-hung-disk-kept-its-place.md): A hung disk kept its place, and a dead store was awaited again.
- [a-joined-store-under-another-index.md](bugs/a-joined-store-under-another-index.md): A joined store started empty under another index.
- [a-jump-in-the-last-block.md](bugs/a-jump-in-the-last-block.md): A jump of one readout's counter in the last block invented a run.
- [a-jump-of-the-counter.md](bugs/a-jump-of-the-counter.md): A jump of the trigger's counter kept the farm busy for hours.
- [a-kept-segment-holds-up-a-retirement.md](bugs/a-kept-segment-holds-up-a-retirement.md): A kept segment held up `node retire` without end.
- [a-lagging-feeder-was-never-waited-for-again.md](bugs/a-lagging-feeder-was-never-waited-for-again.md): A feeder with a constant lag was never waited for again.
- [a-lane-outlives-its-connection.md](bugs/a-lane-outlives-its-connection.md): A lane's state outlived its connection.
- [a-late-attempt-opens-a-final-block.md](bugs/a-late-attempt-opens-a-final-block.md): A late attempt opened a block that was shown as final.
- [a-late-fill-waits-for-a-masked-readout.md](bugs/a-late-fill-waits-for-a-masked-readout.md): A late fill waited for a readout that had since been masked.
- [a-late-mask-after-a-power-cut.md](bugs/a-late-mask-after-a-power-cut.md): A late mask reached back after a power cut.
- [a-late-readout-taken-for-a-queue.md](bugs/a-late-readout-taken-for-a-queue.md): A readout that only answered late was given less and less.
- [a-late-result-flipped-a-change-back.md](bugs/a-late-result-flipped-a-change-back.md): A result that was handed over late flipped a late change of menu or mask back.
- [a-late-try-stops-the-next-run.md](bugs/a-late-try-stops-the-next-run.md): A late try of `run stop` stopped the next run.
- [a-late-write-of-the-manifest.md](bugs/a-late-write-of-the-manifest.md): A write that landed late put a freed run's first manifest back.
- [a-leader-cut-from-one-store.md](bugs/a-leader-cut-from-one-store.md): A leader that was cut from a rack's only store led for ever.
- [a-leader-that-nodes-could-not-reach-led-for-ever.md](bugs/a-leader-that-nodes-could-not-reach-led-for-ever.md): A leader that nodes could not reach led for ever.
- [a-leaders-disk-hangs.md](bugs/a-leaders-disk-hangs.md): A hung disk under control's leader stopped all of control.
- [a-limping-node-was-named-late.md](bugs/a-limping-node-was-named-late.md): A limping farm node was named late, or not at all.
- [a-link-reaches-the-wrong-readout.md](bugs/a-link-reaches-the-wrong-readout.md): A link reached the wrong readout, and the boards were blamed.
- [a-link-that-dropped-large-packets-counted-as-up.md](bugs/a-link-that-dropped-large-packets-counted-as-up.md): A link that dropped large packets counted as up.
- [a-live-readout-recorded-absent.md](bugs/a-live-readout-recorded-absent.md): `node absent` was accepted for a readout that was taking events.
- [a-log-that-hangs.md](bugs/a-log-that-hangs.md): A node whose log hung stopped its heartbeats.
- [a-loser-is-kept-for-its-neighbours-verdict.md](bugs/a-loser-is-kept-for-its-neighbours-verdict.md): A written-off store's loser was kept for a verdict on other IDs.
- [a-lost-manifest-hides-whole-runs.md](bugs/a-lost-manifest-hides-whole-runs.md): Losing two stores hid whole runs.
- [a-lost-run-comes-back.md](bugs/a-lost-run-comes-back.md): What was left of a lost run came back.
- [a-lost-run-looked-empty.md](bugs/a-lost-run-looked-empty.md): A lost run looked empty, and transfers misnamed losses.
- [a-lost-stop-denied-its-effect.md](bugs/a-lost-stop-denied-its-effect.md): A stop whose answer was lost said "Nothing to do".
- [a-manifest-on-a-bare-mount-point.md](bugs/a-manifest-on-a-bare-mount-point.md): Stores that started before their disks were mounted lost whole runs.
- [a-mark-with-too-late-a-time.md](bugs/a-mark-with-too-late-a-time.md): One mark with too late a time stopped a ring until then.
- [a-mask-far-ahead.md](bugs/a-mask-far-ahead.md): A mask began far ahead after a takeover.
- [a-mask-on-a-removed-board.md](bugs/a-mask-on-a-removed-board.md): A mask on a removed board could not be lifted.
- [a-masked-board-in-the-first-step.md](bugs/a-masked-board-in-the-first-step.md): Building in two steps judged on a masked board's hits.
- [a-masked-readout-kept-the-duty.md](bugs/a-masked-readout-kept-the-duty.md): A masked readout that nobody could call kept the duty.
- [a-minority-of-readouts.md](bugs/a-minority-of-readouts.md): With control and most readouts down, the rest had dead time.
- [a-move-in-a-new-run-was-not-tried.md](bugs/a-move-in-a-new-run-was-not-tried.md): A move in a run that had just begun was not tried.
- [a-new-founding-erases-old-disks.md](bugs/a-new-founding-erases-old-disks.md): A new founding of control erased the old one's disks.
- [a-new-leader-retires-a-keeper.md](bugs/a-new-leader-retires-a-keeper.md): A new leader let a silent store go with the only copy of some verdicts.
- [a-notice-kills-an-old-feeder.md](bugs/a-notice-kills-an-old-feeder.md): A notice ended feeders that did not know it.
- [a-panic-under-stage-twos-constants.md](bugs/a-panic-under-stage-twos-constants.md): One node's panics under stage two's constants needed no second word.
- [a-printout-counted-as-a-hang.md](bugs/a-printout-counted-as-a-hang.md): A printout counted as a hang.
- [a-readouts-disk-hangs.md](bugs/a-readouts-disk-hangs.md): A readout waited on its disk.
- [a-rejected-readout-misses-the-stop.md](bugs/a-rejected-readout-misses-the-stop.md): A readout behind a firewall that rejects is fed past the stop.
- [a-renewal-locks-the-nodes-out.md](bugs/a-renewal-locks-the-nodes-out.md): `site init` by root locked the nodes out of their credentials.
- [a-repeated-command-acts-twice.md](bugs/a-repeated-command-acts-twice.md): One `run stop` ended two fills.
- [a-replaced-machine-ousts-the-spare.md](bugs/a-replaced-machine-ousts-the-spare.md): A replaced readout machine ousted its spare.
- [a-restart-overflows-the-ring.md](bugs/a-restart-overflows-the-ring.md): A readout's restart while the farm was away overflowed its ring.
- [a-round-ends-before-the-inventory.md](bugs/a-round-ends-before-the-inventory.md): A store's round ended before its inventory.
- [a-ruinous-move-under-beam.md](bugs/a-ruinous-move-under-beam.md): A move that ruined a line needed no `--force` under beam.
- [a-salvaged-block-replaces-a-whole-copy.md](bugs/a-salvaged-block-replaces-a-whole-copy.md): A repeated transfer replaced a whole copy by what the stores had left.
- [a-second-move-and-its-trial.md](bugs/a-second-move-and-its-trial.md): A second move was tried against the wrong menu.
- [a-shelf-grew-in-length.md](bugs/a-shelf-grew-in-length.md): A shelf that never emptied grew in length.
- [a-short-cut-becomes-a-long-silence.md](bugs/a-short-cut-becomes-a-long-silence.md): A cut of 3.5 s became a silence of 6 s.
- [a-short-farm-calls-lines-dead.md](bugs/a-short-farm-calls-lines-dead.md): A short farm calls healthy lines dead.
- [a-sick-nodes-panics.md](bugs/a-sick-nodes-panics.md): One node's panics sent sound events to debug.
- [a-sick-nodes-stops.md](bugs/a-sick-nodes-stops.md): A sick node's stops counted against a line.
- [a-silent-board-switches-a-line-off.md](bugs/a-silent-board-switches-a-line-off.md): A board's short silence switched a line off.
- [a-silent-readouts-last-word.md](bugs/a-silent-readouts-last-word.md): A silent readout's last word caused dead time.
- [a-slow-fingerprint-stalls-the-farm.md](bugs/a-slow-fingerprint-stalls-the-farm.md): A slow fingerprint stalled the farm at a change of menu.
- [a-slow-model-passes-the-switch.md](bugs/a-slow-model-passes-the-switch.md): A model that was slow to load got past `menu switch`.
- [a-sound-line-switched-off.md](bugs/a-sound-line-switched-off.md): A sound line was switched off for the whole site.
- [a-spill-fills-controls-disk.md](bugs/a-spill-fills-controls-disk.md): A spill filled control's disk.
- [a-stale-history.md](bugs/a-stale-history.md): A stale ledger's history listed a stop that never acted.
- [a-stepped-clock-in-the-status.md](bugs/a-stepped-clock-in-the-status.md): A stepped clock falsified the run's live time.
- [a-stepped-clock-keeps-strays.md](bugs/a-stepped-clock-keeps-strays.md): After a step of the clock, strays could block a ring.
- [a-stepped-clock.md](bugs/a-stepped-clock.md): A stepped clock moved a fill's beam time at the next restart.
- [a-stop-behind-a-masked-readout.md](bugs/a-stop-behind-a-masked-readout.md): A stop was set behind a masked readout's marks.
- [a-stop-in-the-past.md](bugs/a-stop-in-the-past.md): A stop ended a fed run in the past.
- [a-stop-outlives-its-run.md](bugs/a-stop-outlives-its-run.md): `run stop` crashed if a recovery lost its run while it waited.
- [a-stop-was-placed-long-after-its-record.md](bugs/a-stop-was-placed-long-after-its-record.md): A stop was placed long after its record.
- [a-store-is-not-who-it-is-taken-for.md](bugs/a-store-is-not-who-it-is-taken-for.md): A store was not the one it was taken for.
- [a-store-starts-empty-beside-its-machines-data.md](bugs/a-store-starts-empty-beside-its-machines-data.md): A store started empty beside its machine's data.
- [a-store-with-an-old-list-of-users.md](bugs/a-store-with-an-old-list-of-users.md): A store with an old list served a revoked user.
- [a-store-writes-under-its-mount-point.md](bugs/a-store-writes-under-its-mount-point.md): A store wrote under the mount point of its disk.
- [a-stores-old-machine-ousts-it.md](bugs/a-stores-old-machine-ousts-it.md): A store's old machine ousted it.
- [a-successors-other-boundary.md](bugs/a-successors-other-boundary.md): A successor's boundary differed from the ledger's, and no block closed again.
- [a-sudden-shortage-outlasts-the-buffer.md](bugs/a-sudden-shortage-outlasts-the-buffer.md): A readout or disk that suddenly slowed cost dead time that a level would have avoided.
- [a-switch-reaches-into-the-spill.md](bugs/a-switch-reaches-into-the-spill.md): A menu switch reached back into the spill.
- [a-takeover-falsifies-the-masks.md](bugs/a-takeover-falsifies-the-masks.md): After a takeover, a run's record put its masks where they were not.
- [a-test-of-the-way-in-hung.md](bugs/a-test-of-the-way-in-hung.md): A test of the way in hung now and then.
- [a-time-a-little-too-late.md](bugs/a-time-a-little-too-late.md): A beam time that was a little too late cost every event until then.
- [a-transfer-deleted-another-sites-file.md](bugs/a-transfer-deleted-another-sites-file.md): A transfer deleted another site's only copy.
- [a-transfer-during-a-salvage.md](bugs/a-transfer-during-a-salvage.md): A transfer during a salvage unlisted a whole copy.
- [a-transfer-ignored-unlisted-files.md](bugs/a-transfer-ignored-unlisted-files.md): A transfer ignored the files that its manifest did not list.
- [a-transfer-lists-less-than-its-folder-has.md](bugs/a-transfer-lists-less-than-its-folder-has.md): A repeated transfer listed less than its folder had.
- [a-useless-witness.md](bugs/a-useless-witness.md): A suspect waited for a farm node that reached no store.
- [a-vanished-record.md](bugs/a-vanished-record.md): A record that had vanished before the upgrade cost its parked events.
- [a-waiting-menu-called-a-loss.md](bugs/a-waiting-menu-called-a-loss.md): The banner called waiting events a loss.
- [a-welcome-to-an-old-run.md](bugs/a-welcome-to-an-old-run.md): A welcome to an old run ended the present one.
- [a-wide-menu-holds-up-the-beam.md](bugs/a-wide-menu-holds-up-the-beam.md): A switch to a wide menu held up the beam.
- [a-wrong-clock-made-strays.md](bugs/a-wrong-clock-made-strays.md): A wrong clock made strays of sound packets.
- [an-address-is-handed-on.md](bugs/an-address-is-handed-on.md): Stores started empty when their machine's address went to another.
- [an-empty-disk-takes-a-moving-stores-number.md](bugs/an-empty-disk-takes-a-moving-stores-number.md): An empty disk took the number of a store that was moving.
- [an-empty-machine-at-the-old-address.md](bugs/an-empty-machine-at-the-old-address.md): An empty machine at a moved store's old address shut the real disk out.
- [an-event-that-is-never-decided.md](bugs/an-event-that-is-never-decided.md): An event was never decided.
- [an-export-deletes-a-fuller-file.md](bugs/an-export-deletes-a-fuller-file.md): A resumed export deleted the only copy of a block that a recovery had cut short.
- [an-incomplete-verdict-beats-a-whole-one.md](bugs/an-incomplete-verdict-beats-a-whole-one.md): An `incomplete` verdict beat a released, whole result.
- [an-indented-cut-with-a-tab.md](bugs/an-indented-cut-with-a-tab.md): A tab hid a cut that was indented too far.
- [an-input-is-deleted-before-its-result-is-missed.md](bugs/an-input-is-deleted-before-its-result-is-missed.md): A returning input was deleted before its result was missed.
- [an-old-mirror-excuses-silent-stores.md](bugs/an-old-mirror-excuses-silent-stores.md): An old mirror excused the stores that could know more.
- [an-outdated-file-is-overwritten.md](bugs/an-outdated-file-is-overwritten.md): An export overwrote an earlier `*.outdated` file, and listed one that was not there.
- [an-unfinished-audit-broke-a-rule.md](bugs/an-unfinished-audit-broke-a-rule.md): The checker wanted an audit to succeed while a store was down.
- [an-unheard-farm-writes-to-an-unheard-store.md](bugs/an-unheard-farm-writes-to-an-unheard-store.md): `scrub` passed while an unheard farm wrote to an unheard store.
- [an-unheard-store-counts-as-swept.md](bugs/an-unheard-store-counts-as-swept.md): A store that only control could not hear counted as swept.
- [an-unused-pin-stopped-a-menu.md](bugs/an-unused-pin-stopped-a-menu.md): An unused pin stopped a stored menu.
- [another-model-file.md](bugs/another-model-file.md): A node with another model file judged under the same menu version.
- [another-name-hides-a-lossy-place.md](bugs/another-name-hides-a-lossy-place.md): Another name hid that a destination had lost files.
- [audit-blames-a-silent-destination.md](bugs/audit-blames-a-silent-destination.md): `audit` blamed a freed run when its S3 server was down.
- [audit-fails-with-no-promise-broken.md](bugs/audit-fails-with-no-promise-broken.md): `audit` failed with no promise broken, and excused readouts that were never lost.
- [block-records-after-hadd.md](bugs/block-records-after-hadd.md): A joined ROOT file described only its last block.
- [c-header-drops-an-ended-run.md](bugs/c-header-drops-an-ended-run.md): The C header gave up the ring of a run that had ended.
- [c-header-loses-events.md](bugs/c-header-loses-events.md): The C header gives up its ring, and hides an oversized event.
- [columns-that-change-places.md](bugs/columns-that-change-places.md): Swapping two columns' names changed a stored menu's meaning.
- [control-and-a-disk-that-fills-at-once.md](bugs/control-and-a-disk-that-fills-at-once.md): Control and a disk that fills at once.
- [control-and-readouts-disagree-on-the-boards.md](bugs/control-and-readouts-disagree-on-the-boards.md): Control and the readouts disagreed on the boards, or on the release.
- [control-runs-out-of-disk-or-descriptors.md](bugs/control-runs-out-of-disk-or-descriptors.md): Control exited when it ran out of disk or descriptors.
- [control-seemed-damaged-after-a-power-cut.md](bugs/control-seemed-damaged-after-a-power-cut.md): All control nodes seemed damaged after a power cut.
- [dead-stores-held-up-later-fills.md](bugs/dead-stores-held-up-later-fills.md): Stores that had died long ago held up every later fill.
- [dead-time-overtaken-by-a-late-result.md](bugs/dead-time-overtaken-by-a-late-result.md): The simulation reported a released event as lost, and was wrong.
- [destroyed-stays-destroyed.md](bugs/destroyed-stays-destroyed.md): What was written off stayed destroyed.
- [disks-are-freed-into-memory.md](bugs/disks-are-freed-into-memory.md): Events were freed from disks into memory.
- [due-timers-crashed-the-race-detector.md](bugs/due-timers-crashed-the-race-detector.md): Timers that were already due crashed the race detector.
- [each-menu-was-held-whole.md](bugs/each-menu-was-held-whole.md): Control held each stored menu whole, twice.
- [excuses-in-the-overload-tests.md](bugs/excuses-in-the-overload-tests.md): What three excuses in the overload tests hid.
- [feeder-stays-at-a-refused-spare.md](bugs/feeder-stays-at-a-refused-spare.md): A feeder stayed at a spare that stood by.
- [feeders-that-return-after-the-stop.md](bugs/feeders-that-return-after-the-stop.md): Feeders that came back over 30 s after a stop lost their events.
- [formats-changed-after-their-release.md](bugs/formats-changed-after-their-release.md): Histograms, findings and standing by changed under a site version that users already had.
- [a-sending-feeder-started-the-others-clock.md](bugs/a-sending-feeder-started-the-others-clock.md): A feeder that was still sending started the other feeders' 30 s.
- [a-stop-left-a-readouts-second-feeder.md](bugs/a-stop-left-a-readouts-second-feeder.md): A stop waited only 30 s for a readout's second feeder.
- [a-returned-backlog-cost-the-next-fill.md](bugs/a-returned-backlog-cost-the-next-fill.md): A start waited without a limit for the farm to build a backlog.
- [a-dead-readout-outlasted-a-force.md](bugs/a-dead-readout-outlasted-a-force.md): Neither a force nor the next start ended the wait for a dead readout.
- [a-mask-missed-the-slices-in-flight.md](bugs/a-mask-missed-the-slices-in-flight.md): A mask after a stop missed the slices that were waiting.
- [a-masked-feeder-ended-the-wait.md](bugs/a-masked-feeder-ended-the-wait.md): A masked readout's feeder ended the wait for all the others.
- [a-new-disk-ended-the-wait.md](bugs/a-new-disk-ended-the-wait.md): A readout with a new disk ended the wait for the feeders.
- [a-restart-shut-a-feeder-out.md](bugs/a-restart-shut-a-feeder-out.md): A restart just as the stop gave up shut a feeder out.
- [a-start-made-dead-time-of-returning-events.md](bugs/a-start-made-dead-time-of-returning-events.md): A start made dead time of events that had just returned.
- [a-ring-could-not-send-its-events-again.md](bugs/a-ring-could-not-send-its-events-again.md): Events that were held for feeders lost what rings had brought.
- [a-pause-hid-a-backlog.md](bugs/a-pause-hid-a-backlog.md): A pause made a backlog pass for a full memory.
- [four-races-of-returning-feeders.md](bugs/four-races-of-returning-feeders.md): Events that feeders sent again after a stop could stay dead or incomplete.
- [fill-deletes-a-users-folder.md](bugs/fill-deletes-a-users-folder.md): `fill --dir` deleted a user's folder named `rollback`.
- [flags-that-were-misread.md](bugs/flags-that-were-misread.md): `--run 000010` was run 8, and a repeated flag lost its first value.
- [followers-give-up-on-the-stores.md](bugs/followers-give-up-on-the-stores.md): Followers gave up when both stores of a block were away.
- [freed-after-the-transfer-ended.md](bugs/freed-after-the-transfer-ended.md): Blocks were freed after `transfer --free` had ended.
- [freed-blocks-called-destroyed.md](bugs/freed-blocks-called-destroyed.md): Freed blocks were called damaged when the stores lost their decisions.
- [freeing-hides-destroyed-results.md](bugs/freeing-hides-destroyed-results.md): Freeing a block hid its destroyed results.
- [good-blocks-hid-a-failed-line.md](bugs/good-blocks-hid-a-failed-line.md): Good blocks hid a line that had failed.
- [hangs-hold-up-the-switch-off.md](bugs/hangs-hold-up-the-switch-off.md): Hangs held up the switch-off of a line that kept crashing.
- [intact-data-reads-as-lost.md](bugs/intact-data-reads-as-lost.md): Intact data reads as lost.
- [joined-file-is-all-metadata.md](bugs/joined-file-is-all-metadata.md): A joined file's metadata has no bound.
- [large-sectors.md](bugs/large-sectors.md): Sectors over 4 KiB made a sound disk look broken.
- [late-marks-blind-the-ladder.md](bugs/late-marks-blind-the-ladder.md): Marks that lagged the clock made the beam's rate read as zero.
- [leads-on-the-stores.md](bugs/leads-on-the-stores.md): Leads on the stores that could have lost data.
- [leftovers-of-a-renumbered-node.md](bugs/leftovers-of-a-renumbered-node.md): What a change of numbers left behind.
- [library-takes-a-wrong-mark.md](bugs/library-takes-a-wrong-mark.md): One wrong mark ended a feeder library's run.
- [lost-commands-went-unannounced.md](bugs/lost-commands-went-unannounced.md): Lost commands went unannounced.
- [many-menus-spoil-the-mirror.md](bugs/many-menus-spoil-the-mirror.md): Many menus spoiled every mirror.
- [marks-without-evidence.md](bugs/marks-without-evidence.md): Marks without evidence gave empty good blocks, and false IDs.
- [mask-after-a-jump-never-begins.md](bugs/mask-after-a-jump-never-begins.md): A mask just after a jump of the counter never began.
- [masked-feeder-keeps-its-say.md](bugs/masked-feeder-keeps-its-say.md): A masked feeder kept its say in its readout.
- [menus-outgrow-a-frame.md](bugs/menus-outgrow-a-frame.md): Changes of menu outgrew a frame.
- [misspelt-key-does-the-opposite.md](bugs/misspelt-key-does-the-opposite.md): A misspelt key does the opposite.
- [moved-stores-start-empty.md](bugs/moved-stores-start-empty.md): Stores with new addresses start empty beside their data.
- [moves-switches-and-lines.md](bugs/moves-switches-and-lines.md): A move outlived a switch, and did not outlive a line going off.
- [names-that-clash-in-an-export.md](bugs/names-that-clash-in-an-export.md): Control took names that clash in an export.
- [nested-windows-never-parse.md](bugs/nested-windows-never-parse.md): A menu of 1 KB never finished parsing.
- [new-disks-of-retired-stores-cast-doubt.md](bugs/new-disks-of-retired-stores-cast-doubt.md): New disks in two retired stores made dead time.
- [new-entries-hold-up-control.md](bugs/new-entries-hold-up-control.md): Stores that were listed and not yet started held up control.
- [new-entries-oust-joined-stores.md](bugs/new-entries-oust-joined-stores.md): New entries of the site file ousted stores that had joined.
- [no-board-is-left.md](bugs/no-board-is-left.md): A mask and an absence together left no board.
- [no-sweep-after-the-last-fill.md](bugs/no-sweep-after-the-last-fill.md): Once every fill had finished, the all-clear ignored results past the end.
- [noise-became-the-usual-rate.md](bugs/noise-became-the-usual-rate.md): Noise became a rare line's usual rate, and left a false "Data is being lost".
- [old-disks-in-two-racks.md](bugs/old-disks-in-two-racks.md): Old disks in two racks hid released results.
- [older-copy-withdraws-export.md](bugs/older-copy-withdraws-export.md): An unfinished copy withdraws an export's files.
- [one-bad-control-disk-spreads.md](bugs/one-bad-control-disk-spreads.md): One flipped bit on one control disk spread to the others.
- [one-bad-record-destroys-its-block.md](bugs/one-bad-record-destroys-its-block.md): One bad record in a last copy cost the whole block.
- [one-bad-word-from-a-feeder.md](bugs/one-bad-word-from-a-feeder.md): One bad word from a feeder cost far more than itself.
- [one-bit-in-the-applied-index.md](bugs/one-bit-in-the-applied-index.md): One bit in etcd's applied index spread an old ledger.
- [overlapping-spill-records.md](bugs/overlapping-spill-records.md): A second restart dropped spilled events.
- [own-folder-skips-the-guards.md](bugs/own-folder-skips-the-guards.md): A user's own folder skips the transfer's guards.
- [parcels-outlasted-their-segments.md](bugs/parcels-outlasted-their-segments.md): Parcels that took over 2.55 s were sent again for ever.
- [parking-uses-up-the-buffer.md](bugs/parking-uses-up-the-buffer.md): A short farm used up the buffer's room, and then had dead time.
- [raw-names-collide.md](bugs/raw-names-collide.md): A second setting's raw file has another stream's name.
- [readers-pass-destroyed-blocks.md](bugs/readers-pass-destroyed-blocks.md): `events` and `replay` pass over destroyed blocks.
- [recalibration-marks-wrong-candidates.md](bugs/recalibration-marks-wrong-candidates.md): A recalibration marks the wrong candidates.
- [recover-waits-for-stores-that-run.md](bugs/recover-waits-for-stores-that-run.md): `recover` waited for running stores, under numbers that no node had.
- [recovery-goes-back.md](bugs/recovery-goes-back.md): A recovery went back behind a known run.
- [repair-and-the-buffers-room.md](bugs/repair-and-the-buffers-room.md): Repair misjudged the buffer's room.
- [repair-between-fills-keeps-the-room.md](bugs/repair-between-fills-keeps-the-room.md): A reboot between fills left two buffers full and the third empty.
- [repeats-that-acted-again.md](bugs/repeats-that-acted-again.md): A repeated acknowledgement, scrub or freeing acted again.
- [results-on-two-lost-stores.md](bugs/results-on-two-lost-stores.md): Results that two lost stores brought back were thrown away.
- [retiring-a-store-at-the-wrong-time.md](bugs/retiring-a-store-at-the-wrong-time.md): `node retire` lost last copies, or stopped all writing.
- [revoked-users-return-with-an-empty-ledger.md](bugs/revoked-users-return-with-an-empty-ledger.md): Revoked users came back with an empty ledger.
- [run-start-gives-up-early.md](bugs/run-start-gives-up-early.md): `run start --wait` gives up early.
- [scrub-and-retire-never-end.md](bugs/scrub-and-retire-never-end.md): `scrub` and `node retire` never ended.
- [scrub-passed-a-longer-archive.md](bugs/scrub-passed-a-longer-archive.md): `scrub` passed an archive with bytes appended.
- [slow-stores-taken-for-a-short-farm.md](bugs/slow-stores-taken-for-a-short-farm.md): On a large site, slow stores were taken for a short farm, and the level fell.
- [small-leads-of-the-readers.md](bugs/small-leads-of-the-readers.md): Small wrong answers: open secrets, a scraper that has gone, and destroyed events in copies.
- [spares-and-new-stores-are-not-found.md](bugs/spares-and-new-stores-are-not-found.md): Spares and new stores were not found.
- [spilled-burst-is-never-built.md](bugs/spilled-burst-is-never-built.md): A spilled burst of over 1 GiB in one slice was never built.
- [stores-that-never-ran-are-awaited.md](bugs/stores-that-never-ran-are-awaited.md): Stores that had never run kept a run from ending.
- [stragglers-pass-a-second.md](bugs/stragglers-pass-a-second.md): Residence passed a second among hung and limping farm nodes (open).
- [the-api-ignores-parts-of-a-call.md](bugs/the-api-ignores-parts-of-a-call.md): The API ignored or invented parts of a call.
- [the-api-lacked-the-commands-guards.md](bugs/the-api-lacked-the-commands-guards.md): The API took what the commands refuse.
- [the-api-writes-off-last-copies.md](bugs/the-api-writes-off-last-copies.md): The API wrote off last copies unasked.
- [the-blame-jumped-between-roles.md](bugs/the-blame-jumped-between-roles.md): On crowded cores, alarms named a sound party for a moment.
- [the-check-of-boards-lost-its-samples.md](bugs/the-check-of-boards-lost-its-samples.md): Changes of leader left sound blocks unchecked.
- [the-export-ran-algorithms-unguarded.md](bugs/the-export-ran-algorithms-unguarded.md): The export ran users' algorithms unguarded.
- [the-fingerprint-fatal.md](bugs/the-fingerprint-fatal.md): An algorithm that exits on the toy's events could change under its version.
- [the-pages-questions.md](bugs/the-pages-questions.md): The page did not do what its questions said.
- [the-store-that-stays-does-not-start.md](bugs/the-store-that-stays-does-not-start.md): The store that was to stay did not get its machine's port.
- [the-wrong-nodes-move-control.md](bugs/the-wrong-nodes-move-control.md): A masked readout moved control, and the last farm nodes did not.
- [three-figures-from-the-wrong-basis.md](bugs/three-figures-from-the-wrong-basis.md): Three figures had the wrong basis.
- [transfer-trusts-its-manifest.md](bugs/transfer-trusts-its-manifest.md): A transfer trusts its earlier work.
- [two-histories-of-one-quorum.md](bugs/two-histories-of-one-quorum.md): A control disk from before a recovery passed for the newest.
- [two-menus-and-no-node-for-both.md](bugs/two-menus-and-no-node-for-both.md): A segment with two menus waited for ever if no one node could run both.
- [two-misleading-columns.md](bugs/two-misleading-columns.md): Two exported columns misled.
- [two-nodes-share-a-number.md](bugs/two-nodes-share-a-number.md): Two nodes shared a number.
- [two-repeats-of-calls-went-wrong.md](bugs/two-repeats-of-calls-went-wrong.md): Two repeats of calls went wrong.
- [two-streams-counted-an-event-twice.md](bugs/two-streams-counted-an-event-twice.md): Two streams in one folder counted an event twice.
- [two-transfers-both-free-a-run.md](bugs/two-transfers-both-free-a-run.md): Two transfers both reported that they had freed a run.
- [two-wrong-records-of-menus.md](bugs/two-wrong-records-of-menus.md): Two wrong records of menus.
- [units-after-a-shorter-file.md](bugs/units-after-a-shorter-file.md): Units did not start again after an entry was taken out of the site file.
- [up-ends-healthy-nodes.md](bugs/up-ends-healthy-nodes.md): `up` ended healthy nodes.
- [up-followed-control-too-early.md](bugs/up-followed-control-too-early.md): `up` gave a restarted node an address at which control was not yet.
- [up-forgets-the-old-cabling.md](bugs/up-forgets-the-old-cabling.md): Under `up`, the guard against recabling used the default scenario.
- [up-restarts-nodes-with-controls-old-addresses.md](bugs/up-restarts-nodes-with-controls-old-addresses.md): `up` restarted nodes with control's old addresses.
- [up-stops-at-one-bad-disk.md](bugs/up-stops-at-one-bad-disk.md): `up` started no node if one disk was read-only or full.
- [verdicts-in-doubt.md](bugs/verdicts-in-doubt.md): In a block in doubt, a masked verdict beat a whole result, and `incomplete` events were thrown away.
- [vet-missed-a-maps-order.md](bugs/vet-missed-a-maps-order.md): `menu vet` missed a map's order behind `maps.Keys`.
- [what-a-time-limit-cannot-tell.md](bugs/what-a-time-limit-cannot-tell.md): Three limits on algorithms that no fix removes.
- [who-has-a-say-in-a-fill.md](bugs/who-has-a-say-in-a-fill.md): Masked, outvoted and late readouts decided for the whole site.
- [wide-menus-outgrow-commits-and-requests.md](bugs/wide-menus-outgrow-commits-and-requests.md): Wide menus outgrew commits and requests.
- [wrong-rates-from-a-recorded-sample.md](bugs/wrong-rates-from-a-recorded-sample.md): `menu try` gave wrong rates on recorded events.
- [a-backlog-was-poured-into-the-buffer.md](bugs/a-backlog-was-poured-into-the-buffer.md): A spilled backlog was poured into the buffer (Y4).
- [a-former-holder-revived-an-ended-fill.md](bugs/a-former-holder-revived-an-ended-fill.md): A former holder revived an ended fill.
- [a-gap-reset-the-buffers-prescales.md](bugs/a-gap-reset-the-buffers-prescales.md): A gap in the beam reset the buffer's prescales (Y3).
- [a-half-open-feeder-kept-a-place.md](bugs/a-half-open-feeder-kept-a-place.md): A half-open feeder kept a place.
- [a-move-was-tried-on-the-first-blocks-only.md](bugs/a-move-was-tried-on-the-first-blocks-only.md): A move was tried on the first blocks only (M4).
- [a-narrow-port-had-dead-time-again-and-again.md](bugs/a-narrow-port-had-dead-time-again-and-again.md): A narrow readout port had dead time again and again (Y2).
- [a-noisy-board-kept-the-ladder-down.md](bugs/a-noisy-board-kept-the-ladder-down.md): A noisy board kept the ladder down (Y2).
- [a-small-spill-overflowed.md](bugs/a-small-spill-overflowed.md): A small spill overflowed before the ladder was climbed (Y2).
- [an-old-folder-kept-its-proof.md](bugs/an-old-folder-kept-its-proof.md): An old folder kept its proof (M13).
- [an-outvoted-readout-held-up-the-next-fill.md](bugs/an-outvoted-readout-held-up-the-next-fill.md): An outvoted readout held up the next fill.
- [nobody-fetched-a-former-holders-backlog.md](bugs/nobody-fetched-a-former-holders-backlog.md): Nobody fetched a former holder's backlog.
- [the-alarm-missed-a-stuck-board-on-a-wide-farm.md](bugs/the-alarm-missed-a-stuck-board-on-a-wide-farm.md): The alarm missed a stuck board on a wide farm (M8).
- [the-buffer-ran-full-behind-stage-one.md](bugs/the-buffer-ran-full-behind-stage-one.md): The buffer ran full although early prescales would have held it (Y3).
- [the-guards-trusted-an-old-or-unknown-load.md](bugs/the-guards-trusted-an-old-or-unknown-load.md): The guards trusted an old or unknown load, and `node absent` took a backlog.
- [the-prescales-mark-ignored-packing.md](bugs/the-prescales-mark-ignored-packing.md): The prescales' mark ignored packing (Y4).
- [a-prescale-that-relieved-nothing.md](bugs/a-prescale-that-relieved-nothing.md): A prescale that relieved nothing.
- [a-returning-dispatcher-flipped-a-menu-back.md](bugs/a-returning-dispatcher-flipped-a-menu-back.md): A returning dispatcher flipped a menu back.
- [a-successors-backlog-slowed-its-oldest-slices.md](bugs/a-successors-backlog-slowed-its-oldest-slices.md): A successor's backlog slowed its oldest slices.
- [the-wait-for-room-held-up-the-next-fill.md](bugs/the-wait-for-room-held-up-the-next-fill.md): The wait of spilled events for room held up the next fill.
- [waiting-spilled-events-left-no-room-for-a-second-outage.md](bugs/waiting-spilled-events-left-no-room-for-a-second-outage.md): Spilled events that waited left no room for a second outage.
- [the-launchers-signal-passed-for-an-interruption.md](bugs/the-launchers-signal-passed-for-an-interruption.md): The launcher's own signal passed for an interruption.
- [a-backlogs-histograms-raised-no-alarm.md](bugs/a-backlogs-histograms-raised-no-alarm.md): A backlog's histograms raised no alarm (Z4).
- [a-copy-passed-for-up-to-date-without-its-flags.md](bugs/a-copy-passed-for-up-to-date-without-its-flags.md): A copy passed for up to date without its flags (M9).
- [a-dead-board-made-summaries-whole.md](bugs/a-dead-board-made-summaries-whole.md): A dead board turned a stream of summaries into whole events.
- [a-departed-store-never-settled.md](bugs/a-departed-store-never-settled.md): After a store had left, one more dead store held up the fill.
- [a-failed-look-counted-as-a-loss.md](bugs/a-failed-look-counted-as-a-loss.md): A failed look counted as a loss (Z1).
- [a-first-reading-of-the-load-was-trusted.md](bugs/a-first-reading-of-the-load-was-trusted.md): A needed farm node could be retired on a first reading of the load.
- [a-hooks-text-could-steer-the-terminal.md](bugs/a-hooks-text-could-steer-the-terminal.md): A hook's text could steer the operator's terminal.
- [a-hung-mount-or-hook-stopped-other-transfers.md](bugs/a-hung-mount-or-hook-stopped-other-transfers.md): A hung mount or hook stopped other transfers (Z1).
- [a-lagging-feeder-lost-its-fragments.md](bugs/a-lagging-feeder-lost-its-fragments.md): A feeder that lagged behind its readout's others lost its fragments.
- [a-later-mask-spoiled-a-left-backlog.md](bugs/a-later-mask-spoiled-a-left-backlog.md): A mask of the next fill spoiled a backlog that was left.
- [a-lines-histogram-had-stage-ones-constants.md](bugs/a-lines-histogram-had-stage-ones-constants.md): A line's histogram had stage one's constants (Z3).
- [a-movers-memory-grows-with-its-run.md](bugs/a-movers-memory-grows-with-its-run.md): A mover's memory grows with its run (open).
- [a-new-leader-counted-a-report-again.md](bugs/a-new-leader-counted-a-report-again.md): A new leader counted a report of histograms again (Z3).
- [a-reference-run-was-deleted.md](bugs/a-reference-run-was-deleted.md): A reference run's histograms were deleted (Z3).
- [a-replaced-first-destination-was-not-refilled.md](bugs/a-replaced-first-destination-was-not-refilled.md): A replaced first destination was not refilled.
- [a-replaced-signal-file.md](bugs/a-replaced-signal-file.md): A replaced signal file was ignored, mixed in, and blamed on the stores.
- [a-restarted-farm-lost-counts.md](bugs/a-restarted-farm-lost-counts.md): A farm node lost counts as it stopped and as it started (Z3).
- [a-sample-of-several-streams.md](bugs/a-sample-of-several-streams.md): `menu try` weighed a sample of several streams wrongly.
- [a-shown-menu-was-too-long-to-switch-to.md](bugs/a-shown-menu-was-too-long-to-switch-to.md): `menu show` printed a menu that was too long to switch to (Z3).
- [a-spare-lost-an-ended-fills-backlog.md](bugs/a-spare-lost-an-ended-fills-backlog.md): A spare that stood by cost a rebooting holder the backlog of an ended fill.
- [a-start-gave-up-a-backlog-on-a-slow-link.md](bugs/a-start-gave-up-a-backlog-on-a-slow-link.md): A start gave up a backlog that a former holder was still sending.
- [a-value-on-an-edge-fell-one-bin-low.md](bugs/a-value-on-an-edge-fell-one-bin-low.md): A value on a bin's edge could count one bin low.
- [a-woken-mover-gave-the-catalogue-old-checksums.md](bugs/a-woken-mover-gave-the-catalogue-old-checksums.md): A woken mover gave the catalogue old checksums (Z1).
- [a-yield-from-the-wrong-export.md](bugs/a-yield-from-the-wrong-export.md): The recipe gave a yield from an export that lacked the line's events.
- [an-earlier-program-stripped-a-manifests-flags.md](bugs/an-earlier-program-stripped-a-manifests-flags.md): An earlier program stripped a manifest's flags (M9).
- [an-exported-record-hid-bad-boards.md](bugs/an-exported-record-hid-bad-boards.md): An exported record hid bad boards (M9).
- [an-old-export-ended-while-feeders-were-awaited.md](bugs/an-old-export-ended-while-feeders-were-awaited.md): The last release's export ended early while a stop awaited feeders.
- [an-only-readout-stayed-on-an-uncabled-spare.md](bugs/an-only-readout-stayed-on-an-uncabled-spare.md): A site's only readout stayed on an uncabled spare.
- [an-overload-after-a-return-was-blamed-on-boards.md](bugs/an-overload-after-a-return-was-blamed-on-boards.md): An overload just after a readout's return was blamed on its boards.
- [edited-histograms-were-misnamed-or-dropped.md](bugs/edited-histograms-were-misnamed-or-dropped.md): Edited histograms were misnamed or dropped (Z3).
- [every-run-repeated-the-parts.md](bugs/every-run-repeated-the-parts.md): Every run in the list repeated the detector's parts.
- [freeing-interrupted-the-mending-of-a-manifest.md](bugs/freeing-interrupted-the-mending-of-a-manifest.md): Freeing interrupted the mending of a manifest.
- [histograms-counted-in-another-run.md](bugs/histograms-counted-in-another-run.md): Histograms counted events in another run (Z3).
- [histograms-were-charged-only-for-their-entries.md](bugs/histograms-were-charged-only-for-their-entries.md): Histograms were charged only for their entries (M6).
- [noise-hits-cleared-a-dead-board.md](bugs/noise-hits-cleared-a-dead-board.md): A few noise hits put a dead board back on the good list.
- [old-readers-blamed-the-menu.md](bugs/old-readers-blamed-the-menu.md): An old reader blamed a sound menu.
- [racks-that-had-left-kept-control-from-leading.md](bugs/racks-that-had-left-kept-control-from-leading.md): Racks that had left the site could keep control from electing a leader.
- [root-refused-to-compare-even-bins.md](bugs/root-refused-to-compare-even-bins.md): ROOT refused to compare an exported histogram with one of the same bins.
- [saved-histograms-filled-controls-memory.md](bugs/saved-histograms-filled-controls-memory.md): Saved histograms filled control's memory (M7).
- [summaries-took-a-gigabyte.md](bugs/summaries-took-a-gigabyte.md): Large summaries took a gigabyte of a farm node's memory.
- [tables-had-false-columns.md](bugs/tables-had-false-columns.md): Tables had columns that were false because nothing was kept for them.
- [the-control-rooms-history-misled.md](bugs/the-control-rooms-history-misled.md): The control room's history misled.
- [two-ordinary-spellings.md](bugs/two-ordinary-spellings.md): Two ordinary spellings were mishandled.
- [a-large-site-took-no-slices-back.md](bugs/a-large-site-took-no-slices-back.md): A large site took no slices back.
- [a-noisy-board-lost-beam-at-first.md](bugs/a-noisy-board-lost-beam-at-first.md): A noisy board lost beam at first.
- [chance-waits-named-a-sound-readout.md](bugs/chance-waits-named-a-sound-readout.md): Chance waits named a sound readout.
- [narrow-farm-ports-were-given-slices-twice.md](bugs/narrow-farm-ports-were-given-slices-twice.md): Narrow farm ports were given slices twice.
- [narrow-ports-at-the-stores-cost-beam.md](bugs/narrow-ports-at-the-stores-cost-beam.md): Narrow ports at the stores cost beam.
- [old-slices-waited-for-slow-builders.md](bugs/old-slices-waited-for-slow-builders.md): Old slices waited for slow builders.
- [spilled-events-gave-up-waiting-too-soon.md](bugs/spilled-events-gave-up-waiting-too-soon.md): Spilled events gave up waiting too soon.
- [a-backlog-filled-the-buffer-with-no-beam.md](bugs/a-backlog-filled-the-buffer-with-no-beam.md): With no beam, a spilled backlog filled the buffer.
- [a-backlog-of-many-runs-killed-controls-leader.md](bugs/a-backlog-of-many-runs-killed-controls-leader.md): A backlog of many runs killed control's leader (M7).
- [a-burst-in-a-backlog-raised-an-alarm.md](bugs/a-burst-in-a-backlog-raised-an-alarm.md): A burst in a backlog raised an alarm.
- [a-clock-step-cut-a-left-backlog.md](bugs/a-clock-step-cut-a-left-backlog.md): A step back of control's clock cut off a former holder's backlog.
- [a-doubled-block-and-a-debug-events-weight.md](bugs/a-doubled-block-and-a-debug-events-weight.md): A doubled block passed the check of exports, and a debug event had the wrong weight.
- [a-quiet-boards-early-fault-became-usual.md](bugs/a-quiet-boards-early-fault-became-usual.md): A quiet board's early fault became usual (Z4).
- [a-restart-forgot-an-outage.md](bugs/a-restart-forgot-an-outage.md): A readout that was killed just after an outage forgot it.
- [a-revoked-user-read-the-menus.md](bugs/a-revoked-user-read-the-menus.md): A revoked user read the menus and notes.
- [a-spares-marks-crowd-a-block.md](bugs/a-spares-marks-crowd-a-block.md): An uncabled spare's marks put 8 s of beam into one good block.
- [an-edit-dropped-a-backlogs-counts.md](bugs/an-edit-dropped-a-backlogs-counts.md): An edit of a histogram dropped a backlog's counts.
- [an-uncabled-spare-kept-a-stopped-fill.md](bugs/an-uncabled-spare-kept-a-stopped-fill.md): An uncabled spare kept a stopped fill from the holder that had its events.
- [four-faults-of-setting-packets-aside.md](bugs/four-faults-of-setting-packets-aside.md): Four faults of setting packets aside.
- [the-manual-contradicted-itself.md](bugs/the-manual-contradicted-itself.md): The manual contradicted itself.
- [a-backlog-did-not-clear-on-crowded-cores.md](bugs/a-backlog-did-not-clear-on-crowded-cores.md): A backlog did not clear on crowded cores.
- [a-backlogs-meant-change-alarmed-again.md](bugs/a-backlogs-meant-change-alarmed-again.md): A backlog's meant change alarmed again.
- [a-backlogs-usual-counts-were-not-handed-on.md](bugs/a-backlogs-usual-counts-were-not-handed-on.md): A backlog's usual counts were not handed on.
- [a-bare-mount-point-got-files.md](bugs/a-bare-mount-point-got-files.md): A bare mount point got stray folders, and a whole run by command.
- [a-cut-off-holders-spill-was-not-fetched.md](bugs/a-cut-off-holders-spill-was-not-fetched.md): A holder that was only cut off lost its last events to a spare.
- [a-drained-node-refused-a-start.md](bugs/a-drained-node-refused-a-start.md): A drained farm node refused every start.
- [a-fallback-named-blocks-with-nothing-to-judge.md](bugs/a-fallback-named-blocks-with-nothing-to-judge.md): A fallback named blocks with nothing to judge.
- [a-fast-backlog-hid-a-hot-channel.md](bugs/a-fast-backlog-hid-a-hot-channel.md): A fast backlog hid a hot channel.
- [a-feeder-was-replaced-by-itself.md](bugs/a-feeder-was-replaced-by-itself.md): At a fill's end, a feeder was replaced by itself.
- [a-fill-started-with-an-unplayable-signal-file.md](bugs/a-fill-started-with-an-unplayable-signal-file.md): A fill started with a signal file that no board could play.
- [a-full-buffer-refused-the-next-fill.md](bugs/a-full-buffer-refused-the-next-fill.md): A full buffer refused the next fill.
- [a-hung-mount-held-up-a-loss.md](bugs/a-hung-mount-held-up-a-loss.md): A hung mount held up the report of a loss.
- [a-lagging-stage-two-misled-the-contents-alarms.md](bugs/a-lagging-stage-two-misled-the-contents-alarms.md): A lagging stage two misled the alarms of contents.
- [a-large-release-seemed-never-to-be-set-up.md](bugs/a-large-release-seemed-never-to-be-set-up.md): A release of 1 GiB seemed never to be set up.
- [a-late-run-divided-a-blocks-counts.md](bugs/a-late-run-divided-a-blocks-counts.md): A late run divided a block's counts.
- [a-left-backlog-flipped-a-menu-back.md](bugs/a-left-backlog-flipped-a-menu-back.md): A backlog that was left for later flipped a menu back.
- [a-loss-while-control-was-away-named-no-board.md](bugs/a-loss-while-control-was-away-named-no-board.md): A loss while control was away named no board.
- [a-move-raised-a-false-histogram-alarm.md](bugs/a-move-raised-a-false-histogram-alarm.md): A move raised a false `histogram_changed`.
- [a-new-leader-dropped-an-edited-forms-counts.md](bugs/a-new-leader-dropped-an-edited-forms-counts.md): A new leader dropped the counts of an edited form.
- [a-readout-with-first-boards-went-unnamed.md](bugs/a-readout-with-first-boards-went-unnamed.md): A readout with first boards went unnamed.
- [a-refill-depended-on-one-source.md](bugs/a-refill-depended-on-one-source.md): A refill depended on one source.
- [a-release-that-did-not-fit-was-accepted.md](bugs/a-release-that-did-not-fit-was-accepted.md): A release that did not fit in memory was accepted.
- [a-revoked-user-read-the-trends-history.md](bugs/a-revoked-user-read-the-trends-history.md): A revoked user read the history through the trends.
- [a-shown-menu-lacked-a-histograms-constants.md](bugs/a-shown-menu-lacked-a-histograms-constants.md): `menu show` lacked the constants of an edited histogram.
- [a-stale-ledger-misplaced-counts.md](bugs/a-stale-ledger-misplaced-counts.md): A stale ledger put counts into the run before.
- [a-stop-took-a-loss-out-of-the-banner.md](bugs/a-stop-took-a-loss-out-of-the-banner.md): A stop took a loss out of the banner.
- [a-successor-left-builders-idle.md](bugs/a-successor-left-builders-idle.md): A successor left builders idle, and hedged its own large slices.
- [an-only-readouts-backlog-was-lost-to-a-spare.md](bugs/an-only-readouts-backlog-was-lost-to-a-spare.md): A spare cost a site's only readout the backlog of an ended fill.
- [an-unmatched-reference-is-ignored.md](bugs/an-unmatched-reference-is-ignored.md): A reference that does not match is ignored.
- [clumps-and-short-runs-mislead-the-contents-alarm.md](bugs/clumps-and-short-runs-mislead-the-contents-alarm.md): Clumps and short runs mislead the alarm of contents.
- [earlier-runs-were-checked-only-for-their-blocks.md](bugs/earlier-runs-were-checked-only-for-their-blocks.md): Earlier runs were checked only for their blocks' files.
- [large-summaries-took-gigabytes.md](bugs/large-summaries-took-gigabytes.md): An export of large summaries took gigabytes.
- [narrow-farm-ports-got-large-slices.md](bugs/narrow-farm-ports-got-large-slices.md): Narrow farm ports got large slices.
- [payloads-stay-in-controls-memory.md](bugs/payloads-stay-in-controls-memory.md): Payloads stay in control's memory.
- [the-history-followed-a-clock-that-was-set-back.md](bugs/the-history-followed-a-clock-that-was-set-back.md): The history followed a clock that was set back.
- [the-history-misplaced-a-late-menu.md](bugs/the-history-misplaced-a-late-menu.md): The history said that a menu began in a block that the old one decided.
- [the-upgrade-did-not-store-a-returned-stop.md](bugs/the-upgrade-did-not-store-a-returned-stop.md): A stop that had returned before `upgrade finish` was forgotten by the next leader.
- [two-commands-answered-too-early.md](bugs/two-commands-answered-too-early.md): Two commands answered too early.
- [a-cut-off-holder-that-kept-its-feeder-lost-its-spill.md](bugs/a-cut-off-holder-that-kept-its-feeder-lost-its-spill.md): A cut-off holder that kept its feeder lost all of its spill but two blocks.
- [a-masked-readout-kept-a-backlog-from-a-spare.md](bugs/a-masked-readout-kept-a-backlog-from-a-spare.md): A dead, masked readout cost another the backlog of an ended fill.
- [a-move-left-a-once-masked-board-unwatched.md](bugs/a-move-left-a-once-masked-board-unwatched.md): A move left a once-masked board unwatched.
- [a-new-leader-learnt-a-fault-as-usual.md](bugs/a-new-leader-learnt-a-fault-as-usual.md): A new leader learnt a fault as usual.
- [a-second-cut-in-a-fill-lost-the-spill.md](bugs/a-second-cut-in-a-fill-lost-the-spill.md): A second cut in one fill lost the spare's spill.
- [a-stuck-board-raised-board-changed-after-it-recovered.md](bugs/a-stuck-board-raised-board-changed-after-it-recovered.md): A stuck board raised `board_changed` after it had recovered.
- [new-schedules-that-fail.md](bugs/new-schedules-that-fail.md): Eight of 20,000 new schedules fail.
- [the-rest-of-a-run-undid-a-change-that-was-called-usual.md](bugs/the-rest-of-a-run-undid-a-change-that-was-called-usual.md): The rest of a run undid a change that was called usual.
- [waiting-events-delayed-another-spare.md](bugs/waiting-events-delayed-another-spare.md): Events that waited for a dead machine delayed every other readout's spare.
- [a-restart-of-control-misled-the-contents-alarms.md](bugs/a-restart-of-control-misled-the-contents-alarms.md): A restart of control misled the alarms of contents.
