# Journal

Each entry records a design decision or an investigation: the problem, the options and their measurements. Its figures are
those of its time; [the docs](../README.md#documentation) describe the product as it is.

## The data path

- [the-way-in.md](the-way-in.md): How fragments reach a readout, and outlive it.
- [late-lanes-and-overflow.md](late-lanes-and-overflow.md): How long a lane is waited for, and what becomes of events that find no room.
- [readout-memory.md](readout-memory.md): How a readout keeps events.
- [fragment-cost.md](fragment-cost.md): What a fragment costs to make and to verify.
- [builder-assignment.md](builder-assignment.md): Who builds which events, and how a lost builder is noticed.
- [succession.md](succession.md): Who dispatches, without consensus.
- [the-ladder.md](the-ladder.md): Keeping the physics with part of the farm.
- [sick-boards.md](sick-boards.md): Keeping the physics when a board fails.
- [traffic-shaping.md](traffic-shaping.md): Grants, against a calendar and unscheduled push.
- [where-the-buffer-lives.md](where-the-buffer-lives.md): Where parked events wait for stage two.
- [packing-parked-events.md](packing-parked-events.md): Writing fewer bytes for each parked event.
- [disk-writes.md](disk-writes.md): How a store writes and syncs.

## Decisions

- [one-decision-wins.md](one-decision-wins.md): How one of several durable verdicts comes to count.
- [decision-records.md](decision-records.md): How a trillion decisions are stored and looked up.
- [waiting-for-the-last-rack.md](waiting-for-the-last-rack.md): Why no timer may end the wait for a silent rack.
- [a-block-with-two-menus.md](a-block-with-two-menus.md): How a block completes after the plan is lost.
- [control-rejoin.md](control-rejoin.md): How a control member rejoins with a wiped or old disk.
- [mirroring-the-ledger.md](mirroring-the-ledger.md): How the ledger outlives control's disks.
- [freeing-a-run.md](freeing-a-run.md): How a run leaves the stores.
- [splitting-the-ledger.md](splitting-the-ledger.md): The ledger as parts that call each other one way, and why provisional verdicts stay.

## Selection

- [formulas.md](formulas.md): Lines as formulas, and what large menus cost.
- [cheap-first-requirements.md](cheap-first-requirements.md): Two stubs before the tracker.
- [moving-a-backlog.md](moving-a-backlog.md): Deciding parked events under a later calibration.
- [fingerprints.md](fingerprints.md): Knowing which menus the farm can run.
- [failing-algorithms.md](failing-algorithms.md): Why a failing algorithm costs only its lines.
- [isolation-in-children.md](isolation-in-children.md): Why algorithms run in child processes.
- [prescales.md](prescales.md): Which events a prescale drops.
- [prescale-governor.md](prescale-governor.md): When the prescale level moves.

## Operations

- [showing-losses.md](showing-losses.md): Showing a loss, and its cause, while it happens.
- [machines-and-names.md](machines-and-names.md): Faults of disks, DNS and the machine under a node.

## The synthetic detector

- [cost-of-stage-one.md](cost-of-stage-one.md): What stage one reads, and what makes an event busy.
- [shares-without-drawing.md](shares-without-drawing.md): Saving 1 in 10,000 from a small library of collisions.

## Checks

- [simulation.md](simulation.md): The seeded simulation, and the bugs that it found.
- [faults-from-outside.md](faults-from-outside.md): How a fill applies faults, on one machine or many.
- [audit-and-export.md](audit-and-export.md): Checking results with readers that share no fault with the writer.
- [review-of-dependencies.md](review-of-dependencies.md): The code read against etcd, Linux and the physics formats.

## Speed and scale

- [baseline.md](baseline.md): The rates of the first commit that ran whole.
- [speed.md](speed.md): Where the processor's time went, and which designs won it back.
- [top-rate.md](top-rate.md): What bounds the whole job's rate on one machine.
- [vector-kernels.md](vector-kernels.md): Batches, vector kernels and prefetching in both stages.
- [many-machines.md](many-machines.md): Fills on many machines.
- [the-tail.md](the-tail.md): Why slices were late at 480 readouts, and what cured it.
- [the-slowest-readout.md](the-slowest-readout.md): The queue at the slowest readout.
- [wiped-readouts-at-scale.md](wiped-readouts-at-scale.md): Three costs of a wiped disk that grew with the site.
- [filing-closed-blocks.md](filing-closed-blocks.md): Keeping past fills out of the leader, and control's ceiling.
- [production-scale.md](production-scale.md): What breaks at 30 MHz, found without 2,000 machines.
- [capacity-runs.md](capacity-runs.md): The planner against real fills, and production's load on the dispatcher and control.
- [incast-runs.md](incast-runs.md): Fills through a shallow switch port.
- [offline-runs.md](offline-runs.md): The speed of readers, transfers and algorithms, and the mass peaks.
- [checking-from-outside.md](checking-from-outside.md): What the checker found.
