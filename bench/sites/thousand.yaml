# For 480 readout machines and 144 farm nodes, of which the last step kills a tenth.
# From outside, destroy a store at about 95 s, and cut the control leader's power at about 175 s.
name: thousand
seed: 1000
rate: 200000
busy: {fraction: 0.005, factor: 50, burst: 8}
buffer_bytes: 6GiB
spill_bytes: 4GiB
beam:
  - {for: 15s, rate: 0.05, to: 1.0}
  - {for: 180s, rate: 1.0}
steps:
  - {at: 16s, do: kill, role: farm, count: 1, for: 4s, every: 5s}
  - {at: 18s, do: pause, role: farm, count: 1, for: 4s, every: 5s}
  - {at: 30s, do: hold_stage2, for: 60s}
  - {at: 50s, do: switch_menu}
  - {at: 120s, do: kill, role: farm, count: 15, for: 20s}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none}
