package manifest

import (
	"fmt"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

// RunFolder returns a run's folder at a destination.
func RunFolder(url string, run ids.Run) (destination.Destination, error) {
	return destination.Open(url, FolderName(run))
}

// FolderName is the name of a run's folder.
func FolderName(run ids.Run) string { return fmt.Sprint("run-", run) }

// ArchiveLost reports whether a block's archive is lost. The ledger still names the stores of copies that cannot be
// mended. It also has every ID as gone if the results were lost first, and then the archive is all dead time.
func ArchiveLost(b model.Block) bool {
	return b.Archive != nil && b.Freed == nil && (len(b.Archive.Stores) == 0 || b.Gone.Covers(b.Range()) && b.Counts.DeadTime < b.Range().Len())
}

// SiteFile is the name of the file that has a block's events as the site has them, if any.
func SiteFile(b model.Block) string {
	if b.Archive == nil {
		return ""
	}
	return destination.FileName(archive.EventSource(b, *b.Archive).Segment)
}

// BytesOf adds up the sizes of some entries' files.
func BytesOf(entries []Entry) (bytes int64) {
	for _, e := range entries {
		bytes += e.Bytes
	}
	return bytes
}
