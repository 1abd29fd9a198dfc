name: jpsi
calibration:
  field_tesla: 1.96 # 2% too low, and so is every momentum
streams:
  muons: {priority: protected}
lines:
  - name: jpsi
    stream: muons
    stage1: ["count(muons, pt > 2.4) >= 2"]
    stage2:
      - {algorithm: dimuons, cuts: ["charge == 0", "dz < 1", "2.8 < mass < 3.3"]}
