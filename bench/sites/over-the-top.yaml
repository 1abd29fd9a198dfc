# For 480 readouts and 140 farm nodes with one worker each. The last 28 s are more than the calorimeter's readout machines can send.
# It is expected to fail: compare the dead time between programs, on the same machines.
name: over-the-top
seed: 7103
rate: 285000
detector: {hot_boards: {fraction: 0.05, factor: 4}}
busy: {fraction: 0.005, factor: 50, burst: 24}
buffer_bytes: 6GiB
spill_bytes: 1GiB
beam: [{for: 10s, rate: 0.05, to: 0.7}, {for: 12s, rate: 0.7}, {for: 28s, rate: 1.0}]
expect: {dead_time: 0, max_residence: 2s, shed: allowed, spill: allowed}
