# For the highest rate of a site: raise --rate until it fails.
name: top
seed: 35
rate: 25000
busy: {fraction: 0.005, factor: 50, burst: 8}
buffer_bytes: 6GiB
spill_bytes: 1GiB
beam:
  - {for: 15s, rate: 0.05, to: 1.0}
  - {for: 70s, rate: 1.0}
steps:
  - {at: 18s, do: kill, role: farm, count: 1, for: 4s, every: 10s}
  - {at: 23s, do: pause, role: farm, count: 1, for: 4s, every: 10s}
  - {at: 30s, do: switch_menu}
  - {at: 36s, do: kill, role: control, leader: true, for: 5s}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none, max_drain: 40s}
