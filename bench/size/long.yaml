# Blocks of 10 ms, so that 432 s have as many as a fill of 12 hours. long.sh takes several such fills.
name: long-fill
rate: 2000
block: 10ms
detector: {boards: 11, event_bytes: 2750, hot_boards: {fraction: 0, factor: 1}}
busy: {fraction: 0}
menu: {saved: 0.005}
cluster: {readout: 2, farm: 3, store: 3, control: 3, racks: 3}
