# One farm node at its production load: 15,000 events a second from 480 readouts, with stage two. It needs about 24 cores.
name: one-builder
rate: 15000
cluster: {readout: 480, farm: 1, store: 3, control: 1, racks: 3}
spill_bytes: 16MiB
beam: [{for: 3s, rate: 0.1, to: 1.0}, {for: 15s, rate: 1.0}]
expect: {max_drain: 5s}
