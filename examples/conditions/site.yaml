dir: data
boards: 8
event_bytes: 1000
rate: 200
block: 500ms
readout_buffer: 1m
board_program: [./driver]
readout: [127.0.0.1]
farm: [{hosts: 127.0.0.1, nodes: 2, workers: 1}]
store: [{hosts: 127.0.0.1, rack: 0}, {hosts: 127.0.0.1, rack: 1}, {hosts: 127.0.0.1, rack: 2}]
control: [127.0.0.1]
