# Like nodes.yaml, but the nodes hang. Their peers then get no word from the kernel, as when a rack loses its switch.
name: many-nodes-hung
rate: 500
buffer_bytes: 64MiB # which also keeps each builder's slots small
spill_bytes: 0
beam: [{for: 5s, rate: 0.1, to: 1.0}, {for: 75s, rate: 1.0}]
steps:
  - {at: 15s, do: pause, role: farm, leader: true, for: 5s}
  - {at: 25s, do: pause, role: control, leader: true, for: 5s}
  - {at: 40s, do: pause, role: farm, rack: 1, for: 10s}
  - {at: 40s, do: pause, role: store, rack: 1, for: 10s}
  - {at: 40s, do: pause, role: control, rack: 1, for: 10s}
expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none}
