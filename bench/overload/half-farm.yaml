# For half-farm.sh. The farm is about 70% busy when half of it is killed, and there is no spill.
name: half-farm
seed: 3
rate: 2000
spill_bytes: 0
buffer_bytes: 4GiB
busy: {fraction: 0.005, factor: 50, burst: 8}
cost: {stage1: 1ms, stage2: 3ms}
cluster: {readout: 4, farm: 4, store: 3, control: 3, racks: 3}
beam: [{for: 4s, rate: 0.1, to: 1}, {for: 11s}]
steps: [{at: 7s, do: kill, role: farm, count: 2, for: 9s}]
expect: {shed: allowed, spill: allowed, dead_time: 0, max_residence: 1200ms}
