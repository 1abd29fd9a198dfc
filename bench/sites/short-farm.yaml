# For 130 machines: 40 readouts, 72 farm nodes, 15 stores in three racks and 3 control nodes.
# Five sixths of the farm die at once for 45 s.
# Run it with and without its steps: both must pass, and save the same muons and jets.
name: short-farm
seed: 1360
rate: 30000
menu: {saved: 0.001}
buffer_bytes: 6GiB
spill_bytes: 256MiB
beam:
  - {for: 10s, rate: 0.05, to: 1.0}
  - {for: 70s, rate: 1.0}
steps:
  - {at: 20s, do: kill, role: farm, count: 60, for: 45s}
expect: {dead_time: 0, max_residence: 2s, shed: allowed, spill: allowed}
