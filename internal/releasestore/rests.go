package releasestore

// Fetching and checking a large release takes seconds of a core. A farm node that spent them at once would fall behind
// the beam. So that work rests between short turns, for longer the busier the machine is
// (journal/storing-and-distributing-releases.md).

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// turnLength is the least work between two rests.
	turnLength = 5 * time.Millisecond
	// longestMeanRest keeps the work going on a machine that is so slow that each turn takes long.
	longestMeanRest = 2 * time.Second
)

// ShareUnderBeam returns the share of one core that a farm node may spend on a release. busy is the share of its
// machine's processor time that is in use. The node takes only a part of what its own workers' cores have to spare, since
// other nodes on the machine may be doing the same. It always gets a little, so that the work ends.
func ShareUnderBeam(busy float64, workers int) float64 {
	const fullAt, partOfSpare, least = 0.85, 0.25, 0.05
	return min(max((fullAt-busy)*partOfSpare*float64(workers), least), 1)
}

// rests holds one goroutine's work to a share of its time. A nil *rests never rests, and is safe for concurrent use.
type rests struct {
	share func() float64
	since time.Time // when the present turn began
}

func newRests(share func() float64) *rests {
	if share == nil {
		return nil
	}
	return &rests{share: share, since: time.Now()}
}

// take rests if the present turn is over. Each rest is random, so that nodes which share a machine or a store do not all
// resume together.
func (r *rests) take(ctx context.Context) error {
	if r == nil {
		return ctx.Err()
	}
	if worked := time.Since(r.since); worked >= turnLength {
		if mean := min(time.Duration(float64(worked)*(1/r.share()-1)), longestMeanRest); mean > 0 {
			pace.Sleep(ctx, mean/2+rand.N(mean))
		}
		r.since = time.Now()
	}
	return ctx.Err()
}

// reader returns a reader that takes rests between the reads of a file.
func (r *rests) reader(ctx context.Context, file io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		if err := r.take(ctx); err != nil {
			return 0, err
		}
		return file.Read(p)
	})
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(p []byte) (int, error) { return read(p) }

// verify checks a copy of a release: with rests, or else on all cores.
func (r *rests) verify(ctx context.Context, contents release.Contents, folder string) error {
	if r == nil {
		return contents.Verify(ctx, folder)
	}
	return contents.VerifyInTurn(ctx, folder, func(file io.Reader) io.Reader { return r.reader(ctx, file) })
}
