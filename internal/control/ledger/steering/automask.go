package steering

import (
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/automask"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// refusalStands is how long the policy's refusal to mask is shown after the last report that led to it.
const refusalStands = 3 * time.Second

// maskRefusal is the boards that the policy last could not mask. It is not stored.
type maskRefusal struct {
	spared, excess parcel.Set
	at             time.Time
}

// ApplyMaskPolicy masks boards and puts them back, as far as the dispatcher's report and the site's policy call for it.
// It returns ErrAgain while a change is due and cannot be placed yet.
func (sd *Schedules) ApplyMaskPolicy(policy *site.AutoMask, report nodeapi.BoardReport, now time.Time) error {
	f := sd.fills.Get(report.Fill)
	if f == nil || f.Ended || report.MaskChanges != len(f.Schedule.Masks) {
		return nil
	}
	return sd.applyMaskPolicy(policy, report, f.Detector, now)
}

// MaskForStart applies the policy to readouts that are dead when a fill is to start. It does nothing during a fill, unless
// that is one whose stop has returned, and whose wait a start is to end.
func (sd *Schedules) MaskForStart(policy *site.AutoMask, dead []nodeapi.DeadReadout, detector model.Detector, now time.Time) error {
	if open := sd.fills.Open(); len(open) > 0 && !open[0].HasStoodStill() {
		return nil
	}
	return sd.applyMaskPolicy(policy, nodeapi.BoardReport{Dead: dead}, detector, now)
}

func (sd *Schedules) applyMaskPolicy(policy *site.AutoMask, report nodeapi.BoardReport, detector model.Detector, now time.Time) error {
	state := &sd.Head.AutoMask
	readouts := make([]site.Node, len(detector.Cabling))
	for i := range readouts {
		readouts[i] = site.Node{Role: site.Readout, Index: i}
	}
	d := state.Decide(policy, report, detector.Cable(readouts), sd.Head.Masked)
	if !d.Spared.Empty() || !d.Excess.Empty() {
		sd.refusal = maskRefusal{d.Spared, d.Excess, now}
	}
	if d.Mask.Empty() && d.Unmask.Empty() {
		return nil
	} else if err := sd.AwaitFront(now); err != nil {
		return err
	}
	if !d.Unmask.Empty() {
		request := userapi.MaskBoards{Boards: slices.Collect(d.Unmask.All())}
		if _, err := sd.changeMask(maskAuthor{automask.Who, "sound again", func() { state.NoteUnmask(d.Unmask, now) }}, request, detector.Boards, now); err != nil {
			return err
		}
	}
	if d.Mask.Empty() {
		return nil
	}
	request := userapi.MaskBoards{Boards: slices.Collect(d.Mask.All()), Masked: true}
	_, err := sd.changeMask(maskAuthor{automask.Who, d.Why, func() { state.NoteMask(policy, d.Mask, now) }}, request, detector.Boards, now)
	if errors.Is(err, rpc.ErrConflict) { // no board would be left
		sd.refusal = maskRefusal{d.Spared, d.Mask, now}
	}
	return err
}

// AutoMasks says what the policy has masked, and what it cannot.
func (sd *Schedules) AutoMasks(now time.Time) model.AutoMasks {
	masks := model.AutoMasks{Masked: sd.Head.AutoMask.Masked}
	if now.Sub(sd.refusal.at) < refusalStands {
		masks.Spared, masks.Excess = sd.refusal.spared.Minus(sd.Head.Masked), sd.refusal.excess.Minus(sd.Head.Masked)
	}
	return masks
}
