# Journal

Each entry records a design decision or an investigation: the problem, the options and their measurements. Its figures are
those of its time; [the docs](../README.md#documentation) describe the product as it is.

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
- [one-model.md](one-model.md): Scheduling from measured capacity, what each part gains, and old against new on many machines.
- [hidden-waits.md](hidden-waits.md): Why the model blamed the farm for a slow readout, larger slices in two steps, and a takeover under overload.
- [the-ladder.md](the-ladder.md): Keeping the physics with part of the farm.
- [sick-boards.md](sick-boards.md): Keeping the physics when a board fails.
- [traffic-shaping.md](traffic-shaping.md): Grants, against a calendar and unscheduled push.
- [where-the-buffer-lives.md](where-the-buffer-lives.md): Where parked events wait for stage two.
- [packing-parked-events.md](packing-parked-events.md): Writing fewer bytes for each parked event.
- [sharing-a-store.md](sharing-a-store.md): What stage two, repair and readers get of a store under beam, and how full the buffer is.
- [hedging-leases.md](hedging-leases.md): Why a farm node that crawls is no worse than a dead one.
- [disk-writes.md](disk-writes.md): How a store writes and syncs.

## Decisions

- [one-decision-wins.md](one-decision-wins.md): How one of several durable verdicts comes to count.
- [decision-records.md](decision-records.md): How a trillion decisions are stored and looked up.
- [fills-and-runs.md](fills-and-runs.md): Why a run is only a label, and what becomes of IDs that turn up late.
- [waiting-for-the-last-rack.md](waiting-for-the-last-rack.md): Why no timer may end the wait for a silent rack.
- [a-block-with-two-menus.md](a-block-with-two-menus.md): How a block completes after the plan is lost.
- [control-rejoin.md](control-rejoin.md): How a control member rejoins with a wiped or old disk.
- [mirroring-the-ledger.md](mirroring-the-ledger.md): How the ledger outlives control's disks.
- [freeing-a-run.md](freeing-a-run.md): How a run leaves the stores.
- [trusting-a-destination.md](trusting-a-destination.md): One writer, lost files, expiry and Object Lock; reading a run with no site.
- [peers-and-layers.md](peers-and-layers.md): Which packages may import which.
- [size-and-words.md](size-and-words.md): Why the nodes' code grew, what tidying found, and what made comments hard to read.
- [splitting-the-ledger.md](splitting-the-ledger.md): The ledger as parts that call each other one way, and why provisional verdicts stay.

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

## Operations

- [showing-losses.md](showing-losses.md): Showing a loss, and its cause, while it happens.
- [one-account-of-losses.md](one-account-of-losses.md): Counts that are prompt, never too high and in the end exact, and a loss that nobody can report.
- [faults-that-pass-every-check.md](faults-that-pass-every-check.md): Dead lines, stuck boards and low headroom, without false alarms.
- [known-by-its-disk.md](known-by-its-disk.md): Why a store's number does not follow its place in the site file.
- [agreeing-with-the-machine.md](agreeing-with-the-machine.md): Where nodes disagreed with systemd, Linux, etcd and OpenSSL.
- [machines-and-names.md](machines-and-names.md): Faults of disks, DNS and the machine under a node.

## The synthetic detector

- [cost-of-stage-one.md](cost-of-stage-one.md): What stage one reads, and what makes an event busy.
- [shares-without-drawing.md](shares-without-drawing.md): Saving 1 in 10,000 from a small library of collisions.

## Checks

- [simulation.md](simulation.md): The seeded simulation, and the bugs that it found.
- [faults-from-outside.md](faults-from-outside.md): How a fill applies faults, on one machine or many.
- [audit-and-export.md](audit-and-export.md): Checking results with readers that share no fault with the writer.
- [readers-at-speed.md](readers-at-speed.md): The audit and joined exports against their roofline, and reading a block of 30 million IDs.
- [true-exports.md](true-exports.md): What "fired" means, failures, long lists in ROOT, resuming and yields.
- [review-of-dependencies.md](review-of-dependencies.md): The code read against etcd, Linux and the physics formats.

## Speed and scale

- [baseline.md](baseline.md): The rates of the first commit that ran whole.
- [speed.md](speed.md): Where the processor's time went, and which designs won it back.
- [top-rate.md](top-rate.md): What bounds the whole job's rate on one machine.
- [stores-processor-time.md](stores-processor-time.md): A store's roofline, direct writes of the copy that is not read, and timer slack.
- [vector-kernels.md](vector-kernels.md): Batches, vector kernels and prefetching in both stages.
- [many-machines.md](many-machines.md): Fills on many machines.
- [the-tail.md](the-tail.md): Why slices were late at 480 readouts, and what cured it.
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
