# Three boards fail in turn, in three ways, on a site with no spill and nobody on shift. The policy masks each, and puts it
# back once it has recovered. Control's leader is killed while the second is masked. docs/automatic-masks.md explains the policy.
name: auto-mask
rate: 1000
detector: {boards: 48, event_bytes: 12000}
cluster: {readout: 3, farm: 3, store: 3, control: 3}
spill_bytes: 0
auto_mask: {after: 1s, at_most: 8, unmask_after: 5s}
beam: [{for: 45s}]
steps:
  - {at: 3s, do: silence_board, board: 7, for: 4s}
  - {at: 15s, do: garble_board, board: 20, for: 5s}
  - {at: 19s, do: kill, role: control, leader: true, for: 5s}
  - {at: 32s, do: slip_board, board: 40, for: 4s}
expect: {incomplete: 6000, masked: 36000}
