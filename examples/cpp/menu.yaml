name: dijets
release: dijets-1
streams:
  jets: {priority: protected}
  unbiased: {priority: low, prescales: [1, 10]}
lines:
  - name: dijet
    stream: jets
    stage1:
      - {algorithm: dijet_network, cuts: [score > 3000]}
    stage2:
      - {algorithm: phi_jets, count: 2, cuts: [et > 15]}
  - name: any_crossing
    stream: unbiased
    sample: 1000
