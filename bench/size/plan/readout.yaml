# Three readouts, each with a link of 200 Mbit/s.
#   kestrel plan readout.yaml --given --lag 0s --readout-link 0.2 --farm-cores 1
name: short-of-links
detector: {boards: 240, event_bytes: 60000}
cluster: {readout: 3, farm: 3, store: 3, control: 1, racks: 3}
beam: [{for: 2s, rate: 0.2, to: 1.0}, {for: 15s, rate: 1.0}]
expect: {max_drain: 15s}
