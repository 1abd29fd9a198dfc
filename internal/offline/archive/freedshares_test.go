package archive

import (
	"encoding/json"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugSharesLackTheirIDsIfNoStoreHasTheBlock(t *testing.T) {
	var b model.Block
	if err := json.Unmarshal([]byte(`{"state": "complete", "archive": {}, "freed": {}, "shares": [{"menu": "a"}, {"menu": "b"}]}`), &b); err != nil {
		t.Fatal(err)
	}
	shares, err := new(Reader).listShares(t.Context(), b, false)
	openbug.Expect(t, err == nil && len(shares) == 2 && len(shares[0].ids) == 0, "U1: a freed block's shares lack their IDs once the stores have lost its decisions")
}
