package importer

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// checkCommitted refuses a file that the commits in its own folder have removed, or never added, and a folder that lacks one of the others.
// Databricks lists each job's files in a _committed_ file, and leaves all others in place until a vacuum.
func checkCommitted(ctx context.Context, entries, files []objstore.Entry, input func(objstore.Entry) Input) error {
	listing, added, removed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, e := range entries {
		folder, base := path.Split(e.Name)
		if !strings.HasPrefix(base, "_committed_") || folder != "" && slices.ContainsFunc(strings.Split(path.Clean(folder), "/"), isHidden) {
			continue
		}
		var commit struct {
			Added   []string `json:"added"`
			Removed []string `json:"removed"`
		}
		if err := input(e).read(ctx, func(r *bufio.Reader) error { return json.UnmarshalRead(r, &commit) }); err != nil {
			return fmt.Errorf("cannot tell which files its jobs have committed, so name the files one by one: %w", err)
		}
		listing[folder] = listing[folder] || len(commit.Added) > 0
		for _, name := range commit.Added {
			added[folder+name] = true
		}
		for _, name := range commit.Removed {
			removed[folder+name] = true
		}
	}
	for _, e := range files {
		if folder, _ := path.Split(e.Name); removed[e.Name] || listing[folder] && !added[e.Name] {
			return fmt.Errorf("%s is not part of the table, by the folder's _committed_ files; run VACUUM on the folder, or write the table to a new one", e.Name)
		}
	}
	for _, e := range entries {
		delete(added, e.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(added)) {
		if !removed[name] {
			return fmt.Errorf("a _committed_ file lists %s, which the folder lacks; copy or write the folder again", name)
		}
	}
	return nil
}
