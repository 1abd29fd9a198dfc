# A busy farm gets a large release under beam. The beam needs 72 cores, and --rate scales that. prepare.sh makes the releases.
name: large-release
rate: 12000
detector: {boards: 48, event_bytes: 12000}
busy: {fraction: 0}
cost: {stage1: 6ms}
spill_bytes: 0
beam: [{for: 5s, rate: 0.1, to: 1.0}, {for: 155s, rate: 1.0}]
steps:
  - {at: 10s, do: switch_menu}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none}
