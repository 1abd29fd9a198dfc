# Real CMS dimuons, laid over simulated pile-up, as a third of the beam.
# Put the two files beside this one; README.md says where they come from.
name: cms-dimuons
rate: 2000
menu: {stage1_pass: 0.35, saved: 0.33, low_priority: 0}
busy: {fraction: 0}
signal: [MuRun2010B_0.csv, Zmumu_Run2011A_masses.csv]
cluster: {readout: 2, farm: 3, store: 3, control: 1, racks: 3}
beam: [{for: 20s, rate: 1.0}]
