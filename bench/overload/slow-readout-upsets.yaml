# For slow-readout.sh. While the readout is slow, the beam has bursts and a gap, and the dispatcher and readouts pause.
name: slow-readout-upsets
seed: 1
rate: 3000
spill_bytes: 0
detector: {boards: 480, event_bytes: 60000}
menu: {stage1_pass: 0.0333, saved: 0.01}
cluster: {readout: 48, farm: 4, store: 3, control: 1}
beam:
  - {for: 10s}
  - {for: 300ms, rate: 2}
  - {for: 6s}
  - {for: 3s, rate: 0.01}
  - {for: 300ms, rate: 2}
  - {for: 8s}
steps:
  - {at: 8s, do: pause, role: farm, leader: true, for: 600ms, every: 7s}
  - {at: 12s, do: pause, role: readout, for: 400ms, every: 6s}
expect: {dead_time: 0, max_residence: 1800ms, shed: allowed}
