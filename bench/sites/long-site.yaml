# One machine, for long.yaml. Copy it to a folder with 40 GB free, and there run `kestrel site init long-site.yaml`.
readout: [{hosts: 127.0.0.1, nodes: 2}]
farm: [{hosts: 127.0.0.1, nodes: 4, workers: 1}]
store: [{hosts: 127.0.0.1, nodes: 3}]
control: [{hosts: 127.0.0.1, nodes: 3}]
