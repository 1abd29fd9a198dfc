# For slow-readout.sh. The site has no spill, as in production.
name: slow-readout
seed: 1
rate: 5000
spill_bytes: 0
cluster: {readout: 48, farm: 4, store: 3, control: 1}
beam: [{for: 30s}]
expect: {dead_time: 0, max_residence: 1800ms, shed: allowed}
