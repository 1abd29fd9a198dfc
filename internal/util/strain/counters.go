package strain

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"
)

// These are columns of a processor's line in /proc/stat. Those after countedColumns repeat time that is in the others.
const niceColumn, idleColumn, iowaitColumn, countedColumns = 1, 3, 4, 8

// sumTimes adds up the clock ticks of the allowed processors in the text of /proc/stat. nicedBusy is as in [Meter].
//
// Package procfs reads the same file, but took a tenth of an overloaded readout's time (journal/tipping-over.md).
func sumTimes(stat []byte, allowed *unix.CPUSet, nicedBusy bool) (spare, all float64) {
	for line := range bytes.Lines(stat) {
		name, columns, _ := bytes.Cut(line, []byte(" "))
		digits, isProcessor := bytes.CutPrefix(name, []byte("cpu"))
		if !isProcessor {
			break // the processors' lines come first
		}
		if number, err := strconv.Atoi(string(digits)); err != nil || !allowed.IsSet(number) {
			continue
		}
		column := 0
		for field := range bytes.FieldsSeq(columns) {
			ticks, _ := strconv.ParseUint(string(field), 10, 64) // the kernel writes only numbers
			if all += float64(ticks); column == niceColumn && !nicedBusy || column == idleColumn || column == iowaitColumn {
				spare += float64(ticks)
			}
			if column++; column == countedColumns {
				break
			}
		}
	}
	return spare, all
}
