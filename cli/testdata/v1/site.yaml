dir: .
credentials: credentials
readout:
    - hosts: 127.23.224.1
      port: 12000
      rack: 0
    - hosts: 127.23.224.2
      port: 12000
      rack: 1
farm:
    - hosts: 127.23.224.3
      port: 14000
      rack: 0
      workers: 17
    - hosts: 127.23.224.4
      port: 14000
      rack: 1
      workers: 17
store:
    - hosts: 127.23.224.5
      port: 11400
      rack: 0
    - hosts: 127.23.224.6
      port: 11400
      rack: 1
    - hosts: 127.23.224.7
      port: 11400
      rack: 2
control:
    - hosts: 127.23.224.8
      port: 11300
      rack: 0
    - hosts: 127.23.224.9
      port: 11300
      rack: 1
    - hosts: 127.23.224.10
      port: 11300
      rack: 2
scenario:
    name: example
    seed: 1
    rate: 2000
    detector: {boards: 24, event_bytes: 8000, hot_boards: {fraction: 0.05, factor: 6}}
    busy: {fraction: 0.005, factor: 50, burst: 1}
    menu: {stage1_pass: 0.1, saved: 0.05, low_priority: 0.5}
    cost: {stage1: 0s, stage2: 0s}
    bad: {corrupt: 0, missing: 0, duplicate: 0, poison: 0, fatal: 0}
    readout_buffer: 2s
    cluster: {readout: 2, farm: 2, store: 3, control: 3, racks: 3}
    buffer_bytes: 4GiB
    spill_bytes: 8GiB
    block: 20ms
    beam:
        - for: 40s
          rate: 1
    expect: {dead_time: 0, max_residence: 1s, shed: none, spill: none}
