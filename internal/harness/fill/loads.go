package fill

import "valmont.example/kestrel/internal/proto/model"

// peakLoads returns each resource's load at the busy end of a fill, the scarcest first. It uses the 90th percentile of
// the samples, because a killed node makes an estimate jump for a moment.
func peakLoads(samples []model.Load) []model.Load {
	peaks := model.LoadsExceededBy(0.1, samples)
	for i := range peaks {
		peaks[i].Load, peaks[i].Overload = round(peaks[i].Load), round(peaks[i].Overload)
	}
	return peaks
}
