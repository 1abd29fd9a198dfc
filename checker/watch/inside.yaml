# A fill for fill.sh in which nothing may be lost. Give --rate 90% of the machine's top rate.
name: watched-inside
seed: 2701
rate: 10000
menu: {saved: 0.001}
beam:
  - {for: 3s, rate: 0.1, to: 1.0}
  - {for: 32s, rate: 1.0}
steps:
  - {at: 6s, do: kill, role: farm, count: 1, for: 4s, every: 10s}
  - {at: 11s, do: pause, role: farm, count: 1, for: 4s, every: 10s}
  - {at: 14s, do: kill, role: store, count: 1, for: 4s}
  - {at: 18s, do: switch_menu}
  - {at: 26s, do: kill, role: control, leader: true, for: 5s}
expect: {dead_time: 0, max_residence: 1900ms, shed: none, spill: allowed}
