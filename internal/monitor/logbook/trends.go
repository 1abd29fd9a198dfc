package logbook

import (
	"maps"
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	trendStep = 10 * time.Second
	// mostPoints is about what a plot has room for.
	mostPoints = 240
)

// Sample notes the figures of one moment.
func (b *Logbook) Sample(figures map[string]float64, now time.Time) {
	if start := now.UTC().Truncate(trendStep); !start.Equal(b.point.Time) {
		if len(b.point.Figures) > 0 {
			b.points.add(b.point)
			b.changed = true
		}
		b.point = model.TrendPoint{Time: start, Figures: map[string]model.Extent{}}
	}
	for name, value := range figures {
		if short := float32(value); !math.IsNaN(value) && !math.IsInf(float64(short), 0) {
			widen(b.point.Figures, name, model.Extent{short, short})
		}
	}
}

func widen(figures map[string]model.Extent, name string, by model.Extent) {
	if have, ok := figures[name]; ok {
		by = model.Extent{min(have[0], by[0]), max(have[1], by[1])}
	}
	figures[name] = by
}

// Trends returns the points of the last span, and the time that each covers.
// Joining points keeps their extremes, so that a short loss shows on a long plot.
func (b *Logbook) Trends(span time.Duration, now time.Time) (joined []model.TrendPoint, step time.Duration) {
	recent := b.points.where(func(p model.TrendPoint) bool { return now.Sub(p.Time) <= span })
	if len(b.point.Figures) > 0 {
		recent = append(recent, b.point)
	}
	if len(recent) == 0 {
		return nil, trendStep
	}
	step = trendStep * (1 + max(now.Sub(recent[0].Time)-1, 0)/(mostPoints*trendStep))
	for _, p := range recent {
		start, last := p.Time.Truncate(step), len(joined)-1
		if last < 0 || !joined[last].Time.Equal(start) {
			joined = append(joined, model.TrendPoint{Time: start, Figures: maps.Clone(p.Figures)})
			continue
		}
		for name, extent := range p.Figures {
			widen(joined[last].Figures, name, extent)
		}
	}
	return joined, step
}
