package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugMenusThatAreOutOfUseStayInMemory(t *testing.T) {
	const menus, textBytes = 20, 50_000
	r := newRig(t, 2)
	for i := range menus {
		r.PutMenu("op", model.Menu{Version: fmt.Sprint("unused-", i), Text: bytes.Repeat([]byte{'a' + byte(i)}, textBytes)}, r.clock)
		r.pass(time.Second)
	}
	r.elect()
	kept := 0
	for _, menu := range r.menus.list {
		kept += len(menu.Text)
	}
	openbug.Expect(t, kept >= menus*textBytes, "H8: control keeps the text of every stored menu in memory")
}
