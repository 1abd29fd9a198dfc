name: example
seed: 1
rate: 2000
detector: {boards: 24, event_bytes: 8000, hot_boards: {fraction: 0.05, factor: 6}}
busy: {fraction: 0.005, factor: 50, burst: 1}
menu: {stage1_pass: 0.1, saved: 0.05, low_priority: 0.5}
cost: {stage1: 0s, stage2: 0s}
bad: {corrupt: 0, missing: 0, duplicate: 0, poison: 0, fatal: 0}
readout_buffer: 2s
cluster: {readout: 2, farm: 2, store: 3, control: 3, racks: 3}
buffer_bytes: 4GiB
spill_bytes: 8GiB
block: 20ms
beam:
- {for: 40s, rate: 1}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none}
