package buffer

import (
	"testing"

	"valmont.example/kestrel/internal/util/disk"
)

func TestFewOfManyReadoutsWriteTheirJournalsAfreshTogether(t *testing.T) {
	together := map[int64]int{}
	for readout := range 480 {
		j := journal{readout: readout}
		entries := j.slackBytes() / disk.BlockBytes
		if together[entries]++; together[entries] > 8 || j.slackBytes() > 2*journalSlackBytes {
			t.Fatalf("%d readouts do so after %d entries", together[entries], entries)
		}
	}
}
