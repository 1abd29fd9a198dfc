# A little more beam than three ports can carry once it is packed, so that they are always wanted.
# A builder dies and returns, and a store loses its disk and is repaired.
name: saturated
seed: 4
rate: 4300
busy: {fraction: 0.005, factor: 50, burst: 8}
cluster: {readout: 480, farm: 3, store: 3, control: 1, racks: 3}
readout_buffer: 10s
beam:
  - {for: 1s, rate: 1.0}
  - {for: 10s, rate: 1.0}
steps:
  - {at: 3s, do: kill, role: farm, count: 1, for: 2s}
  - {at: 5s, do: wipe, role: store, count: 1, for: 1s}
expect: {dead_time: 0, max_residence: 10s, shed: none, spill: allowed}
