name: rehearsal
rate: 400
beam: [{for: 10s}]
steps: [{at: 1s, do: kill, role: farm, for: 2s}]
expect: {max_drain: 2s} # A rate fails if it leaves a backlog for stage two.
