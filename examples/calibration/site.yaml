# A small detector, with many more J/ψ than the real beam has.
name: calibration
rate: 400
detector: {boards: 48, event_bytes: 12000}
busy: {fraction: 0}
menu: {stage1_pass: 0.5, saved: 0.4, low_priority: 0.1}
readout_buffer: 1m
cluster: {readout: 1, farm: 2, store: 3, control: 1}
