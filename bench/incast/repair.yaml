# Stage two is held, so that the store that is wiped has much to copy under full beam.
# Run it with -store-queue 128.
name: repair
seed: 4
rate: 2000
menu: {stage1_pass: 0.1}
cluster: {readout: 48, farm: 2, store: 3, control: 1, racks: 3}
readout_buffer: 10s
beam:
  - {for: 1s, rate: 1.0}
  - {for: 11s, rate: 1.0}
steps:
  - {at: 0s, do: hold_stage2, for: 10s}
  - {at: 6s, do: wipe, role: store, count: 1, for: 1s}
expect: {dead_time: 0, max_residence: 10s, shed: none, spill: allowed}
