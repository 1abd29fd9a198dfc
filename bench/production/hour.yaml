# An hour at a modest rate, with faults throughout and stage two held for the first half. hour.py takes it.
# No process of rack 2 is ever killed, so whatever a role leaks piles up there.
name: hour
rate: 4000
detector: {boards: 48, event_bytes: 12000}
menu: {saved: 0.005, summaries: true, histograms: 40}
cluster: {readout: 3, farm: 6, store: 6, control: 3, racks: 3}
buffer_bytes: 4GiB
auto_mask: {}
beam: [{for: 3600s, rate: 1}]
steps:
  - {at: 0s, do: hold_stage2, for: 1800s}
  - {at: 5s, do: kill, role: farm, rack: 0, for: 4s, every: 20s}
  - {at: 12s, do: kill, role: store, rack: 1, for: 5s, every: 120s}
  - {at: 20s, do: kill, role: control, rack: 0, for: 4s, every: 120s}
  - {at: 32s, do: pause, role: farm, leader: true, for: 3s, every: 120s}
  - {at: 40s, do: kill, role: readout, rack: 0, for: 200ms, every: 120s}
  - {at: 52s, do: silence_board, board: 7, for: 4s, every: 120s}
  - {at: 60s, do: pause, role: control, leader: true, for: 4s, every: 120s}
  - {at: 72s, do: switch_menu, every: 120s}
  - {at: 80s, do: pause, role: store, for: 3s, every: 120s}
  - {at: 92s, do: reboot, rack: 1, for: 22s, every: 120s}
expect: {incomplete: 300000, max_residence: 5s, spill: allowed, max_drain: 30s}
