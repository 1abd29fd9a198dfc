name: resonance
release: calorimeter
conditions:
  gains: {stage2: wait, fallback_after: 10m}
streams:
  physics: {priority: protected}
  monitoring: {priority: low}
lines:
  # Stage one's cut is loose enough for any drift. Stage two's needs the run's own gains.
  - name: resonance
    stream: physics
    stage1: ["any(energy, cells < 8 and gev > 50)"]
    stage2: ["any(energy, 89 < gev < 93)"]
  # A laser lights every cell with a known energy, so these events show the gains.
  - name: laser
    stream: monitoring
    stage1: ["any(energy, cells == 8)"]
