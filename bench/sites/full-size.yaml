# For 480 readout machines, and a farm and stores in three racks.
# From outside, cut off one rack of farm and stores from about 70 s to 115 s.
name: full-size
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
  - {at: 20s, do: slow, role: farm, count: 2, factor: 5, for: 8s, every: 10s}
  - {at: 30s, do: hold_stage2, for: 20s}
  - {at: 50s, do: switch_menu}
  # Events wait for these, and so may be spilled. The bound of 600 ms is for those before.
  - {at: 170s, do: kill, role: readout, count: 1, for: 300ms, every: 10s}
expect: {dead_time: 0, max_residence: 2s, shed: none, spill: allowed}
