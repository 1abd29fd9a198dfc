program: trigger
limits: {memory: 1GiB, set_up: 1m, event: 2s}
