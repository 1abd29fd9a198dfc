# A Kestrel site. Every machine gets the same copy. Paths are relative to this file.
dir: data                  # each node keeps its files in dir/ROLE-N
credentials: credentials
racks: 3                   # hosts with no rack of their own take turns

# Each entry is a host pattern, or a map:
#   - farm[000-479].example
#   - {hosts: "store[0-9].example", rack: 2}
# A node listens only on its host's address, so this example stays on one machine.
# Nodes are numbered in the order given: add new ones at the end of their list.
readout:
  - {hosts: 127.0.0.1, nodes: 2}
farm:
  - {hosts: 127.0.0.1, nodes: 2}
store:
  - {hosts: 127.0.0.1, nodes: 3}
control:
  - {hosts: 127.0.0.1, nodes: 3}

# To give groups of boards names, which commands and menus can then use:
# parts: {tracker: 0-15, calorimeter: 16-19}

# To have every run copied to long-term storage, and freed from the stores three days later:
# transfer: {to: [file:///mnt/tape], free: 72h}

# The detector, buffer sizes and generator: a scenario file's path, or its keys.
scenario:
  rate: 1000
