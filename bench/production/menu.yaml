# Stage one is the reference menu's, and passes one event in 30. Each of those keeps a summary.
name: production
release: built-in
stage2_release: RELEASE
conditions:
  beam_spot: {stage2: wait}
streams:
  physics: {priority: protected}
  scouting: {priority: low, prescales: [1, 2, 4, 16, 64], keep: {tables: [centre, hottest_sector]}}
define:
  # The window in azimuth has 30% of the events, so 1% of the beam is saved. With the default beam spot, none would be.
  wanted: any(centre, abs(dz) < 1000) and any(hottest_sector, phi < 1.885)
histograms:
  cluster_et: {of: clusters, x: et, bins: [100, 0, 100]}
  calorimeter: {of: clusters, x: eta, bins: [24, -2.4, 2.4], y: phi, y_bins: [32, -3.2, 3.2]}
  muon_pt: {of: muons, x: pt, bins: [100, 0, 50], line: dimuon, stage: 1}
  centre: {of: centre, x: dz, bins: [100, -1000, 1000], line: scouting_d0}
  saved_sector: {of: hottest_sector, x: phi, bins: [64, 0, 6.3], y: et, y_bins: [50, 0, 500], line: jet}
  every_sector: {of: hottest_sector, x: phi, bins: [64, 0, 6.3], sample: 1000}
lines:
  - {name: dimuon, stream: physics, stage1: &dimuon ["count(muon_stubs) >= 2", "count(muons, pt > 2.5 and abs(eta) < 2.4) >= 2"], stage2: [wanted]}
  - {name: jet, stream: physics, stage1: &jet ["any(clusters, et > 50 or et > 30 and em_fraction > 0.7)"], stage2: [wanted]}
  - {name: d0, stream: physics, stage1: &d0 ["count(cluster_tracks, pt > 2.5 and abs(d0) > 0.2) >= 2"], stage2: [wanted]}
  - {name: scouting_dimuon, stream: scouting, stage1: *dimuon}
  - {name: scouting_jet, stream: scouting, stage1: *jet}
  - {name: scouting_d0, stream: scouting, stage1: *d0}
