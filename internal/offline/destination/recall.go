package destination

import (
	"context"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// recallDays is how long a file that has been brought back from tape stays readable.
const recallDays = 7

// Recall asks a bucket to bring a file back from tape, which may take hours. Asking again meanwhile does no harm.
func Recall(ctx context.Context, d Destination, name string) error {
	b, isBucket := d.(*bucket)
	if !isBucket {
		return nil
	}
	ask := func(request minio.RestoreRequest) error {
		return whileOverloaded(ctx, func() error { return b.client.RestoreObject(ctx, b.name, b.key(name), "", request) })
	}
	err := ask(minio.RestoreRequest{Days: new(recallDays)})
	if minio.ToErrorResponse(err).StatusCode == http.StatusBadRequest { // storage that chooses its tiers by itself takes no days
		err = ask(minio.RestoreRequest{})
	}
	if answer := minio.ToErrorResponse(err); answer.Code == "RestoreAlreadyInProgress" || answer.StatusCode == http.StatusAccepted {
		return nil
	}
	return b.explain(name, err)
}
