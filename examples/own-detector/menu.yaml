name: showers
streams:
  physics: {priority: protected}
  unbiased: {priority: low}
lines:
  - name: shower
    owner: Ada
    stream: physics
    stage1: ["any(pulses, peak > 100)"]
    stage2: ["count(pulses, peak > 100 and samples < 1000) >= 4"]
  - {name: blind, stream: unbiased, sample: 10}
