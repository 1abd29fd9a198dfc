package judge

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel-checker/record"
)

func TestAnAuditUnderBeamMayFailOnlyForWhatAFaultDidToAStore(t *testing.T) {
	const unfinished = "the audit is unfinished, since 1 copies could not be asked for: block 0: no copy of archive-1 can be read\n"
	const silent, found = ": the store did not answer: connection refused", "the audit of run 1 found 1 violations"
	for _, c := range []struct {
		fault             record.Action // of store-3
		endedBefore       time.Duration
		stderr, violation string
		excused           bool
	}{
		{record.Kill, 0, unfinished + "store-3" + silent, "", true},
		{record.Kill, 0, unfinished + "store-1" + silent, "", false},
		{record.Kill, 5 * time.Second, unfinished + "store-3" + silent, "", false},
		{record.FullDisk, 0, unfinished + "store-3" + silent, "", false},
		{record.Kill, 0, unfinished, "", false},
		{record.Kill, 0, "store-3" + silent, "", false},
		{record.Kill, 0, found, "block 0: store-3 lacks events [1,2)", false},
		{record.Wipe, time.Minute, found, "block 0: store-3 lacks events [1,2)", true},
		{record.Wipe, time.Minute, found, "block 0: it is on stores [store-1], which are not in two racks", true},
		{record.Wipe, time.Minute, found, "block 0: store-1 lacks events [1,2)", false},
		{record.Wipe, 0, unfinished + "store-3" + silent, "block 0: event 1 has two verdicts", false},
	} {
		r := honest(t)
		at := r.Start.Add(time.Hour)
		r.Faults = append(r.Faults[:0:0], record.Fault{Do: c.fault, Nodes: []string{"store-3"}, From: at.Add(-2 * time.Minute), Until: at.Add(-c.endedBefore)})
		audit := record.Poll{Command: "audit", Phase: during, From: at, Until: at.Add(time.Second), Failed: true, Stderr: c.stderr}
		if c.violation != "" {
			audit.Violations = []string{c.violation}
		}
		r.Polls, r.Probed = append(slices.DeleteFunc(r.Polls, func(p record.Poll) bool { return p.Failed }), audit), true
		if breach := Judge(r).Broken[Readable]; (breach == nil) != c.excused {
			t.Errorf("%+v gives the breach %+v", c, breach)
		}
	}
}
