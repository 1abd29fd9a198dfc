# Three farm nodes with a core each, and a costly stage one.
#   kestrel plan farm.yaml --given --lag 0s --farm-cores 1
name: short-of-cores
detector: {boards: 11, event_bytes: 2750, hot_boards: {fraction: 0, factor: 1}}
cost: {stage1: 200us}
cluster: {readout: 3, farm: 3, store: 3, control: 1, racks: 3}
beam: [{for: 2s, rate: 0.2, to: 1.0}, {for: 15s, rate: 1.0}]
expect: {max_drain: 15s}
