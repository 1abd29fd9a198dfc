# Farm nodes, a store and control's leader fail under beam, and some events are bad.
# Nothing may be lost or shed.
name: faults
rate: 1000
detector: {boards: 48, event_bytes: 12000}
menu: {saved: 0.003}
bad: {corrupt: 0.0005, missing: 0.0005, poison: 0.0002}
cluster: {readout: 2, farm: 4, store: 6, control: 3}
beam: [{for: 25s}]
steps:
  - {at: 3s, do: kill, role: farm, for: 3s, every: 10s}
  - {at: 7s, do: pause, role: farm, for: 4s}
  - {at: 10s, do: wipe, role: store, for: 3s}
  - {at: 15s, do: kill, role: control, leader: true, for: 4s}
  - {at: 20s, do: switch_menu}
