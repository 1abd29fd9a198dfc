# The reference menu. Momenta, energies and masses are in GeV, lengths in mm.
name: reference

calibration:
  field_tesla: 2
  energy_scale: 1

streams:
  muons: {priority: protected}
  jets: {priority: protected}
  unbiased: {priority: protected}
  charm:
    priority: low
    prescales: [1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000]

lines:
  - name: jpsi
    stream: muons
    stage1:
      - {algorithm: muon_stubs, count: 2}
      - {algorithm: muons, count: 2, cuts: ["pt > 2.5", "abs(eta) < 2.4"]}
    stage2:
      - {algorithm: vertices}
      - {algorithm: dimuons, cuts: ["charge == 0", "dz < 1", "mass > 2.8", "mass < 3.9"]}

  - name: upsilon
    stream: muons
    stage1:
      - {algorithm: muon_stubs, count: 2}
      - {algorithm: muons, count: 2, cuts: ["pt > 2.5", "abs(eta) < 2.4"]}
    stage2:
      - {algorithm: vertices}
      - {algorithm: dimuons, cuts: ["charge == 0", "dz < 1", "mass > 8.8", "mass < 10.8"]}

  - name: z
    stream: muons
    stage1:
      - {algorithm: muon_stubs, count: 2}
      - {algorithm: muons, count: 2, cuts: ["pt > 2.5", "abs(eta) < 2.4"]}
    stage2:
      - {algorithm: vertices}
      - {algorithm: dimuons, cuts: ["charge == 0", "dz < 1", "mass > 60"]}

  - name: jet
    stream: jets
    stage1:
      - {algorithm: clusters, cuts: ["et > 50"]}
    stage2:
      - {algorithm: vertices}
      - {algorithm: jets, cuts: ["et > 100", "tracks >= 2"]}

  - name: photon
    stream: jets
    stage1:
      - {algorithm: clusters, cuts: ["et > 30", "em_fraction > 0.7"]}
    stage2:
      - {algorithm: vertices}
      - {algorithm: jets, cuts: ["et > 30", "em_fraction > 0.7", "track_pt < 2"]}

  # A D0 that flies some millimetres, then decays to a kaon and a pion.
  - name: d0
    stream: charm
    stage1:
      - {algorithm: cluster_tracks, count: 2, cuts: ["pt > 2.5", "abs(d0) > 0.2"]}
    stage2:
      - {algorithm: vertices}
      - {algorithm: kaon_pions, cuts: ["flight > 1", "dz < 1", "mass > 1.81", "mass < 1.92"]}

  # Events taken blindly, on which a new menu's rates can be measured.
  - name: unbiased
    stream: unbiased
    sample: 200000
