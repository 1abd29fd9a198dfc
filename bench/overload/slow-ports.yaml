# A scale model of ../sites/third-of-farm.yaml, for slow-ports.sh. The spill holds a second of a hot board.
# The two farm nodes that are left carry 31% of the beam at 830 Mbit/s, and a whole slice then takes half a second.
name: slow-ports
rate: 5600
detector: {boards: 96}
menu: {saved: 0.001}
cluster: {readout: 96, farm: 12, store: 3, control: 1}
buffer_bytes: 2GiB
spill_bytes: 37MiB
beam:
  - {for: 5s, rate: 0.05, to: 1.0}
  - {for: 40s, rate: 1.0}
steps:
  - {at: 10s, do: kill, role: farm, count: 10, for: 30s}
expect: {dead_time: 0, max_residence: 2s, shed: allowed, spill: allowed}
