name: golden
streams:
  physics: {priority: protected}
  extra: {priority: low, prescales: [1, 2, 8]}
lines:
  - name: hard
    stream: physics
    stage1:
      - {algorithm: toy_particles, count: 2, cuts: ["abs(pt) >= 1e-7"]}
    stage2:
      - {algorithm: toy_sum, cuts: ["2.5 < sum <= 1e21", "highest != 0"]}
  - {name: blind, stream: extra, sample: 1000}
calibration:
  toy_gain: 0.98
algorithms:
  toy_particles: 1
  toy_sum: 1
