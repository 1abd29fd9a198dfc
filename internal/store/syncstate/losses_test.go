package syncstate

import (
	"testing"

	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestLostParcelsAreReportedUntilTheLedgerHasHeardOfEach(t *testing.T) {
	a := New()
	a.LostParcels()
	same(t, "news", a.News(), true)
	same(t, "lost request", a.Request().Losses, 1)
	same(t, "held", call(a, nodeapi.StoreOrders{Held: true}).Losses, 1)
	sent := a.Request()
	a.LostParcels()
	a.Apply(sent, nodeapi.StoreOrders{})
	same(t, "one more meanwhile", call(a, nodeapi.StoreOrders{}).Losses, 2)
	same(t, "answered", a.Request().Losses, 0)
}
