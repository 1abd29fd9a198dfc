# A fill for fill.sh that uses up the ladder: the whole farm is away for longer than the short spill lasts.
name: watched-past
seed: 2702
rate: 10000
menu: {saved: 0.001}
spill_bytes: 128MiB
buffer_bytes: 256MiB
beam:
  - {for: 35s, rate: 1.0}
steps:
  - {at: 5s, do: kill, role: farm, count: 11, for: 8s}
  - {at: 16s, do: pause, role: farm, count: 12, for: 6s}
  - {at: 18s, do: switch_menu}
  - {at: 26s, do: kill, role: control, leader: true, for: 5s}
expect: {dead_time: 1000000000, max_residence: 1m, shed: allowed, spill: allowed}
