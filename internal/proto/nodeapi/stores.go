package nodeapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// Timing and limits of StoreSync.
const (
	// SyncPeriod is the longest that a store waits between calls. It calls sooner
	// when it has sealed, copied or deleted something, or has more pages to send.
	SyncPeriod = 200 * time.Millisecond
	// MaxOffers bounds each of Offers, Damaged, Deleted and Failed. A store with
	// more goes round them in successive calls.
	MaxOffers = 1024
	// MaxManifests bounds ReadManifests.
	MaxManifests = 4
	// MaxManifestPiece bounds the bytes of one manifest in a request.
	MaxManifestPiece = 2 << 20
	// MaxInventoryPage bounds one page of an inventory.
	MaxInventoryPage = 4096
)

// StoreSync is a store's report to the ledger, and StoreOrders the reply.
//
// A store has one call in flight. It applies a reply before it builds the next
// request, and never applies an older one. Both sides repeat themselves until
// they are answered, so any request or reply may be lost, and the store keeps
// nothing on disk for this protocol but Ledger, the epoch and what package mirror does.
//
// In the store's memory each sealed segment, of any kind, is in one state:
//
//	listed     found on disk at start. Sent in the inventory; if the reply to
//	           its page does not settle it, it becomes unsettled.
//	unsettled  newly sealed, copied or mended. Sent in Offers in every call.
//	accepted   named in StoreOrders.Accepted. Sent again only in an inventory.
//	damaged    failed a checksum. Sent in Damaged in every call, never in Offers,
//	           and kept until it is mended or named in Delete.
//
// A store deletes a sealed segment only while Delete names it. It offers a segment again whose order is not repeated.
type StoreSync struct {
	Node site.Node `json:"node"`
	Boot uint64    `json:"boot"`
	Seq  uint64    `json:"seq"` // rises with each request built; an older one is ignored
	// Ledger is the ID that the first reply ever gave. The store syncs it to disk before it applies that reply, so it
	// is empty only on an empty disk. Any other ledger refuses the store with ErrConflict, unless that ledger is new,
	// in which case it learns that it is stale.
	Ledger string     `json:"ledger"`
	Room   model.Room `json:"room"`
	// Disk is the ID on the disk's label. It is empty for a disk of an earlier version that cannot be written.
	Disk string `json:"disk,omitempty"`
	// OnRoot means that the store's place is an ordinary folder on its machine's root file system.
	OnRoot bool `json:"on_root,omitempty"`
	// Place is where the store lies. DoubtfulNote is set if the machine's note of that is on the same mount, and is its path.
	Place        model.StorePlace `json:"place,omitzero"`
	DoubtfulNote string           `json:"doubtful_note,omitempty"`
	// LeavesNoNote means that without the store's mount, the machine would have no sign that the mount is missing.
	LeavesNoNote bool `json:"leaves_no_note,omitempty"`
	// Vacancy is set if the store's place has no disk. The call then has only Node, Boot and OnRoot besides.
	Vacancy Vacancy `json:"vacancy,omitempty"`
	// Elsewhere has the IDs of the disks that the machine last served in its other places. It goes with SeemsNew, and
	// with the calls of a disk that has no ledger yet.
	Elsewhere []string `json:"elsewhere,omitempty"`

	Mirror    mirrorwire.Report `json:"mirror,omitzero"`
	Manifests []Manifest        `json:"manifests,omitempty"` // answers the last reply's ReadManifests
	Pages     PageReport        `json:"pages,omitzero"`
	Refusing  bool              `json:"refusing,omitempty"` // the last reply said Retired, so it takes no writes

	Offers    []Offer        `json:"offers,omitempty"`
	Inventory *InventoryPage `json:"inventory,omitempty"`
	Damaged   []segment.ID   `json:"damaged,omitempty"`
	// Losses counts the open segments that have lost parcels in this boot. It is 0 once a call with that count was answered.
	Losses uint64 `json:"losses,omitempty"`
	// Deleted answers Delete: these are gone, or were never here.
	Deleted []segment.ID `json:"deleted,omitempty"`
	// Failed answers Copy orders that were given up.
	Failed []CopyFailure `json:"failed,omitempty"`

	// Offered is the last StoreOrders.Round that the store has finished: every
	// segment that was on its disk when that number first arrived, those then
	// still open included, has since been settled, or sent in Offers or Damaged
	// in this call or in one that was answered.
	Offered uint64 `json:"offered,omitempty"`
	// Scrubbed is the last StoreOrders.Scrub that the store has finished: it has
	// read all its sealed segments since that number first arrived.
	Scrubbed uint64 `json:"scrubbed,omitempty"`
}

// Vacancy is what a machine knows about a store's place that has no disk.
type Vacancy string

// The kinds of vacancy.
const (
	// SeemsNew asks for leave to format the place, since the machine remembers no disk there.
	SeemsNew Vacancy = "new"
	// DiskMissing says that the place's disk is gone, or cannot be opened.
	DiskMissing Vacancy = "missing"
)

// ErrDiskMissing refuses a call with a Vacancy, for a place that has had a disk.
var ErrDiskMissing = rpc.NewConflict("disk_missing", "the store has had a disk, and now has none")

// Offer says that a sealed segment is synced here, and intact as far as is known.
type Offer struct {
	Segment segment.ID   `json:"segment"`
	Parts   []model.Part `json:"parts,omitempty"` // for a buffer segment: the IDs of all its sheets
	// Described means that Parts is filled in for another kind, as Describe asked.
	Described bool `json:"described,omitempty"`
	// Verified means that this process of the store has written the file, or has checked all its bytes.
	Verified bool `json:"verified,omitempty"`
}

// Manifest is the content of a segment of that kind, or of a page. Only the ledger reads it.
type Manifest struct {
	Name uint64 `json:"name"`
	Text []byte `json:"text"`
	// A store sends a manifest in pieces. Offset is where Text begins, and More means that it is not the last.
	Offset int  `json:"offset,omitempty"`
	More   bool `json:"more,omitempty"`
}

// InventoryPage is a piece of the list of all sealed segments, damaged and
// unsettled ones too, that the store had when Number first arrived, less those
// deleted since. The list is in the order of segment.ID.Compare. A page is sent
// until a call that carries it is answered. An empty disk sends one empty page.
// The ledger forgets every copy not listed, except those in the pages of the backlog (see PageOrders.Held).
type InventoryPage struct {
	Number   uint64       `json:"number"`
	Page     int          `json:"page"` // from 0
	Segments []segment.ID `json:"segments"`
	Last     bool         `json:"last"`
	// Unconfirmed comes with Last, and names those of PageOrders.Held that the store cannot confirm.
	Unconfirmed []uint64 `json:"unconfirmed,omitempty"`
}

// CopyFailure says that a CopyOrder was given up. The ledger will order another.
type CopyFailure struct {
	Segment segment.ID `json:"segment"`
	// Unmendable means that every store in From answered, and some record is
	// damaged or missing on all of them. It ends blocks as damaged, so never set it
	// for a timeout or a full disk.
	Unmendable bool `json:"unmendable,omitempty"`
	// Salvage is set if the segment is unmendable, but its verdicts and its index can be read.
	Salvage *Salvage `json:"salvage,omitempty"`
}

// Salvage says that all of a segment's events can be read but some.
type Salvage struct {
	// Spoiled is those events, at most MaxSpoiled. Only the parts of a buffer segment name their blocks.
	Spoiled []model.Part `json:"spoiled,omitempty"`
}

// MaxSpoiled bounds a Salvage. A segment with more damage counts as destroyed.
const MaxSpoiled = 1024

// StoreOrders is the reply to StoreSync.
type StoreOrders struct {
	Mirror mirrorwire.Orders `json:"mirror,omitzero"`
	// Held means that the ledger is stale, or cannot tell yet. Only Mirror is set, and
	// the rest of the request counts as never sent.
	Held bool `json:"held,omitempty"`
	// Renumber comes with Held. It is the number under which the store must start again.
	Renumber *int `json:"renumber,omitempty"`
	// NewID comes with Renumber. Another disk has this one's ID, so the store must put a new ID on its label.
	NewID bool `json:"new_id,omitempty"`
	// Format comes with Held, and answers SeemsNew: the ledger is current, and remembers no disk there either.
	Format bool `json:"format,omitempty"`

	Ledger   string            `json:"ledger"`
	Accepted []segment.ID      `json:"accepted,omitempty"` // from this call's offers and inventory page
	Delete   []segment.ID      `json:"delete,omitempty"`   // repeated until named in Deleted, or withdrawn
	Copy     []model.CopyOrder `json:"copy,omitempty"`     // repeated until offered or failed; most urgent first
	// SetAside names those of Delete that are damaged files of unknown content. The store renames them, and keeps their bytes.
	SetAside []segment.ID `json:"set_aside,omitempty"`
	// Describe names segments that the ledger has no record of, until they are offered
	// with their Parts, or named in Damaged or Deleted.
	Describe []segment.ID `json:"describe,omitempty"`
	// Retired makes the store refuse writes. That is permanent for a retired store. For one that a recovery went on
	// without, it lasts until the store has offered all that it came back with.
	Retired bool `json:"retired,omitempty"`
	// Emptied means that the store is retired, and that nothing on its disk is needed any more.
	Emptied bool `json:"emptied,omitempty"`

	// These two orders are sent only once. A manifest that was written is offered like any other segment.
	WriteManifest *Manifest    `json:"write_manifest,omitempty"`
	ReadManifests []segment.ID `json:"read_manifests,omitempty"`
	// ReadFrom has, by name, how many bytes of those manifests the ledger has already.
	ReadFrom map[uint64]int `json:"read_from,omitempty"`

	Pages PageOrders `json:"pages,omitzero"`

	// Each number below asks for something when it is not 0, and differs from the
	// one that the store last began. A new number replaces work on an old one.
	Inventory uint64 `json:"inventory,omitempty"` // asked after a start, a silence or a change of leader
	Round     uint64 `json:"round,omitempty"`     // see StoreSync.Offered
	Scrub     uint64 `json:"scrub,omitempty"`     // see StoreSync.Scrubbed
	// Fence comes with a Round. A segment that a writer has begun, and that is still empty when the round begins, then
	// takes nothing. Its other copy may have been acknowledged, and lost since.
	Fence bool `json:"fence,omitempty"`
}

// StoreSync reports a store's state and returns what it is to do.
func (c *Client) StoreSync(ctx context.Context, sync StoreSync) (StoreOrders, error) {
	return c.syncs.Do(ctx, c.conn, CallStoreSync, sync)
}
