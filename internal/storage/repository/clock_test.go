package repository_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// redated gives every answer one date.
type redated struct {
	http.ResponseWriter
	date time.Time
}

func (w redated) WriteHeader(status int) {
	w.Header().Set("Date", w.date.UTC().Format(http.TimeFormat))
	w.ResponseWriter.WriteHeader(status)
}

// This machine's clock has gained three days since the second point, and has dated the later ones.
func TestAClockThatRunsFastExpiresNoPoint(t *testing.T) {
	const day = 24 * time.Hour
	objstoretest.SetEnv(t)
	ctx, trueTime := t.Context(), time.Now().Add(-3*day)
	url := objstoretest.Emulator(t, emulator.Config{}).Gateway(t, "repo", func(*http.Request) objstoretest.Answer {
		return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			store.ServeHTTP(redated{w, trueTime}, r)
		}
	})
	opened := must(objstore.Open(ctx, url, objstore.Options{}))
	defer opened.Close()
	s := objstore.Retrying(opened)
	var ids []string
	for i, ago := range []time.Duration{5 * day, 3*day + time.Hour, 2 * day, day, 0} {
		ids = append(ids, must(repositorytest.AddAs(ctx, s, repositorytest.Owner, -ago, version(i))))
	}
	pruned := must(repository.Prune(ctx, s, nil, repository.PruneOptions{Retention: repository.Retention{Within: day}}))
	if !slices.Equal(pruned.Points, ids[:1]) || !slices.Equal(pruned.Future, ids[2:]) {
		t.Errorf("of %v, the prune gave %+v", ids, pruned)
	}
}
