# A menu that only this example's binary accepts.
name: ht

calibration:
  ht_min_et: 5

streams:
  jets: {priority: protected}

lines:
  - name: ht120
    stream: jets
    stage1:
      - {algorithm: ht, cuts: ["ht > 120"]}
    stage2:
      - {algorithm: jets, cuts: ["et > 60", "tracks >= 2"]}
