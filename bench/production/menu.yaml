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
lines:
  - {name: dimuon, stream: physics, stage1: &dimuon ["count(muon_stubs) >= 2", "count(muons, pt > 2.5 and abs(eta) < 2.4) >= 2"], stage2: [wanted]}
  - {name: jet, stream: physics, stage1: &jet ["any(clusters, et > 50 or et > 30 and em_fraction > 0.7)"], stage2: [wanted]}
  - {name: d0, stream: physics, stage1: &d0 ["count(cluster_tracks, pt > 2.5 and abs(d0) > 0.2) >= 2"], stage2: [wanted]}
  - {name: scouting_dimuon, stream: scouting, stage1: *dimuon}
  - {name: scouting_jet, stream: scouting, stage1: *jet}
  - {name: scouting_d0, stream: scouting, stage1: *d0}
