package mover

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/util/pace"
)

// passOnNotes has control record the losses that commands have found at a destination, and then removes their notes.
func (t *turn) passOnNotes(url string) error {
	p := t.places[url]
	p.marking.Lock()
	defer p.marking.Unlock()
	notes, err := verify.LossNotes(t.ctx, url)
	if err != nil {
		return err
	}
	var names []string
	for _, note := range notes {
		if names = append(names, note.Name); note.Run >= ids.Run(t.policy.FromRun) && !slices.Contains(p.passedOn, note.Name) {
			t.reportLoss(note.LossError)
		}
	}
	p.passedOn = names
	for len(names) > 0 && len(t.mover.losses.unrecorded()) > 0 && pace.Sleep(t.ctx, syncPeriod/10) {
	}
	if err := t.ctx.Err(); err != nil {
		return err
	}
	if err = destination.RemoveNotes(t.ctx, url, t.markOf(url), t.Turn, names...); err == nil {
		p.passedOn = nil
	}
	return err
}
