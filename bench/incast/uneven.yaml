# Hot boards and busy trains on three ports, at 75% of what two can carry.
# One builder is killed, and later one hangs.
name: uneven
seed: 4
rate: 1500
busy: {fraction: 0.005, factor: 50, burst: 8}
cluster: {readout: 480, farm: 3, store: 3, control: 1, racks: 3}
beam:
  - {for: 1s, rate: 1.0}
  - {for: 11s, rate: 1.0}
steps:
  - {at: 3s, do: kill, role: farm, count: 1, for: 2s}
  - {at: 8s, do: pause, role: farm, count: 1, for: 2s}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none}
