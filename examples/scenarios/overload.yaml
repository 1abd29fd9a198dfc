# Stage two is held until the buffer passes 60%, so the low-priority stream is
# prescaled. The protected streams lose nothing, and the prescales fall again.
name: overload
rate: 1000
detector: {boards: 48, event_bytes: 12000}
menu: {stage1_pass: 0.2, saved: 0.003, low_priority: 0.9}
cluster: {readout: 2, farm: 3, store: 3, control: 3}
buffer_bytes: 40MiB
beam: [{for: 30s}]
steps:
  - {at: 0s, do: hold_stage2, for: 22s}
expect: {shed: required}
