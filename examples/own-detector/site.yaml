# Every node on one machine. A real site lists its own hosts.
dir: data
boards: 37
event_bytes: 34000
rate: 200
readout_buffer: 20s
board_program: [./bin/driver]
readout: [{hosts: 127.0.0.1, nodes: 2}]
farm: [{hosts: 127.0.0.1, nodes: 2, workers: 1}]
store: [{hosts: 127.0.0.1, rack: 0}, {hosts: 127.0.0.1, rack: 1}]
control: [127.0.0.1]
