name: slow
streams:
  study: {priority: low, prescales: [1, 4, 16]}
lines:
  - {name: fitted, owner: Bob, stream: study, stage1: ["any(slow_fit, sum > 1000)"]}
