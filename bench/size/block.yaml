# One block with the IDs of one second of production: 30 million, of which a million pass stage one and 3,000 are saved.
# The events are small and the block is long, so that eight cores can make it. block.py runs it at several lengths.
name: one-large-block
rate: 750000
block: 40s
beam: [{for: 40s, rate: 1.0}]
detector: {boards: 11, event_bytes: 800, hot_boards: {fraction: 0, factor: 1}}
busy: {fraction: 0}
cluster: {readout: 1, farm: 4, store: 3, control: 3, racks: 3}
buffer_bytes: 2GiB
spill_bytes: 512MiB
