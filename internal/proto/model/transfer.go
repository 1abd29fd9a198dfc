package model

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// RunTransfer says how much of a run has left the site.
type RunTransfer struct {
	// CopiedBlocks counts the blocks that have been read back from every destination of the site's transfer policy. It is
	// nil if no policy applies to the run.
	CopiedBlocks *uint64 `json:"copied_blocks,omitempty"`
	// Transferred means that the run is done, that every destination has all of it, and that the hook has had every file.
	Transferred bool `json:"transferred,omitempty"`
	// FreedBlocks counts the blocks whose events have left the stores, whether by the policy or by an operator's command.
	FreedBlocks uint64 `json:"freed_blocks,omitempty"`
	// FreedUncounted means that FreedBlocks may be too low, since an earlier version of Kestrel freed blocks without counting them.
	FreedUncounted bool `json:"freed_uncounted,omitempty"`
}

// RunCopy is what one destination has of one run. The sets hold block numbers.
type RunCopy struct {
	// Complete and Damaged are the blocks that have been read back and listed in the manifest, by their state at that time.
	Complete ids.Set `json:"complete,omitempty"`
	Damaged  ids.Set `json:"damaged,omitempty"`
	// Announced is the blocks for whose files the hook has succeeded.
	Announced ids.Set `json:"announced,omitempty"`
	// Lost is the blocks whose files were found gone or changed, and have not been read back since.
	Lost ids.Set `json:"lost,omitempty"`
	// Finished means that a transfer of the whole run has succeeded.
	Finished bool `json:"finished,omitempty"`
	// Revisions is the run's RunInfo.Revisions when this was recorded. Damaged and Finished hold only while that stays the same.
	Revisions uint64 `json:"revisions,omitempty"`
	// Flags is the BoardFlags.Edition in the manifest.
	Flags uint64 `json:"flags,omitempty"`
}

// Equal reports whether two records say the same.
func (c RunCopy) Equal(o RunCopy) bool {
	sameBlocks := slices.Equal(c.Complete, o.Complete) && slices.Equal(c.Damaged, o.Damaged) && slices.Equal(c.Announced, o.Announced)
	return sameBlocks && slices.Equal(c.Lost, o.Lost) && c.Finished == o.Finished && c.Revisions == o.Revisions && c.Flags == o.Flags
}

// Losing returns the record as it is once the destination has lost a file, or the files of some blocks.
func (c RunCopy) Losing(blocks ids.Set) RunCopy {
	c.Complete, c.Damaged, c.Lost, c.Finished = c.Complete.Minus(blocks), c.Damaged.Minus(blocks), c.Lost.Clone(), false
	c.Lost.AddSet(blocks)
	return c
}

// Current returns the blocks whose copies no late result can have outdated, given the run's present sum of revisions.
func (c RunCopy) Current(revisions uint64) ids.Set {
	current := c.Complete.Clone()
	if c.Revisions == revisions {
		current.AddSet(c.Damaged)
	}
	return current
}

// Done reports whether the destination needs nothing more of the run. A block can become complete again without a new
// revision, if a store returns with an archive that was taken for destroyed.
func (c RunCopy) Done(run RunInfo) bool {
	return c.Finished && run.Drained && c.Revisions == run.Revisions && c.Flags == run.Flags.Edition() && c.Complete.Len() >= run.Complete
}

// LacksFlags reports whether the destination lists blocks under another edition of the flags than the run's, even if the
// run has yet to drain.
func (c RunCopy) LacksFlags(run RunInfo) bool {
	return c.Flags != run.Flags.Edition() && len(c.Complete)+len(c.Damaged) > 0
}

// TransferStatus is how the site's own transfers are getting on.
type TransferStatus struct {
	// Mover is the node that does the work. It is empty if none is heard.
	Mover string `json:"mover"`
	// Outdated names the movers that get no work because their site files have another policy than control's.
	Outdated     []string            `json:"outdated_movers,omitempty"`
	Destinations []DestinationStatus `json:"destinations"`
	// AlarmAfterS is how far a destination may be behind before an alarm is raised.
	AlarmAfterS float64 `json:"alarm_after_s"`
	// FreeableBlocks counts the complete blocks that are at every destination, and still on the stores. It is 0 if the
	// site frees nothing by itself.
	FreeableBlocks uint64 `json:"freeable_blocks"`
	// FreeingTrouble is why the mover's last attempt to free blocks failed, if it did.
	FreeingTrouble string `json:"freeing_trouble,omitempty"`
}

// DestinationStatus is how far one destination is behind.
type DestinationStatus struct {
	URL string `json:"url"`
	// Stream is set if the destination gets only that stream.
	Stream string `json:"stream,omitempty"`
	// WaitingBlocks counts the closed blocks that have yet to be copied, and WaitingRuns the runs that are done on the
	// site but not yet at the destination, or whose copy lacks their latest flags.
	WaitingBlocks uint64 `json:"waiting_blocks"`
	WaitingRuns   int    `json:"waiting_runs"`
	// BehindS estimates how long the oldest of those has waited. It can be too low under a new leader of control.
	BehindS float64 `json:"behind_s"`
	// Trouble is why the mover's last attempt failed, if it did.
	Trouble string `json:"trouble,omitempty"`
	// Loss describes a file that the destination has lost. Nothing is freed until an operator trusts it again.
	Loss string `json:"loss,omitempty"`
	// FullCheckAgeS is how long ago the mover began a round in which it looked for every file of the earlier runs, and missed
	// none. It looks only while it frees blocks. This is nil until the mover with the turn has finished such a round.
	FullCheckAgeS *float64 `json:"full_check_age_s,omitempty"`
	// Mark is the name of the file by which the site knows the destination's storage, once a mover has left one there.
	Mark string `json:"mark,omitempty"`
}
