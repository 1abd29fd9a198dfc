package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/siteversion"
)

func TestAnOutageIsRecordedOnlyOnceEveryLeaderCanReadIt(t *testing.T) {
	report := nodeapi.BlockReport{Blocks: []model.BlockCut{{Outage: true}}}
	if storableAt(siteversion.First, report).Blocks[0].Outage || !storableAt(siteversion.Second, report).Blocks[0].Outage {
		t.Error("the site's version is not heeded")
	}
}
