package judge

import (
	"regexp"
	"slices"
	"strings"

	"valmont.example/kestrel-checker/record"
)

var (
	silentStore = regexp.MustCompile(`(store-\d+): the store did not answer`)
	anyStore    = regexp.MustCompile(`store-\d+`)
)

// auditTellsOfFaults reports whether a failed audit says only what the stores' faults have made true. Other readers need one
// copy. An audit reads them all, and must fail if a store is silent or has lost one.
func (j *judge) auditTellsOfFaults(p record.Poll) bool {
	var silent [][]string
	if strings.Contains(p.Stderr, "the audit is unfinished") {
		if silent = silentStore.FindAllStringSubmatch(p.Stderr, -1); silent == nil {
			return false
		}
	}
	for _, match := range silent {
		silences := func(f record.Fault) bool {
			return slices.Contains(f.Nodes, match[1]) && f.Do != record.FullDisk && f.Do != record.Corrupt
		}
		if !j.faultBetween(p.From.Add(-catchUp), p.Until, silences) {
			return false
		}
	}
	for _, violation := range p.Violations {
		named := anyStore.FindAllString(violation, -1)
		causes := func(f record.Fault) bool {
			hitsNamed := slices.ContainsFunc(named, func(store string) bool { return slices.Contains(f.Nodes, store) })
			return destroysCopies(f) && (hitsNamed || strings.Contains(violation, "not in two racks"))
		}
		if !j.faultBetween(j.Start, p.Until, causes) {
			return false
		}
	}
	return len(silent)+len(p.Violations) > 0
}
