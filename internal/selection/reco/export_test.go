package reco

const WorkLimit = workLimit
