# Many farm nodes on one machine, with everything else as small as it can be. idle.py runs it with several numbers of them.
name: idle-farm
rate: 2000
beam: [{for: 10s, rate: 1.0}]
detector: {boards: 11, event_bytes: 2750, hot_boards: {fraction: 0, factor: 1}}
busy: {fraction: 0}
menu: none
cluster: {readout: 2, farm: 100, store: 3, control: 3, racks: 3}
buffer_bytes: 7MiB # which also keeps each builder's slots small
spill_bytes: 16MiB
