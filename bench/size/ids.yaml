# Production's 30 million IDs a second, in events of one small fragment, while farm nodes die. It needs about 12 cores and 6 GB.
name: thirty-million
rate: 30000000
detector: {boards: 1, event_bytes: 56, hot_boards: {fraction: 0, factor: 1}}
busy: {fraction: 0}
menu: none
cluster: {readout: 1, farm: 10, store: 3, control: 3, racks: 3}
buffer_bytes: 256MiB
spill_bytes: 512MiB
beam: [{for: 4s, rate: 0.1, to: 1.0}, {for: 60s, rate: 1.0}]
steps: [{at: 10s, do: kill, role: farm, count: 1, for: 4s, every: 10s}]
