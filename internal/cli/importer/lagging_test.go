package importer

import (
	"context"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// laggingList is a store whose listings come from a replica that has no object yet.
type laggingList struct{ objstore.RetryingStore }

func (laggingList) List(context.Context, string, func(objstore.Entry)) error { return nil }

func TestAListingThatLagsDoesNotFailAnImport(t *testing.T) {
	store, _ := openFolder(t)
	_, text := shuffled(4, 40)
	mustImport(t, laggingList{store}, text)
}
