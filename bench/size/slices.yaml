# Production's slices, grants and parcels, with a change of dispatcher. It needs the program
# that `small-slices.sh 6000` builds, whose slices have 99 of these events, and several hundred builders.
name: many-slices
rate: 3040000
detector: {boards: 1, event_bytes: 56, hot_boards: {fraction: 0, factor: 1}}
busy: {fraction: 0}
menu: none
cluster: {readout: 1}
buffer_bytes: 1GiB
spill_bytes: 512MiB
beam: [{for: 4s, rate: 0.1, to: 1.0}, {for: 20s, rate: 1.0}]
steps: [{at: 14s, do: kill, role: farm, leader: true, for: 5s}]
