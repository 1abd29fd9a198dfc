# For the site of full-size.yaml with 140 farm nodes, of which the beam needs 70 to 80 (300 to 340 MB/s each).
# A third of those is left for 30 s, with too little spill to bridge it.
name: third-of-farm
seed: 1000
rate: 200000
menu: {saved: 0.001}
buffer_bytes: 6GiB
spill_bytes: 256MiB
beam:
  - {for: 10s, rate: 0.05, to: 1.0}
  - {for: 50s, rate: 1.0}
steps:
  - {at: 15s, do: kill, role: farm, count: 116, for: 30s}
expect: {dead_time: 0, max_residence: 2s, shed: allowed, spill: allowed}
