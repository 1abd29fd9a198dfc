# 480 readouts on one 32-core machine, with uneven traffic, no spill, and each kind of fault at the peak.
name: fan-in-faults
seed: 20270109
rate: 10000
detector: {hot_boards: {fraction: 0.05, factor: 4}}
busy: {fraction: 0.005, factor: 50, burst: 24}
cluster: {readout: 480, farm: 30, store: 10, control: 3, racks: 10}
buffer_bytes: 3GiB
spill_bytes: 0
beam:
  - {for: 3s, rate: 0.1, to: 1.0}
  - {for: 27s, rate: 1.0}
steps:
  - {at: 5s, do: kill, role: farm, count: 1, for: 3s}
  - {at: 8s, do: pause, role: farm, count: 1, for: 3s}
  - {at: 12s, do: kill, role: farm, leader: true, for: 3s}
  - {at: 17s, do: kill, role: farm, rack: 4, for: 4s}
  - {at: 17s, do: kill, role: store, rack: 4, for: 4s}
  - {at: 23s, do: pause, role: farm, leader: true, for: 3s}
  - {at: 26s, do: kill, role: control, leader: true, for: 3s}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none, max_drain: 30s}
