# A small detector that any machine can keep up with. Start here to write your own.
name: small
rate: 1000
detector: {boards: 48, event_bytes: 12000}
menu: {saved: 0.003}
cluster: {readout: 2, farm: 3, store: 3, control: 3}
beam: [{for: 10s}]
