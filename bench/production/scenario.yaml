# The site and the faults of the production fill. Every fault comes once a minute or more often.
# run.py adds the seed, the rate, the beam, the buffers' size, the destinations and what is expected.
name: production
busy: {fraction: 0.005, factor: 50, burst: 8}
menu: {stage1_pass: 0.0333, saved: 0.01}
cluster: {readout: 48, farm: 12, store: 6, control: 3, racks: 3}
spill_bytes: 0
auto_mask: {}
steps:
  - {at: 6s, do: kill, role: farm, for: 4s, every: 20s}
  - {at: 11s, do: silence_board, board: 7, for: 4s, every: 60s}
  - {at: 14s, do: switch_menu, every: 60s}
  - {at: 20s, do: kill, role: farm, leader: true, for: 4s, every: 60s}
  - {at: 32s, do: reboot, rack: 0, for: 22s, every: 60s}
