# Two stores at their production load: each takes 1.2 GB/s of parked events, and gives stage two half as much.
name: two-stores
rate: 20000
menu: {stage1_pass: 0.5}
cluster: {readout: 4, farm: 6, store: 2, control: 1, racks: 2}
buffer_bytes: 12GiB
beam: [{for: 3s, rate: 0.1, to: 1.0}, {for: 15s, rate: 1.0}]
steps: [{at: 10s, do: kill, role: farm, count: 1, for: 3s}]
expect: {max_drain: 5s}
