# The whole job while a readout is killed every 3 s. Run it at 80% of reference.yaml's highest rate.
name: readouts-killed
seed: 20270104
rate: 20000
busy: {fraction: 0.005, factor: 50, burst: 8}
cluster: {readout: 8, farm: 12, store: 6, control: 3, racks: 3}
buffer_bytes: 10GiB
beam:
  - {for: 3s, rate: 0.1, to: 1.0}
  - {for: 33s, rate: 1.0}
steps:
  - {at: 4s, do: kill, role: readout, count: 1, for: 300ms, every: 3s}
expect: {dead_time: 0, max_residence: 2s, shed: none, spill: allowed, max_drain: 40s}
