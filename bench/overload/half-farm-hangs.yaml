# For half-farm.sh. Half of a farm that is about 70% busy hangs, and so do the dispatcher, control's leader and a rack of stores.
name: half-farm-hangs
seed: 3
rate: 2000
spill_bytes: 0
buffer_bytes: 4GiB
busy: {fraction: 0.005, factor: 50, burst: 8}
cost: {stage1: 1ms, stage2: 3ms}
cluster: {readout: 4, farm: 4, store: 3, control: 3, racks: 3}
beam: [{for: 4s, rate: 0.1, to: 1}, {for: 11s}]
expect: {shed: allowed, spill: allowed, dead_time: 0, max_residence: 1200ms}
steps:
  - {at: 6700ms, do: pause, role: farm, leader: true, for: 9s}
  - {at: 7s, do: pause, role: farm, for: 9s}
  - {at: 7s, do: pause, role: control, leader: true, for: 9s}
  - {at: 7s, do: pause, role: store, rack: 0, for: 9s}
