//go:build !race

package reco_test

const raceDetector = false
