# One production board: 250-byte fragments at 30 MHz, built and verified.
# Set KESTREL_DETECTOR_TCP=4 to feed it over TCP and not through a ring.
name: one-board
rate: 30000000
detector: {boards: 1, event_bytes: 250, hot_boards: {fraction: 0, factor: 1}}
busy: {fraction: 0}
menu: none
readout_buffer: 1s
cluster: {readout: 1, farm: 8, store: 3, control: 1, racks: 3}
beam:
  - {for: 2s, rate: 0.1, to: 1.0}
  - {for: 8s, rate: 1.0}
expect: {dead_time: 0, max_residence: 500ms, shed: none, spill: none}
