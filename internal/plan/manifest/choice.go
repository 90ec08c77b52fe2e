package manifest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// CheckChoice fails if the point that [Identify] has chosen may not be the one that an operator who named none means:
// if a location was too slow to show its points, if two hold unrelated repositories, or if the point leaves out wanted tables.
func CheckChoice(ctx context.Context, found []Identity, options objstore.Options, key *backup.Key, wanted backup.Selection) error {
	i := slices.IndexFunc(found, func(at Identity) bool { return at.Err == nil && at.Backup.Point != nil })
	if i < 0 {
		return nil
	}
	url, point := found[i].URL, found[i].Backup.Point
	stores, closeAll := OpenAll(ctx, []string{url}, options)
	defer closeAll()
	store := objstore.Retrying(stores[0])
	for _, at := range found {
		if errors.Is(at.Err, errLaggard) {
			return fmt.Errorf("%s does not answer in time, and may have a newer point than %s; try again, or pass --point %s",
				objstore.Typed(at.URL), objstore.Typed(url), point.ID)
		}
		if at.Backup == nil || at.Backup.Point == nil || at.Backup.Point.Cluster == point.Cluster {
			continue
		}
		if _, err := repository.Open(ctx, store, key, at.Backup.Point.ID); errors.Is(err, repository.ErrNoPoint) {
			return fmt.Errorf("%s is not a copy of %s: it lacks point %s, and its point %s is from another cluster; leave one out, or pass --point",
				objstore.Typed(url), objstore.Typed(at.URL), at.Backup.Point.ID, point.ID)
		} else if err != nil {
			return err
		}
	}
	if point.Scope() == "" {
		return nil
	}
	return repository.CheckCovers(ctx, store, key, point, wanted)
}
