package releasestore_test

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
)

func TestAFetchFromSilentStoresSaysThatTheyDidNotAnswer(t *testing.T) {
	stores, local := storetest.Start(t, 2), releasetest.Seal(t, t.TempDir(), weekly(1))
	stores.Stop(0)
	stores.Stop(1)
	client := storeclient.New(stores.Config())
	defer client.Close()
	cache := releasestore.NewCache(releasestore.CacheConfig{Folder: t.TempDir(), Origin: releasestore.FromStores(nil, client)})
	if _, err := cache.Fetch(t.Context(), local.Hash()); !errors.Is(err, storeclient.ErrUnanswered) {
		t.Errorf("the fetch gives %v", err)
	}
}
